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
