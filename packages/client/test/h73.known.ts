import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("a list without an order has pages, though its key is an inet", async () => {
  const sql = `CREATE TABLE host (ip inet PRIMARY KEY);
    INSERT INTO host SELECT ('10.0.0.' || i)::inet FROM generate_series(7, 13) i`;
  const { q, connect } = await startWorld(sql, ["host"]);
  const pages = connect().pages(q.host.limit(3));
  pages.subscribe(() => {});
  await expect.poll(() => pages.current.status).toBe("complete");
  pages.loadMore();
  await expect.poll(() => pages.current.status).not.toBe("partial");
  expect(pages.current.status, "the second page was refused").toBe("complete");
});
