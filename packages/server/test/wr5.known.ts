import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test("a row lock that is shared with a writer that is no mutator guards other rows", async () => {
  const ddl = "CREATE TABLE show (id int); INSERT INTO show VALUES (1); CREATE TABLE booking ()";
  const [lock, book] = ["SELECT FROM show FOR UPDATE", "INSERT INTO booking DEFAULT VALUES"];
  const { pool, post } = await startBackend(ddl, async (tx) => {
    await sql(tx, lock);
    if ((await sql(tx, "TABLE booking")).length > 0) throw new Error("sold out");
    await sql(tx, book);
  });
  await post(crypto.randomUUID()); // a mutator's first write runs twice, and so would see the booking
  await pool.query("DELETE FROM booking");

  const app = await pool.connect();
  await app.query(`BEGIN; ${lock}; ${book}`);
  const outcome = post();
  await expect.poll(async () => (await pool.query("SELECT FROM pg_locks WHERE NOT granted")).rowCount).toBe(1);
  await app.query("COMMIT").finally(() => app.release());
  await outcome;
  expect((await pool.query("TABLE booking")).rowCount, "the last seat was booked twice").toBe(1);
});
