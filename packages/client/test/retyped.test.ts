/** A value that was made for one type is never read as another, whenever its column is retyped. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema, queries } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import * as types from "../src/write/types.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";

vi.mock("../src/write/types.ts", { spy: true });

const tables = ["queued", "queued_earlier", "online"];

let rig: Rig;
beforeAll(async () => {
  const create = (name: string) =>
    `CREATE TABLE ${name} (id int PRIMARY KEY, the_settings text, seen timestamp); INSERT INTO ${name} VALUES (1), (2);`;
  rig = await startRig({ sql: tables.map(create).join(""), more: tables });
});
afterAll(() => rig.stop());

async function connect(sqlName: string, db = new DatabaseSync(":memory:")) {
  const columns = {
    id: { kind: "int", name: "int4" },
    settings: { kind: "text", name: "text", nullable: true, sqlName: "the_settings" },
    seen: { kind: "timestamp", name: "timestamp", nullable: true },
  } as const;
  const schema = defineSchema({ profile: { sqlName, key: ["id"], columns } });
  const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const client = createClient({ ...options, schema, storage, log() {} });
  const failures: string[] = [];
  client.onFailedWrite(({ message }) => failures.push(message));
  onTestFinished(() => void client.close());
  const rows = client.watch(queries(schema).profile);
  rows.subscribe(() => {});
  await expect.poll(() => rows.current.status).toBe("complete");
  return { client, rows, failures };
}

const retype = (table: string) =>
  rig.sql(`ALTER TABLE ${table} ALTER the_settings TYPE jsonb USING '[]', ALTER seen TYPE timestamptz`);
const themes = (table: string) => rig.saved(`SELECT concat(the_settings->>'theme', seen) FROM ${table} ORDER BY id`);
const settings = '{"theme":"dark"}';

test.each(["queued", "queued_earlier"])("a write that was %s keeps its meaning or is rejected", async (table) => {
  const db = new DatabaseSync(":memory:");
  const { client } = await connect(table, db);
  client.setOffline(true);
  const naming = vi.mocked(types.withoutRepeatedTypes);
  if (table === "queued_earlier") naming.mockImplementation((ops) => ops.map(({ types: _types, ...op }) => op));
  client.write((rows) => [1, 2].forEach((id) => rows.update("profile", { id, settings })));
  await client.update("profile", { id: 1, seen: "2026-01-31T10:00:00Z" }).queued;
  naming.mockReset();
  await client.close();
  await retype(table);

  const reloaded = await connect(table, db);
  await reloaded.client.catchUp();
  expect(await themes(table)).toEqual(["dark", "dark"]);
  expect(reloaded.failures).toEqual([expect.stringContaining("was made for the type timestamp")]);
});

test("an older app's text for a column that is now JSON is shown and stored as that JSON", async () => {
  const { client, rows } = await connect("online");
  await retype("online");
  await expect.poll(() => rows.current.data[0]?.settings).toEqual([]);
  const write = client.update("profile", { id: 1, settings });
  expect(rows.current.data[0]!.settings).toEqual({ theme: "dark" });
  await write.outcome;
  expect(await themes("online")).toEqual(["dark", ""]);
});
