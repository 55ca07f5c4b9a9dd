/** The queries of the visit before do not count against those that the app has open now. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

let rig: Rig;
beforeAll(async () => void (rig = await startRig({ sql: someIssues })));
afterAll(() => rig.stop());

test.each([1, 300])(
  "800 queries, of the 1,000 allowed, complete on a device that last had %i others",
  async (before) => {
    const db = new DatabaseSync(":memory:");
    const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
    async function visit(first: number, count: number) {
      const options = { url: rig.addresses, user: before, token: tokenFor(before), WebSocket, connectOnServer: true };
      const client = createClient({ ...options, schema, storage, log() {} });
      onTestFinished(() => client.close());
      const fetches = Array.from({ length: count }, (_, i) =>
        client.fetch(q.comment.where("issue_id", "=", first + i)),
      );
      const refused = (await Promise.allSettled(fetches)).flatMap((r) =>
        r.status === "rejected" ? r.reason.code : [],
      );
      await client.close();
      return `${refused.length} refused ${[...new Set(refused)]}`.trim();
    }
    expect(await visit(10_000, before)).toBe("0 refused");
    expect(await visit(0, 800)).toBe("0 refused");
  },
);
