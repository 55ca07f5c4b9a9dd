/** SQLite may report an error for a commit that stands all the same. */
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
  "if the device %s delete afterwards, such a write and the queue before it are applied once, in order",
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
    expect(await second.insert("note", { body: "in doubt" }).queued).toBe(true);
    second.setOffline(false);
    if (broken) await expect.poll(() => second.status.current.error?.code).toBe("storage");
    broken = false;
    expect(await second.insert("note", { body: "later" }).outcome).toMatchObject({ status: "saved" });
    await second.close();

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
    expect(failed).toEqual([]);
  },
);

test("a commit that throws and yet stands while the client closes costs no write that uses its id", async () => {
  const sql = "CREATE TABLE note (id serial PRIMARY KEY, parent int REFERENCES note);";
  const rig = await startRig({ sql, more: ["note"] });
  onTestFinished(() => rig.stop());
  const id = { kind: "int", name: "int4", serial: true, default: true } as const;
  const parent = { kind: "int", name: "int4", nullable: true } as const;
  const schema = { note: { key: ["id"], columns: { id, parent } } } as const;
  const db = new DatabaseSync(":memory:");
  let [fault, hasWrite] = [undefined as (() => void) | undefined, false];
  const storage = sqliteStorage((sql, params) => {
    const rows = db.prepare(sql).all(...params);
    hasWrite ||= !!fault && sql.startsWith("REPLACE") && params[1] === "writes";
    if (!hasWrite || sql !== "COMMIT") return rows;
    fault!();
    [fault, hasWrite] = [undefined, false];
    throw new Error("disk I/O error");
  });
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const first = createClient({ ...options, schema, storage });
  await first.catchUp();
  first.setOffline(true);
  await new Promise<void>((closed) => {
    const write = first.insert("note", { parent: null });
    fault = () => {
      first.insert("note", { parent: write.id });
      void first.close().then(closed);
    };
  });

  const second = createClient({ ...options, schema, storage });
  onTestFinished(() => second.close());
  await second.catchUp();
  expect(await rig.saved("SELECT id FROM note"), "the child was not saved").toHaveLength(2);
});
