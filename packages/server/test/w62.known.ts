import { setTimeout as sleep } from "node:timers/promises";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test("a write whose helper still waits for a timer is saved whole or not at all", async () => {
  let helper: Promise<unknown> | undefined;
  const { pool, post } = await startBackend("CREATE TABLE half (n int)", async (tx) => {
    await sql(tx, "INSERT INTO half VALUES (1)");
    helper = sleep(500).then(() => sql(tx, "INSERT INTO half VALUES (2)"));
  });
  const outcome = await post();
  await helper!.catch(() => {});
  const { rowCount } = await pool.query("SELECT FROM half");
  expect(rowCount, "half of the write was reported saved").toBe(outcome === "done" ? 2 : 0);
});
