/** A migration fills a table, and makes a trigger, a policy or a function read it. An older snapshot would find no rows. */
import { randomUUID } from "node:crypto";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

type Tx = Parameters<typeof sql>[0];

const role = `app_${randomUUID().slice(0, 8)}`;
const define = (name: string, table: string) =>
  `CREATE OR REPLACE FUNCTION ${name}() RETURNS SETOF int LANGUAGE sql AS 'TABLE ${table}'`;
const ddl = `DROP TABLE IF EXISTS ready, seen, item, asked CASCADE;
  CREATE TABLE ready (id int); CREATE TABLE seen (n int); CREATE TABLE item (id int); INSERT INTO item VALUES (1);
  CREATE TRIGGER earlier AFTER DELETE ON item EXECUTE FUNCTION run('');
  ALTER TABLE item ENABLE ROW LEVEL SECURITY; CREATE POLICY earlier ON item USING (true);
  CREATE TABLE asked (query text);
  CREATE CONSTRAINT TRIGGER ask AFTER INSERT ON asked INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION ask();
  ${["items", "a", "b"].map((name) => define(name, "item")).join(";")};
  GRANT ALL ON ready, seen, item, asked TO ${role};
  SELECT pg_stat_force_next_flush() -- or the counts of these statements would pass for reads`;
const once = `CREATE ROLE ${role};
  CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE TG_ARGV[0]; RETURN NULL; END';
  CREATE FUNCTION ask() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.query; RETURN NULL; END'`;

const fill = "INSERT INTO ready VALUES (1)";
const note = (count: string, from: string) => `INSERT INTO seen SELECT ${count} FROM ${from}`;
const trigger = (name: string, count: string) =>
  `CREATE OR REPLACE TRIGGER ${name} AFTER INSERT ON item EXECUTE FUNCTION run('${note(count, "ready")}')`;

/** The migrations that commit during the first runs, one in each, and the mutator's statement. */
const cases = (count: string): [string[], string][] => [
  [[`${fill}; ${trigger("later", count)}`], "INSERT INTO item VALUES (2)"],
  [[`${fill}; ${trigger("earlier", count)}`], "INSERT INTO item VALUES (2)"],
  [[`${fill}; CREATE POLICY later ON item AS RESTRICTIVE USING (id IN (TABLE ready))`], note(count, "item")],
  [[`${fill}; ALTER POLICY earlier ON item USING (id IN (TABLE ready))`], note(count, "item")],
  [[define("items", "item"), `${fill}; ${define("items", "ready")}`], note(count, "items()")],
  [[define("a", "item"), define("b", "item"), `${fill}; ${define("items", "ready")}`], note(count, "items()")],
  [[define("a", "item"), define("b", "item"), `${fill}; ${trigger("later", count)}`], "INSERT INTO item VALUES (2)"],
];

const deferred = (tx: Tx, query: string) => sql(tx, "INSERT INTO asked VALUES ($1)", [query]);
async function refuseWithoutRow(tx: Tx, statement: string) {
  await sql(tx, statement);
  if ((await sql(tx, "SELECT FROM seen WHERE n = 0")).length > 0) throw new Error("it is gone");
}

test.for<[string, string, (tx: Tx, statement: string) => Promise<unknown>]>([
  ["a statement", "count(*)", sql],
  ["a statement that fails without it", "1 / count(*)", sql],
  ["a deferred trigger", "count(*)", deferred],
  ["a deferred trigger that fails without it", "1 / count(*)", deferred],
  ["a mutator that refuses without it", "count(*)", refuseWithoutRow],
])("%s sees the row", async ([, count, work]) => {
  let [jobs, statement] = [[""], ""];
  const { pool, post } = await startBackend(once, async (tx) => {
    const job = jobs.shift();
    if (job) await pool.query(`${job}; SELECT pg_stat_force_next_flush()`);
    await sql(tx, `SET LOCAL ROLE ${role}`);
    await work(tx, statement);
  });
  for ([jobs, statement] of cases(count)) {
    const last = jobs.join(" THEN ");
    await pool.query(ddl);
    const seen = [await post(randomUUID()), (await pool.query("TABLE seen")).rows];
    expect.soft(seen, last).toEqual(["done", [{ n: 1 }]]);
  }
});

test("triggers and policies that stay cost no run, and those that a job keeps replacing at most two", async () => {
  let [runs, made, job] = [0, 0, ""];
  const { pool, post } = await startBackend(`${once}; ${ddl}`, async (tx) => {
    runs++;
    await pool.query(job);
    await sql(tx, "CREATE TEMP TABLE mine (id int PRIMARY KEY, up int REFERENCES mine) ON COMMIT DROP");
    await sql(tx, `CREATE TABLE made_${made++} AS SELECT 1; INSERT INTO item VALUES (2)`);
  });
  expect([await post(randomUUID()), runs]).toEqual(["done", 1]);
  for (job of [
    "ALTER TABLE item DISABLE TRIGGER earlier; ALTER TABLE item ENABLE TRIGGER earlier",
    "DROP POLICY earlier ON item; CREATE POLICY earlier ON item USING (true)",
  ]) {
    runs = 0;
    expect.soft([await post(randomUUID()), runs <= 3], job).toEqual(["done", true]);
  }
});

test.for([
  ["partition", "PARTITION OF log FOR VALUES IN (%)", 2],
  ["table", "(n int)", 4],
] as const)(
  "a dropped trigger costs a mutator that uses another %s in each run few repeats",
  async ([, like, most]) => {
    const logs = Array.from({ length: 10 }, (_, n) => `CREATE TABLE log_${n} ${like.replace("%", `${n}`)}`);
    let runs = 0;
    const { pool, post } = await startBackend(
      `CREATE TABLE item (id int); CREATE TABLE log (n int) PARTITION BY LIST (n); ${logs.join(";")};
     CREATE TRIGGER gone BEFORE UPDATE ON item FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
     SELECT pg_stat_force_next_flush()`,
      (tx) => sql(tx, `INSERT INTO item VALUES (1); INSERT INTO log_${++runs} VALUES (${runs})`),
    );
    const dump = await pool.connect();
    try {
      await dump.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      await pool.query("DROP TRIGGER gone ON item");
      expect(await post()).toBe("done");
      expect(runs).toBeLessThanOrEqual(most);
    } finally {
      dump.release(true);
    }
  },
);

test("a new policy is noticed in a session that has index scans off", async () => {
  const jobs = [`${fill}; CREATE POLICY later ON item AS RESTRICTIVE USING (id IN (TABLE ready))`];
  const { pool, post } = await startBackend(`${once}; ${ddl}`, async (tx) => {
    await pool.query(jobs.shift() ?? "");
    await sql(tx, `SET LOCAL enable_indexscan = off; SET LOCAL ROLE ${role}; ${note("count(*)", "item")}`);
  });
  expect([await post(), (await pool.query("TABLE seen")).rows]).toEqual(["done", [{ n: 1 }]]);
});
