import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

test("a commit that throws and yet stands stops no later write, and brings no rejected one back", async () => {
  const rig = await startRig({ sql: someIssues });
  onTestFinished(() => rig.stop());
  const db = new DatabaseSync(":memory:");
  let [armed, hasWrite] = [false, false];
  const storage = sqliteStorage((sql, params) => {
    const rows = db.prepare(sql).all(...params);
    hasWrite ||= armed && sql.startsWith("REPLACE") && params[1] === "writes";
    if (!hasWrite || sql !== "COMMIT") return rows;
    hasWrite = armed = false;
    throw new Error("disk I/O error");
  });
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema, storage });
  await client.catchUp();
  client.setOffline(true);
  await client.update("issue", { id: 100, title: "queued" }).queued;
  armed = true;
  const write = client.insert("comment", { id: 1, issue_id: 100, author_id: 2, body: "forged" });
  await write.queued;
  client.setOffline(false);
  expect(await write.outcome).toMatchObject({ status: "rejected" });
  await client.catchUp();
  const later = await client.update("issue", { id: 100, title: "later" }).outcome;
  expect.soft(later.status, "a later write was not saved").toBe("saved");
  await client.close();

  const after = createClient({ ...options, schema, storage });
  onTestFinished(() => after.close());
  after.setOffline(true);
  await after.loaded;
  expect(after.status.current.pendingWrites, "the rejected write is back").toBe(0);
});
