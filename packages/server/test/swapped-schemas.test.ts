import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test.for([
  "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live; ALTER SCHEMA old RENAME TO next",
  "GRANT USAGE ON SCHEMA live, next TO PUBLIC",
])("a mutator is saved while a job repeats %s", async (job) => {
  const ddl = "CREATE SCHEMA live CREATE TABLE price (n int); CREATE SCHEMA next CREATE TABLE price (n int)";
  const { pool, post } = await startBackend(ddl, async (tx) => {
    await pool.query(job);
    await sql(tx, "TABLE live.price");
  });
  expect(await post(), "the job won every run").toBe("done");
});

test("the run that no renaming stops keeps a job from filling the table that it is about to read", async () => {
  const swap = "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live; ALTER SCHEMA old RENAME TO next";
  const { pool, post } = await startBackend(
    `CREATE SCHEMA live CREATE TABLE price (n int); CREATE SCHEMA next CREATE TABLE price (n int);
     INSERT INTO live.price VALUES (1); CREATE TABLE seen (n int)`,
    async (tx) => {
      const job = `SET LOCAL lock_timeout = 1; INSERT INTO next.price VALUES (1); ${swap}; DELETE FROM next.price`;
      await pool.query(job).catch((error) => expect(error.code).toBe("55P03"));
      await sql(tx, "INSERT INTO seen SELECT count(*) FROM live.price");
    },
  );
  expect([await post(), (await pool.query("TABLE seen")).rows]).toEqual(["done", [{ n: 1 }]]);
});
