/** Whatever a mutator sends or forgets to await, its write is saved whole or not at all, and only its own faults end it. */
import { AsyncResource } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import type { Mutator } from "@levada/client";
import { drizzle, type NodePgDatabase } from "drizzle-orm/node-postgres";
import { Kysely, PostgresDialect } from "kysely";
import pg from "pg";
import { afterAll, beforeAll, beforeEach, describe, expect, onTestFinished, test } from "vitest";
import { schema } from "../../../internal/dev/typescript/testdata/shop.ts";
import { root, secret, startDev, type Dev } from "../../testing/dev.ts";
import { createMutatorHandler, sql, transaction, type HandlerOptions } from "../src/index.ts";
import { ormOf, poolOf } from "../src/orm.ts";
import { undone } from "./undone.ts";

type Shop = typeof schema;
type It = Mutator<Shop, any>;
type Tx = Parameters<It>[0];

let dev: Dev;
let pool: pg.Pool;

beforeAll(async () => {
  dev = await startDev();
  pool = new pg.Pool({ connectionString: dev.upstream }).on("error", () => {});
  await pool.query(readFileSync(`${root}internal/dev/typescript/testdata/shop.sql`, "utf8"));
  await pool.query("CREATE TABLE outbox (message text); CREATE TABLE ticket (id serial PRIMARY KEY)");
});
beforeEach(async () => void (await pool.query("DELETE FROM outbox; DELETE FROM levada.ledger")));
afterAll(() => pool?.end().finally(() => dev.stop()));

function respond(it: It, options: Partial<HandlerOptions<Shop>> = {}, fields = '"claims": {"sub": 1}') {
  const client = randomUUID();
  const ticket = `1:0:${Math.floor(Date.now() / 1000)}:${client}`;
  const body = `{"mutator": "it", "client": "${client}", "id": 1, "ticket": "${ticket}", ${fields}}`;
  const handler = createMutatorHandler({
    schema,
    mutators: { it },
    pool,
    secret,
    isolation: "repeatable read",
    onError() {},
    ...options,
  });
  const init = { method: "POST", headers: { authorization: `Bearer ${secret}` }, body };
  return handler(new Request("http://backend/", init));
}

/** Returns the answer to a client's first write, or the status if there is none. */
async function post(...args: Parameters<typeof respond>) {
  const response = await respond(...args);
  return response.ok ? response.json() : response.status;
}

/** Gives a write's outcome and what Postgres has afterwards, and checks that the ledger agrees. */
async function effect(it: It) {
  const answer = await post(it);
  const outcome = answer.outcome ?? answer;
  expect((await pool.query("SELECT FROM levada.ledger")).rowCount).toBe(outcome === "done" ? 1 : 0);
  const { rows } = await pool.query("SELECT message FROM outbox ORDER BY 1");
  return `${outcome}: ${rows.map((row) => row.message)}`;
}

const add = (message: string) => `INSERT INTO outbox VALUES ('${message}')`;
/** Stands for a call to another service. */
const pause = () => new Promise((resolve) => setTimeout(resolve));
const ways: Record<string, (tx: Tx, text: string) => Promise<unknown>> = {
  sql,
  pool: (tx, text) => poolOf(tx).query(text),
};

describe.each(Object.entries(ways))("through %s", (_, send) => {
  const sending =
    (texts: string[]): It =>
    async (tx) => {
      for (const text of texts) await send(tx, text);
    };

  test.each([
    [["BEGIN", add("a"), "COMMIT"]],
    [[`BEGIN; ${add("a")}; COMMIT`]],
    [[add("a"), "COMMIT /*traceparent='00-1'*/"]],
    [[add("a"), "-- now\nEND AND CHAIN"]],
  ])("%j commits nothing by itself", async (texts) => {
    const refusing: It = async (tx) => {
      await sending(texts)(tx, {});
      throw new Error("Not today");
    };
    expect(await effect(refusing)).toBe("rejected: ");
    expect(await effect(sending(texts))).toBe("done: a");
  });

  test.each([
    [[add("a"), "ROLLBACK", add("b")]],
    [[`${add("a")}; ROLLBACK AND CHAIN; ${add("b")}`]],
    [[add("a"), "PREPARE TRANSACTION 'x'"]],
    [[`BEGIN\n${add("a")}; COMMIT`]],
    [[`${add("a")}; COMMIT\n${add("b")}`]],
    [["SET LOCAL standard_conforming_strings = off", String.raw`${add("a")}; SELECT '\''; COMMIT; SELECT 1/0 --'`]],
  ])("%j rejects the write, and leaves nothing", async (texts) => {
    expect(await effect(sending(texts))).toBe("rejected: ");
  });
});

describe("a rollback", () => {
  const drizzleOf = (tx: Tx) => ormOf(tx, (pool) => drizzle(pool));
  const addIfGood = (db: NodePgDatabase, item: string, meanwhile?: () => unknown) =>
    db.transaction((outer) =>
      outer
        .transaction(async (inner) => {
          await inner.execute(add(item));
          await meanwhile?.();
          if (item === "bad") throw new Error("skip it");
        })
        .catch(() => {}),
    );

  test.each<[string, (tx: Tx) => NodePgDatabase]>([
    ["ormOf", drizzleOf],
    ["poolOf", (tx) => drizzle(poolOf(tx))],
  ])("undoes only its own part, beside other transactions, with %s", async (_, open) => {
    const it: It = (tx) => Promise.all(["good", "bad", "fine"].map((item) => addIfGood(open(tx), item, pause)));
    expect(await effect(it)).toBe("done: fine,good");
  });

  test("undoes what its callback has done through tx", async () => {
    const inside = (tx: Tx) => Promise.all([sql(tx, add("inside")), tx.insert("users", { id: 7 })]);
    expect(await effect((tx) => addIfGood(drizzleOf(tx), "bad", () => inside(tx)))).toBe("done: ");
    expect((await pool.query("SELECT FROM users WHERE id = 7")).rowCount).toBe(0);
  });

  test("does not undo what another part has asked for meanwhile", async () => {
    const it: It = async (tx) => {
      let [opened, asked] = [false, false];
      const until = async (condition: () => boolean) => {
        while (!condition()) await pause();
      };
      const other = until(() => opened).then(() => ((asked = true), sql(tx, add("good"))));
      await undone(tx, () => sql(tx, add("bad")).then(() => ((opened = true), until(() => asked))));
      await other;
    };
    expect(await effect(it)).toBe("done: good");
  });

  test("undoes its own part, whatever that waits for", async () => {
    const it: It = async (tx) => {
      const addLater = (item: string) => pause().then(() => drizzle(poolOf(tx)).execute(add(item)));
      await addLater("before");
      await undone(tx, async () => {
        for (const item of ["a", "b"]) await addLater(item);
        await Promise.all(["c", "d"].map(addLater));
        await undone(tx, () => addLater("e"));
        await addIfGood(drizzleOf(tx), "good", pause);
        await transaction(tx, () => addLater("f").then(pause));
      });
      await addLater("later");
    };
    expect(await effect(it)).toBe("done: before,later");
  });

  test("leaves nothing of the parts of its transaction that are still running", async () => {
    let late: PromiseSettledResult<unknown>[] = [];
    const it: It = async (tx) => {
      let [parts, resume]: [Promise<unknown>[], () => void] = [[], () => {}];
      const resumed = new Promise<void>((resolve) => (resume = resolve));
      await transaction(tx, () => {
        const addLater = () => resumed.then(() => sql(tx, add("late")));
        return new Promise((_, fail) => {
          parts = [addLater(), transaction(tx, () => sql(tx, add("early")).then(fail).then(addLater))];
        });
      }).catch(resume);
      late = await Promise.allSettled(parts);
      await sql(tx, add("good"));
    };
    expect(await effect(it)).toBe("done: good");
    expect(late.map(({ status }) => status)).toEqual(["rejected", "rejected"]);
  });

  test("is what the commit of a transaction does, and says, whose callback has caught an error", async () => {
    const hiding = (tx: Tx) => transaction(tx, () => sql(tx, `${add("bad")}; SELECT 1 / 0`).catch(() => {}));
    expect(await effect(hiding)).toBe("rejected: ");
    expect(await effect((tx) => hiding(tx).catch(() => sql(tx, add("instead"))))).toBe("done: instead");
  });

  test("takes back the ids of the rows that it undoes", async () => {
    const tickets = { ticket: { key: ["id"], columns: { id: { kind: "int", serial: true } } } };
    const it: It = async (tx) => {
      const insert = async () => void (await (tx.insert as Function)("ticket", {}, "the ticket"));
      await undone(tx, insert);
      await addIfGood(drizzleOf(tx), "bad", insert);
      await insert();
    };
    expect(await post(it, { schema: tickets as never })).toEqual({ outcome: "done" });
    const { rows } = await pool.query("SELECT rejected->0->>'message' AS result FROM levada.ledger");
    expect(JSON.parse(rows[0].result).ids.map((made: string[]) => made.slice(0, 2))).toEqual([["ticket", "3"]]);
  });
});

describe("what the mutator does not await", () => {
  const missing = { id: 404, name: "" };

  test.each<[string, It]>([
    ["an update of a missing row", (tx) => tx.update("users", missing)],
    ["a value that cannot be sent", (tx) => sql(tx, "SELECT $1::json", [{ n: 1n }])],
    ["an update with a finally", (tx) => tx.update("users", missing).finally(() => {})],
    ["a list of updates", (tx) => Promise.all([tx.update("users", missing)])],
    [
      "a helper that awaits an update",
      async (tx) => {
        await sql(tx, add("one half"));
        await tx.update("users", missing);
      },
    ],
    [
      "a helper that refuses",
      async (tx) => {
        await sql(tx, add("one half"));
        throw new Error("Not today");
      },
    ],
  ])("rejects the write if it fails: %s", async (_, failing) => {
    // The mutator returns before the failure, at about that time, or after it.
    for (const parts of [[], ["the other half"], ["the", "other", "half"]]) {
      const it: It = async (tx) => {
        void failing(tx, {});
        for (const part of parts) await sql(tx, add(part));
      };
      expect(await effect(it)).toBe("rejected: ");
    }
  });

  test("is part of the write, although a library begins it late", async () => {
    const it: It = (tx) => {
      const db = new Kysely<any>({ dialect: new PostgresDialect({ pool: poolOf(tx) }) });
      void db.insertInto("outbox").values({ message: "late" }).execute();
    };
    expect(await effect(it)).toBe("done: late");
  });

  test("saves nothing if it is half of a library's transaction", async () => {
    const it: It = (tx) =>
      void drizzle(poolOf(tx)).transaction((inner) => inner.execute(add("half")).then(() => new Promise(() => {})));
    expect(await effect(it)).toBe("503: ");
  });

  test("unlike a failure that it catches", async () => {
    const it: It = async (tx) => {
      try {
        await tx.update("users", missing);
      } catch {
        await sql(tx, add("instead"));
      }
    };
    expect(await effect(it)).toBe("done: instead");
  });

  test("unlike a helper's failure that it catches later", async () => {
    const it: It = async (tx) => {
      const helper = (async () => void (await tx.update("users", missing)))();
      await sql(tx, "SELECT");
      await helper.catch(() => sql(tx, add("instead")));
    };
    expect(await effect(it)).toBe("done: instead");
  });

  test("unlike a failure elsewhere in the process, which the app hears of", async () => {
    let fail!: (error: Error) => void;
    void new Promise((_, reject) => (fail = AsyncResource.bind(reject)));
    const it: It = async (tx) => {
      const heard = once(process, "unhandledRejection");
      fail(new Error("elsewhere"));
      await heard;
      await sql(tx, add("mine"));
    };
    expect(await effect(it)).toBe("done: mine");
  });
});

describe("the node is told to wait", () => {
  test("for another's lock", async () => {
    const other = await pool.connect();
    onTestFinished(() => other.query("ROLLBACK").then(() => other.release()));
    await other.query("BEGIN; LOCK outbox");
    expect(await post((tx) => sql(tx, add("a")))).toBe(503);
  });

  test("if the time ran out before the mutator began", async () => {
    const stalled = async () => Object.assign(await pool.connect(), { query: () => new Promise<never>(() => {}) });
    expect(await post(() => {}, { pool: { connect: stalled }, timeoutMs: 500 })).toBe(503);
  });

  test("if an operator cancelled a statement", async () => {
    expect(await post((tx) => sql(tx, "SELECT pg_cancel_backend(pg_backend_pid()), pg_sleep(60)"))).toBe(503);
  });
});

const raise = (code: string) => `DO $$ BEGIN RAISE 'no' USING ERRCODE = '${code}'; END $$`;
const unsendable = {
  toPostgres() {
    throw new RangeError();
  },
};

const failInPrisma = (message: string) => () => Promise.reject(Object.assign(new Error(message), { code: "P2028" }));

test.each<[string, It, unknown]>([
  ["a missing value", (tx) => sql(tx, "SELECT $1::int, $2::int", [1]), "rejected"],
  ["class 28", (tx) => sql(tx, raise("28000")), "rejected"],
  ["a trigger's own conflict", (tx) => sql(tx, raise("40001")), 500],
  ["an internal error", (tx) => sql(tx, raise("XX000")), 500],
  ["an error of the driver", (tx) => sql(tx, "SELECT $1::text", [unsendable]), 500],
  ["Prisma's limit on a transaction", failInPrisma("A query cannot be executed on an expired transaction"), 504],
  ["Prisma's wait for a transaction", failInPrisma("Unable to start a transaction in the given time."), 504],
  [
    "a late use of Prisma's transaction",
    failInPrisma("A query cannot be executed on a committed transaction"),
    "rejected",
  ],
])("%s can end a write", async (_, it, expected) => {
  const answer = await post(it);
  expect(answer.outcome ?? answer).toBe(expected);
});

test("a long refusal is cut to what a node will read", async () => {
  const { message } = await post(() => Promise.reject(new Error("no".repeat(1 << 20))));
  expect(message.length).toBeLessThan(10_000);
});

describe("long integers reach the mutator exactly", () => {
  const long = '"claims": {"sub": 1234567890123456789, "teams": [7, -9007199254740993], "note": "\\"9007199254740993"}';
  const fields = `${long}, "args": [1234567890123456789, 1700000000000000000, 0.12345678901234568]`;
  const rounded = JSON.stringify({ ...JSON.parse(`{${fields}}`), exact: `{${fields}}` }).slice(1, -1);

  test("even after a framework has parsed the request", async () => {
    let seen;
    await post((tx, args) => void (seen = [tx.claims, args]), {}, rounded);
    expect(seen).toEqual([
      { sub: "1234567890123456789", teams: [7, "-9007199254740993"], note: '"9007199254740993' },
      [1234567890123456789n, 1.7e18, 0.12345678901234568],
    ]);
  });

  test("also those of a Go client that look like a printed double", async () => {
    let seen;
    const exact = JSON.stringify('{"claims": {"sub": 1}, "args": 1234567890123456800, "bigints": true}');
    await post((_tx, args) => void (seen = args), {}, `"claims": {"sub": 1}, "exact": ${exact}`);
    expect(seen).toBe(1234567890123456800n);
  });
});

test("tx.read prints values as clients get them, and leaves the session's styles to the app", async () => {
  await pool.query(`CREATE TABLE stay (id int PRIMARY KEY, length interval, period tstzrange);
    INSERT INTO stay VALUES (1, '1 day 02:00', '[2026-01-31 10:00Z,)')`);
  const other = (name: string) => ({ kind: "other", name });
  const columns = { id: { kind: "int" }, length: other("interval"), period: other("tstzrange") };
  let seen;
  const it: It = async (tx) => {
    await sql(
      tx,
      "SET LOCAL DateStyle = German; SET LOCAL IntervalStyle = iso_8601; SET LOCAL TimeZone = 'Asia/Tokyo'",
    );
    const read = await tx.read({ ast: { from: "stay" } } as never);
    seen = [read, await sql(tx, "SELECT length::text, lower(period)::text FROM stay")];
  };
  await post(it, { schema: { stay: { key: ["id"], columns } } as never });
  expect(seen).toEqual([
    [{ id: 1, length: "1 day 02:00:00", period: '["2026-01-31 10:00:00+00",)' }],
    [{ length: "P1DT2H", lower: "31.01.2026 19:00:00 JST" }],
  ]);
});

test.each<[string, It, string | null]>([
  ["its statements", (tx) => sql(tx, "SELECT pg_sleep(600)"), "postgres"],
  ["another service", () => new Promise(() => {}), null],
])("the node is told whether a mutator's time went to Postgres: %s", async (_, it, expected) => {
  const response = await respond(it, { timeoutMs: 2000 });
  expect([response.status, response.headers.get("Levada-Time-In")]).toEqual([504, expected]);
});

test("time that went to a silent link is not called Postgres's", async () => {
  const silent = {
    async connect() {
      const connection = await pool.connect();
      const query = (sent: any, values: any) =>
        sent.text?.includes("lost on the way") ? new Promise(() => {}) : connection.query(sent, values);
      return new Proxy(connection, { get: (_, name) => (name === "query" ? query : Reflect.get(connection, name)) });
    },
  };
  const response = await respond((tx) => sql(tx, "SELECT 'lost on the way'"), { timeoutMs: 2000, pool: silent });
  expect([response.status, response.headers.get("Levada-Time-In")]).toEqual([504, null]);
});
