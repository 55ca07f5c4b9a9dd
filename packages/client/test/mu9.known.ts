import { expect, test } from "vitest";
import { count } from "../src/aggregates.ts";
import { defineMutators } from "../src/index.ts";
import { startWorld } from "./world.ts";

test("a count is not complete and wrong while a mutator that has read only some of its rows is pending", async () => {
  const { schema, q, connect } = await startWorld(
    "CREATE TABLE todo (id int PRIMARY KEY, done boolean NOT NULL); INSERT INTO todo SELECT generate_series(1, 5), false",
    ["todo"],
  );
  const open = q.todo.where("done", "=", false);
  const mutators = defineMutators(schema, {
    async finishAll(tx: any) {
      for (const { id } of await tx.read(open)) await tx.update("todo", { id, done: true });
    },
  });
  const client = connect({ mutators });
  const left = client.watch(count(open));
  left.subscribe(() => {});
  await Promise.all([client.fetch(count(open)), client.preload(open.limit(2)).complete]);
  client.setOffline(true);
  client.mutate.finishAll();
  await expect.poll(() => left.current.data).toBeLessThan(5);
  const { status, data } = left.current;
  expect(status === "complete" ? data : 0, "the complete count of what a mutator leaves").toBe(0);
});
