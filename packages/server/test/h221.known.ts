import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test("a repeated mutator does not deadlock with a job that truncates a partitioned table", async () => {
  let [runs, job] = [0, Promise.resolve("not run")];
  const { pool, post } = await startBackend(
    "CREATE TABLE price (n int) PARTITION BY LIST (n); CREATE TABLE price_rest PARTITION OF price DEFAULT",
    async (tx) => {
      if (++runs === 1) await pool.query("TRUNCATE price");
      if (runs === 2) {
        job = pool.query("TRUNCATE price").then(() => "done", String);
        await expect.poll(async () => (await pool.query("SELECT FROM pg_locks WHERE NOT granted")).rowCount).toBe(1);
      }
      await sql(tx, "TABLE price");
    },
  );
  await post();
  expect(await job, "the job was aborted").toBe("done");
});
