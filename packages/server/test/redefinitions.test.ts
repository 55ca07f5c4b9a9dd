/** A migration moves rows, and changes a definition so that the same query finds them. An older snapshot would find none. */
import { randomUUID } from "node:crypto";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { readCommitted, startBackend } from "./backend.ts";
import { undone } from "./undone.ts";

type Tx = Parameters<typeof sql>[0];

const ddl = `DROP SCHEMA IF EXISTS app, blue, green, old CASCADE; CREATE SCHEMA app; SET LOCAL search_path = app;
  CREATE TABLE item (id int); INSERT INTO item VALUES (1); CREATE TABLE ready (id int); CREATE TABLE seen (n int);
  CREATE TABLE parted (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parted DEFAULT;
  CREATE TABLE event (id int) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF event DEFAULT;
  CREATE TABLE early PARTITION OF event FOR VALUES IN (1); INSERT INTO event VALUES (1);
  CREATE VIEW shown AS TABLE item; CREATE FUNCTION items() RETURNS SETOF int LANGUAGE sql AS 'TABLE item';
  CREATE TABLE stock (n int, next int); INSERT INTO stock VALUES (1);
  CREATE SCHEMA blue CREATE TABLE item (id int); CREATE SCHEMA green CREATE TABLE item (id int);
  CREATE TABLE asked (query text);
  CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.query; RETURN NULL; END';
  CREATE CONSTRAINT TRIGGER note AFTER INSERT ON asked INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
  SELECT pg_stat_force_next_flush() -- or the counts of these statements would pass for reads`;

const fill = "INSERT INTO ready TABLE item";
const repoint = `${fill}; CREATE OR REPLACE VIEW shown AS TABLE ready`;
const replace = `${fill}; CREATE OR REPLACE FUNCTION items() RETURNS SETOF int LANGUAGE sql AS 'TABLE ready'`;
const migrations = [
  ["ALTER TABLE item ADD uid uuid DEFAULT gen_random_uuid()", "item"],
  [repoint, "shown"],
  [replace, "items()"],
  [`${fill}; ALTER TABLE item RENAME TO old; CREATE VIEW item AS TABLE ready`, "item"],
  ["INSERT INTO parted TABLE item; ALTER TABLE item RENAME TO old; ALTER TABLE parted RENAME TO item", "item"],
  ["UPDATE stock SET next = n; ALTER TABLE stock DROP n; ALTER TABLE stock RENAME next TO n", "stock WHERE n = 1"],
  [
    "INSERT INTO green.item VALUES (1); ALTER SCHEMA blue RENAME TO old; ALTER SCHEMA green RENAME TO blue",
    "blue.item",
  ],
  ["DROP TABLE early; INSERT INTO event VALUES (1)", "event"],
] as const;

const note = (count: string, from: string) => `INSERT INTO seen SELECT ${count} FROM ${from}`;
const deferred = (tx: Tx, query: string) => sql(tx, "INSERT INTO app.asked VALUES ($1)", [query]);

/** Each migration commits between the snapshot and the first statement of the first run. */
test.for<[string, (tx: Tx, from: string) => Promise<unknown>]>([
  ["a read", (tx, from) => sql(tx, note("count(*)", from))],
  ["a read that fails without it", (tx, from) => sql(tx, note("1 / count(*)", from))],
  ["a deferred trigger", (tx, from) => deferred(tx, note("count(*)", from))],
  ["a deferred trigger that fails without it", (tx, from) => deferred(tx, note("1 / count(*)", from))],
  [
    "a read that is rolled back",
    async (tx, from) => {
      const rows = await undone(tx, () => sql(tx, `SELECT FROM ${from}`));
      await sql(tx, `INSERT INTO seen VALUES (${rows.length})`);
    },
  ],
  [
    "a mutator that refuses without it",
    async (tx, from) => {
      if ((await sql(tx, `SELECT FROM ${from}`)).length === 0) throw new Error("it is gone");
      await sql(tx, "INSERT INTO seen VALUES (1)");
    },
  ],
])("%s sees the row", async ([, work]) => {
  let [due, from] = ["", ""];
  const { pool, post } = await startBackend("", async (tx) => {
    await pool.query(`SET LOCAL search_path = app; ${due}`);
    due = "";
    await sql(tx, "SET LOCAL search_path = app");
    await work(tx, from);
  });
  for (const migration of migrations) {
    [due, from] = migration;
    await pool.query(ddl);
    const seen = [await post(randomUUID()), (await pool.query("TABLE app.seen")).rows];
    expect.soft(seen, migration[0]).toEqual(["done", [{ n: 1 }]]);
  }
});

test("a job that redefines a view and a function in every run costs other mutators one more run", async () => {
  let [runs, statement] = [0, ""];
  const { pool, post } = await startBackend(ddl, async (tx) => {
    runs++;
    await pool.query(`SET LOCAL search_path = app; ${repoint}; ${replace}`);
    await sql(tx, statement);
  });
  for (const [text, outcome] of [
    ["INSERT INTO app.seen VALUES (1)", "done"],
    ["SELECT 1 / 0", "rejected"],
  ] as const) {
    [runs, statement] = [0, text];
    expect([await post(randomUUID()), runs]).toEqual([outcome, 2]);
  }
});

test("a job's TRUNCATE in every run does not hold up a write whose deferred trigger fails only at COMMIT", async () => {
  const { pool, post } = await startBackend(
    `${ddl}\n; ALTER TABLE seen ADD UNIQUE (n) INITIALLY DEFERRED`,
    async (tx) => {
      await pool.query("SET LOCAL lock_timeout = 1; TRUNCATE app.ready").catch(() => {}); // a real job would wait
      await deferred(tx, "INSERT INTO app.seen VALUES (1), (1); DO 'BEGIN RAISE division_by_zero; END'");
    },
  );
  expect(await post()).toBe("rejected");
});

test("a migration that redefines another view and function in every run costs other mutators two more runs", async () => {
  let [runs, made, statement] = [0, 0, ""];
  const define = (i: number) =>
    `CREATE OR REPLACE VIEW v${i} AS SELECT 1; CREATE OR REPLACE FUNCTION f${i}() RETURNS int RETURN 1`;
  const { pool, post } = await startBackend(Array.from({ length: 30 }, (_, i) => define(i)).join(";"), async (tx) => {
    runs++;
    await pool.query(define(made++));
    await sql(tx, statement);
  });
  for (const [text, outcome] of [
    ["SELECT 1", "done"],
    ["SELECT 1 / 0", "rejected"],
  ] as const) {
    [runs, statement] = [0, text];
    expect([await post(randomUUID()), runs]).toEqual([outcome, 3]);
  }
});

test("a view that the mutator reads is held in the next run, and a GRANT on it costs no run", async () => {
  let [runs, job] = [0, ""];
  const { pool, post } = await startBackend("CREATE VIEW shown AS SELECT 1", async (tx) => {
    runs++;
    await pool.query(`SET LOCAL lock_timeout = 1; ${job}`).catch(() => {}); // a real job would wait
    await sql(tx, "TABLE shown");
  });
  for (const [text, expectedRuns] of [
    ["CREATE OR REPLACE VIEW shown AS SELECT 1", 2],
    ["GRANT SELECT ON shown TO PUBLIC", 1],
  ] as const) {
    [runs, job] = [0, text];
    expect.soft([await post(randomUUID()), runs], job).toEqual(["done", expectedRuns]);
  }
});

test("a view that is pointed elsewhere is noticed although other functions have used up the repeats", async () => {
  const define = (i: number) => `CREATE OR REPLACE FUNCTION f${i}() RETURNS int RETURN 1`;
  const jobs = [define(1), define(2), repoint];
  const { pool, post } = await startBackend(`${ddl}\n; ${jobs[0]}; ${jobs[1]}`, async (tx) => {
    await pool.query(`SET LOCAL search_path = app; ${jobs.shift() ?? ""}`);
    await sql(tx, "INSERT INTO app.seen SELECT count(*) FROM app.shown");
  });
  expect([await post(), (await pool.query("TABLE app.seen")).rows]).toEqual(["done", [{ n: 1 }]]);
});

test("a deferred trigger may create a partition or a view, under the same name in each run or another", async () => {
  let [runs, create] = [0, () => ""];
  const { post } = await startBackend(ddl, (tx) => (runs++, deferred(tx, create())));
  for (create of [
    () => "CREATE TABLE app.late PARTITION OF app.event FOR VALUES IN (2)",
    () => `CREATE VIEW app.v${runs} AS TABLE app.item`,
  ]) {
    expect(await post(randomUUID())).toBe("done");
  }
});

test("a mutator that locks a table which has just been swapped in sees its row", async () => {
  let due = "CREATE TABLE next AS TABLE item; DROP TABLE item CASCADE; ALTER TABLE next RENAME TO item";
  const { pool, post } = await startBackend(
    ddl,
    async (tx) => {
      await pool.query(`SET LOCAL search_path = app; ${due}`);
      due = "";
      await sql(tx, "LOCK app.item; INSERT INTO app.seen SELECT count(*) FROM app.item");
    },
    readCommitted,
  );
  expect([await post(), (await pool.query("TABLE app.seen")).rows]).toEqual(["done", [{ n: 1 }]]);
});
