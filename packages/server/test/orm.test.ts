/** The examples of docs/orms.md, and the handler's contract through each ORM, against a real Postgres and node. */
import { AsyncResource } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";
import { createClient, type Mutator, type Mutators, type Schema } from "@levada/client";
import { PrismaPg } from "@prisma/adapter-pg";
import { sql as drizzleSql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import { Kysely, PostgresDialect, sql as kyselySql } from "kysely";
import pg from "pg";
import { afterAll, beforeAll, beforeEach, describe, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { secret, tokenFor, type Rig } from "../../client/test/rig.ts";
import { freePort, root, run } from "../../testing/dev.ts";
import { checkTypes, projectOf, scratchFolder, startTodos, writeFiles } from "../../testing/examples.ts";
// The examples import the built package, and a pool is only given for that copy's transactions.
import { createMutatorHandler, sql, toNodeHandler, transaction, type HandlerOptions } from "@levada/server";
import { ormOf, poolOf } from "@levada/server/orm";

let rig: Rig, pool: pg.Pool, folder: string, schema: Schema;
let handler: (request: Request) => Promise<Response>;
let PrismaClient: new (options: object) => any;

beforeAll(async () => {
  const [port, scratch, files] = await Promise.all([freePort(), scratchFolder(), projectOf("orms.md")]);
  await writeFiles((folder = scratch.path), files);
  const env = { ...process.env, CHECKPOINT_DISABLE: "1" }; // or Prisma looks for updates
  await run(`${root}node_modules/.bin/prisma`, ["generate"], { cwd: folder, env });
  ({ PrismaClient } = await import(`${folder}/src/generated/client.ts`));
  ({ schema } = await import(`${folder}/src/schema.ts`));
  const server = createServer(toNodeHandler((request) => handler(request))).listen(port, "127.0.0.1");
  await once(server, "listening");
  rig = await startTodos({ config: { mutators: { url: `http://127.0.0.1:${port}`, secret } } });
  await rig.sql(files["outbox.sql"]!);
  pool = new pg.Pool({ connectionString: rig.upstream }).on("error", () => {});
  return () => (server.close(), scratch.remove());
});
beforeEach(async () => void (await rig.sql("DELETE FROM outbox; DELETE FROM todo")));
afterAll(() => pool.end().then(rig.stop));

/** Serves some mutators, and gives a client that calls them through the node. */
function connect(mutators: Mutators<Schema>, options: Partial<HandlerOptions<Schema>> = {}) {
  const errors: unknown[] = [];
  handler = createMutatorHandler({
    schema,
    mutators,
    pool,
    secret,
    isolation: "repeatable read",
    onError: (e) => errors.push(e),
    ...options,
  });
  const common = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const client = createClient({ ...common, mutators: { it(_tx: unknown, _args: object) {} }, log() {} });
  onTestFinished(() => client.close());
  return { call: (args = {}) => client.mutate.it(args).outcome, errors };
}

/** The write waits, and the backend's log says why. It is saved once a release has another mutator. */
async function expectToWait(it: Mutator<Schema>, advice: string, options: Partial<HandlerOptions<Schema>> = {}) {
  const { call, errors } = connect({ it }, { timeoutMs: 600_000, ...options });
  const outcome = call();
  await expect.poll(() => String(errors[0])).toContain(advice);
  expect(await outbox()).toEqual([]);
  connect({ it: (tx) => sql(tx, add("released")).then(() => {}) });
  expect([await outcome, await outbox()]).toEqual([saved, ["released"]]);
}

const outbox = () => rig.saved("SELECT message FROM outbox ORDER BY id");
const readCommitted = { isolation: "read committed" } as const;
const patient = { maxWait: 60_000, timeout: 60_000 };
const saved = { status: "saved" };
const rejected = (message: string) => ({ status: "rejected", code: "mutator", message });
const bug = rejected("the mutator failed; the backend's log says why");

type Tx = Parameters<Mutator<Schema>>[0];
type Execute = (text: string) => Promise<unknown>;

/** What the tests need of an ORM. */
interface Orm {
  execute: Execute;
  transaction(work: (execute: Execute) => Promise<unknown>, serializable?: boolean): Promise<unknown>;
}

const kysely = (pool: pg.Pool) => new Kysely<any>({ dialect: new PostgresDialect({ pool }) });
const prisma = (pool: pg.Pool) => new PrismaClient({ adapter: new PrismaPg(pool) });

const orms: Record<string, (adopt: <T extends object>(make: (pool: pg.Pool) => T) => T) => Orm> = {
  drizzle(adopt) {
    const db = adopt((pool) => drizzle(pool));
    return {
      execute: async (text) => db.execute(drizzleSql.raw(text)),
      transaction: (work, serializable) =>
        db.transaction(
          (inner) => work(async (text) => inner.execute(drizzleSql.raw(text))),
          serializable ? { isolationLevel: "serializable" } : undefined,
        ),
    };
  },
  kysely(adopt) {
    const db = adopt(kysely);
    return {
      execute: (text) => kyselySql.raw(text).execute(db),
      transaction: (work, serializable) =>
        (serializable ? db.transaction().setIsolationLevel("serializable") : db.transaction()).execute((inner) =>
          work((text) => kyselySql.raw(text).execute(inner)),
        ),
    };
  },
  prisma(adopt) {
    const db = adopt(prisma);
    return {
      execute: async (text) => db.$executeRawUnsafe(text),
      transaction: (work, serializable) =>
        db.$transaction((inner: any) => work(async (text) => inner.$executeRawUnsafe(text)), {
          isolationLevel: serializable ? "Serializable" : undefined,
          ...patient,
        }),
    };
  },
};

const add = (message: string) => `INSERT INTO outbox (message) VALUES ('${message}')`;

describe.each(Object.entries(orms))("%s", (name, open) => {
  const using = (work: (orm: Orm, tx: Tx) => Promise<unknown>, withOrmOf = true) => ({
    it: async (tx: Tx) =>
      void (await work(
        open((make) => (withOrmOf ? ormOf(tx, make) : make(poolOf(tx)))),
        tx,
      )),
  });

  test("the example saves both changes, or neither, and tells the user only the constraint's name", async () => {
    const { backendMutators } = await import(`${folder}/src/${name}.ts`);
    const [mine, twin, theirs] = [randomUUID(), randomUUID(), randomUUID()];
    await rig.sql(`INSERT INTO todo VALUES ('${mine}', 1, 'a'), ('${twin}', 1, 'a'), ('${theirs}', 2, 'b')`);
    const { call } = connect({ it: backendMutators.finish });
    expect(await call({ id: mine })).toEqual(saved);
    expect(await call({ id: theirs })).toMatchObject({ status: "rejected", code: "not_found" });
    expect(await call({ id: twin })).toEqual(rejected('it violates the constraint "outbox_message_key"'));
    expect(await outbox()).toEqual(["Finished: a"]);
    expect(await rig.saved("SELECT id FROM todo WHERE done")).toEqual([mine]);
  });

  test("its own transaction commits nothing by itself", async () => {
    const { call } = connect(
      using(async (orm) => {
        await orm.transaction((execute) => execute(add("a")));
        throw new Error("Not today");
      }),
    );
    expect(await call()).toEqual(rejected("Not today"));
    expect(await outbox()).toEqual([]);
  });

  test("its transaction that has locked can await an update of the mutator's, while another's waits", async () => {
    const append = (text: string) => `UPDATE outbox SET message = message || '${text}'`;
    async function both(orm: Orm) {
      await orm.execute(add("a"));
      let locked!: () => void;
      const other = new Promise<void>((resolve) => (locked = resolve)).then(() => orm.execute(append("d")));
      await orm.transaction(async (execute) => {
        await execute("SELECT 1 FROM outbox FOR UPDATE");
        setImmediate(locked);
        await orm.execute(append("b"));
        await execute(append("c"));
      });
      await other;
    }
    expect([await connect(using(both), readCommitted).call(), await outbox()]).toEqual([saved, ["abcd"]]);
  });

  test("its transaction that asks for an isolation level can lock, and await an update of the mutator's", async () => {
    await rig.sql(add("a"));
    const update = (orm: Orm) =>
      orm.transaction(async (execute) => {
        await execute("SELECT 1 FROM outbox FOR UPDATE");
        await orm.execute("UPDATE outbox SET message = 'b'");
      }, true);
    const { call } = connect(using(update), { isolation: "serializable" });
    expect([await call(), await outbox()]).toEqual([saved, ["b"]]);
  });

  test("two of its transactions at once are both saved", async () => {
    const both = (orm: Orm) => Promise.all(["a", "b"].map((text) => orm.transaction((execute) => execute(add(text)))));
    expect(await connect(using(both)).call()).toEqual(saved);
    expect((await outbox()).sort()).toEqual(["a", "b"]);
  });

  /** A transaction that adds a message and fails, after another part of the mutator has done something `meanwhile`. */
  const fail = (orm: Orm, text: string, meanwhile?: () => Promise<unknown>) =>
    orm
      .transaction(async (execute) => {
        await execute(add(text));
        await meanwhile?.();
        throw new Error("skip it");
      })
      .catch(() => {});

  test("a transaction that rolls back undoes only its own part, if the mutator catches that", async () => {
    const { call } = connect(
      using(async (orm) => {
        await orm.transaction((execute) => execute(add("a")));
        await fail(orm, "b");
        await orm.transaction((execute) => execute(add("c")).then(() => fail(orm, "d")));
        await orm.transaction((execute) => execute(add("e")).then(() => execute(add("a")))).catch(() => {});
      }),
    );
    expect(await call()).toEqual(saved);
    expect(await outbox()).toEqual(["a", "c"]);
  });

  test("the user learns of a broken constraint in its transaction, if the mutator does not catch that", async () => {
    const twice = (orm: Orm) => orm.transaction((execute) => execute(add("a")).then(() => execute(add("a"))));
    expect(await connect(using(twice)).call()).toEqual(rejected('it violates the constraint "outbox_message_key"'));
  });

  test("whatever its transaction calls shares its settings and its rollback", async () => {
    const note =
      "INSERT INTO outbox (message) VALUES (gen_random_uuid() || ' ' || coalesce(current_setting('app.who', true), ''))";
    const everyWay = (orm: Orm, tx: Tx) =>
      Promise.all([
        orm.execute(note),
        sql(tx, note),
        orm.transaction((execute) => execute(note)),
        transaction(tx, () => sql(tx, note)),
      ]);
    const { call } = connect(
      using(async (orm, tx) => {
        await fail(orm, "a", () => everyWay(orm, tx));
        await orm.transaction((execute) => execute("SET LOCAL app.who = 'in'").then(() => everyWay(orm, tx)));
        await orm.execute(note);
      }),
    );
    expect(await call()).toEqual(saved);
    expect((await outbox()).map((message) => message!.split(" ")[1])).toEqual(["in", "in", "in", "in", ""]);
  });

  test.each([true, false])(
    "its transactions at once lose no update, and no rollback (with ormOf: %s)",
    async (withOrmOf) => {
      await rig.sql(add("a"));
      const append = (text: string) => `UPDATE outbox SET message = message || '${text}'`;
      const all = (orm: Orm) =>
        Promise.all([
          ...["b", "c"].map((text) =>
            orm.transaction((execute) => execute(append(text)).then(() => execute(append(text)))),
          ),
          fail(orm, "never"),
        ]);
      expect(await connect(using(all, withOrmOf)).call()).toEqual(saved);
      expect([["abbcc"], ["accbb"]]).toContainEqual(await outbox());
    },
  );

  test("without ormOf, a call from inside its transaction makes the write wait for a release", () =>
    expectToWait(using((orm, tx) => fail(orm, "a", () => sql(tx, add("b"))), false).it, "ormOf"));

  test("it is never given a weaker isolation level than it asks for", async () => {
    const mutators = using((orm) => orm.transaction((execute) => execute(add("a")), true));
    await expectToWait(mutators.it, 'isolation: "serializable"');
    expect(await connect(mutators, { isolationFor: { it: "serializable" } }).call()).toEqual(saved);
  });

  test("a conflict runs the mutator again, although the ORM wraps the error and the mutator hides it", async () => {
    await rig.sql(add("a"));
    let runs = 0;
    const { call } = connect(
      using(async (orm) => {
        if (++runs === 1) await rig.sql("UPDATE outbox SET message = message || 'b'");
        await orm.execute("UPDATE outbox SET message = message || 'c'").catch(() => {});
      }),
    );
    expect(await call()).toEqual(saved);
    expect([runs, ...(await outbox())]).toEqual([2, "abc"]);
  });

  test("what it does inside transaction(tx) is undone with that", async () => {
    const { call } = connect(
      using(async (orm, tx) => {
        await transaction(tx, async () => {
          await Promise.all([orm.execute(add("a")), orm.transaction((execute) => execute(add("b")))]);
          await orm.execute(add("c"));
          throw new Error("skip it");
        }).catch(() => orm.execute(add("d")));
      }),
    );
    expect([await call(), await outbox()]).toEqual([saved, ["d"]]);
  });

  test("the write has its transaction that the mutator does not await", async () => {
    const late = async (orm: Orm) => void orm.transaction((execute) => sleep(20).then(() => execute(add("a"))));
    expect([await connect(using(late)).call(), await outbox()]).toEqual([saved, ["a"]]);
  });

  test("it cannot be used once its connection may be another's", async () => {
    let kept!: Orm;
    await connect(using(async (orm) => (kept = orm))).call();
    await expect(kept.execute(add("a"))).rejects.toThrow();
    expect(await outbox()).toEqual([]);
  });
});

test("a mutator may catch the error of a batch for which Prisma opens a transaction", async () => {
  const it: Mutator<Schema> = async (tx) => {
    const db = ormOf(tx, prisma);
    const create = (message: string) => db.outbox.create({ data: { message } });
    await db.$transaction([create("a"), create("a")]).catch(() => create("b"));
  };
  expect(await connect({ it }).call()).toEqual(saved);
  expect(await outbox()).toEqual(["b"]);
});

/** Runs a mutator, and returns the messages that it has saved. */
async function savedBy(it: (tx: Tx) => Promise<unknown>) {
  const { call, errors } = connect({ it: async (tx) => void (await it(tx)) });
  expect([await call(), errors]).toEqual([saved, []]);
  return outbox();
}

test("Prisma's batches wait for its interactive transactions, or are inside them", async () => {
  const messages = await savedBy(async (tx) => {
    const db = ormOf(tx, prisma);
    const batch = (...texts: string[]) =>
      db.$transaction(texts.map((message) => db.outbox.create({ data: { message } })));
    let open!: () => void;
    const beside = new Promise<void>((resolve) => (open = resolve)).then(() => batch("a", "b"));
    const failing = db.$transaction(async (own: any) => {
      await own.outbox.create({ data: { message: "x" } });
      open();
      await batch("y", "z");
      throw new Error("skip it");
    }, patient);
    await Promise.all([failing.catch(() => {}), beside]);
    await Promise.all([batch("c", "d"), sleep(1).then(() => batch("e", "f"))]);
  });
  expect(messages.sort()).toEqual(["a", "b", "c", "d", "e", "f"]);
});

test("Prisma does not join calls from inside a transaction and from beside it", async () => {
  for (const insideFirst of [true, false]) {
    let found: unknown[] = [];
    await savedBy(async (tx) => {
      const db = ormOf(tx, prisma);
      let open!: () => void;
      const opened = new Promise<void>((resolve) => (open = resolve));
      const find = () => opened.then(() => db.outbox.findUnique({ where: { message: "x" } }));
      let [inside, beside]: Promise<unknown>[] = [];
      const bound = AsyncResource.bind(() => (beside = find()));
      await transaction(tx, async () => {
        await sql(tx, add("x"));
        for (const isInside of [insideFirst, !insideFirst]) void (isInside ? (inside = find()) : bound());
        await (open(), inside);
        throw new Error("skip it");
      }).catch(() => {});
      found = await Promise.all([inside, beside]);
    });
    expect(found).toMatchObject([{ message: "x" }, null]);
  }
});

test("Prisma's wait for its turn does not count against maxWait, in an extended client too", async () => {
  const messages = await savedBy(async (tx) => {
    const db = ormOf(tx, (pool) => prisma(pool).$extends({})).$extends({});
    const slow = transaction(tx, () => sleep(2500));
    await Promise.all([
      slow,
      db.$transaction((own: any) => sql(tx, add("a")).then(() => own.outbox.count()), { timeout: 60_000 }),
    ]);
  });
  expect(messages).toEqual(["a"]);
});

test("Prisma's nested transaction undoes only its part", async () => {
  const messages = await savedBy((tx) =>
    ormOf(tx, prisma).$transaction(async (outer: any) => {
      const create = (db: any, message: string) => db.outbox.create({ data: { message } });
      await outer.$transaction((inner: any) => create(inner, "a"));
      const twice = (inner: any) => sql(tx, add("x")).then(() => create(inner, "a"));
      await outer.$transaction(twice).catch(() => create(outer, "b"));
    }, patient),
  );
  expect(messages).toEqual(["a", "b"]);
});

test("Prisma's extension for row security gives each call its own tenant", async () => {
  const who = "INSERT INTO outbox (message) VALUES ('by ' || current_setting('app.who'))";
  const messages = await savedBy(async (tx) => {
    const db = ormOf(tx, prisma);
    const as = (user: string) =>
      db.$extends({
        query: {
          $executeRawUnsafe: async ({ args, query }: any) =>
            (await db.$transaction([db.$executeRaw`SELECT set_config('app.who', ${user}, true)`, query(args)]))[1],
        },
      });
    await Promise.all(["ada", "ben"].map((user) => as(user).$executeRawUnsafe(who)));
    await sql(tx, who);
  });
  expect(messages.sort()).toEqual(["by ", "by ada", "by ben"]);
});

test("Kysely's derived objects and connections have transactions like its own", async () => {
  const messages = await savedBy(async (tx) => {
    const db = ormOf(tx, kysely);
    const inside = (from: Kysely<any>, text: string) =>
      from
        .transaction()
        .setAccessMode("read write")
        .setIsolationLevel("read committed")
        .execute(() => sql(tx, add(text)));
    await inside(db.withSchema("public").withoutPlugins().withTables(), "a");
    await db.connection().execute((own) => inside(own, "b"));
  });
  expect(messages).toEqual(["a", "b"]);
});

describe("Kysely's controlled transaction", () => {
  const insert = (db: Kysely<any>, message: string) => db.insertInto("outbox").values({ message }).execute();
  async function controlled(db: Kysely<any>, text: string, end: "commit" | "rollback") {
    const own = await db.startTransaction().execute();
    await insert(own, text);
    const saved = await own.savepoint("s").execute();
    await insert(own, text).catch(() => saved.rollbackToSavepoint("s").execute());
    await saved.releaseSavepoint("s").execute();
    await sleep(1);
    await own[end]().execute();
  }

  test("commits, rolls back and makes savepoints, also beside others", async () => {
    const messages = await savedBy(async (tx) => {
      const db = ormOf(tx, kysely);
      await Promise.all([controlled(db, "a", "commit"), controlled(db, "x", "rollback"), insert(db, "b")]);
      const wrapped = (text: string) => transaction(tx, () => controlled(db, text, "commit"));
      await Promise.all([wrapped("c"), sleep(1).then(() => wrapped("d"))]);
    });
    expect(messages.sort()).toEqual(["a", "b", "c", "d"]);
  });

  test("makes the write wait for a release if another object is used meanwhile", () =>
    expectToWait(async (tx) => {
      const own = await ormOf(tx, kysely).startTransaction().execute();
      await sql(tx, add("a"));
      await own.commit().execute();
    }, "use only its own object"));
});

test("a savepoint undoes only its part", async () => {
  const it: Mutator<Schema> = (tx) =>
    ormOf(tx, (pool) => drizzle(pool)).transaction(async (outer) => {
      await outer.execute(add("a"));
      await outer.transaction((inner) => inner.execute(add("a"))).catch(() => outer.execute(add("b")));
    });
  expect(await connect({ it }).call()).toEqual(saved);
  expect(await outbox()).toEqual(["a", "b"]);
});

test("a mutator that outlasts Prisma's limit on a transaction has timed out, and is tried again", async () => {
  let runs = 0;
  const it: Mutator<Schema> = async (tx) => {
    const db = ormOf(tx, prisma);
    const work = async (inner: any) => {
      await inner.$executeRawUnsafe(add("a"));
      while (runs === 1) await inner.$executeRawUnsafe("SELECT pg_sleep(0.01)");
    };
    await db.$transaction(work, { maxWait: 60_000, timeout: ++runs === 1 ? 50 : 60_000 });
  };
  const { call, errors } = connect({ it });
  expect(await call()).toEqual(saved);
  expect(errors).toMatchObject([{ code: "P2028" }]);
  expect(await outbox()).toEqual(["a"]);
});

test("a value that the driver cannot send rejects the write, and is not taken for an outage", async () => {
  const it: Mutator<Schema> = async (tx) => void (await poolOf(tx).query("SELECT $1::json", [{ n: 1n }]));
  expect(await connect({ it }).call()).toEqual(bug);
});

test("the examples pass the compiler", () => checkTypes(folder));

test.each<[string, (options: object) => Promise<unknown>]>([
  ["Prisma", (options) => orms.prisma!((make) => make(options as pg.Pool)).execute(add("a"))],
  [
    "Prisma's transaction",
    (options) => orms.prisma!((make) => make(options as pg.Pool)).transaction((execute) => execute(add("a"))),
  ],
  ["a pg.Client", (options) => new pg.Client(options).connect()],
])("%s opens no connection if it takes the pool for options, and the log says why", async (_, open) => {
  // A copy is no `pg.Pool`, just as the pool is none to another copy of `pg`.
  const it: Mutator<Schema> = async (tx) => void (await open({ ...poolOf(tx), connectionString: rig.upstream }));
  const { call, errors } = connect({ it });
  expect([await call(), await outbox()]).toEqual([bug, []]);
  expect(inspect(errors)).toContain("two copies of pg");
});
