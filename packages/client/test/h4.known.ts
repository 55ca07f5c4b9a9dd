import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

test("a rejected write does not come back from storage that refuses deletions until the app ends", async () => {
  const rig = await startRig({ sql: someIssues });
  onTestFinished(() => rig.stop());
  const db = new DatabaseSync(":memory:");
  let full = false;
  const storage = sqliteStorage((sql, params) => {
    if (full && /^(REPLACE|DELETE)/.test(sql)) throw new Error("database or disk is full");
    return db.prepare(sql).all(...params);
  });
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema, storage });
  await client.catchUp();
  client.setOffline(true);
  const write = client.insert("comment", { id: 1, issue_id: 100, author_id: 2, body: "forged" });
  await write.queued;
  full = true;
  client.setOffline(false);
  expect(await write.outcome).toMatchObject({ status: "rejected" });
  await client.close();

  const after = createClient({ ...options, schema, storage });
  onTestFinished(() => after.close());
  after.setOffline(true);
  await after.loaded;
  expect(after.status.current.pendingWrites, "the rejected write is back").toBe(0);
});
