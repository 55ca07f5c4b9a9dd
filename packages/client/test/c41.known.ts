import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor } from "./rig.ts";

const id = { kind: "int", name: "int8", serial: true, default: true } as const;
const schema = { note: { key: ["id"], columns: { id, body: { kind: "text", name: "text" } } } } as const;

test("a temporary id that is kept across a reload and 500 later inserts does not reach Postgres", async () => {
  const rig = await startRig({ sql: "CREATE TABLE note (id bigserial PRIMARY KEY, body text);", more: ["note"] });
  onTestFinished(() => rig.stop());
  const db = new DatabaseSync(":memory:");
  const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  async function load() {
    vi.resetModules();
    return (await import("../src/index.ts")).createClient({ ...options, schema, storage });
  }

  const before = await load();
  const body = `see ${before.insert("note", { body: "first" }).id}`;
  await Promise.all(Array.from({ length: 500 }, () => before.insert("note", { body: "later" }).outcome));
  await before.close();
  const after = await load();
  await after.insert("note", { body }).outcome;
  await after.close();
  expect(await rig.saved("SELECT body FROM note"), "the temporary id was saved").not.toContain(body);
});
