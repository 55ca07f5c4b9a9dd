import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test("a slow mutator is saved although others keep changing its row", async () => {
  const bump = "UPDATE hot SET n = n + 1";
  const { pool, post } = await startBackend("CREATE TABLE hot AS SELECT 0 AS n", async (tx) => {
    await sql(tx, "SELECT pg_sleep(0.1)");
    await sql(tx, bump);
  });
  let outcome: string | number | undefined;
  const others = async () => {
    while (outcome === undefined) await pool.query(bump);
  };
  const node = async () => {
    let answer = await post();
    for (let tries = 1; tries < 20 && typeof answer === "number"; tries++) answer = await post();
    outcome = answer;
  };
  await Promise.all([others(), node()]);
  expect(outcome, "it lost every conflict").toBe("done");
});

test("and it loses none of their changes", async () => {
  const { pool, post } = await startBackend("CREATE TABLE hot AS SELECT 0 AS n", async (tx) => {
    const [row] = await sql<{ n: number }>(tx, "SELECT n FROM hot");
    await sql(tx, "SELECT pg_sleep(0.1)");
    await sql(tx, "UPDATE hot SET n = $1", [row!.n + 1]);
  });
  let outcome: string | number | undefined;
  let bumps = 0;
  const others = async () => {
    for (; outcome !== "done"; bumps++) await pool.query("UPDATE hot SET n = n + 1");
  };
  const node = async () => {
    while (outcome !== "done") outcome = await post();
  };
  await Promise.all([others(), node()]);
  expect((await pool.query("SELECT n FROM hot")).rows).toEqual([{ n: bumps + 1 }]);
});
