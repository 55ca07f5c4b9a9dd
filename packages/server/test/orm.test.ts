/** The examples of docs/orms.md, and the handler's contract through each ORM, against a real Postgres and node. */
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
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
import { createMutatorHandler, toNodeHandler, type HandlerOptions } from "@levada/server";
import { poolOf } from "@levada/server/orm";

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

const outbox = () => rig.saved("SELECT message FROM outbox ORDER BY id");
const saved = { status: "saved" };
const rejected = (message: string) => ({ status: "rejected", code: "mutator", message });
const bug = rejected("the mutator failed; the backend's log says why");

type Execute = (text: string) => Promise<unknown>;

/** What the tests need of an ORM. */
interface Orm {
  execute: Execute;
  transaction(work: (execute: Execute) => Promise<unknown>, serializable?: boolean): Promise<unknown>;
}

const orms: Record<string, (pool: pg.Pool) => Orm> = {
  drizzle(pool) {
    const db = drizzle(pool);
    return {
      execute: async (text) => db.execute(drizzleSql.raw(text)),
      transaction: (work, serializable) =>
        db.transaction(
          (inner) => work(async (text) => inner.execute(drizzleSql.raw(text))),
          serializable ? { isolationLevel: "serializable" } : undefined,
        ),
    };
  },
  kysely(pool) {
    const db = new Kysely({ dialect: new PostgresDialect({ pool }) });
    return {
      execute: (text) => kyselySql.raw(text).execute(db),
      transaction: (work, serializable) =>
        (serializable ? db.transaction().setIsolationLevel("serializable") : db.transaction()).execute((inner) =>
          work((text) => kyselySql.raw(text).execute(inner)),
        ),
    };
  },
  prisma(pool) {
    const db = new PrismaClient({ adapter: new PrismaPg(pool) });
    return {
      execute: async (text) => db.$executeRawUnsafe(text),
      transaction: (work, serializable) =>
        db.$transaction((inner: any) => work(async (text) => inner.$executeRawUnsafe(text)), {
          isolationLevel: serializable ? "Serializable" : undefined,
          maxWait: 60_000,
          timeout: 60_000,
        }),
    };
  },
};

const add = (message: string) => `INSERT INTO outbox (message) VALUES ('${message}')`;

describe.each(Object.entries(orms))("%s", (name, open) => {
  const using = (work: (orm: Orm) => Promise<unknown>) => ({
    it: (async (tx) => void (await work(open(poolOf(tx))))) satisfies Mutator<Schema>,
  });

  test("the example saves both changes, or neither, and tells the user only the constraint's name", async () => {
    const { backendMutators } = await import(`${folder}/src/${name}.ts`);
    const [mine, twin, theirs] = [randomUUID(), randomUUID(), randomUUID()];
    await rig.sql(`INSERT INTO todo VALUES ('${mine}', 1, 'a'), ('${twin}', 1, 'a'), ('${theirs}', 2, 'b')`);
    const { call } = connect({ it: backendMutators.finish });
    expect(await call({ id: mine })).toEqual(saved);
    expect(await call({ id: theirs })).toEqual(rejected("That is not your todo"));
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
    expect([await connect(using(both)).call(), await outbox()]).toEqual([saved, ["abcd"]]);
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

  test("a rollback that would undo another part's work rejects the write, even if the mutator catches that", async () => {
    const { call, errors } = connect(
      using((orm) => fail(orm, "a", () => orm.transaction((execute) => execute(add("b"))))),
    );
    expect(await call()).toEqual(bug);
    expect(inspect(errors)).toContain("one after the other");
    expect(await outbox()).toEqual([]);
  });

  test("it is never given a weaker isolation level than it asks for", async () => {
    const mutators = using((orm) => orm.transaction((execute) => execute(add("a")), true));
    const { call, errors } = connect(mutators);
    expect(await call()).toEqual(bug);
    expect(inspect(errors)).toContain('isolation: "serializable"');
    expect(await connect(mutators, { isolation: "serializable" }).call()).toEqual(saved);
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

  test("what it does inside a savepoint is undone with that", async () => {
    const it: Mutator<Schema> = async (tx) => {
      const orm = open(poolOf(tx));
      await orm.execute("SAVEPOINT s");
      await Promise.all([orm.execute(add("a")), orm.transaction((execute) => execute(add("b")))]);
      await orm.execute(add("c"));
      await orm.execute("ROLLBACK TO s");
      await orm.execute(add("d"));
    };
    expect(await connect({ it }).call()).toEqual(saved);
    expect(await outbox()).toEqual(["d"]);
  });

  test("a rollback that cannot be done alone is forgiven only by a rollback to a savepoint from before its transaction", async () => {
    const entangled = (orm: Orm, text: string) => fail(orm, text, () => orm.execute(add(`beside ${text}`)));
    const inSavepoint = async (orm: Orm) => {
      await orm.execute("SAVEPOINT s");
      await entangled(orm, "a");
      await orm.execute("ROLLBACK TO s");
    };
    expect(await connect(using((orm) => entangled(orm, "b").then(() => inSavepoint(orm)))).call()).toEqual(bug);
    expect(await connect(using((orm) => inSavepoint(orm).then(() => entangled(orm, "b")))).call()).toEqual(bug);
    expect(await connect(using((orm) => inSavepoint(orm).then(() => orm.execute(add("c"))))).call()).toEqual(saved);
    expect(await outbox()).toEqual(["c"]);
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
    const db = new PrismaClient({ adapter: new PrismaPg(poolOf(tx)) });
    const create = (message: string) => db.outbox.create({ data: { message } });
    await db.$transaction([create("a"), create("a")]).catch(() => create("b"));
  };
  expect(await connect({ it }).call()).toEqual(saved);
  expect(await outbox()).toEqual(["b"]);
});

test("a savepoint undoes only its part", async () => {
  const it: Mutator<Schema> = (tx) =>
    drizzle(poolOf(tx)).transaction(async (outer) => {
      await outer.execute(add("a"));
      await outer.transaction((inner) => inner.execute(add("a"))).catch(() => outer.execute(add("b")));
    });
  expect(await connect({ it }).call()).toEqual(saved);
  expect(await outbox()).toEqual(["a", "b"]);
});

test("a mutator that outlasts Prisma's limit on a transaction has timed out, and is tried again", async () => {
  let runs = 0;
  const it: Mutator<Schema> = async (tx) => {
    const db = new PrismaClient({ adapter: new PrismaPg(poolOf(tx)) });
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
  ["Prisma", (options) => orms.prisma!(options as pg.Pool).execute(add("a"))],
  ["Prisma's transaction", (options) => orms.prisma!(options as pg.Pool).transaction((execute) => execute(add("a")))],
  ["a pg.Client", (options) => new pg.Client(options).connect()],
])("%s opens no connection if it takes the pool for options, and the log says why", async (_, open) => {
  // A copy is no `pg.Pool`, just as the pool is none to another copy of `pg`.
  const it: Mutator<Schema> = async (tx) => void (await open({ ...poolOf(tx), connectionString: rig.upstream }));
  const { call, errors } = connect({ it });
  expect([await call(), await outbox()]).toEqual([bug, []]);
  expect(inspect(errors)).toContain("two copies of pg");
});
