/** A mutator whose snapshot is older than a rewrite of its table would see that table as empty. */
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

type Tx = Parameters<typeof sql>[0];

const ddl = `
  CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1);
  CREATE TABLE line (item int REFERENCES item DEFERRABLE);
  CREATE TABLE other (id int); CREATE TABLE seen (n int)`;
const addColumn = "ALTER TABLE item ADD uid uuid DEFAULT gen_random_uuid()";
const inSavepoint = `BEGIN; SAVEPOINT s; ${addColumn}; RELEASE s; COMMIT`;
const swap = "CREATE TABLE next AS TABLE item; ALTER TABLE item RENAME TO old; ALTER TABLE next RENAME TO item";

const count = async (tx: Tx) => (await sql(tx, "SELECT FROM item")).length;
const refer = (tx: Tx) => sql(tx, "INSERT INTO line VALUES (1)").then(() => 1);

/** The migration commits between the snapshot and the first statement of the first run. */
test.for<[string, string, (tx: Tx) => Promise<number>]>([
  ["a read, after ADD COLUMN", addColumn, count],
  ["a read, after ALTER TYPE", "ALTER TABLE item ALTER id TYPE int8", count],
  ["a read, after TRUNCATE", "TRUNCATE item, line; INSERT INTO item VALUES (1)", count],
  ["a read, after a swap", swap, count],
  [
    "a read that is rolled back",
    addColumn,
    async (tx) => {
      await sql(tx, "SAVEPOINT s");
      return count(tx).finally(() => sql(tx, "ROLLBACK TO s"));
    },
  ],
  ["a refusal", swap, async (tx) => (await count(tx)) || Promise.reject(new Error("it is gone"))],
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
