/** A transaction inside a mutator has its own settings and mode, as it has on a plain pool. */
import { sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import pg from "pg";
import { expect, onTestFinished, test, vi } from "vitest";
import type { Pool } from "../src/index.ts";
import { ormOf } from "../src/orm.ts";
import { readCommitted, startBackend } from "./backend.ts";
import { startScripted } from "./scripted.ts";

const ddl = `CREATE TABLE note (n int);
  CREATE FUNCTION enter() RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.inner', '7', true) $$;
  CREATE FUNCTION enter(key text) RETURNS text LANGUAGE sql RETURN set_config('app.' || key, '7', true);
  CREATE POLICY mine ON note USING (current_setting('app.computed') = '7')`;

const drizzleOf = (tx: any) => ormOf(tx, (pool) => drizzle(pool));

const shown = `SELECT concat(current_setting('role'), current_setting('search_path'), string_agg(current_setting('app.' || key, true), '')) AS s
  FROM unnest('{tenant,inner,computed,a,b}'::text[]) key`;
const show = async (db: any) => (await db.execute(shown)).rows[0].s;
const within = (db: any, statement: unknown) => db.transaction(async (t: any) => (await t.execute(statement), show(t)));
const codeOf = (error: any) => error.cause.code;

const scripts: Record<string, (db: any) => Promise<unknown>> = {
  "a setting": (db) => within(db, "SET LOCAL app.tenant = '7'"),
  "a parameter": (db) => within(db, sql`SELECT set_config(${"app.tenant"}, '7', true)`),
  "a function": (db) => within(db, "SELECT enter()"),
  "a computed name": (db) => within(db, "SELECT enter('computed')"),
  "a name that only a function computes": (db) => within(db, "SELECT enter('b')"),
  "a name that a DO block computes": (db) => within(db, "DO $$ BEGIN EXECUTE 'SET LOCAL app' || '.b = 7'; END $$"),
  "a name that the statement computes": (db) => within(db, sql`SELECT set_config('app.' || ${"a"}, '7', true)`),
  "a list of names": (db) =>
    within(db, "SELECT pg_catalog.set_config('App.' || unnest(ARRAY['a', 'b', 'a']), '7', true)"),
  "names in JSON": (db) =>
    within(db, sql`SELECT set_config(key, value, true) FROM json_each_text(${'{"app.a": 1, "app.b": 2}'})`),
  "three computed names at once": (db) =>
    Promise.all([1, 2, 3].map((n) => within(db, `SELECT set_config(concat('app', '.', 'a'), '${n}', true)`))),
  "a role and a path": (db) => within(db, "SET LOCAL ROLE pg_monitor; SET LOCAL search_path = ''"),
  "a login": (db) => within(db, "SET LOCAL SESSION AUTHORIZATION pg_monitor; SET LOCAL ROLE pg_read_all_stats"),
  "three at once": (db) => Promise.all([1, 2, 3].map((n) => within(db, `SET LOCAL app.tenant = ${n}`))),
  "a failure": (db) => within(db, "SET LOCAL app.tenant = '7'; SELECT 1 / 0").catch(codeOf),
  "one text": async (db) => void (await db.execute("BEGIN; SET LOCAL ROLE pg_monitor; COMMIT")),
  "a read": (db) => db.transaction(show, { accessMode: "read only" }),
  "a forbidden write": (db) =>
    db
      .transaction((t: any) => t.execute("INSERT INTO note VALUES (1)"), { accessMode: "read only" })
      .then(() => "written", codeOf),
};

test("what a transaction sets ends with it", async () => {
  let [script, seen]: [(db: any) => Promise<unknown>, unknown] = [show, undefined];
  const run = async (db: any) => [
    await script(db),
    await show(db),
    (await db.execute("INSERT INTO note VALUES (2)")).rowCount,
  ];
  const { pool, post } = await startBackend(ddl, async (tx) => void (seen = await run(drizzleOf(tx))));
  for (const name in scripts) {
    script = scripts[name]!;
    expect(await post(crypto.randomUUID()), name).toBe("done");
    expect(seen, name).toEqual(await run(drizzle(pool)));
  }
});

test("what the mutator has set itself holds inside a transaction, and after it", async () => {
  let seen: string[] = [];
  const { post } = await startBackend(ddl, async (tx) => {
    const db = drizzleOf(tx);
    await db.execute("SET LOCAL app.tenant = 1; SET LOCAL search_path = p; SET LOCAL ROLE pg_monitor");
    seen = [
      await within(db, "SELECT"),
      await within(db, "SET LOCAL app.tenant = 2; SET LOCAL ROLE NONE"),
      await show(db),
    ];
  });
  expect(await post()).toBe("done");
  expect(seen).toEqual(["pg_monitorp1", "nonep2", "pg_monitorp1"]);
});

test("so does what it has set by a function or from JSON, and what Levada has set", async () => {
  const mine = `SELECT concat_ws(' ', current_setting('lock_timeout'), current_setting('statement_timeout'),
    current_setting('levada.mutating'), current_setting('request.jwt' || '.claims')) AS s`;
  let seen: string[] = [];
  const { post } = await startBackend(ddl, async (tx) => {
    const db = drizzleOf(tx);
    await db.execute("SELECT enter(), enter('computed')");
    await db.execute(sql`SELECT set_config(key, value, true) FROM json_each_text(${'{"app.a": 1}'})`);
    await db.execute(`SELECT set_config('request' || '.jwt.claims', '{"sub": 1}', true)`);
    await db.transaction(async (outer) => {
      await outer.execute("SET LOCAL app.b = 2");
      await within(db, "SET LOCAL app.b = 3; SET LOCAL request.jwt.claims = ''; SET LOCAL lock_timeout = 0");
      seen = [await show(db)];
    });
    seen.push(await show(db), (await db.execute(mine)).rows[0]!.s as string);
  });
  expect(await post()).toBe("done");
  expect(seen).toEqual(['none"$user", public7712', 'none"$user", public771', '2s 20s on {"sub": 1}']);
});

const greeting = "SET search_path = p; SET app.computed = 7; SELECT set_config('app' || '.a', '1', false)";

test.each<[string, (url: string) => { pool: pg.Pool; lender?: Pool }, string]>([
  [
    "onConnect",
    (connectionString) => {
      const onConnect = async (client: pg.ClientBase) => {
        await client.query("PREPARE once AS SELECT");
        await client.query(`${greeting}; SET log_statement = none; SET ROLE app`);
      };
      return { pool: new pg.Pool({ connectionString, max: 1, onConnect }) };
    },
    "appp71",
  ],
  [
    "a listener",
    (connectionString) => ({
      pool: new pg.Pool({ connectionString, max: 1 }).on("connect", (client) => void client.query(greeting)),
    }),
    "nonep71",
  ],
  [
    "a pool that hides its hooks",
    (connectionString) => {
      const pool = new pg.Pool({
        connectionString,
        max: 1,
        onConnect: (client) => client.query(greeting.split("; SELECT")[0]!),
      });
      return { pool, lender: { connect: () => pool.connect() } };
    },
    "nonep7",
  ],
])("what a connection has got from %s holds after a transaction, and after the write", async (_, open, expected) => {
  const seen: string[] = [];
  const grants =
    "CREATE ROLE app; GRANT USAGE ON SCHEMA levada TO app; GRANT EXECUTE ON FUNCTION levada.claim(text) TO app";
  const options: { pool?: Pool } = {};
  let pool!: pg.Pool;
  const { post } = await startBackend(
    `${ddl}; ${grants}`,
    async (tx) => {
      await drizzleOf(tx).execute("SET LOCAL search_path = mine");
      await within(drizzleOf(tx), "SET app.tenant = 9; SET search_path = theirs; SET LOCAL app.computed = 8");
      seen.push((await show(drizzleOf(tx))).replace("mine", "p"));
    },
    (url) => {
      ({ pool, lender: options.pool = pool } = open(url));
      onTestFinished(() => pool.on("error", () => {}).end());
      return options;
    },
  );
  for (let write = 0; write < 2; write++) {
    expect(await post(crypto.randomUUID())).toBe("done");
    seen.push(await show(drizzle(pool)));
  }
  expect(seen).toEqual(Array(4).fill(expected));
});

test("a mutator that makes its whole transaction read-only makes no write wait", async () => {
  const { run } = await startScripted(ddl);
  expect(await run("SET TRANSACTION READ ONLY", "SELECT")).toBe("done");
  expect(await run("SET LOCAL transaction_read_only = on")).toBe("rejected");
  expect(await run("SELECT set_config('transaction_read_only', 'on', true)")).toBe("rejected");
  expect(await run("INSERT INTO note VALUES (1)")).toBe("done");
});

test("a mutator that writes after it has made its transaction read-only is rejected", async () => {
  const { run } = await startScripted(
    `${ddl};
    CREATE FUNCTION stray() RETURNS void LANGUAGE sql SET transaction_read_only = on AS 'INSERT INTO note VALUES (1)'`,
    readCommitted,
  );
  const readOnly = "SET LOCAL transaction_read_only = on";
  for (const write of ["INSERT INTO note VALUES (1)", "SELECT FROM note FOR UPDATE", "CREATE TABLE more ()"])
    expect(await run(readOnly, write), write).toBe("rejected");
  expect(await run("SELECT set_config('transaction_read_only', 'on', false)", "DELETE FROM note")).toBe("rejected");
  expect(await run("SELECT stray()")).toBe("rejected");
  expect(await run("INSERT INTO note VALUES (1)")).toBe("done");
});

test("a write waits for a foreign server that is read-only", async () => {
  const { run } = await startScripted(`CREATE TABLE note (n int); CREATE EXTENSION postgres_fdw;
    DO $$ BEGIN EXECUTE format('CREATE SERVER other FOREIGN DATA WRAPPER postgres_fdw
      OPTIONS (host %L, port %L, dbname %L, options ''-c default_transaction_read_only=on'')',
      host(inet_server_addr()), inet_server_port(), current_database());
      EXECUTE format('CREATE USER MAPPING FOR CURRENT_USER SERVER other OPTIONS (user %L)', current_user); END $$;
    CREATE FOREIGN TABLE far (n int) SERVER other OPTIONS (table_name 'note')`);
  expect(await run("SELECT FROM far")).toBe("done");
  expect(await run("INSERT INTO far VALUES (1)")).toBe(500);
});

test("a setting that only a function may change makes no write wait", async () => {
  const { run } = await startScripted(`CREATE FUNCTION act_as(what text) RETURNS text LANGUAGE sql SECURITY DEFINER
    RETURN set_config('session_replication_role', what, true)`);
  const origin = "SELECT 1 / (current_setting('session_replication_role') = 'origin')::int";
  const limited = "SET LOCAL ROLE pg_monitor";
  expect(await run(limited, "BEGIN; SELECT act_as('replica'), act_as('origin'); COMMIT")).toBe("done");
  expect(await run(limited, "BEGIN; SELECT act_as('replica'); COMMIT", origin)).toBe("done");
  expect(await run(limited, "SELECT act_as('replica')", "BEGIN; COMMIT")).toBe("done");
});

test("data that looks like a setting's name is not asked about again and again", async () => {
  const { run } = await startScripted("CREATE TABLE file (name text)");
  const query = vi.spyOn(pg.Client.prototype, "query");
  onTestFinished(() => query.mockRestore());
  const inserts = Array.from({ length: 20 }, (_, n) => `INSERT INTO file VALUES ('img_${n}.jpg')`);
  for (const script of [["BEGIN", ...inserts, "COMMIT"], inserts.map((insert) => `BEGIN; ${insert}; COMMIT`)]) {
    query.mockClear();
    expect(await run(...script)).toBe("done");
    const asked = query.mock.calls.flatMap(([, values]) => [values].flat(2) as unknown[]);
    expect(asked.filter((value) => value === "img_0.jpg").length).toBeLessThanOrEqual(2);
  }
});
