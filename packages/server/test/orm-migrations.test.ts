/** Between a migration and the backend's release, a mutator whose ORM uses what has changed waits, as one with `tx` does. */
import { PrismaPg } from "@prisma/adapter-pg";
import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import { integer, pgTable, text } from "drizzle-orm/pg-core";
import { Kysely, PostgresDialect } from "kysely";
import { beforeAll, expect, test } from "vitest";
import { root, run } from "../../testing/dev.ts";
import { scratchFolder, writeFiles } from "../../testing/examples.ts";
import { sql, transaction } from "../src/index.ts";
import { ormOf } from "../src/orm.ts";
import { startHandler } from "./handle.ts";
import { startWorldWithBackend } from "./world-backend.ts";

const ddl = `CREATE TYPE mood AS ENUM ('calm');
  CREATE TABLE account (id int PRIMARY KEY, balance int NOT NULL DEFAULT 0, note text, mood mood);
  INSERT INTO account VALUES (1, 100), (2, 100)`;

const prismaSchema = `generator client {\n provider = "prisma-client"\n output = "./generated"\n}
  datasource db {\n provider = "postgresql"\n}
  enum mood {\n calm\n}
  model account {\n id Int @id\n balance Int @default(0)\n note String?\n mood mood?\n}`;

let PrismaClient: new (options: object) => any;
beforeAll(async () => {
  const { path, remove } = await scratchFolder();
  await writeFiles(path, { "schema.prisma": prismaSchema });
  const env = { ...process.env, CHECKPOINT_DISABLE: "1" }; // or Prisma looks for updates
  await run(`${root}node_modules/.bin/prisma`, ["generate"], { cwd: path, env });
  ({ PrismaClient } = await import(`${path}/generated/client.ts`));
  return remove;
});

interface Accounts {
  get(id: number): Promise<any>;
  set(id: number, row: object): PromiseLike<unknown>;
  add(row: any): PromiseLike<unknown>;
}

const orms: Record<string, (tx: any) => Accounts> = {
  drizzle(tx) {
    const account = pgTable("account", { id: integer().primaryKey(), balance: integer(), note: text() });
    const db = ormOf(tx, (pool) => drizzle(pool));
    return {
      get: async (id) => (await db.select().from(account).where(eq(account.id, id)))[0],
      set: (id, row) => db.update(account).set(row).where(eq(account.id, id)),
      add: (row) => db.insert(account).values(row),
    };
  },
  kysely(tx) {
    const db = ormOf(tx, (pool) => new Kysely<any>({ dialect: new PostgresDialect({ pool }) }));
    return {
      get: (id) => db.selectFrom("account").selectAll().where("id", "=", id).executeTakeFirst(),
      set: (id, row) => db.updateTable("account").set(row).where("id", "=", id).execute(),
      add: (row) => db.insertInto("account").values(row).execute(),
    };
  },
  prisma(tx) {
    const db = ormOf(tx, (pool) => new PrismaClient({ adapter: new PrismaPg(pool) }));
    return {
      get: (id) => db.account.findUnique({ where: { id } }),
      set: (id, data) => db.account.update({ where: { id }, data }),
      add: (data) => db.account.create({ data }),
    };
  },
};

test.for(Object.keys(orms))("%s: a mutator that uses a retyped column waits, however its run ends", async (name) => {
  const { rig, mutate } = await startHandler(ddl, ["account"]);
  const outcomeOf = async (work: (db: Accounts) => unknown) =>
    (await mutate(async (tx) => void (await work(orms[name]!(tx))))).outcome;
  const deposit = async (db: Accounts) => db.set(1, { balance: (await db.get(1)).balance + 5 });
  const refuse = async (db: Accounts) => Promise.reject(new Error(`only ${(await db.get(1)).balance} is left`));
  expect([await outcomeOf(deposit), await outcomeOf(refuse)]).toEqual(["done", "rejected"]);

  await rig.sql(`ALTER TABLE account ALTER balance TYPE numeric(12, 3), ALTER note TYPE jsonb USING NULL;
    UPDATE account SET balance = 19.99`);
  expect([await outcomeOf(deposit), await outcomeOf(refuse)]).toEqual([503, 503]);
  expect(await outcomeOf((db) => db.set(1, { note: "no JSON" }))).toBe(503);
  expect(await outcomeOf((db) => db.set(1, { note: { as: "a newer app has it" } }))).toBe(503);
  expect(await rig.sql("SELECT balance FROM account WHERE id = 1")).toEqual(["19.990"]);
});

test("SQL waits only for the columns that it uses, also if it catches the error", async () => {
  const { rig, mutate } = await startHandler(`${ddl}; CREATE TABLE log (balance int)`, ["account"]);
  await rig.sql("ALTER TABLE account ALTER balance TYPE numeric, DROP note");
  const outcomeOf = async (text: string) =>
    (await mutate((tx) => transaction(tx, () => sql(tx, text)).then(Boolean, Boolean))).outcome;
  for (const text of ["SELECT count(*), 2 * max(id) FROM account", "SELECT id FROM account; SELECT balance FROM log"])
    expect(await outcomeOf(text), text).toBe("done");
  for (const text of ["SELECT to_json(a.*) FROM account a", "SELECT note FROM account", "SELECT Balance FROM ACCOUNT"])
    expect(await outcomeOf(text), text).toBe(503);
});

test("SQL waits for a widening that changes the driver's values, though tx does not", async () => {
  const changes = [
    ["int", "bigint", 503],
    ["int[]", "bigint[]", 503],
    ["date", "timestamptz", 503],
    ["timestamp", "timestamptz", 503],
    ["smallint", "int", "done"],
    ["varchar(3)", "text", "done"],
    ["real", "float8", "done"],
  ] as const;
  const columns = changes.map(([from], i) => `c${i} ${from}`);
  const { rig, mutate } = await startHandler(`CREATE TABLE t (id int PRIMARY KEY, ${columns})`, ["t"]);
  for (const [i, [, to, outcome]] of changes.entries()) {
    const byTx = (tx: any) => tx.upsert("t", { id: 1, [`c${i}`]: null });
    const both = async (tx: any) => (await byTx(tx), sql(tx, `SELECT c${i} FROM t`));
    expect((await mutate(both)).outcome, to).toBe("done");
    await rig.sql(`ALTER TABLE t ALTER c${i} TYPE ${to}`);
    expect([(await mutate(byTx)).outcome, (await mutate(both)).outcome], to).toEqual(["done", outcome]);
  }
});

test("a role that is barred from a synced table's schema may use a namesake of that table", async () => {
  const tenant = `CREATE SCHEMA acme; CREATE TABLE acme.account (id int); REVOKE USAGE ON SCHEMA public FROM PUBLIC;
    GRANT USAGE ON SCHEMA acme TO pg_monitor; GRANT INSERT ON acme.account TO pg_monitor`;
  const { rig, mutate } = await startHandler(`${ddl}; ${tenant}`, ["account"]);
  const { outcome } = await mutate((tx) =>
    sql(tx, "SET LOCAL ROLE pg_monitor; INSERT INTO acme.account (id) VALUES (7)"),
  );
  expect([outcome, await rig.saved("TABLE acme.account")]).toEqual(["done", ["7"]]);
});

test("a label that Prisma's schema lacks makes the write wait", async () => {
  const { rig, mutate } = await startHandler(ddl, ["account"]);
  const set = async (id: number, row: object) => (await mutate(async (tx) => orms.prisma!(tx).set(id, row))).outcome;
  expect(await set(1, { mood: "cross" })).toBe("rejected");
  await rig.sql("ALTER TYPE mood ADD VALUE 'cross'");
  await rig.sql("UPDATE account SET mood = 'cross' WHERE id = 2");
  expect([await set(1, { mood: "cross" }), await set(2, { note: "" })]).toEqual([503, 503]);
  expect([await set(1, { note: "" }), await set(3, { note: "" })]).toEqual(["done", "rejected"]);
});

test.for(["drizzle", "prisma"])("%s: a field for a newer column waits if that is synced", async (name) => {
  const save = async (tx: any, { id, row }: any) => {
    if (tx.location === "server") await (id ? orms[name]!(tx).set(id, row) : orms[name]!(tx).add(row));
  };
  const config = { tables: { account: { exclude: ["pin"], sync_new_columns: true } }, rules: {} };
  const world = await startWorldWithBackend(`${ddl}; ALTER TABLE account ADD pin text`, ["account"], { save }, config);
  await world.rig.sql("ALTER TABLE account ADD due_on text");
  const spare = await world.connect().mutate.save({ row: { id: 3, pin: "1", other: "" } }).outcome;
  expect(spare.status).toBe(name === "drizzle" ? "saved" : "rejected");

  let settled = 0;
  for (const args of [{ row: { id: 4, dueOn: "Monday" } }, { id: 1, row: { note: "", due_on: "Monday" } }]) {
    const [client, before] = [world.connect(), world.answered.length];
    void client.mutate.save(args).outcome.then(() => settled++, Boolean);
    await expect.poll(() => world.answered.length).toBeGreaterThan(before + 3);
    expect(settled).toBe(0);
    client.setOffline(true);
  }
  expect(await world.rig.saved("SELECT count(*) FROM account WHERE id = 4 OR note = ''")).toEqual(["0"]);
});
