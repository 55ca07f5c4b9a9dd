import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("a list grows past a page whose every row is ordered by a very long number", async () => {
  const sql = `CREATE TABLE task (id int PRIMARY KEY, rank numeric);
    INSERT INTO task SELECT n, (n || '.' || repeat('1', 1100))::numeric FROM generate_series(1, 6) n`;
  const { q, connect } = await startWorld(sql, ["task"]);
  const list = connect().pages(q.task.orderBy("rank").limit(3));
  list.subscribe(() => {});
  await expect.poll(() => list.current).toMatchObject({ status: "complete", hasMore: true });
  list.loadMore();
  await expect.poll(() => list.current.data.length, { message: "the list did not grow", timeout: 10_000 }).toBe(6);
});
