/** What a mutator does after a wait for a lock goes by the commit that it waited for. */
import { drizzle } from "drizzle-orm/node-postgres";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { poolOf } from "../src/orm.ts";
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

test("whatever changes a row waits for a transaction that has locked", async () => {
  let add!: (db: any, tx: any) => Promise<unknown>;
  const bump = "UPDATE stock SET n = n + 50";
  const { pool, post } = await startBackend(
    `CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 0); CREATE TABLE delivery (id int PRIMARY KEY);
     CREATE FUNCTION bump() RETURNS void LANGUAGE sql AS '${bump}';
     CREATE FUNCTION deliver() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ${bump}; RETURN NULL; END';
     CREATE TRIGGER deliver AFTER INSERT ON delivery EXECUTE FUNCTION deliver()`,
    async (tx) => {
      const db = drizzle(poolOf(tx));
      let asked!: () => void;
      const take = db.transaction(async (own) => {
        const reading = own.execute<{ n: number }>("SELECT n FROM stock FOR UPDATE").then(({ rows }) => rows[0]!.n);
        setImmediate(() => asked());
        await own.execute(`UPDATE stock SET n = ${(await reading) - 5}`);
      });
      await Promise.all([take, new Promise<void>((resolve) => (asked = resolve)).then(() => add(db, tx))]);
    },
    { schema: { delivery: { key: ["id"], columns: { id: { kind: "int", name: "int4" } } } } },
  );
  const statements = [
    bump,
    "INSERT INTO stock VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = stock.n + 50",
    "WITH gone AS (DELETE FROM stock RETURNING n) INSERT INTO stock SELECT 1, n + 50 FROM gone",
    `WITH many AS (SELECT 1, 2, 3, 4, 5, 6, 7, 8, 9) ${bump}`,
    "SELECT bump()",
  ];
  const ways = statements.flatMap((text): (typeof add)[] => [
    (db) => db.execute(text),
    (db) => db.transaction((own: any) => own.execute(text)),
    (_, tx) => sql(tx, text),
  ]);
  for (add of [...ways, (_: unknown, tx: any) => tx.insert("delivery", { id: 1 })]) {
    await pool.query("UPDATE stock SET n = 100");
    const effect = [await post(crypto.randomUUID()), (await pool.query("SELECT n FROM stock")).rows];
    expect(effect, `way ${ways.indexOf(add)}`).toEqual(["done", [{ n: 145 }]]);
  }
});

test("a transaction that awaits its lock together with a read can then await an update outside itself", async () => {
  const { post } = await startBackend(ddl, async (tx) => {
    await drizzle(poolOf(tx)).transaction(async (own) => {
      await Promise.all([own.execute("SELECT FROM doctor FOR UPDATE"), own.execute("TABLE ward")]);
      await sql(tx, "UPDATE ward SET id = id + 1");
    });
  });
  expect(await post()).toBe("done");
});

test("a mutator that frees its advisory lock of the session leaves none on its connection", async () => {
  const { pool, post } = await startBackend(ddl, async (tx) => {
    await sql(tx, "SELECT pg_try_advisory_lock(42)");
    await sql(tx, "SELECT pg_advisory_unlock(42)");
  });
  expect(await post()).toBe("done");
  expect((await pool.query("SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 42")).rowCount).toBe(0);
});

test("nor does one whose unlock has followed a conflict", async () => {
  let bumped = false;
  const { pool, post } = await startBackend(ddl, async (tx): Promise<void> => {
    await sql(tx, "SELECT pg_try_advisory_lock(43)");
    if (!bumped) bumped = Boolean(await pool.query("UPDATE ward SET id = id + 10"));
    await sql(tx, "UPDATE ward SET id = id + 1").finally(() => sql(tx, "SELECT pg_advisory_unlock(43)"));
  });
  expect(await post()).toBe("done");
  expect((await pool.query("SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 43")).rowCount).toBe(0);
});

test("a mutator that has locked one row loses no update of another", async () => {
  let bumped = false;
  const { pool, post } = await startBackend(ddl, async (tx): Promise<void> => {
    await sql(tx, "SELECT FROM doctor FOR UPDATE");
    const [ward] = await sql<{ id: number }>(tx, "TABLE ward");
    if (!bumped) bumped = Boolean(await pool.query("UPDATE ward SET id = id + 10"));
    await sql(tx, "UPDATE ward SET id = $1", [ward!.id + 1]);
  });
  expect([await post(), (await pool.query("TABLE ward")).rows]).toEqual(["done", [{ id: 12 }]]);
});

test("a mutator that has locked a row locks no table for its conflicts with strangers", async () => {
  const { modes } = await addBesideStranger();
  expect(modes).toContain("RowExclusiveLock");
  expect(modes).not.toContain("ExclusiveLock");
});
