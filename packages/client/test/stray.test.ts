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

test.for(["can", "cannot"])(
  "if such a write %s be deleted, the queue before it is applied once, in order",
  async (how) => {
    const rig = await startRig({ sql: "CREATE TABLE note (id bigserial PRIMARY KEY, body text);", more: ["note"] });
    onTestFinished(() => rig.stop());
    const id = { kind: "int", name: "int8", serial: true, default: true } as const;
    const schema = { note: { key: ["id"], columns: { id, body: { kind: "text", name: "text" } } } } as const;
    const db = new DatabaseSync(":memory:");
    let [armed, hasWrite, broken] = [false, false, false];
    const storage = sqliteStorage((sql, params) => {
      if (broken && sql.startsWith("DELETE")) throw new Error("disk I/O error");
      const rows = db.prepare(sql).all(...params);
      hasWrite ||= armed && sql.startsWith("REPLACE") && params[1] === "writes";
      if (!hasWrite || sql !== "COMMIT") return rows;
      [armed, hasWrite, broken] = [false, false, how === "cannot"];
      throw new Error("disk I/O error");
    });
    const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
    const first = createClient({ ...options, schema, storage });
    first.setOffline(true);
    expect(await first.insert("note", { body: "queued" }).queued).toBe(true);
    await first.close();

    const second = createClient({ ...options, schema, storage });
    second.setOffline(true);
    expect(await second.insert("note", { body: "queued too" }).queued).toBe(true);
    armed = true;
    expect(await second.insert("note", { body: "in doubt" }).queued).toBe(false);
    second.setOffline(false);
    expect(await second.insert("note", { body: "later" }).outcome).toMatchObject({ status: "saved" });
    await second.close();

    broken = false;
    const failed: unknown[] = [];
    const third = createClient({ ...options, schema, storage });
    third.onFailedWrite((write) => void failed.push(write));
    onTestFinished(() => third.close());
    expect(await third.insert("note", { body: "last" }).outcome).toMatchObject({ status: "saved" });
    expect(await rig.saved("SELECT body FROM note ORDER BY id")).toEqual([
      "queued",
      "queued too",
      "in doubt",
      "later",
      "last",
    ]);
    if (how === "can") expect(failed).toEqual([]);
  },
);
