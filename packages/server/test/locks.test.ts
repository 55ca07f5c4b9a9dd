/** What a mutator does after a wait for a lock goes by the commit that it waited for. */
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { readCommitted, startBackend } from "./backend.ts";

const ddl = `CREATE TABLE ward (id int); INSERT INTO ward VALUES (1);
  CREATE TABLE doctor (id int PRIMARY KEY, on_call bool); INSERT INTO doctor VALUES (1, true), (2, true);
  CREATE FUNCTION lock_ward() RETURNS int LANGUAGE sql AS 'SELECT id FROM ward FOR UPDATE'`;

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
  "SELECT lock_ward()",
])("under %s, only one of two doctors goes off call", async (lock) => {
  const doctors = new Map<unknown, number>();
  const backend = await startBackend(
    ddl,
    async (tx, client) => {
      if (!doctors.has(client)) doctors.set(client, doctors.size + 1);
      await sql(tx, lock);
      if ((await sql(tx, "SELECT FROM doctor WHERE on_call")).length < 2) throw new Error("you are the last");
      await sql(tx, "UPDATE doctor SET on_call = false WHERE id = $1", [doctors.get(client)]);
    },
    readCommitted,
  );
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

test.each(["LOCK ward", "SELECT pg_advisory_xact_lock(1)", "SELECT FROM ward FOR UPDATE"])(
  "%s also guards other rows against a writer that is no mutator",
  async (lock) => {
    const backend = await startBackend(
      ddl,
      async (tx) => {
        await sql(tx, lock);
        if ((await sql(tx, "SELECT FROM doctor WHERE on_call")).length < 2) throw new Error("you are the last");
        await sql(tx, "UPDATE doctor SET on_call = false WHERE id = 1");
      },
      readCommitted,
    );
    expect(await behind(backend, `${lock}; UPDATE doctor SET on_call = false WHERE id = 2`, 1)).toEqual(["rejected"]);
  },
);

test("it does so too if that writer commits before the mutator asks for the lock", async () => {
  const [lock, book] = ["SELECT FROM ward FOR UPDATE", "INSERT INTO booking SELECT WHERE NOT EXISTS (TABLE booking)"];
  const { pool, post } = await startBackend(
    `${ddl}; CREATE TABLE booking ()`,
    async (tx): Promise<void> => {
      await pool.query(`${lock}; ${book}`);
      await sql(tx, `${lock}; ${book}`);
    },
    readCommitted,
  );
  expect([await post(), (await pool.query("TABLE booking")).rowCount]).toEqual(["done", 1]);
});

test("mutators that lock different rows do not fail each other", async () => {
  const count = (id: number) =>
    `SELECT FROM doctor WHERE id = ${id} FOR UPDATE; SELECT FROM shift WHERE doctor = ${id}`;
  let runs = 0;
  const { pool, post } = await startBackend(
    `${ddl}; CREATE TABLE shift (doctor int)`,
    async (tx): Promise<void> => {
      runs++;
      await sql(tx, count(1));
      const [mine] = await sql(tx, "SHOW transaction_isolation");
      await pool.query(
        `BEGIN ISOLATION LEVEL ${mine!.transaction_isolation}; ${count(2)}; INSERT INTO shift VALUES (2); COMMIT`,
      );
      await sql(tx, "INSERT INTO shift VALUES (1)");
    },
    readCommitted,
  );
  expect([await post(), runs]).toEqual(["done", 1]);
});

test("an advisory lock of the session is not left on the connection, however the mutator ends", async () => {
  let statement = "";
  const { pool, post } = await startBackend(
    ddl,
    async (tx) => {
      await sql(tx, "SELECT pg_try_advisory_lock(42)");
      await sql(tx, statement).finally(() => sql(tx, "SELECT pg_advisory_unlock(42)"));
    },
    readCommitted,
  );
  for (const [text, outcome] of [
    ["SELECT", "done"],
    ["SELECT 1 / 0", "rejected"],
    ["SAVEPOINT a", 503],
  ] as const) {
    statement = text;
    expect(await post(crypto.randomUUID())).toBe(outcome);
    expect((await pool.query("SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 42")).rowCount).toBe(0);
  }
});

test("nor after a conflict", async () => {
  let bumped = false;
  const { pool, post } = await startBackend(
    ddl,
    async (tx): Promise<void> => {
      await sql(tx, "SELECT pg_try_advisory_lock(43)");
      if (!bumped) bumped = Boolean(await pool.query("UPDATE ward SET id = id + 10"));
      await sql(tx, "UPDATE ward SET id = id + 1").finally(() => sql(tx, "SELECT pg_advisory_unlock(43)"));
    },
    { isolation: "serializable" },
  );
  expect(await post()).toBe("done");
  expect((await pool.query("SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 43")).rowCount).toBe(0);
});
