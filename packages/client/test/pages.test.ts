import { expect, test } from "vitest";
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
