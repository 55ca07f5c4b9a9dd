import { drizzle } from "drizzle-orm/node-postgres";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { poolOf } from "../src/orm.ts";
import { startBackend } from "./backend.ts";

test("an update that a transaction begins outside itself, and does not await, heeds its lock", async () => {
  const { pool, post } = await startBackend("CREATE TABLE stock AS SELECT 100 AS n", async (tx) => {
    let delivery: Promise<unknown> | undefined;
    await drizzle(poolOf(tx)).transaction(async (db) => {
      const { rows } = await db.execute<{ n: number }>("SELECT n FROM stock FOR UPDATE");
      delivery = sql(tx, "UPDATE stock SET n = n + 50");
      await db.execute(`UPDATE stock SET n = ${rows[0]!.n - 5}`);
    });
    await delivery;
  });
  expect(await post()).toBe("done");
  expect((await pool.query("TABLE stock")).rows, "an update was lost").toEqual([{ n: 145 }]);
});
