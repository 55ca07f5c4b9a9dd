/** The contract of docs/writes.md, against a real ledger. The schema is one that `levada generate` wrote. */
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { encodeArgs, queries, type Mutator } from "@levada/client";
import pg from "pg";
import { afterAll, beforeAll, beforeEach, expect, test, vi } from "vitest";
import { schema } from "../../../internal/dev/typescript/testdata/shop.ts";
import { freePort, root, secret, startDev, type Dev } from "../../testing/dev.ts";
import { createMutatorHandler, RetryLater, sql, toNodeHandler, type HandlerOptions } from "../src/index.ts";

type Shop = typeof schema;
const q = queries(schema);
const done = { outcome: "done" };
const rejected = (message: string) => ({
  outcome: "rejected",
  message,
  refused: /^the mutator failed|SQLSTATE 42/.test(message) ? undefined : true,
});

let dev: Dev;
let pool: pg.Pool;

beforeAll(async () => {
  dev = await startDev();
  pool = new pg.Pool({ connectionString: dev.upstream });
  await pool.query(readFileSync(`${root}internal/dev/typescript/testdata/shop.sql`, "utf8"));
});

beforeEach(async () => {
  await pool.query("TRUNCATE users, levada.ledger CASCADE; INSERT INTO users (id, large) VALUES (1, 0), (2, 0)");
  return () => vi.waitFor(() => expect(pool.idleCount).toBe(pool.totalCount), 60_000);
});

afterAll(async () => {
  // A pool has ended before its sockets have, and Postgres may yet tell those that it is stopping.
  await pool?.on("error", () => {}).end();
  await dev?.stop();
});

/** The first write of a client, as a node would post it. */
function request({ client = randomUUID() as string, mutator = "it", args = {} as unknown, key = secret } = {}) {
  const ticket = `1:0:${Math.floor(Date.now() / 1000)}:${client}`;
  const body = JSON.stringify({ mutator, args: encodeArgs(args), claims: { sub: 1 }, client, id: 1, ticket });
  return { method: "POST", headers: { authorization: `Bearer ${key}` }, body };
}

function handlerOf(it: Mutator<Shop>, options: Partial<HandlerOptions<Shop>> = {}) {
  return createMutatorHandler({
    schema,
    mutators: { it },
    pool,
    secret,
    isolation: "repeatable read",
    onError() {},
    ...options,
  });
}

/** Returns the answer, or the status if there is none. */
async function post(it: Mutator<Shop>, init = request(), options?: Partial<HandlerOptions<Shop>>) {
  const response = await handlerOf(it, options)(new Request("http://backend/", init));
  return response.ok ? response.json() : response.status;
}

async function state() {
  const { rows } = await pool.query(
    "SELECT (SELECT sum(large) FROM users)::int AS counted, (SELECT count(*) FROM levada.ledger)::int AS claimed",
  );
  return rows[0];
}

const untouched = { counted: 0, claimed: 0 };

const count: Mutator<Shop, unknown> = async (tx) => {
  const user = await tx.read(q.users.where("id", "=", 1).one());
  await tx.update("users", { id: 1, large: user!.large! + 1n });
};

const countAnd =
  (more: Mutator<Shop, unknown>): Mutator<Shop> =>
  async (tx) => {
    await count(tx, {});
    await more(tx, {});
  };

test("a mutator reads its own changes, through generated relations", async () => {
  let seen;
  const hire: Mutator<Shop, { id: bigint }> = async (tx, { id }) => {
    await tx.insert("users", { id, boss_id: BigInt(tx.claims.sub), name: undefined });
    await tx.upsert("profile", { id, rating: 4 });
    await tx.upsert("profile", { id, "two words": "2026-01-31" });
    await tx.upsert("profile", { id });
    await tx.delete("users", { id: 2 });
    await tx.delete("users", { id: 2 });
    const users = await tx.read(q.users.related("users_by_boss", (staff) => staff.related("profile")).related("boss"));
    seen = users.map(({ boss, users_by_boss: [first] }) => [boss?.id, first?.name, first?.profile?.rating]);
  };
  expect(await post(hire, request({ args: { id: 2n ** 60n + 1n } }))).toEqual(done);
  expect(seen).toEqual([
    [undefined, "it's me", 4],
    [1n, undefined, undefined],
  ]);
  expect((await pool.query("SELECT id FROM profile")).rows).toEqual([{ id: String(2n ** 60n + 1n) }]);
});

test("a mutator that returns NaN is rejected, and its result is not taken for null", async () => {
  const average: Mutator<Shop> = async (tx) => (await count(tx, {}), { average: NaN });
  expect(await post(average)).toMatchObject({ outcome: "rejected" });
  expect(await state()).toEqual(untouched);
});

test("a write that many nodes send at once applies once", async () => {
  const same = request();
  expect(await Promise.all(Array.from({ length: 8 }, () => post(count, same)))).toEqual(Array(8).fill(done));
  expect(await state()).toEqual({ counted: 1, claimed: 1 });
});

test("writes that race for a row lose nothing, and none is rejected", async () => {
  const race = async (init = request()) => {
    let answer;
    while ((answer = await post(count, init)) === 503);
    expect(answer).toEqual(done);
  };
  await Promise.all(Array.from({ length: 20 }, () => race()));
  expect(await state()).toEqual({ counted: 20, claimed: 20 });
});

test("a deadlock is tried again, even if the mutator blames the write", async () => {
  let holding = 0;
  const lock: Mutator<Shop, { first: number }> = async (tx, { first }) => {
    await sql(tx, "UPDATE users SET large = large + 1 WHERE id = $1", [first]);
    holding++;
    await expect.poll(() => holding).toBeGreaterThan(1);
    await sql(tx, "UPDATE users SET large = large + 1 WHERE id = $1", [3 - first]).catch(() => {
      throw new Error("it is all your fault");
    });
  };
  expect(await Promise.all([1, 2].map((first) => post(lock, request({ args: { first } }))))).toEqual([done, done]);
  expect(await state()).toEqual({ counted: 4, claimed: 2 });
});

const violate: Mutator<Shop, unknown> = (tx) => tx.insert("users", { id: 2 });
const violation = 'it violates the constraint "users_pkey"';
const bug = "the mutator failed; the backend's log says why";

test.each<[string, Mutator<Shop, unknown>, string]>([
  ["a refusal", () => Promise.reject(new Error("Not today")), "Not today"],
  ["a bug", () => JSON.parse("a secret"), bug],
  ["a constraint", violate, violation],
  ["an error that was caught", (tx) => Promise.resolve(violate(tx, {})).catch(() => {}), violation],
  ["an error that nobody waited for", (tx) => void violate(tx, {}), violation],
  ["a missing row", (tx) => tx.update("users", { id: 3, name: "" }), "there is no such row in users"],
  ["a value of another type", (tx) => tx.update("users", { id: 1, name: {} as string }), bug],
  ["a missing key", (tx) => tx.delete("users", {} as never), bug],
  [
    "a failure at the commit",
    async (tx) => {
      await sql(tx, "CREATE TEMP TABLE late (n int UNIQUE INITIALLY DEFERRED); INSERT INTO late VALUES (1), (1)");
    },
    'it violates the constraint "late_n_key"',
  ],
])("%s rejects the write, and undoes it", async (_, mutator, message) => {
  expect(await post(countAnd(mutator))).toEqual(rejected(message));
  expect(await state()).toEqual(untouched);
});

test("a column that is not synced rejects the write, undoes it, and is named for the node", async () => {
  const answer = await post(countAnd((tx) => tx.update("users", { id: 1, password: "" } as never)));
  const known = Object.keys(schema.users.columns);
  expect(answer).toEqual({ ...rejected(bug), unknown: { table: "users", column: "password", known } });
  expect(await state()).toEqual(untouched);
});

test("only the mutators that were given can be called", async () => {
  expect(await post(count, request({ mutator: "toString" }))).toEqual(rejected("there is no mutator called toString"));
});

test.each<[string, number, Mutator<Shop, unknown>]>([
  ["RetryLater", 503, () => Promise.reject(new RetryLater())],
  ["a lost connection", 503, (tx) => void sql(tx, "SELECT pg_terminate_backend(pg_backend_pid())")],
  ["a statement that hangs", 504, (tx) => void sql(tx, "SELECT pg_sleep(600)")],
  [
    "a statement that Postgres cancels",
    504,
    (tx) => sql(tx, "SET LOCAL statement_timeout = 50").then(() => sql(tx, "SELECT pg_sleep(600)")),
  ],
  ["a mutator that hangs", 504, () => new Promise(() => {})],
])("%s means retry, and frees the ledger for it", async (_, status, mutator) => {
  const same = request();
  expect(await post(countAnd(mutator), same, { timeoutMs: 1000 })).toBe(status);
  expect(await post(count, same)).toEqual(done);
  expect(await state()).toEqual({ counted: 1, claimed: 1 });
});

test("an error that reaches a discarded connection late does not end the process", async () => {
  const own = new pg.Pool({ connectionString: dev.upstream });
  await own.query("SELECT"); // so that the second is not spent on connecting
  let connection!: pg.PoolClient;
  own.on("acquire", (client) => (connection = client));
  expect(
    await post(
      countAnd(() => new Promise(() => {})),
      request(),
      { pool: own, timeoutMs: 1000 },
    ),
  ).toBe(504);
  expect(() => connection.emit("error", new Error("terminating connection"))).not.toThrow();
  await own.end();
});

test("a database that is down, or has no ledger, means retry", async () => {
  for (const url of [`postgres://127.0.0.1:${await freePort()}/`, dev.upstream.replace("/app", "/postgres")]) {
    const other = new pg.Pool({ connectionString: url });
    expect(await post(count, request(), { pool: other })).toBe(503);
    await other.end();
  }
});

test("a tx cannot be used once its connection may be another's", async () => {
  let late = async () => {};
  await post((tx) => void (late = () => tx.delete("users", { id: 1 })));
  await expect(late()).rejects.toThrow("an await is missing");
});

test("over HTTP, only the secret is let in", async () => {
  const port = await freePort();
  const server = createServer(toNodeHandler(handlerOf(count))).listen(port, "127.0.0.1");
  await once(server, "listening");
  const status = async (init: RequestInit) => (await fetch(`http://127.0.0.1:${port}/`, init)).status;
  for (const key of ["", secret.slice(0, -1), secret + "B", secret.toUpperCase()]) {
    expect(await status(request({ key }))).toBe(401);
  }
  expect(await status({ ...request(), body: "{" })).toBe(400);
  expect(await state()).toEqual(untouched);
  expect(await status(request())).toBe(200);
  expect(await state()).toEqual({ counted: 1, claimed: 1 });
  server.close();
});

test("a backend with a role of its own is told the grants that it lacks, and works with them", async () => {
  await pool.query("CREATE ROLE backend; GRANT ALL ON users TO backend");
  const own = new pg.Pool({ connectionString: dev.upstream, options: "-c role=backend" }).on("error", () => {});
  const onError = vi.fn();
  expect(await post(count, request(), { pool: own, onError })).toBe(503);
  await pool.query(/GRANT .*/.exec(String(onError.mock.calls[0]![0]))![0]);
  expect(await post(count, request(), { pool: own })).toEqual(done);
  await own.end();
});

test("a widened column widens a trigger's variable on every connection, and a bad value then costs none", async () => {
  const own = new pg.Pool({ connectionString: dev.upstream, max: 3, idleTimeoutMillis: 0 });
  let opened = 0;
  own.on("connect", () => opened++);
  await pool.query(`CREATE TABLE wanted AS SELECT 1::int8 AS n; CREATE TABLE audit (n int);
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE v audit.n%TYPE := (TABLE wanted); BEGIN
      INSERT INTO audit VALUES (v); RETURN NEW; END $$;
    CREATE TRIGGER audit BEFORE UPDATE ON users FOR EACH ROW EXECUTE FUNCTION audit()`);
  try {
    const connections = await Promise.all([own.connect(), own.connect(), own.connect()]);
    for (const connection of connections) await connection.query("BEGIN; UPDATE users SET id = id; ROLLBACK");
    for (const connection of connections) connection.release();
    await pool.query("UPDATE wanted SET n = 5000000000");
    const misfit = rejected("Postgres refused it (SQLSTATE 22003)");
    expect(await post(count, request(), { pool: own })).toEqual(misfit);
    const before = opened;
    expect(await post(count, request(), { pool: own })).toEqual(misfit);
    expect(opened).toBe(before);

    await pool.query("ALTER TABLE audit ALTER n TYPE bigint");
    expect(await post(count, request(), { pool: own })).toEqual(done);
    expect(await state()).toEqual({ counted: 1, claimed: 1 });
  } finally {
    await pool.query("DROP FUNCTION audit CASCADE; DROP TABLE audit, wanted");
    await own.end();
  }
});

test("a migration that retypes what a trigger reads rejects no mutator", async () => {
  const one = new pg.Pool({ connectionString: dev.upstream, max: 1, idleTimeoutMillis: 0 });
  await pool.query(`CREATE TABLE quota AS SELECT 1000 AS most;
    CREATE FUNCTION within_quota() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE q record; BEGIN
      SELECT * INTO q FROM quota; IF NEW.large > q.most THEN RAISE 'too many'; END IF; RETURN NEW; END $$;
    CREATE TRIGGER within_quota BEFORE UPDATE ON users FOR EACH ROW EXECUTE FUNCTION within_quota()`);
  try {
    expect(await post(count, request(), { pool: one })).toEqual(done);
    await pool.query("ALTER TABLE quota ALTER most TYPE bigint");
    expect(await post(count, request(), { pool: one })).toEqual(done);
    expect(await state()).toEqual({ counted: 2, claimed: 2 });

    await pool.query(`CREATE OR REPLACE FUNCTION within_quota() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      UPDATE quota SET most = now(); RETURN NEW; END $$`);
    expect(await post(count, request(), { pool: one })).toEqual(rejected("Postgres refused it (SQLSTATE 42804)"));
  } finally {
    await pool.query("DROP FUNCTION within_quota CASCADE; DROP TABLE quota");
    await one.end();
  }
});
