/** At read committed, a write of `tx` never overwrites a change that `tx.read` had not seen. */
import { queries } from "@levada/client";
import type { Pool, PoolClient } from "pg";
import { expect, onTestFinished, test } from "vitest";
import { count } from "../../client/src/aggregates.ts";
import { sql, transaction } from "../src/index.ts";
import { ownRow } from "../src/statement.ts";
import { readCommitted, startBackend } from "./backend.ts";
import { undone } from "./undone.ts";

const int = { kind: "int", name: "int4" } as const;
const schema = {
  counter: { key: ["id"], columns: { id: int, n: int, other: int } },
  coupon: { key: ["id"], columns: { id: { kind: "uuid", name: "uuid" }, counter: int } },
  day: { key: ["at"], columns: { at: { kind: "timestamp", name: "timestamptz" }, n: int } },
} as const;
const q: any = queries(schema);
const uuid = "abcdef00-0000-4000-8000-000000000000";
const rows = `DELETE FROM counter; DELETE FROM day; INSERT INTO counter VALUES (1, 0, 0);
  INSERT INTO coupon VALUES ('${uuid}', 1); INSERT INTO day VALUES ('2026-01-01Z', 0)`;

async function start() {
  let it!: (tx: any, client: string) => Promise<unknown>;
  const { pool, post, errors } = await startBackend(
    `CREATE TABLE counter (id int PRIMARY KEY, n int, other int); CREATE TABLE day (at timestamptz PRIMARY KEY, n int);
     CREATE TABLE coupon (id uuid PRIMARY KEY, counter int REFERENCES counter ON DELETE CASCADE)`,
    async (tx, client) => void (await it(tx, client)),
    { schema, ...readCommitted },
  );
  /** Gives the outcome, the number of runs and the counters. Another writer comes wherever the first run calls `meanwhile`. */
  async function effect(mutator: (tx: any, meanwhile: (text: string) => unknown) => Promise<unknown>) {
    let runs = 0;
    it = (tx) => (runs++, mutator(tx, (text) => runs === 1 && pool.query(text)));
    await pool.query(rows);
    const outcome = await post(crypto.randomUUID());
    const { rows: left } = await pool.query("SELECT n FROM counter ORDER BY id");
    return `${outcome} in ${runs}: ${left.map(({ n }) => n)}`;
  }
  return { pool, post, errors, effect, use: (mutator: typeof it) => (it = mutator) };
}

const counter = (tx: any, id: number) => tx.read(q.counter.where("id", "=", id).one());
const addTen = "UPDATE counter SET n = n + 10";
const untilOneWaits = (pool: Pool) =>
  expect.poll(async () => (await pool.query("SELECT FROM pg_locks WHERE NOT granted")).rowCount).toBe(1);

test("a mutator runs again if a row that it has read and writes has changed, gone or come meanwhile", async () => {
  const { effect } = await start();
  const add = (verb: string, id: number, other: string) => async (tx: any, meanwhile: Function) => {
    const row = await counter(tx, id);
    await meanwhile(other);
    await tx[verb]("counter", { id, n: (row?.n ?? 100) + 1 });
  };
  expect(await effect(add("update", 1, "SELECT"))).toBe("done in 1: 1");
  expect(await effect(add("update", 1, addTen))).toBe("done in 2: 11");
  expect(await effect(add("upsert", 1, addTen))).toBe("done in 2: 11");
  expect(await effect(add("upsert", 1, "DELETE FROM counter"))).toBe("done in 2: 101");
  expect(await effect(add("upsert", 2, "SELECT"))).toBe("done in 1: 0,101");
  expect(await effect(add("upsert", 2, "INSERT INTO counter VALUES (2, 10)"))).toBe("done in 2: 0,11");
});

test("a coupon is spent once, however the mutator has read it and spells its key", async () => {
  const { effect } = await start();
  const related = { from: "counter", related: { coupons: { from: "coupon", on: { counter: "id" } } } };
  for (const find of [
    (tx: any) => tx.read(q.coupon),
    async (tx: any) => (await tx.read({ ast: related }))[0].coupons,
  ]) {
    const outcome = await effect(async (tx, meanwhile) => {
      if ((await find(tx)).length === 0) throw new Error("it has been spent");
      await meanwhile("DELETE FROM coupon");
      await tx.delete("coupon", { id: uuid.toUpperCase() });
    });
    expect(outcome).toBe("rejected in 2: 0");
  }
});

test("so it is by a role that may only delete it, and has waited for the other spender", async () => {
  const { pool, effect } = await start();
  await pool.query("GRANT SELECT, DELETE ON coupon TO pg_monitor");
  const other = await pool.connect();
  onTestFinished(() => other.release());
  const outcome = effect(async (tx) => {
    await sql(tx, "SET LOCAL ROLE pg_monitor");
    if ((await tx.read(q.coupon)).length === 0) throw new Error("it has been spent");
    await other.query("BEGIN; DELETE FROM coupon");
    await tx.delete("coupon", { id: uuid });
  });
  await untilOneWaits(pool);
  await other.query("COMMIT");
  expect(await outcome).toBe("rejected in 2: 0");
});

test("such a role deletes no row that has been updated between the check and the delete", async () => {
  const { pool, effect } = await start();
  await pool.query("GRANT SELECT, DELETE ON counter TO pg_monitor");
  const other = await pool.connect();
  onTestFinished(() => other.release());
  const outcome = effect(async (tx) => {
    await sql(tx, "SET LOCAL ROLE pg_monitor");
    if ((await counter(tx, 1)).n > 0) throw new Error("it is not empty");
    await other.query(`BEGIN; ${addTen}`);
    await tx.delete("counter", { id: 1 });
  });
  await untilOneWaits(pool);
  await other.query("COMMIT");
  expect(await outcome).toBe("rejected in 2: 10");
});

test("a delete is saved although another writer replaces its row meanwhile", async () => {
  const { pool, effect } = await start();
  const other = await pool.connect();
  onTestFinished(() => other.release());
  const outcome = effect(async (tx) => {
    await other.query("BEGIN; DELETE FROM counter; INSERT INTO counter VALUES (1, 5)");
    await tx.delete("counter", { id: 1 });
  });
  await untilOneWaits(pool);
  await other.query("COMMIT");
  expect(await outcome).toBe("done in 1: ");
});

test("so is an upsert, although the row that it meets is deleted at once", async () => {
  const { pool, effect } = await start();
  // The other writer inserts just before the upsert's INSERT, and deletes just after it, if it can.
  await pool.query(`CREATE FUNCTION pause() RETURNS trigger LANGUAGE plpgsql AS
      'BEGIN IF current_setting(''app.slow'', true) = ''on'' THEN PERFORM pg_advisory_xact_lock(TG_ARGV[0]::int); END IF; RETURN NULL; END';
    CREATE TRIGGER before BEFORE INSERT ON counter EXECUTE FUNCTION pause(1);
    CREATE TRIGGER after AFTER INSERT ON counter EXECUTE FUNCTION pause(2)`);
  const other = await pool.connect();
  onTestFinished(() => other.release());
  for (const [row, want] of [
    [{ id: 2 }, "done in 1: 0"],
    [{ id: 2, n: 7 }, "done in 2: 0,7"],
  ] as const) {
    await other.query("SELECT pg_advisory_lock(1), pg_advisory_lock(2)");
    const outcome = effect(async (tx) => {
      await sql(tx, "SET LOCAL app.slow = on; SET LOCAL lock_timeout = 0");
      await counter(tx, 2);
      await tx.upsert("counter", row);
    });
    await untilOneWaits(pool);
    await other.query("INSERT INTO counter VALUES (2, 1)");
    await other.query("SELECT pg_advisory_unlock(1)");
    await untilOneWaits(pool);
    await other.query("DELETE FROM counter WHERE id IN (SELECT id FROM counter WHERE id = 2 FOR UPDATE SKIP LOCKED)");
    await other.query("SELECT pg_advisory_unlock(2)");
    expect(await outcome).toBe(want);
  }
});

const [insertTwo, deleteTwo] = ["INSERT INTO counter VALUES (2, 0)", "DELETE FROM counter WHERE id = 2"];

test.each([
  ["upsert", "NONE", insertTwo, deleteTwo],
  ["delete", "pg_monitor", deleteTwo, insertTwo],
])("%s never takes a change that comes in each run for its own", async (verb, role, change, undo) => {
  const { pool, effect } = await start();
  await pool.query("GRANT SELECT, DELETE ON counter TO pg_monitor");
  const tried = (text: string) => pool.query(`SET LOCAL lock_timeout = 1; ${text}`).then(Boolean, () => false);
  let changed = false;
  const outcome = await effect(async (tx) => {
    await tried(undo);
    await sql(tx, `SET LOCAL ROLE ${role}`);
    await tx.read(q.counter);
    changed = await tried(change);
    await tx[verb]("counter", { id: 2, n: 1 });
  });
  expect([outcome, changed]).toEqual([expect.stringMatching(/^done/), false]);
});

test("a second read, the mutator's own SQL, a rollback or another time zone hides no change", async () => {
  const { pool, effect } = await start();
  for (const between of [
    (tx: any) => counter(tx, 1),
    (tx: any) => sql(tx, "UPDATE counter SET other = 1"),
    (tx: any) => undone(tx, () => sql(tx, "UPDATE counter SET other = 1")),
  ]) {
    const outcome = await effect(async (tx, meanwhile) => {
      const { n } = await counter(tx, 1);
      await meanwhile(addTen);
      await between(tx);
      await tx.update("counter", { id: 1, n: n + 1 });
    });
    expect(outcome).toBe("done in 2: 11");
  }
  const afterRollback = await effect(async (tx, meanwhile) => {
    const { n } = await counter(tx, 1);
    await undone(tx, () => tx.update("counter", { id: 1, other: 1 }));
    await sql(tx, "SELECT"); // the rollback frees its locks with the next statement
    await meanwhile(addTen);
    await tx.update("counter", { id: 1, n: n + 1 });
  });
  expect(afterRollback).toBe("done in 2: 11");
  await effect(async (tx, meanwhile) => {
    const [{ at, n }] = await tx.read(q.day);
    await meanwhile("UPDATE day SET n = 10");
    await sql(tx, "SET LOCAL TimeZone = 'Asia/Tokyo'");
    await tx.update("day", { at, n: n + 1 });
  });
  expect((await pool.query("SELECT n FROM day")).rows).toEqual([{ n: 11 }]);
});

test("it runs once for its own writes, and for changes to rows that it did not read", async () => {
  const { effect } = await start();
  const outcome = await effect(async (tx, meanwhile) => {
    await tx.read(q.counter.where("id", "=", 1).select("n"));
    await meanwhile("INSERT INTO counter VALUES (2, 0)");
    for (const n of [1, 2]) for (const id of [1, 2, 3]) await tx.upsert("counter", { id, n });
    await tx.delete("counter", { id: 1 });
    await tx.upsert("counter", { id: 1, n: 3 });
  });
  expect(outcome).toBe("done in 1: 3,2,2");
});

test("it is saved although its own cascade changes a row that it has read, also if it may not lock that", async () => {
  const { pool, effect } = await start();
  await pool.query("GRANT SELECT, DELETE ON counter, coupon TO pg_monitor; GRANT SELECT (at) ON day TO pg_monitor");
  const cascading = (role: string) => async (tx: any) => {
    await sql(tx, `SET LOCAL ROLE ${role}`);
    await Promise.all([tx.read(q.coupon), tx.read(q.counter), tx.read(q.day.select("at"))]);
    await tx.delete("counter", { id: 1 });
    await tx.delete("coupon", { id: uuid });
  };
  expect(await effect(cascading("NONE"))).toBe("done in 2: ");
  // One of these runs learns that the role cannot see the versions of days.
  expect(await effect(cascading("pg_monitor"))).toBe("done in 4: ");
});

test("or although its own change brings the row that it upserts into a query, and it may not lock the table", async () => {
  const { pool, effect } = await start();
  await pool.query(`GRANT SELECT, INSERT, UPDATE (n) ON counter TO pg_monitor`);
  let made: Promise<unknown> | undefined;
  const outcome = await effect(async (tx) => {
    await (made ??= pool.query("INSERT INTO counter VALUES (2, 5)"));
    await sql(tx, "SET LOCAL ROLE pg_monitor");
    const least = await tx.read(q.counter.orderBy("n", "asc").one());
    await tx.update("counter", { id: least.id, n: 9 });
    await tx.upsert("counter", { id: 2, n: 6 });
  });
  expect(outcome).toBe("done in 2: 9,6");
});

test("or although it has read its own change, which a rollback has undone, and a trigger differs in each run", async () => {
  const { pool, effect } = await start();
  await pool.query(`CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.other := random() * 1e9; RETURN NEW; END';
    CREATE TRIGGER touch BEFORE INSERT OR UPDATE ON counter FOR EACH ROW EXECUTE FUNCTION touch()`);
  const tried = (change: string, id: number) => async (tx: any, meanwhile: Function) => {
    const { n } = await undone(tx, () => sql(tx, change).then(() => counter(tx, id)));
    await sql(tx, "SELECT");
    await meanwhile("UPDATE counter SET n = n + 100");
    await tx.upsert("counter", { id, n });
  };
  expect(await effect(tried(addTen, 1))).toBe("done in 2: 110");
  expect(await effect(tried(insertTwo, 2))).toBe("done in 3: 100,0");
});

test("it runs again for a change of a column that its read did not show", async () => {
  const { effect } = await start();
  for (const take of ["update", "upsert", "delete"]) {
    const outcome = await effect(async (tx, meanwhile) => {
      const free = await tx.read(q.counter.where("n", "=", 0).select("id").one());
      await meanwhile(addTen);
      if (free) await tx[take]("counter", { id: free.id, n: 1 });
    });
    expect(outcome, take).toBe("done in 2: 10");
  }
});

test("an upsert overwrites no row that a count or an exists had found missing", async () => {
  const { effect } = await start();
  const two = q.counter.where("id", "=", 2);
  for (const isMissing of [
    async (tx: any) => (await tx.read(count(two))) === 0,
    async (tx: any) => (await tx.read({ ast: { from: "day", where: { not: { exists: two.ast } } } })).length > 0,
  ]) {
    const fill = (other: string) => async (tx: any, meanwhile: Function) => {
      const missing = await isMissing(tx);
      await meanwhile(other);
      if (missing) await tx.upsert("counter", { id: 2, n: 1 });
    };
    expect(await effect(fill("SELECT"))).toBe("done in 1: 0,1");
    expect(await effect(fill("INSERT INTO counter VALUES (2, 10)"))).toBe("done in 2: 0,10");
  }
});

test("many clients that count in one new row lose nothing, and each runs at most three times", async () => {
  const { pool, post, use } = await start();
  const runs = new Map<string, number>();
  use(async (tx, client) => {
    runs.set(client, (runs.get(client) ?? 0) + 1);
    await tx.upsert("counter", { id: 1, n: ((await counter(tx, 1))?.n ?? 0) + 1 });
  });
  async function count() {
    for (let i = 0; i < 25; i++) {
      const client = crypto.randomUUID();
      while ((await post(client)) !== "done") runs.delete(client); // a wait for the lock may time out
    }
  }
  await Promise.all(Array.from({ length: 8 }, count));
  expect((await pool.query("SELECT n FROM counter")).rows).toEqual([{ n: 200 }]);
  expect(Math.max(...runs.values())).toBeLessThanOrEqual(3);
});

test("a read in a read-only part of a mutator takes no lock after a conflict, and loses no change", async () => {
  const { pool, post, use } = await start();
  await pool.query(rows);
  let runs = 0;
  use(async (tx) => {
    const row = await transaction(tx, () => sql(tx, "SET TRANSACTION READ ONLY").then(() => counter(tx, 1)));
    if (++runs <= 2) await pool.query(addTen);
    await tx.update("counter", { id: 1, n: row.n + 1 });
  });
  expect([await post(), (await pool.query("SELECT n FROM counter")).rows]).toEqual(["done", [{ n: 21 }]]);
});

test("no id of a writer fails the test for an own row, though a frozen row's may lie anywhere ahead", async () => {
  const { effect } = await start();
  const distances = [1e6, 1e7 + 1, 2 ** 31 - 1, 2 ** 31, 2 ** 32 - 1];
  const writers = `SELECT ((pg_current_xact_id()::text::int8 + d) % (1::int8 << 32))::text::xid AS xmin
    FROM unnest(ARRAY[0, ${distances}]) d`;
  let own: unknown[] = [];
  const ask = async (tx: any) =>
    (own = (await sql(tx, `SELECT ${ownRow} AS own FROM (${writers}) t`)).map((row) => row.own));
  expect([await effect(ask), own]).toEqual(["done in 1: 0", [true, true, false, false, false, false]]);
});

test("a row whose lock was awaited is not taken for the mutator's own", async () => {
  const { pool, effect } = await start();
  let other: PoolClient | undefined;
  const outcome = await effect(async (tx) => {
    if ((await tx.read(count(q.counter.where("n", "=", 10)))) > 0) return;
    await (other = await pool.connect()).query(`BEGIN; ${addTen}`);
    const commit = untilOneWaits(pool).then(() => other!.query("COMMIT").finally(() => other!.release()));
    await Promise.all([tx.upsert("counter", { id: 1, n: 1 }), commit]);
  });
  expect(outcome).toBe("done in 2: 10");
});

test("beside an open transaction, upserts after a total run once, unless that commits one of their rows", async () => {
  const { pool, effect } = await start();
  const job = await pool.connect();
  await job.query("BEGIN; SELECT pg_current_xact_id(); SAVEPOINT part; INSERT INTO counter VALUES (7, 10)");
  const fill = (id: number, meanwhile: () => unknown) => async (tx: any) => {
    if ((await tx.read(count(q.counter))) > 1) return;
    await meanwhile();
    await tx.upsert("counter", { id, n: 2 });
  };
  const recount = async (tx: any) => {
    await tx.read(count(q.counter));
    for (const id of [2, 1]) await tx.upsert("counter", { id, n: id });
  };
  expect(await effect(recount)).toBe("done in 1: 1,2");
  expect(await effect(fill(7, () => job.query("COMMIT").finally(() => job.release())))).toBe("done in 2: 0,10");
});
