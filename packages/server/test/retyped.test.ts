/** Between a migration and the backend's release, a mutator that uses what has changed waits. */
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startHandler } from "./handle.ts";

const retypings = [
  ["int", "text", "INV-12"],
  ["int", "int8", "9007199254740993"],
  ["float8", "numeric", "0.12345678901234567890"],
  ["time", "timetz", "10:00:00+02"],
  ["int[]", "text[]", "{007}"],
  ["jsonb", "text", "no JSON"],
  ["text", "text[]", "{a}"],
  ["bool", "int", "2"],
];

test("a value of a retyped column is never written back changed", async () => {
  const tables = retypings.map((_, i) => `t${i}`);
  const ddl = retypings.map(([from], i) => `CREATE TABLE t${i} (id int PRIMARY KEY, v ${from}, paid bool)`);
  const { rig, q, mutate } = await startHandler(ddl.join(";"), tables);
  for (const [i, [, to, value]] of retypings.entries()) {
    await rig.sql(`ALTER TABLE t${i} ALTER v TYPE ${to} USING NULL; INSERT INTO t${i} VALUES (1, '${value}')`);
    const whole = await mutate(async (tx) => tx.update(`t${i}`, { ...(await tx.read(q[`t${i}`].one())), paid: true }));
    expect(whole.outcome, to).toBe(503);
    expect((await mutate((tx) => tx.update(`t${i}`, { id: 1, paid: true }))).outcome).toBe("done");
    expect(await rig.sql(`SELECT v::text FROM t${i}`)).toEqual([value]);
  }
});

test("a column that has only been widened needs no release, and nor do domains", async () => {
  const ddl = `CREATE DOMAIN count AS int NOT NULL; CREATE TABLE t (id int PRIMARY KEY, v varchar(3), c count, cs count[]);
    INSERT INTO t VALUES (1, 'a', 1, '{1}')`;
  const { rig, q, mutate } = await startHandler(ddl, ["t"]);
  await rig.sql("ALTER TABLE t ALTER id TYPE int8, ALTER v TYPE text");
  expect((await mutate(async (tx) => tx.update("t", await tx.read(q.t.one())))).outcome).toBe("done");
});

test("the app's own SQL waits for a column that a migration has dropped, and is rejected for one that never was", async () => {
  const { rig, mutate } = await startHandler("CREATE TABLE book (id int PRIMARY KEY, legacy text)", ["book"]);
  const run = async (text: string) => (await mutate((tx) => sql(tx, text))).outcome;
  expect(await run("SELECT typo FROM book")).toBe("rejected");
  await rig.sql("ALTER TABLE book DROP legacy");
  expect(await run("SELECT legacy FROM book")).toBe(503);
});

test("an older app's field for a dropped column that was not synced blocks no later write", async () => {
  const ddl = "CREATE TABLE book (id int PRIMARY KEY); CREATE TABLE prefs (theme text, legacy text)";
  const { rig, mutate } = await startHandler(ddl, ["book"]);
  const set = async (field: string) => (await mutate((tx) => sql(tx, `UPDATE prefs SET ${field} = ''`))).outcome;
  expect(await set("theme")).toBe("done");
  await rig.sql("ALTER TABLE prefs DROP legacy");
  expect([await set("legacy"), await set("theme")]).toEqual(["rejected", "done"]);
});

test("a statement that has worked for one tenant is rejected for one that is gone, even beside a migration", async () => {
  const ddl = "CREATE TABLE book (id int PRIMARY KEY, legacy text); CREATE SCHEMA acme; CREATE TABLE acme.log ()";
  const { rig, mutate } = await startHandler(ddl, ["book"]);
  const run = async (tenant: string) =>
    (await mutate((tx) => sql(tx, `SET LOCAL search_path = ${tenant}; TABLE log`))).outcome;
  expect([await run("acme"), await run("gone")]).toEqual(["done", "rejected"]);
  await rig.sql("ALTER TABLE book DROP legacy");
  expect(await run("gone")).toBe("rejected");
});

test("no type that Postgres has is taken for a changed one", async () => {
  const ddl = `CREATE TYPE pair AS (a int, b text); CREATE TYPE public.date AS ENUM ('a'); CREATE TYPE public.uuid AS (a int);
    CREATE DOMAIN list AS int[]; CREATE DOMAIN public.json AS text; CREATE DOMAIN price AS numeric; CREATE TABLE t (id int PRIMARY KEY);
    DO $$ DECLARE type regtype; BEGIN
      FOR type IN SELECT oid FROM pg_type WHERE typname !~ '^_?(pg_|t$)' AND typnamespace::regnamespace::text IN ('pg_catalog', 'public') LOOP
        BEGIN EXECUTE format('ALTER TABLE t ADD c%s %s', type::oid, type); EXCEPTION WHEN invalid_table_definition THEN NULL; END;
      END LOOP;
    END $$`;
  const { schema, mutate } = await startHandler(ddl, ["t"]);
  const waiting = [];
  for (const [column, type] of Object.entries(schema.t.columns).slice(1))
    if ((await mutate((tx) => tx.upsert("t", { id: 1, [column]: null }))).outcome === 503) waiting.push(type);
  expect((await mutate((tx) => sql(tx, "SELECT * FROM t LIMIT 0"))).outcome).toBe("done");
  expect(waiting).toEqual([]);
});
