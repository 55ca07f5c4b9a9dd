import { expect, onTestFinished, test, vi } from "vitest";
import { max } from "../src/aggregates.ts";
import { times } from "../src/expressions.ts";
import { col } from "../src/index.ts";
import { Replica } from "../src/replica/replica.ts";
import { startWorld } from "./world.ts";

const sql =
  "CREATE TABLE task (id int PRIMARY KEY, rank int); INSERT INTO task SELECT n, n FROM generate_series(1, 100) n";

test.each([
  ["moves a row far down", "update", { id: 2, rank: 1000 }, [1, 3, 4, 5, 6]],
  ["deletes the last row", "delete", { id: 3 }, [1, 2, 4, 5, 6]],
  ["inserts a row", "insert", { id: 0, rank: 0 }, [0, 1, 2, 3, 4, 5, 6]],
])("loadMore adds one page while a pending write %s", async (_, verb, row, shown) => {
  const { q, connect } = await startWorld(sql, ["task"]);
  const client = connect();
  const pages = client.pages(q.task.orderBy("rank").limit(3));
  pages.subscribe(() => {});
  await client.preload(q.task.where("id", "=", 90)).complete;
  await expect.poll(() => pages.current.status).toBe("complete");
  const { outcome } = client[verb]("task", row);
  pages.loadMore();
  await outcome;
  await expect.poll(() => pages.current.status).toBe("complete");
  expect(pages.current.data.map((task: any) => task.id)).toEqual(shown);
});

test("pages in the order of a relation keep their size though a guarded column leaves that relation empty", async () => {
  const staff = `CREATE TABLE staff (id int PRIMARY KEY, name text, pay int); CREATE TABLE task (id int PRIMARY KEY, staff_id int REFERENCES staff);
    INSERT INTO staff SELECT n, 'e' || n, n FROM generate_series(1, 9) n; INSERT INTO task SELECT id, id FROM staff`;
  const families = [{ columns: ["pay"], read: ["id", "=", 1] }];
  const rules = { task: { read: true }, staff: { read: true, families } };
  const { q, connect } = await startWorld(staff, ["staff", "task"], { rules });
  const tasks = q.task.related("staff", (one: any) => one.compute("yearly", times(col("pay"), 12)));
  const pages = connect().pages(tasks.orderBy("staff.name").limit(3));
  pages.subscribe(() => {});
  await expect.poll(() => pages.current.status).toBe("complete");
  expect(() => tasks.orderBy("staff.name").after(pages.current.data[2])).toThrow("a cursor needs staff.name");
  pages.loadMore();
  await expect.poll(() => pages.current.status).toBe("complete");
  expect(pages.current.data.map((task: any) => task.id)).toEqual([1, 2, 3, 4, 5, 6]);
});

async function scrollToEnd(list: any) {
  list.subscribe(() => {});
  for (let page = 0; page < 100; page++) {
    await expect.poll(() => list.current.status).not.toBe("partial");
    if (!list.current.hasMore || list.current.reason) return list.current.reason ?? list.current.data.length;
    list.loadMore();
  }
  throw new Error(`the list is stuck at ${list.current.data.length} rows`);
}

test("a list reads on past values that are too long for a cursor", async () => {
  const long = `CREATE TABLE task (id int PRIMARY KEY, title text, file bytea, amount numeric);
    INSERT INTO task SELECT n, repeat(chr(64 + n), 9000), repeat(chr(64 + n), 9000)::bytea,
      CASE n WHEN 6 THEN ('6.' || repeat('1', 1100))::numeric ELSE n END FROM generate_series(1, 10) n`;
  const { q, connect } = await startWorld(long, ["task"]);
  const client = connect();
  for (const column of ["title", "file", "amount"])
    for (const way of ["asc", "desc"])
      expect(await scrollToEnd(client.pages(q.task.orderBy(column, way).limit(3))), column + way).toBe(10);
});

test("a list reads on past long values that have only the greatest byte", async () => {
  const long = `CREATE TABLE task (id int PRIMARY KEY, top bytea NOT NULL, later bytea);
    INSERT INTO task SELECT n, decode(repeat('ff', 6000 + n), 'hex'), decode('0' || n || repeat('ff', 6000), 'hex')
    FROM generate_series(1, 9) n`;
  const { q, connect } = await startWorld(long, ["task"]);
  const client = connect();
  for (const column of ["top", "later"])
    for (const way of ["asc", "desc"])
      expect(await scrollToEnd(client.pages(q.task.orderBy(column, way).limit(3))), column + way).toBe(9);
});

test("a list reads on past pages whose every row is ordered by a very long number", async () => {
  const long = `CREATE TABLE task (id int PRIMARY KEY, fine numeric, huge numeric, edge numeric);
    INSERT INTO task SELECT n, (n || '.' || repeat('9', 1100))::numeric, (n || repeat('1', 1100))::numeric,
      (n || repeat('1', 898) || '.' || repeat('1', 200))::numeric FROM generate_series(-7, 7) n`;
  const { q, connect } = await startWorld(long, ["task"]);
  const client = connect();
  for (const column of ["fine", "huge", "edge"])
    for (const way of ["asc", "desc"])
      expect(await scrollToEnd(client.pages(q.task.orderBy(column, way).limit(3))), column + way).toBe(15);
});

test("a list has more while a delete on its last page is pending", async () => {
  const { q, connect } = await startWorld(sql, ["task"]);
  const client = connect();
  const pages = client.pages(q.task.orderBy("rank").limit(3));
  pages.subscribe(() => {});
  await expect.poll(() => pages.current.status).toBe("complete");
  client.delete("task", { id: 2 });
  expect(pages.current.hasMore).toBe(true);
  pages.loadMore();
  await expect.poll(() => pages.current.data.map((task: any) => task.id)).toEqual([1, 3, 4, 5, 6]);
});

test("a list starts again if a migration takes its cursor's label", async () => {
  const labelled = `CREATE TYPE state AS ENUM ('open'); CREATE TABLE task (id int PRIMARY KEY, state state);
    INSERT INTO task SELECT generate_series(1, 5), 'open'`;
  const { rig, q, connect } = await startWorld(labelled, ["task"]);
  const pages = connect().pages(q.task.orderBy("state").limit(3));
  expect(await scrollToEnd(pages)).toBe(5);
  await rig.sql("ALTER TYPE state RENAME VALUE 'open' TO 'new'");
  await expect.poll(() => pages.current.data[0]?.state).toBe("new");
  expect(await scrollToEnd(pages)).toBe(5);
});

test("a list at its end does not take back all pending writes at each new one", async () => {
  const { q, connect } = await startWorld(sql, ["task"]);
  const client = connect();
  await scrollToEnd(client.pages(q.task.limit(200)));
  const reads = vi.spyOn(Replica.prototype, "confirmed");
  onTestFinished(() => reads.mockRestore());
  for (let rank = 2; rank < 20; rank++) client.update("task", { id: 1, rank });
  expect(reads).toHaveBeenCalledTimes(1);
});

test("a list grows while a pending write leaves an aggregate of its rows in doubt", async () => {
  const chats = `CREATE TABLE chat (id int PRIMARY KEY); CREATE TABLE message (id int PRIMARY KEY, chat_id int REFERENCES chat);
    INSERT INTO chat SELECT generate_series(1, 9); INSERT INTO message SELECT generate_series(1, 20), 1`;
  const { q, connect } = await startWorld(chats, ["chat", "message"]);
  const client = connect();
  const all = q.chat.related("messages", (messages: any) => (max as any)(messages, "id"));
  const list = client.pages(all.limit(3));
  list.subscribe(() => {});
  await Promise.all([all, q.message.where("id", "=", 20)].map((query) => client.preload(query).complete));
  await expect.poll(() => list.current.status).toBe("complete");
  client.setOffline(true);
  await client.delete("message", { id: 20 }).queued;
  expect(list.current.status).toBe("partial");
  list.loadMore();
  expect(list.current.data).toHaveLength(6);
});
