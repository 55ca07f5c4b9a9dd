/** Levada has no order for an inet, but as a key it breaks ties, in the same way everywhere. */
import { expect, test } from "vitest";
import { answerOrRefusal } from "../../client/test/world.ts";
import { startHandler } from "./handle.ts";

test("a sorted list has pages, though its key is an inet", async () => {
  const ddl = `CREATE TABLE host (ip inet PRIMARY KEY, rack int); CREATE INDEX ON host (rack);
    INSERT INTO host SELECT ('10.0.0.' || i)::inet, i % 2 FROM generate_series(5, 15) i`;
  const { q, connect, mutate } = await startHandler(ddl, ["host"]);
  const sorted = q.host.orderBy("rack");
  const all = await connect().fetch(sorted);
  for (const [i, row] of all.entries()) {
    expect(await connect().fetch(sorted.through(row))).toEqual(all.slice(0, i + 1));
    expect((await mutate((tx) => tx.read(sorted.through(row)))).value).toEqual(all.slice(0, i + 1));
  }

  const pages = connect().pages(sorted.limit(4));
  pages.subscribe(() => {});
  for (const length of [4, 8, 11]) {
    await expect.poll(() => pages.current).toMatchObject({ status: "complete", data: all.slice(0, length) });
    pages.loadMore();
  }

  const range = sorted.where("ip", "<=", "10.0.0.9");
  expect(await answerOrRefusal(connect(), range)).toBe("refused");
  expect((await mutate((tx) => tx.read(range))).outcome).toBe("rejected");
});
