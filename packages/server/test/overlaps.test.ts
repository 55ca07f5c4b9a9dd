/** Parts of a mutator that run at once heed each other's locks, however those are taken. */
import { setImmediate } from "node:timers/promises";
import { drizzle } from "drizzle-orm/node-postgres";
import { expect, test } from "vitest";
import { poolOf } from "../src/orm.ts";
import { startBackend } from "./backend.ts";

const ddl = `CREATE TABLE stock (id int PRIMARY KEY, n int); CREATE TABLE sale (stock int REFERENCES stock);
  CREATE FUNCTION run(what text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE what; END'`;

/** Gives a function that runs some work as a mutator, on a stock of 100. */
async function start() {
  let [work, runs]: [(db: any) => Promise<unknown>, number] = [async () => {}, 0];
  const { pool, post } = await startBackend(ddl, async (tx) => void (runs++, await work(drizzle(poolOf(tx)))));
  return async (given: typeof work) => {
    [work, runs] = [given, 0];
    await pool.query("DELETE FROM sale; DELETE FROM stock; INSERT INTO stock VALUES (1, 100)");
    const outcome = await post(crypto.randomUUID());
    const { rows } = await pool.query("SELECT n, (SELECT count(*)::int FROM sale) AS sales FROM stock");
    return { outcome, runs, ...rows[0] };
  };
}

const [add, sell] = ["UPDATE stock SET n = n + 50", "INSERT INTO sale VALUES (1)"];
const rowLocks = ["SELECT run('SELECT FROM stock WHERE id = 1 FOR UPDATE')", "UPDATE stock SET n = n"];
const locks = [...rowLocks, "SELECT run('SELECT pg_advisory_xact_lock(1)')", "SELECT run('LOCK sale')"];

const take = (db: any, lock: string, meanwhile?: () => unknown) =>
  db.transaction(async (own: any) => {
    await own.execute(lock);
    const { rows } = await own.execute("SELECT n FROM stock");
    await meanwhile?.();
    await own.execute(`UPDATE stock SET n = ${rows[0].n - 5}`);
  });

/** Runs the second part beside the first, from when that calls its argument. */
function beside(first: (go: () => Promise<void>) => Promise<unknown>, second: () => Promise<unknown>) {
  let go!: () => void;
  const other = new Promise<void>((resolve) => (go = resolve)).then(second);
  return Promise.all([first(() => (go(), setImmediate())), other]);
}

test("transactions heed a lock that their SQL does not show", async () => {
  const run = await start();
  for (const lock of locks) {
    const three = (db: any) => Promise.all([take(db, lock), take(db, lock), take(db, lock)]);
    expect(await run(three), lock).toMatchObject({ outcome: "done", n: 85 });
    expect(await run((db) => take(db, lock).then(() => three(db))), lock).toMatchObject({ n: 80 });
    expect(await run((db) => db.transaction(() => three(db))), lock).toMatchObject({ n: 85 });
  }
});

test("such a lock guards other rows too", async () => {
  const run = await start();
  for (const lock of locks) {
    const sellTheLast = (db: any) =>
      db.transaction(async (own: any) => {
        await own.execute(lock);
        if ((await own.execute("TABLE sale")).rowCount === 0) await own.execute(sell);
      });
    expect(await run((db) => Promise.all([db, db].map(sellTheLast))), lock).toMatchObject({ sales: 1 });
  }
});

test("an update that is in no transaction heeds it", async () => {
  const run = await start();
  for (const lock of rowLocks) {
    const both = (db: any) =>
      beside(
        (go) => take(db, lock, go),
        () => db.execute(add),
      );
    expect(await run(both), lock).toMatchObject({ outcome: "done", n: 145 });
  }
});

test("a part that shares a query's promise with a transaction still waits for its lock", async () => {
  const run = await start();
  function both(db: any) {
    let shared: Promise<unknown>;
    const share = (go: () => Promise<void>) => (
      (shared = db.execute("SELECT").then()),
      go()
        .then(() => shared)
        .then(go)
    );
    return beside(
      (go) => take(db, "SELECT FROM stock FOR UPDATE", () => share(go)),
      () => shared.then(() => db.execute(add)),
    );
  }
  expect(await run(both)).toMatchObject({ outcome: "done", n: 145 });
});

test("a transaction that awaits its lock together with other work can then await an update outside itself", async () => {
  const run = await start();
  const work = (db: any) =>
    db.transaction(async (own: any) => {
      let locked = false;
      const slower = async () => {
        while (!locked) await setImmediate();
      };
      await Promise.all([own.execute("SELECT FROM stock FOR UPDATE").finally(() => (locked = true)), slower()]);
      await db.execute(add);
    });
  expect(await run(work)).toMatchObject({ outcome: "done", n: 150 });
});

test("parts whose order does not show, or that await each other, run once", async () => {
  const run = await start();
  const around = (db: any, text: string, between?: () => unknown) =>
    db.transaction(async (own: any) => (await own.execute(text), await between?.(), own.execute(text)));
  const once = { outcome: "done", runs: 1 };
  expect(await run((db) => Promise.all([around(db, sell), around(db, sell)]))).toMatchObject({ ...once, sales: 4 });
  expect(await run((db) => around(db, add, () => around(db, add)))).toMatchObject({ ...once, n: 300 });
  async function awaitsAnother(db: any) {
    const first = around(db, add, () => second);
    const second: unknown = around(db, add);
    await first;
  }
  expect(await run(awaitsAnother)).toMatchObject({ ...once, n: 300 });
});
