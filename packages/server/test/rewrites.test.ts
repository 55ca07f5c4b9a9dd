/** A mutator whose snapshot is older than a rewrite of its table would see that table as empty. */
import { randomUUID } from "node:crypto";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";
import { undone } from "./undone.ts";

type Tx = Parameters<typeof sql>[0];

const ddl = `
  CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1);
  CREATE TABLE line (item int REFERENCES item DEFERRABLE);
  CREATE TABLE other (id int); CREATE TABLE seen (n int);
  CREATE TABLE ready (id int PRIMARY KEY);
  CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parted DEFAULT;
  CREATE TABLE event (id int) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF event DEFAULT;
  INSERT INTO event VALUES (1);
  CREATE MATERIALIZED VIEW summary AS SELECT 1 AS id; CREATE INDEX ON summary (id);
  SELECT pg_stat_force_next_flush() -- or the counts of these statements would pass for reads`;
const addColumn = "ALTER TABLE item ADD uid uuid DEFAULT gen_random_uuid()";
const inSavepoint = `BEGIN; SAVEPOINT s; ${addColumn}; RELEASE s; COMMIT`;
const retype = "ALTER TABLE item ALTER id TYPE int8";
const swap = "CREATE TABLE next AS TABLE item; ALTER TABLE item RENAME TO old; ALTER TABLE next RENAME TO item";
const moveTo = (table: string) =>
  `INSERT INTO ${table} TABLE item; ALTER TABLE item RENAME TO old; ALTER TABLE ${table} RENAME TO item`;
const attach =
  "INSERT INTO ready TABLE rest; DELETE FROM rest; ALTER TABLE event ATTACH PARTITION ready FOR VALUES IN (1)";

const count = async (tx: Tx) => (await sql(tx, "SELECT FROM item")).length;
const refer = (tx: Tx) => sql(tx, "INSERT INTO line VALUES (1)").then(() => 1);
const byIndex = async (tx: Tx) =>
  (await sql(tx, "SET LOCAL enable_seqscan = off; SELECT FROM item WHERE id = 1")).length;
const events = async (tx: Tx) => (await sql(tx, "SELECT FROM event WHERE id = 1")).length;
const orRefuse = (read: typeof count) => async (tx: Tx) => (await read(tx)) || Promise.reject(new Error("it is gone"));
const rolledBack = (read: typeof count) => (tx: Tx) => undone(tx, () => read(tx));

/** The migration commits between the snapshot and the first statement of the first run. */
test.for<[string, string, (tx: Tx) => Promise<number>]>([
  ["a read, after ADD COLUMN", addColumn, count],
  ["a read, after ALTER TYPE", "ALTER TABLE item ALTER id TYPE int8", count],
  ["a read, after TRUNCATE", "TRUNCATE item, line; INSERT INTO item VALUES (1)", count],
  ["a read, after a swap", swap, count],
  ["a read that is rolled back", addColumn, rolledBack(count)],
  ["a refusal", swap, async (tx) => (await count(tx)) || Promise.reject(new Error("it is gone"))],
  ["a read, after a move to an older table", moveTo("ready"), count],
  ["a read, after a move to a partitioned table", moveTo("parted"), count],
  ["a read, after ATTACH PARTITION", attach, events],
  ["a refusal, after a move to an older table", moveTo("ready"), orRefuse(byIndex)],
  ["a refusal, after a move to a partitioned table", moveTo("parted"), orRefuse(byIndex)],
  ["a refusal, after ATTACH PARTITION", attach, orRefuse(events)],
  ["a read that is rolled back, after a swap", swap, rolledBack(count)],
  ["a read by a new index that is rolled back", retype, rolledBack(byIndex)],
  ["a foreign key", inSavepoint, refer],
  ["a deferred foreign key", addColumn, (tx) => sql(tx, "SET CONSTRAINTS ALL DEFERRED").then(() => refer(tx))],
])("%s sees the row", async ([, migration, work]) => {
  let runs = 0;
  const { pool, post } = await startBackend(ddl, async (tx) => {
    if (runs++ === 0) await pool.query(migration);
    await sql(tx, "INSERT INTO seen VALUES ($1)", [await work(tx)]);
  });
  expect(await post()).toBe("done");
  expect((await pool.query("TABLE seen")).rows).toEqual([{ n: 1 }]);
});

test.for([
  [1, "done"],
  [2, "rejected"],
])("rewrites of another table do not hold up a write that refers to item %i", async ([item, outcome]) => {
  const { pool, post } = await startBackend(ddl, async (tx) => {
    await pool.query("TRUNCATE other");
    await sql(tx, "INSERT INTO line VALUES ($1)", [item]);
  });
  expect(await post()).toBe(outcome);
});

test("a transaction from before the migration does not hold up a rejection", async () => {
  const { pool, post } = await startBackend(ddl, (tx) => sql(tx, "INSERT INTO line VALUES (2)"));
  const old = await pool.connect();
  await old.query("BEGIN; SELECT pg_current_xact_id()");
  await pool.query(addColumn);
  expect(await post().finally(() => old.release(true))).toBe("rejected");
});

test("rewrites of another table do not hold up a write that breaks a deferred key", async () => {
  const { pool, post } = await startBackend(ddl, async (tx) => {
    await pool.query("TRUNCATE other");
    await sql(tx, "SET CONSTRAINTS ALL DEFERRED; INSERT INTO line VALUES (2)");
  });
  expect(await post()).toBe("rejected");
});

test.for<[string, string, string, number]>([
  ["REFRESH MATERIALIZED VIEW summary", "SELECT 1 / count(*) FROM summary", "done", 1],
  ["REFRESH MATERIALIZED VIEW summary", "SELECT id / 0 FROM summary", "rejected", 2],
  ["TRUNCATE other", "TABLE other", "done", 2],
  ["TRUNCATE other", "SELECT 1 / count(*) FROM other", "rejected", 2],
])("a job's %s in every run does not hold up %s", async ([job, read, outcome, expectedRuns]) => {
  let runs = 0;
  const { pool, post } = await startBackend(ddl, async (tx) => {
    runs++;
    await pool.query(`SET LOCAL lock_timeout = 1; ${job}`).catch(() => {}); // a real job would wait
    await sql(tx, read);
  });
  expect([await post(), runs]).toEqual([outcome, expectedRuns]);
});

test("a job's TRUNCATE in every run does not hold up a role that may only insert", async () => {
  const role = `app_${randomUUID().slice(0, 8)}`;
  const ddl = `CREATE TABLE log (n int); CREATE ROLE ${role}; GRANT INSERT ON log TO ${role};
    GRANT USAGE ON SCHEMA levada TO ${role}; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA levada TO ${role}`;
  let runs = 0;
  const { pool, post } = await startBackend(ddl, async (tx) => {
    runs++;
    await pool.query("SET LOCAL ROLE NONE; SET LOCAL lock_timeout = 1; TRUNCATE log").catch(() => {}); // a real job would wait
    await sql(tx, "INSERT INTO log VALUES (1)");
  });
  pool.on("acquire", (client) => void client.query(`SET ROLE ${role}`));
  expect([await post(), runs]).toEqual(["done", 2]);
});

test("a job's TRUNCATE in every run does not hold up a role that has no right to the table or its schema", async () => {
  const role = `app_${randomUUID().slice(0, 8)}`;
  const ddl = `CREATE SCHEMA audit; CREATE TABLE audit.log (n int); CREATE ROLE ${role};
    CREATE FUNCTION audit() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO audit.log VALUES (1)';
    GRANT USAGE ON SCHEMA levada TO ${role}; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA levada TO ${role}`;
  let runs = 0;
  const { pool, post } = await startBackend(ddl, async (tx) => {
    runs++;
    await pool.query("SET LOCAL ROLE NONE; SET LOCAL lock_timeout = 1; TRUNCATE audit.log").catch(() => {}); // a real job would wait
    await sql(tx, "SELECT audit()");
  });
  pool.on("acquire", (client) => void client.query(`SET ROLE ${role}`));
  expect([await post(), runs]).toEqual(["done", 2]);
});
