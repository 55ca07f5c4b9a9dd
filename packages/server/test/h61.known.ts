import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

const ddl = `
  CREATE TABLE item (id int); INSERT INTO item VALUES (1);
  CREATE TABLE parted (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parted DEFAULT;
  CREATE TABLE ready (id int); CREATE VIEW shown AS TABLE item;
  CREATE TABLE line (id int); CREATE TABLE seen (n int);
  CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen SELECT count(*) FROM item; RETURN NULL; END';
  CREATE CONSTRAINT TRIGGER note AFTER INSERT ON line INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
  SELECT pg_stat_force_next_flush() -- or the counts of these statements would pass for reads`;

/** The migration commits between the snapshot and the first statement of the first run. */
test.for<[string, string, (tx: Parameters<typeof sql>[0]) => Promise<unknown>]>([
  [
    "a deferred trigger",
    "ALTER TABLE item ADD uid uuid DEFAULT gen_random_uuid()",
    (tx) => sql(tx, "INSERT INTO line VALUES (1)"),
  ],
  [
    "a read that is rolled back",
    "INSERT INTO parted TABLE item; ALTER TABLE item RENAME TO old; ALTER TABLE parted RENAME TO item",
    async (tx) => {
      await sql(tx, "SAVEPOINT s");
      const rows = await sql(tx, "TABLE item");
      await sql(tx, `ROLLBACK TO s; INSERT INTO seen VALUES (${rows.length})`);
    },
  ],
  [
    "a read of a view",
    "INSERT INTO ready TABLE item; CREATE OR REPLACE VIEW shown AS TABLE ready",
    (tx) => sql(tx, "INSERT INTO seen SELECT count(*) FROM shown"),
  ],
])("%s sees the row", async ([, migration, work]) => {
  let runs = 0;
  const { pool, post } = await startBackend(ddl, async (tx) => {
    if (runs++ === 0) await pool.query(migration);
    await work(tx);
  });
  expect(await post()).toBe("done");
  expect((await pool.query("TABLE seen")).rows, "it saw the table as empty").toEqual([{ n: 1 }]);
});
