import { drizzle } from "drizzle-orm/node-postgres";
import { expect, test } from "vitest";
import { poolOf } from "../src/orm.ts";
import { startBackend } from "./backend.ts";

test("a mutator's transactions that run at once heed a lock that a function takes", async () => {
  const ddl = `CREATE TABLE stock AS SELECT 100 AS n;
    CREATE FUNCTION lock_stock() RETURNS int LANGUAGE sql AS 'SELECT n FROM stock FOR UPDATE'`;
  const { pool, post } = await startBackend(ddl, async (tx) => {
    const take = (n: number) =>
      drizzle(poolOf(tx)).transaction(async (db) => {
        const { rows } = await db.execute<{ n: number }>("SELECT lock_stock() AS n");
        await db.execute(`UPDATE stock SET n = ${rows[0]!.n - n}`);
      });
    await Promise.all([1, 2].map(take));
  });
  expect(await post()).toBe("done");
  expect((await pool.query("TABLE stock")).rows, "an update was lost").toEqual([{ n: 97 }]);
});
