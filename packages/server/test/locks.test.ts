/** What a mutator does after a wait for a lock goes by the commit that it waited for. */
import { drizzle } from "drizzle-orm/node-postgres";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { Precedence } from "../src/locks.ts";
import { poolOf } from "../src/orm.ts";
import { split } from "../src/script.ts";
import { startBackend } from "./backend.ts";
import { addBesideStranger } from "./stranger.ts";

const ddl = `CREATE TABLE ward (id int); INSERT INTO ward VALUES (1);
  CREATE TABLE doctor (id int PRIMARY KEY, on_call bool); INSERT INTO doctor VALUES (1, true), (2, true)`;

/** Runs a statement in a transaction, which commits once all the writes are waiting. */
async function behind({ pool, post }: Awaited<ReturnType<typeof startBackend>>, statement: string, writes: number) {
  const holder = await pool.connect();
  await holder.query(`BEGIN; ${statement}`);
  async function settle(client = crypto.randomUUID()): Promise<unknown> {
    const outcome = await post(client);
    return outcome === 503 && !pool.ending ? settle(client) : outcome;
  }
  const outcomes = Promise.all(Array.from({ length: writes }, () => settle()));
  await expect.poll(async () => (await pool.query("SELECT FROM pg_locks WHERE NOT granted")).rowCount).toBe(writes);
  await holder.query("COMMIT").finally(() => holder.release());
  return (await outcomes).sort();
}

test.each([
  "LOCK doctor IN SHARE ROW EXCLUSIVE MODE",
  "LOCK ward",
  "SELECT pg_advisory_xact_lock(1)",
  "SELECT FROM ward FOR UPDATE",
])("under %s, only one of two doctors goes off call", async (lock) => {
  const doctors = new Map<unknown, number>();
  const backend = await startBackend(ddl, async (tx, client) => {
    if (!doctors.has(client)) doctors.set(client, doctors.size + 1);
    await sql(tx, lock);
    if ((await sql(tx, "SELECT FROM doctor WHERE on_call")).length < 2) throw new Error("you are the last");
    await sql(tx, "UPDATE doctor SET on_call = false WHERE id = $1", [doctors.get(client)]);
  });
  expect(await behind(backend, lock, 2)).toEqual(["done", "rejected"]);
});

test.each(["DELETE FROM doctor", "UPDATE doctor SET id = id + 2"])(
  "at read committed, an update that waits for %s is rejected",
  async (statement) => {
    const columns = { id: { kind: "int", name: "int4" }, on_call: { kind: "bool", name: "bool" } };
    const options = { schema: { doctor: { key: ["id"], columns } }, isolation: "read committed" } as const;
    const backend = await startBackend(ddl, (tx: any) => tx.update("doctor", { id: 1, on_call: false }), options);
    expect(await behind(backend, statement, 1)).toEqual(["rejected"]);
  },
);

test("a mutator's transactions that run at once heed each other's locks", async () => {
  const { pool, post } = await startBackend(ddl, async (tx) => {
    const add = (n: number) =>
      drizzle(poolOf(tx)).transaction(async (db) => {
        const { rows } = await db.execute<{ id: number }>("SELECT id FROM ward FOR UPDATE");
        await db.execute(`UPDATE ward SET id = ${rows[0]!.id + n}`);
      });
    await Promise.all([10, 20, 30].map(add));
  });
  expect([await post(), (await pool.query("TABLE ward")).rows]).toEqual(["done", [{ id: 61 }]]);
});

test("a transaction that has locked can await another that only reads, with WITH", async () => {
  const { post } = await startBackend(ddl, async (tx) => {
    const db = drizzle(poolOf(tx));
    await db.transaction(async (outer) => {
      await outer.execute("SELECT FROM ward FOR UPDATE");
      await db.transaction((inner) => inner.execute("WITH d AS (SELECT 'update' AS delete FROM doctor) TABLE d"));
    });
  });
  expect(await post()).toBe("done");
});

test.each([
  "UPDATE t SET n = 1",
  "WITH gone AS (DELETE FROM t RETURNING n) TABLE gone",
  "WITH many AS (SELECT 1, 2, 3, 4, 5, 6, 7, 8, 9) UPDATE t SET n = 1",
])("%s waits for a transaction that has locked", async (statement) => {
  const [precedence, first] = [new Precedence(), {}];
  void precedence.ask(first, split("SELECT FROM t FOR UPDATE"), 60_000);
  const turn = precedence.ask({}, split(statement), 60_000);
  precedence.end(first);
  expect(await turn).toBe(true);
});

test("a mutator that has locked a row locks no table for its conflicts with strangers", async () => {
  const { modes } = await addBesideStranger();
  expect(modes).toContain("RowExclusiveLock");
  expect(modes).not.toContain("ExclusiveLock");
});
