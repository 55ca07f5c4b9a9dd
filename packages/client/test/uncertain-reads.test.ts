import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { expect, onTestFinished, test } from "vitest";
import { count } from "../src/aggregates.ts";
import { defineMutators } from "../src/index.ts";
import { secret } from "./rig.ts";
import { startWorld } from "./world.ts";

async function start(config?: object) {
  const { schema, q, connect } = await startWorld(
    `CREATE TABLE shelf (id int PRIMARY KEY); INSERT INTO shelf VALUES (1), (2);
     CREATE TABLE todo (id int PRIMARY KEY, done boolean NOT NULL, shelf_id int REFERENCES shelf, at timestamptz DEFAULT now());
     INSERT INTO todo SELECT i, false, least(i, 2) FROM generate_series(1, 5) i`,
    ["shelf", "todo"],
    config,
  );
  const open = q.todo.where("done", "=", false);
  /** A client that holds todos 1 and 2, and shelf 1. `run` makes a write of that mutator, which no backend will save. */
  async function holding(mutator: (tx: any) => Promise<unknown>, ...more: unknown[]) {
    const client = connect({ mutators: defineMutators(schema, { run: mutator }) });
    const [left, shelf] = [client.watch(count(open)), client.watch(q.shelf.where("id", "=", 1))];
    for (const live of [left, shelf]) live.subscribe(() => {});
    await Promise.all([open.limit(2), ...more].map((query) => client.preload(query).complete));
    await expect.poll(() => [left.current.status, shelf.current.status]).toEqual(["complete", "complete"]);
    async function run() {
      await client.mutate.run().guess;
      await expect.poll(() => client.status.current.pendingWrites).toBeGreaterThan(0);
    }
    return { client, left, shelf, run };
  }
  async function finishAll(tx: any) {
    for (const { id } of await tx.read(open)) await tx.update("todo", { id, done: true });
  }
  return { q, open, holding, finishAll };
}

test("a count is not complete and wrong while a mutator that has read only some of its rows is pending", async () => {
  const { holding, finishAll } = await start();
  const { client, left, run } = await holding(finishAll);
  client.setOffline(true);
  await run();
  expect(left.current).toEqual({ status: "partial", data: 3 });
});

test("a read is judged again when the node has answered its query", async () => {
  const silent = createServer(() => {});
  await once(silent.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void silent.close().closeAllConnections());
  const url = `http://127.0.0.1:${(silent.address() as AddressInfo).port}/`;
  const { q, holding } = await start({ mutators: { url, secret } });
  const missing = q.todo.where("id", "=", 99);
  const { client, shelf, run } = await holding((tx) => tx.read(missing));
  await run();
  expect(shelf.current.status).toBe("partial");
  await client.preload(missing).complete;
  expect([shelf.current.status, client.status.current.pendingWrites]).toEqual(["complete", 1]);
});

test("every answer is complete again once the write is settled", async () => {
  const { holding, finishAll } = await start();
  const { client, left, run } = await holding(finishAll);
  client.setOffline(true);
  await run();
  client.setOffline(false); // there is no backend, so it is rejected
  await expect.poll(() => left.current).toEqual({ status: "complete", data: 5 });
});

test("other answers stay complete only if the device has the whole answer to a pending mutator's read", async () => {
  const { q, open, holding } = await start();
  const todo = (id: number) => q.todo.where("id", "=", id);
  const read = (query: unknown) => (tx: any) => tx.read(query);
  const after = (verb: string, row: object, query: unknown) => (tx: any) =>
    tx[verb]("todo", row).then(() => tx.read(query));
  const made = { id: 9, done: true, shelf_id: null };
  const cases: [name: string, status: string, mutator: (tx: any) => Promise<unknown>, ...open: unknown[]][] = [
    ["a held row", "complete", read(todo(1))],
    ["a held row that fails a filter", "complete", read(todo(1).where("done", "=", true))],
    ["held rows", "complete", read(q.todo.where("id", "in", [1, 2]))],
    ["a held row with its held parent", "complete", read(todo(1).related("shelf"))],
    ["a deleted row", "complete", after("delete", { id: 1 }, todo(1))],
    ["a new row", "complete", after("insert", { ...made, at: null }, todo(9))],
    ["an open query", "complete", read(open.limit(2))],
    ["a part of an open query", "complete", read(open.where("shelf_id", "=", 2)), open],
    ["a row that is not held", "partial", read(todo(3))],
    ["rows of which one is not held", "partial", read(q.todo.where("id", "in", [1, 3]))],
    ["a held row whose parent is not held", "partial", read(todo(2).related("shelf"))],
    ["a value that Postgres has yet to make", "partial", after("insert", made, todo(9))],
    ["an open query that is in doubt", "partial", after("delete", { id: 1 }, open.limit(2))],
    ["too few rows, so that it throws", "partial", async (tx) => (await tx.read(todo(3)))[0].id],
  ];
  for (const [name, status, mutator, ...more] of cases) {
    const { client, shelf, run } = await holding(mutator, ...more);
    client.setOffline(true);
    await run();
    expect.soft(shelf.current, name).toEqual({ status, data: [{ id: 1 }] });
    await client.close();
  }
});
