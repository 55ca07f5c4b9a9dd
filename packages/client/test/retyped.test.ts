/** A value that was made for one type is never read as another, whenever its column is retyped. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema, queries } from "../src/index.ts";
import { memoryOf, withMemory } from "../src/replica/stored.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import * as types from "../src/write/types.ts";
import { startWorld } from "./world.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";

vi.mock("../src/write/types.ts", { spy: true });

const tables = ["queued", "queued_earlier", "online", "resaved", "rezoned"];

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

test("a JSON string that an older app has read stays one, also beside its own text and after its row has gone", async () => {
  const { client, rows, failures } = await connect("resaved");
  await rig.sql(`ALTER TABLE resaved ALTER the_settings TYPE jsonb USING '"42"'`);
  await expect.poll(() => rows.current.data[0]?.settings).toBe("42");
  const row = rows.current.data[0]!;
  const write = client.write((tx) => {
    tx.update("profile", { ...row });
    tx.update("profile", { id: 2, settings });
    tx.insert("profile", { ...row, id: 3 });
  });
  expect(rows.current.data.map((shown) => shown.settings)).toEqual(["42", { theme: "dark" }, "42"]);
  await write.outcome;
  const kinds = () => rig.saved("SELECT jsonb_typeof(the_settings) FROM resaved ORDER BY id");
  expect(await kinds()).toEqual(["string", "object", "string"]);

  await client.write((tx) => [1, 2, 3].forEach((id) => tx.delete("profile", { id }))).outcome;
  await client.upsert("profile", structuredClone(row)).outcome;
  expect(await kinds()).toEqual(["string"]);
  expect(failures).toEqual([]);
});

test("an older app can save a whole row that it has read since a time got a zone", async () => {
  const { client, rows } = await connect("rezoned");
  await rig.sql("ALTER TABLE rezoned ALTER seen TYPE timestamptz USING now()");
  await expect.poll(() => rows.current.data[0]?.seen).toBeTruthy();
  const row = rows.current.data[0]!;
  expect(await client.update("profile", { ...row, settings }).outcome).toMatchObject({ status: "saved" });
  const ownTime = client.update("profile", { ...row, seen: "2026-01-31T10:00:00Z" });
  client.update("profile", { id: row.id, settings: "" });
  const again = client.update("profile", { ...rows.current.data[0]! }); // with the app's own time, which is pending
  expect(await ownTime.outcome).toMatchObject({ status: "rejected" });
  expect(await again.outcome).toMatchObject({ status: "rejected" });
});

test("a JSON string stays one if another client has read it, or the app has kept it from an earlier run", async () => {
  const sql = "CREATE TABLE pref (id int PRIMARY KEY, value text); INSERT INTO pref VALUES (1), (2)";
  const { rig, q, connect } = await startWorld(sql, ["pref"]);
  await rig.sql("ALTER TABLE pref ALTER value TYPE jsonb USING to_jsonb(id::text)");
  const onServer = connect().watch(q.pref);
  onServer.subscribe(() => {});
  await expect.poll(() => onServer.current.data[0]?.value).toBe("1");
  const [first, second] = onServer.current.data;
  const [data, memory] = JSON.parse(JSON.stringify([first, memoryOf(first)])); // as in a snapshot
  const client = connect();
  await client.update("pref", { ...(withMemory(data, memory) as object) }).outcome;
  await client.preload(q.pref).complete;
  await client.update("pref", JSON.parse(JSON.stringify(second))).outcome;
  expect(await rig.saved("SELECT value::text FROM pref ORDER BY id")).toEqual(['"1"', '"2"']);
});

test("an older app's pending write shows what the node will convert it to", async () => {
  const cases: [was: string, now: string, given: unknown, shown: unknown][] = [
    ["int", "text", 22222, "22222"],
    ["float8", "text", 1.5, "1.5"],
    ["bool", "text", true, "true"],
    ["jsonb", "text", { a: [1] }, '{"a":[1]}'],
    ["int", "bool", 1, true],
    ["text", "bool", " Off", false],
    ["int[]", "text[]", [1, null], ["1", null]],
    ["text", "int", "7", 7],
  ];
  const sql = `CREATE TABLE form (id int PRIMARY KEY, ${cases.map(([was], i) => `c${i} ${was}`)}); INSERT INTO form VALUES (1)`;
  const { rig, q, connect } = await startWorld(sql, ["form"]);
  await rig.sql(
    `ALTER TABLE form ${cases.map(([, now], i) => `ALTER c${i} TYPE ${now} USING ${i ? "NULL" : "'new'"}`)}`,
  );
  const client = connect();
  const rows = client.watch(q.form);
  rows.subscribe(() => {});
  await expect.poll(() => rows.current.data[0]?.c0).toBe("new");
  const [given, shown] = [2, 3].map((at) => ({ id: 1, ...Object.fromEntries(cases.map((c, i) => [`c${i}`, c[at]])) }));
  const write = client.update("form", given);
  expect(rows.current.data).toMatchObject([shown]);
  expect(await write.outcome).toEqual({ status: "saved" });
  expect(rows.current.data).toMatchObject([shown]);
});
