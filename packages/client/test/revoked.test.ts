/** What a user may no longer read leaves the device within a bound. */
import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { RESIDUE_MS } from "../src/sync/limits.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { q, schema } from "./tracker.ts";

test.for(["after an hour", "at the next start"])(
  "a revoked row leaves the device's storage %s, also offline",
  async (when) => {
    const timers = vi.spyOn(globalThis, "setTimeout");
    onTestFinished(() => timers.mockRestore());
    const rig = await startRig({ sql: `${someIssues}; UPDATE issue SET title = 'a secret' WHERE id = 100` });
    onTestFinished(() => rig.stop());
    const db = new DatabaseSync(":memory:");
    const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
    const kept = () => db.prepare("SELECT 1 FROM levada WHERE value LIKE '%a secret%'").all().length;
    const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
    const query = q.issue.where("id", "=", 100);

    const first = createClient({ ...options, storage, log() {} });
    onTestFinished(() => first.close());
    const live = first.watch(query);
    live.subscribe(() => {});
    const others = q.issue.where("project_id", "=", 2);
    await Promise.all([first.fetch(query), first.preload(others).complete]);
    expect(kept()).toBeGreaterThan(0);
    await rig.sql("UPDATE issue SET project_id = 1000 WHERE id = 100"); // a project that is hidden
    await expect.poll(() => live.current.data).toEqual([]);
    first.setOffline(true);
    if (when === "after an hour") {
      expect(RESIDUE_MS).toBe(3_600_000);
      timers.mock.calls.findLast(([, ms]) => ms === RESIDUE_MS)![0]();
      await expect.poll(kept).toBe(0);
    }
    await first.close();

    const next = createClient({ ...options, storage, log() {} });
    onTestFinished(() => next.close());
    next.setOffline(true);
    await next.loaded;
    await expect.poll(kept).toBe(0);
    expect(next.watch(others).current.data).toHaveLength(30);
  },
);
