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

test("it does so too if that writer commits before the mutator asks for it", async () => {
  const ddl = "CREATE TABLE show (id int); INSERT INTO show VALUES (1); CREATE TABLE booking ()";
  const [lock, book] = ["SELECT FROM show FOR UPDATE", "INSERT INTO booking SELECT WHERE NOT EXISTS (TABLE booking)"];
  const { pool, post } = await startBackend(ddl, async (tx): Promise<void> => {
    await pool.query(`${lock}; ${book}`);
    await sql(tx, `${lock}; ${book}`);
  });
  await post(crypto.randomUUID());
  await pool.query("DELETE FROM booking");
  await post();
  expect((await pool.query("TABLE booking")).rowCount, "the last seat was booked twice").toBe(1);
});
