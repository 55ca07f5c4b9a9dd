/** Chosen and hidden columns against a real node and a real Postgres. The corpus and the random cases check what they mean. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, beforeEach, expect, expectTypeOf, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { sum } from "../src/aggregates.ts";
import {
  claim,
  createClient,
  defineMutators,
  defineQueries,
  defineRules,
  defineSchema,
  queries,
  type Answer,
  type Params,
  type Query,
} from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { allColumns, startRig, tokenFor, type Rig } from "./rig.ts";

const int = { kind: "int", name: "int4" } as const;
const text = { kind: "text", name: "text" } as const;

const schema = defineSchema({
  post: {
    key: ["id"],
    columns: {
      id: int,
      authorId: { ...int, sqlName: "author_id" },
      title: text,
      body: { ...text, sqlName: "content" },
    },
    relations: { author: { table: "staff", on: { id: "authorId" }, one: true } },
  },
  staff: { key: ["id"], columns: { id: int, name: text, boss: int, salary: { ...int, guarded: true } } },
});

const me = claim("sub");
const rules = defineRules(schema, {
  post: { read: true, write: true, ...allColumns, families: [{ columns: ["body"] }] },
  staff: {
    read: true,
    write: true,
    insert: false,
    update: { columns: ["name"] },
    families: [{ columns: ["salary"], read: (c) => c.or(c.test("id", "=", me), c.test("boss", "=", me)) }],
  },
});

const declared = defineQueries(schema, (q) => ({
  titles: q.post.select("title").orderBy("authorId").paged(40),
  post: (p: Params<{ id: number }>) => q.post.where("id", "=", p.id).one(),
  signed: q.post
    .select("title")
    .related("author", (author) => author.select("name"))
    .limit(1),
  staff: q.staff,
  bySalary: q.staff.select("name").orderBy("salary", "desc"),
  payroll: sum(q.staff, "salary"),
}));

const q = queries(schema);
const mutators = defineMutators(schema, {
  async shout(tx, id: number) {
    const post = await tx.read(q.post.where("id", "=", id).select("title").one());
    await tx.update("post", { id, title: post!.title.toUpperCase() });
  },
});

const BODY_BYTES = 20_000;

let rig: Rig;
beforeAll(async () => {
  rig = await startRig({
    sql: `CREATE TABLE post (id int PRIMARY KEY, author_id int NOT NULL, title text COLLATE "C" NOT NULL, content text NOT NULL);
      CREATE TABLE staff (id int PRIMARY KEY, name text NOT NULL, boss int NOT NULL, salary int NOT NULL);`,
    queries: declared,
    config: { tables: { post: {}, staff: {}, person: {} }, rules },
  });
});
afterAll(() => rig.stop());

beforeEach(async () => {
  await rig.sql(`DELETE FROM post; DELETE FROM staff;
    INSERT INTO post SELECT n, 1, 'post ' || n, repeat('x', ${BODY_BYTES}) FROM generate_series(1, 50) n;
    INSERT INTO staff VALUES (1, 'Ann', 3, 100), (2, 'Bob', 1, 200), (3, 'Cy', 3, 300)`);
  await rig.caughtUp();
});

/** Clients that are given the same database are one device, before and after a reload. */
async function connect({ db = new DatabaseSync(":memory:"), offline = false } = {}) {
  let received = 0;
  class Counting extends WebSocket {
    constructor(url: string, protocols?: string[]) {
      super(url, protocols);
      this.on("message", (data: ArrayBuffer, binary) => void (received += binary ? data.byteLength : 0));
    }
  }
  const storage = sqliteStorage(async (sql, params) => db.prepare(sql).all(...params));
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket: Counting, connectOnServer: true };
  const client = createClient({ ...options, schema, mutators, storage, log() {} });
  onTestFinished(() => client.close());
  client.setOffline(offline);
  await client.loaded;
  /** Keeps a query open, and returns the function that gives its present answer. */
  async function follow<Data>(query: Query<Data>) {
    const live = client.watch(query);
    live.subscribe(() => {});
    if (!offline) await client.fetch(query);
    return () => live.current.data;
  }
  /** Returns the bytes of the patches since it was last called. */
  const takeBytes = () => [received, (received = 0)][0]!;
  return { client, follow, takeBytes };
}

test("an answer's type has the chosen columns and the key, and a hidden column may be undefined", () => {
  expectTypeOf<Answer<typeof declared.titles>[number]>().toEqualTypeOf<{
    readonly id: number;
    readonly title: string;
  }>();
  expectTypeOf<Answer<typeof declared.signed>[number]["author"]>().toEqualTypeOf<
    { readonly id: number; readonly name: string } | undefined
  >();
  expectTypeOf<Answer<typeof declared.staff>[number]["salary"]>().toEqualTypeOf<number | undefined>();
  // @ts-expect-error there is no such column
  q.post.select("nothing");
});

test("a list of titles carries no bodies, and opening a row fetches only its body", async () => {
  const { client, follow, takeBytes } = await connect();
  const titles = await follow(declared.titles);
  expect(titles()[0]).toStrictEqual({ id: 1, authorId: 1, title: "post 1" });
  expect(takeBytes()).toBeLessThan(1000);

  // Its type promises a body, so the row is not shown until that has come.
  expect(client.watch(declared.post({ id: 7 })).current).toEqual({ status: "partial", data: undefined });
  const post = await follow(declared.post({ id: 7 }));
  expect(post()).toStrictEqual({ id: 7, authorId: 1, title: "post 7", body: "x".repeat(BODY_BYTES) });
  expect(takeBytes()).toBeLessThan(BODY_BYTES + 50);
  expect(titles()[6]).toStrictEqual({ id: 7, authorId: 1, title: "post 7" });

  await rig.sql("UPDATE post SET content = content || 'y' WHERE id <> 7; UPDATE post SET title = 'new' WHERE id = 7");
  await expect.poll(() => post()!.title).toBe("new");
  expect(post()!.body).toHaveLength(BODY_BYTES);
  expect(takeBytes()).toBeLessThan(50);
  expect(await client.fetch(declared.signed)).toStrictEqual([
    { id: 1, title: "post 1", author: { id: 1, name: "Ann" } },
  ]);
});

test("chosen columns can be paged", async () => {
  const { client } = await connect();
  const pages = client.pages(declared.titles);
  pages.subscribe(() => {});
  await expect.poll(() => pages.current.status).toBe("complete");
  pages.loadMore();
  await expect.poll(() => pages.current.data.length).toBe(50);
});

test("pending writes and mutators work on the columns that are held, also after a reload", async () => {
  const db = new DatabaseSync(":memory:");
  const first = await connect({ db });
  await first.follow(declared.titles);
  await first.follow(declared.post({ id: 2 }));
  first.client.setOffline(true);
  await first.client.mutate.shout(1).queued;
  await first.client.update("post", { id: 2, body: "short" }).queued;
  await first.client.update("post", { id: 3, title: "three", body: "not held" }).queued;
  await first.client.insert("post", { id: 0, authorId: 1, title: "zero", body: "new" }).queued;
  await first.client.delete("post", { id: 4 }).queued;
  await first.client.close();

  const { client, follow, takeBytes } = await connect({ db, offline: true });
  const titles = await follow(declared.titles);
  const posts = await Promise.all([0, 2, 3].map((id) => follow(declared.post({ id }))));
  const shown = () => [
    titles()
      .slice(0, 5)
      .map((post) => post.title),
    posts.map((post) => post()?.body),
  ];
  await expect.poll(shown).toEqual([
    ["zero", "POST 1", "post 2", "three", "post 5"],
    ["new", "short", undefined],
  ]);

  // No backend runs the mutator, so that write is rejected.
  client.setOffline(false);
  await expect.poll(shown).toEqual([
    ["zero", "post 1", "post 2", "three", "post 5"],
    ["new", "short", "not held"],
  ]);
  await expect.poll(() => client.status.current.pendingWrites).toBe(0);
  expect(takeBytes()).toBeLessThan(BODY_BYTES + 1000); // at most the old body of post 3
});

test("a rule hides a column row by row, and what is hidden steers no answer", async () => {
  const { follow } = await connect();
  const [staff, bySalary] = [await follow(declared.staff), await follow(declared.bySalary)];
  const payroll = await follow(declared.payroll);
  const shown = () => [staff().map((row) => row.salary), bySalary().map((row) => row.name), payroll()];
  expect(shown()).toEqual([[100, 200, undefined], ["Bob", "Ann"], 300n]);
  expect(staff()[2]).toStrictEqual({ id: 3, name: "Cy", boss: 3 });

  await rig.sql("UPDATE staff SET boss = 4 - boss WHERE id > 1");
  await expect.poll(shown).toEqual([[100, undefined, 300], ["Cy", "Ann"], 400n]);
});

test("a write neither changes a hidden column nor tells whether a guess of it is right", async () => {
  const { client, follow } = await connect();
  const staff = await follow(declared.staff);
  const outcome = (id: number, salary: number) => client.update("staff", { id, salary }).outcome;
  expect(await outcome(3, 300)).toMatchObject({ status: "rejected", code: "forbidden" });
  expect(await outcome(3, 300)).toEqual(await outcome(3, 301));
  expect(await outcome(1, 101)).toMatchObject({ status: "rejected", code: "forbidden" });

  // An app may send a whole row back, whether or not it was shown the column.
  for (const row of staff()) {
    expect(await client.update("staff", { ...row, name: "renamed" }).outcome).toMatchObject({ status: "saved" });
  }
  expect(await rig.saved("SELECT sum(salary) FROM staff WHERE name = 'renamed'")).toEqual(["600"]);
});
