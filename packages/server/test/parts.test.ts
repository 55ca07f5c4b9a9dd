/** Ordinary ways for a mutator to run transactions beside each other. */
import { drizzle } from "drizzle-orm/node-postgres";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { poolOf } from "../src/orm.ts";
import { startBackend } from "./backend.ts";

const ddl = `CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 100), (2, 100);
  CREATE TABLE sale (stock int REFERENCES stock)`;

const addTo = (id: number, n: number) => `UPDATE stock SET n = n + ${n} WHERE id = ${id}`;

/** Stands for the answer of another service, which the test decides when to give. */
function service(): [answered: Promise<void>, answer: () => void] {
  let answer!: () => void;
  return [new Promise((resolve) => (answer = resolve)), () => void setImmediate(answer)];
}

test("a part that starts after a transaction's BEGIN, and runs beside it, waits for its lock", async () => {
  const { pool, post } = await startBackend(ddl, async (tx) => {
    const own = await poolOf(tx).connect();
    await own.query("BEGIN");
    const [[locked, tellLocked], [asked, tellAsked]] = [service(), service()];
    async function sell() {
      const { rows } = await own.query("SELECT n FROM stock WHERE id = 1 FOR UPDATE");
      tellLocked();
      await asked;
      await own.query(`UPDATE stock SET n = ${rows[0].n - 5} WHERE id = 1`);
      await own.query("COMMIT");
      own.release();
    }
    await Promise.all([sell(), locked.then(() => (tellAsked(), sql(tx, addTo(1, 50))))]);
  });
  expect(await post()).toBe("done");
  expect((await pool.query("SELECT n FROM stock WHERE id = 1")).rows).toEqual([{ n: 145 }]);
});

test("an advisory lock around transactions that run at once is freed", async () => {
  const { pool, post } = await startBackend(ddl, async (tx) => {
    const restock = (id: number) =>
      drizzle(poolOf(tx)).transaction(async (own) => {
        for (const n of [1, 2, 3]) await own.execute(addTo(id, n));
      });
    await sql(tx, "SELECT pg_advisory_lock(44)");
    await Promise.all([1, 2].map(restock)).finally(() => sql(tx, "SELECT pg_advisory_unlock(44)"));
  });
  expect(await post()).toBe("done");
  expect((await pool.query("SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 44")).rowCount).toBe(0);
});

test("transactions that update different rows can await one that only reads", async () => {
  const { pool, post } = await startBackend(ddl, async (tx) => {
    const [db, [answered, answer]] = [drizzle(poolOf(tx)), service()];
    const demand = answered.then(() => db.transaction((own) => own.execute("TABLE sale")));
    const restock = (id: number) =>
      db.transaction(async (own) => {
        await own.execute(addTo(id, 1));
        answer();
        await demand;
        await own.execute(addTo(id, 1));
      });
    await Promise.all([1, 2].map(restock));
  });
  expect([await post(), (await pool.query("SELECT n FROM stock")).rows]).toEqual(["done", [{ n: 102 }, { n: 102 }]]);
});
