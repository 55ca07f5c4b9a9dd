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
  const refused = before.insert("note", { body: "x".repeat(3 << 20) }).id;
  await before.close();
  let after = await load();
  expect(await after.insert("note", { body }).outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT body FROM note WHERE body LIKE 'see%'")).toEqual(["see 1"]);
  await after.close();
  await rig.sql("DELETE FROM levada.made"); // as a thousand inserts would
  after = await load();
  const missing = { status: "rejected", code: "missing_id" };
  // The first is made before the page has read its storage.
  for (const text of [body, body, `${refused}`, `2027${body.slice(4)}`]) {
    expect(await after.insert("note", { body: text }).outcome).toMatchObject(missing);
  }
  // Numbers among those ids that were never given out are ordinary.
  const near = Number(body.slice(4));
  expect(await after.insert("note", { body: `${near + 1} ${near + 1000}` }).outcome).toMatchObject({ status: "saved" });
  await after.close();
  expect(await rig.saved("SELECT body FROM note"), "the temporary id was saved").not.toContain(body);
});
