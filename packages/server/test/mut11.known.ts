import { setTimeout as sleep } from "node:timers/promises";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test("a write is not saved without the work that its mutator has begun and not awaited", async () => {
  let receipt!: Promise<unknown>;
  const { pool, post } = await startBackend("CREATE TABLE sale (); CREATE TABLE receipt ()", async (tx) => {
    await sql(tx, "INSERT INTO sale DEFAULT VALUES");
    receipt = sleep(500)
      .then(() => sql(tx, "INSERT INTO receipt DEFAULT VALUES"))
      .catch(() => {});
  });
  await post();
  await receipt;
  const count = async (table: string) => (await pool.query(`TABLE ${table}`)).rowCount;
  expect(await count("receipt"), "the sale has no receipt").toBe(await count("sale"));
});
