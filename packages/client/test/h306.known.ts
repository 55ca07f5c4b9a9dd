import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { q, schema } from "./tracker.ts";

test("a row that the user may no longer read leaves the device's storage, at the latest at the next start", async () => {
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
  await first.fetch(query);
  expect(kept()).toBeGreaterThan(0);
  await rig.sql("UPDATE issue SET project_id = 1000 WHERE id = 100"); // a project that is hidden
  await expect.poll(() => live.current.data).toEqual([]);
  await first.close();

  const next = createClient({ ...options, storage, log() {} });
  onTestFinished(() => next.close());
  await next.catchUp();
  expect(kept(), "the revoked row is still stored").toBe(0);
}, 60_000);
