/** The parts of a mutator that run at once end as they would one after the other. */
import { setTimeout as sleep } from "node:timers/promises";
import { drizzle } from "drizzle-orm/node-postgres";
import { Kysely, PostgresDialect, sql as kyselySql } from "kysely";
import type pg from "pg";
import { expect, test } from "vitest";
import { sql, transaction } from "../src/index.ts";
import { ormOf, poolOf } from "../src/orm.ts";
import { readCommitted, startBackend } from "./backend.ts";

const bump = "UPDATE stock SET n = n + 50";
const ddl = `CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 100);
  CREATE TABLE delivery (id int PRIMARY KEY); CREATE TABLE note (owner text, seen text);
  CREATE FUNCTION lock_stock() RETURNS int LANGUAGE sql AS 'SELECT n FROM stock FOR UPDATE';
  CREATE FUNCTION enter(key text, value text) RETURNS text LANGUAGE sql RETURN set_config('app.' || key, value, true);
  CREATE FUNCTION bump() RETURNS void LANGUAGE sql AS '${bump}';
  CREATE FUNCTION deliver() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ${bump}; RETURN NULL; END';
  CREATE TRIGGER deliver AFTER INSERT ON delivery EXECUTE FUNCTION deliver()`;
const schema = { delivery: { key: ["id"], columns: { id: { kind: "int", name: "int4" } } } };

const drizzleOf = (tx: any) => ormOf(tx, (pool) => drizzle(pool));
const first = async (result: PromiseLike<{ rows: any[] }>): Promise<number> => (await result).rows[0].n;

/** Returns a function that runs a mutator on a stock of 100, and gives its outcome and the stock. */
async function start(options = {}) {
  let it!: (tx: any) => Promise<unknown>;
  const all = { schema, ...readCommitted, ...options };
  const { pool, post, errors } = await startBackend(ddl, async (tx) => void (await it(tx)), all);
  async function effect(mutator: typeof it) {
    it = mutator;
    await pool.query("UPDATE stock SET n = 100");
    return `${await post(crypto.randomUUID())} ${await first(pool.query("TABLE stock"))}`;
  }
  return { pool, effect, errors };
}

/** Stands for the answer of another service, which the test decides when to give. */
function service(): [answered: Promise<void>, answer: () => void] {
  let answer!: () => void;
  return [new Promise((resolve) => (answer = resolve)), () => void setImmediate(answer)];
}

test("transactions heed each other's locks, however they take them", async () => {
  const { effect } = await start();
  for (const lock of [
    "SELECT n FROM stock FOR UPDATE",
    "SELECT lock_stock() AS n",
    "UPDATE stock SET n = n RETURNING n",
  ])
    for (const open of [drizzleOf, (tx: any) => drizzle(poolOf(tx))]) {
      const take = (tx: any, n: number) =>
        open(tx).transaction(async (db) => db.execute(`UPDATE stock SET n = ${(await first(db.execute(lock))) - n}`));
      expect(await effect((tx) => Promise.all([1, 2, 4].map((n) => take(tx, n)))), lock).toBe("done 93");
    }
});

test("whatever changes a row waits for a transaction that is open", async () => {
  const { effect } = await start();
  const ways = [bump, "SELECT bump()"].flatMap((text): ((tx: any) => PromiseLike<unknown>)[] => [
    (tx) => drizzleOf(tx).execute(text),
    (tx) => drizzleOf(tx).transaction((own) => own.execute(text)),
    (tx) => transaction(tx, () => sql(tx, text)),
    (tx) => sql(tx, text),
  ]);
  for (const [way, add] of [...ways, (tx: any) => tx.insert("delivery", { id: 1 })].entries()) {
    const [[locked, tellLocked], [asked, tellAsked]] = [service(), service()];
    const sell = (tx: any) =>
      drizzleOf(tx).transaction(async (own) => {
        const n = await first(own.execute("SELECT lock_stock() AS n"));
        await (tellLocked(), asked);
        await own.execute(`UPDATE stock SET n = ${n - 5}`);
      });
    const both = (tx: any) => Promise.all([sell(tx), locked.then(() => (tellAsked(), add(tx)))]);
    expect(await effect(both), `way ${way}`).toBe("done 145");
  }
});

test("a transaction can await its lock together with a timer or a read, and then update through tx", async () => {
  const { effect } = await start();
  const it = (tx: any) =>
    drizzleOf(tx).transaction(async (own) => {
      await Promise.all([own.execute("SELECT FROM stock FOR UPDATE"), own.execute("TABLE note"), sleep(20)]);
      await sql(tx, bump);
    });
  expect(await effect(it)).toBe("done 150");
});

test("work that a transaction begins, and leaves to the mutator, runs after its commit", async () => {
  const { effect } = await start();
  async function it(tx: any) {
    const [committed, tell] = service();
    const { rest } = await transaction(tx, () => ({ rest: committed.then(() => sql(tx, bump)) }));
    await (tell(), rest);
  }
  expect(await effect(it)).toBe("done 150");
});

test("a connection may send a whole transaction without waiting for its answers", async () => {
  const { effect } = await start();
  async function pipelined(tx: any, end: string) {
    const own = await poolOf(tx).connect();
    await Promise.all(["BEGIN", bump, "SAVEPOINT s", bump, "ROLLBACK TO s", end].map((text) => own.query(text)));
  }
  const all = (tx: any) => Promise.all(["COMMIT", "ROLLBACK", "COMMIT"].map((end) => pipelined(tx, end)));
  expect(await effect(all)).toBe("done 200");
});

test("a transaction can await the queries of a part that was begun together with it", async () => {
  const { effect } = await start();
  function it(tx: any) {
    let cached: Promise<number> | undefined;
    const load = () => (cached ??= sql(tx, "SELECT").then(() => first(drizzleOf(tx).execute("TABLE stock"))));
    const double = drizzleOf(tx).transaction(async (own) => own.execute(`UPDATE stock SET n = ${2 * (await load())}`));
    return Promise.all([double, load()]);
  }
  expect(await effect(it)).toBe("done 200");
});

test("Drizzle's nested transactions undo only their own parts, although they run at once", async () => {
  const { effect } = await start();
  const it = (tx: any) =>
    drizzleOf(tx).transaction((outer) => {
      const [opened, tell] = service();
      const failing = outer.transaction(async (inner) => {
        await inner.execute(bump);
        await (tell(), sleep(20));
        inner.rollback();
      });
      const others = [opened.then(() => sql(tx, bump)), outer.transaction((inner) => inner.execute(bump))];
      return Promise.all([failing.catch(() => {}), ...others]);
    });
  expect(await effect(it)).toBe("done 200");
});

test("a transaction that awaits a part which waits for it makes the write wait, and the log says why", async () => {
  const { effect, errors } = await start({ timeoutMs: 4000 });
  function it(tx: any) {
    const [opened, tell] = service();
    const outside = opened.then(() => sql(tx, bump));
    return transaction(tx, () => (tell(), outside));
  }
  expect(await effect(it)).toBe("503 100");
  expect(String(errors)).toContain("begun outside it");
});

test("an app's own retry of a transaction that has lost a conflict gives way to the mutator's next run", async () => {
  const { pool, effect } = await start({ isolation: "serializable" });
  let tries = 0;
  async function once(tx: any) {
    if (tries++ === 0) await pool.query(bump);
    await sql(tx, bump);
  }
  const untilItPasses = (tx: any): Promise<unknown> =>
    drizzleOf(tx)
      .transaction(() => once(tx))
      .catch((error) => (error.code === "40001" ? untilItPasses(tx) : Promise.reject(error)));
  expect([await effect(untilItPasses), tries]).toEqual(["done 200", 2]);
});

test("Kysely's connections heed each other's session locks, and do not see each other's settings", async () => {
  const { pool, effect } = await start();
  const forTenant = (tx: any, name: string) =>
    ormOf(tx, (pool) => new Kysely<any>({ dialect: new PostgresDialect({ pool }) }))
      .connection()
      .execute(async (own) => {
        await kyselySql`SELECT set_config('app.who', ${name}, false), pg_advisory_lock(1)`.execute(own);
        const n = await first(kyselySql`TABLE stock`.execute(own));
        await kyselySql`UPDATE stock SET n = ${n + 1}`.execute(own);
        await kyselySql`INSERT INTO note VALUES (${name}, current_setting('app.who'))`.execute(own);
        await kyselySql`SELECT set_config('app.who', '', false), pg_advisory_unlock(1)`.execute(own);
      });
  expect(await effect((tx) => Promise.all([forTenant(tx, "a"), forTenant(tx, "b")]))).toBe("done 102");
  expect((await pool.query("SELECT FROM note WHERE owner = seen")).rowCount).toBe(2);
});

test("a callback for the pool makes the write wait for a release at once", async () => {
  const { effect, errors } = await start({ timeoutMs: 600_000 });
  for (const call of [
    (pool: pg.Pool, done: () => void) => pool.connect(done),
    (pool: pg.Pool, done: () => void) => pool.query("SELECT", done),
    async (pool: pg.Pool, done: () => void) => (await pool.connect()).query("SELECT", [], done),
  ]) {
    expect(await effect((tx) => new Promise<void>((done) => void call(poolOf(tx), done)))).toBe("503 100");
    expect(String(errors.pop())).toContain("takes no callback");
  }
});

test("random parts with timers, rollbacks and tenants lose no update and leak no tenant", async () => {
  const { pool, effect } = await start({ timeoutMs: 100_000 });
  let seed = 1;
  const random = (below: number) => (seed = (seed * 48271) % 2147483647) % below;
  type Part = { kind: number; waits: number[]; fails: boolean; parts: Part[] };
  const draw = (depth: number): Part[] =>
    Array.from({ length: depth > 0 ? 1 + random(3) : 0 }, () => ({
      kind: random(2),
      waits: [random(4), random(4)],
      fails: random(4) === 0,
      parts: draw(depth - 1 - random(2)),
    }));
  const kept = (parts: Part[]): number => parts.reduce((n, part) => n + (part.fails ? 0 : 1 + kept(part.parts)), 0);

  const runAll = (tx: any, parts: Part[], path: string): Promise<unknown> =>
    Promise.all(parts.map((part, i) => run(tx, part, `${path}${i}`).catch((error) => expect(error).toBe("skip"))));
  async function run(tx: any, { kind, waits, fails, parts }: Part, name: string) {
    async function work() {
      await sql(tx, "SELECT enter('who', $1), set_config('app.who', $1, true)", [name]);
      const n = await first(drizzleOf(tx).execute("SELECT lock_stock() AS n"));
      await sleep(waits[1]);
      await sql(tx, "UPDATE stock SET n = $1", [n + 1]);
      await runAll(tx, parts, name);
      await sql(tx, "INSERT INTO note VALUES ($1, current_setting('app.who'))", [name]);
      if (fails) throw "skip";
    }
    await sleep(waits[0]);
    await (kind ? transaction(tx, work) : drizzleOf(tx).transaction(work));
  }
  let notes = 0;
  for (let round = 0; round < 25; round++) {
    const parts = draw(3);
    notes += kept(parts);
    expect(await effect((tx) => runAll(tx, parts, "p"))).toBe(`done ${100 + kept(parts)}`);
  }
  expect((await pool.query("SELECT FROM note WHERE owner = seen")).rowCount).toBe(notes);
});
