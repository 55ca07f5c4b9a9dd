/** Declared aggregates against a real node and a real Postgres. The corpus and the random cases check what they mean. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, beforeEach, expect, expectTypeOf, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { avg, count, max, min, sum } from "../src/aggregates.ts";
import { queryKey } from "../src/query/ast.ts";
import { querySource } from "../src/binding.ts";
import { createClient, defineQueries, queries, type Answer, type Params, type Query } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { schema } from "./tracker.ts";

const declared = defineQueries(schema, (q) => {
  const first = q.issue.where("project_id", "=", 1n);
  return {
    all: count(q.issue),
    titled: (p: Params<{ title: string }>) => count(q.issue.where("title", "<=", p.title).where("project_id", "=", 1n)),
    quiet: count(first.where("id", "=", 100n).where((c) => c.not(c.exists("comments")))),
    capped: count(first.limit(31)),
    byStatus: count(first, { by: ["status"] }),
    sum: sum(first, "id"),
    avg: avg(first, "status"),
    oldest: min(first, "updated_at"),
    newest: max(first, "id", { by: ["status"] }),
    top: first.limit(2).related("comments", (comments) => count(comments), "replies"),
  };
});

let rig: Rig;
beforeAll(async () => {
  rig = await startRig({ sql: "", queries: declared });
});
afterAll(() => rig.stop());

// Project 1000 is hidden.
beforeEach(async () => {
  await rig.sql(`DELETE FROM issue; DELETE FROM comment; ${someIssues}
    INSERT INTO issue (id, project_id, title) VALUES (9000, 1000, 'hidden');
    INSERT INTO comment SELECT n, 100, 1, '' FROM generate_series(1, 3) n`);
  await rig.caughtUp();
});

/** Clients that are given the same database are one device, before and after a reload. */
async function connect({ db = new DatabaseSync(":memory:"), offline = false } = {}) {
  const storage = sqliteStorage(async (sql, params) => db.prepare(sql).all(...params));
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const client = createClient({ ...options, schema, storage, log() {} });
  onTestFinished(() => client.close());
  client.setOffline(offline);
  await client.loaded;
  /** Returns every answer that the query has shown since it was complete. */
  async function follow<Data>(query: Query<Data>) {
    const live = client.watch(query);
    if (!offline) await client.fetch(query);
    const history = [live.current.data];
    live.subscribe(({ data }) => data !== history.at(-1) && history.push(data));
    return history;
  }
  return { client, follow };
}

const newIssue = (id: bigint, project_id = 1n) => ({ id, project_id, status: 2, title: "new" });

test("each answer has its type", () => {
  expectTypeOf(avg(queries(schema).issue, "id").types?.answer).toEqualTypeOf<string | null | undefined>();
  expectTypeOf<Answer<typeof declared.avg>>().toEqualTypeOf<number | null>();
  expectTypeOf<Answer<typeof declared.all>>().toEqualTypeOf<number>();
  expectTypeOf<Answer<typeof declared.sum>>().toEqualTypeOf<bigint | null>();
  expectTypeOf<Answer<typeof declared.oldest>>().toEqualTypeOf<string | null>();
  expectTypeOf<Answer<typeof declared.top>[number]["replies"]>().toEqualTypeOf<number>();
  expectTypeOf<Answer<typeof declared.newest>>().toEqualTypeOf<
    readonly { readonly status: number; readonly max: bigint | null }[]
  >();
  // @ts-expect-error text cannot be added up
  defineQueries(schema, (q) => ({ wrong: sum(q.issue, "title") }));
});

test("aggregates are of the readable rows, follow commits, and bring no rows", async () => {
  const { client, follow } = await connect();
  const all = await follow(declared.all);
  expect(await client.fetch(declared.titled({ title: 'issue 2 <&> é\u2028"' }))).toBe(13);
  expect(await client.fetch(declared.sum)).toBe(3435n);
  expect(await client.fetch(declared.avg)).toBe(1);
  expect(await client.fetch(declared.oldest)).toBe("2026-01-01T00:00:00.000000Z");
  expect(await client.fetch(declared.newest)).toEqual(
    [0, 1, 2].map((status) => ({ status, max: BigInt(127 + status) })),
  );
  expect(client.inspect().tables.filter((table) => table.rows > 0)).toMatchObject([{ name: "levada.aggregates" }]);

  await rig.sql("INSERT INTO issue (id, project_id, title) VALUES (9001, 1000, 'hidden')");
  await rig.sql("DELETE FROM issue WHERE project_id = 2");
  await expect.poll(() => all).toEqual([300, 270]);
});

test("a count of 0 is not taken from the rows on the device", async () => {
  const { client } = await connect();
  await client.fetch(declared.top); // which brings the issue, but not its comments
  expect(client.watch(declared.quiet).current).toEqual({ status: "partial", data: 1 });
  expect(await client.fetch(declared.quiet)).toBe(0);
});

test("a pending write moves them at once, and is never counted twice", async () => {
  const { client, follow } = await connect();
  const [all, capped] = [await follow(declared.all), await follow(declared.capped)];
  const [groups, top] = [await follow(declared.byStatus), await follow(declared.top)];
  const writes = [
    client.insert("issue", newIssue(1001n * 10n)),
    client.insert("issue", newIssue(1002n * 10n)),
    client.update("issue", { id: 100n, status: 7 }),
    client.insert("comment", { id: 9n, issue_id: 101n, author_id: 1n, body: "" }),
  ];
  const shown = () => [
    all,
    capped,
    groups.map((answer) => answer.map((group) => group.count).join()),
    top.map((answer) => answer.map((issue) => issue.replies).join()),
  ];
  const expected = [
    [300, 301, 302],
    [30, 31],
    ["10,10,10", "10,10,11", "10,10,12", "9,10,12,1"],
    ["3,0", "3,0", "3,1"],
  ];
  expect(shown()).toEqual(expected);
  for (const write of writes) expect(await write.outcome).toMatchObject({ status: "saved" });
  expect(shown()).toEqual(expected);

  expect(await client.insert("issue", newIssue(5n, -1n)).outcome).toMatchObject({ status: "rejected" });
  expect(all.slice(3)).toEqual([303, 302]);
});

test("a write that is settled without moving any row stops being added", async () => {
  const { client, follow } = await connect();
  const [all] = [await follow(declared.all), await follow(declared.top)];
  await rig.sql(`CREATE FUNCTION make_room() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM issue WHERE id = 200; RETURN NULL; END';
    CREATE TRIGGER make_room AFTER INSERT ON issue EXECUTE FUNCTION make_room()`);
  onTestFinished(async () => void (await rig.sql("DROP FUNCTION make_room CASCADE")));
  await client.insert("issue", { ...newIssue(1n), assignee_id: null, updated_at: "2026-01-01T00:00:00Z" }).outcome;
  expect(all).toEqual([300, 301, 300]);
});

test("they survive a reload offline, with pending writes, and are right after the resume", async () => {
  const db = new DatabaseSync(":memory:");
  const before = await connect({ db });
  await before.follow(declared.all);
  before.client.setOffline(true);
  await before.client.insert("issue", newIssue(1n)).queued;
  await before.client.close();
  await rig.sql("DELETE FROM issue WHERE project_id = 2");
  await rig.caughtUp();

  const { client, follow } = await connect({ db, offline: true });
  const all = await follow(declared.all);
  expect(all).toEqual([301]);
  client.setOffline(false);
  await expect.poll(() => client.status.current.pendingWrites).toBe(0);
  expect(all).toEqual([301, 271]);
});

test("a server's count stays on the page while the device is offline and has no rows", async () => {
  const { client } = await connect({ offline: true });
  const snapshot = { user: "1", answers: { [queryKey(declared.all.ast)]: { data: 300 } } };
  expect(querySource({ client: client as never, snapshot }, declared.all).current.data).toBe(300);
});

test("an aggregate that is not declared is refused", async () => {
  const { client } = await connect();
  const other = defineQueries(schema, (q) => ({ sum: sum(q.issue.where("project_id", "=", 1n), "assignee_id") }));
  await expect(client.fetch(other.sum)).rejects.toMatchObject({ code: "undeclared" });
});

test("a local count is of the device's rows, also beside the same count from the node", async () => {
  const { client, follow } = await connect();
  await follow(declared.top);
  expect(await follow(declared.all)).toEqual([300]);
  expect(await client.fetch(count(queries(schema).issue).local())).toBe(2);
});
