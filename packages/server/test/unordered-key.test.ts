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

test.each([
  ["ip", undefined],
  ["ip, port", undefined],
  ["ip", { hosts: { from: "host", limit: 3, paged: true } }],
  ["ip, port", { hosts: { from: "host", limit: 3, paged: true } }],
])("a list without an order has pages, though its key is (%s); declared: %j", async (key, queries) => {
  const ddl = `CREATE TABLE host (ip inet, port int, PRIMARY KEY (${key}));
    INSERT INTO host SELECT ('10.0.0.' || i / ${key.split(",").length})::inet, i FROM generate_series(8, 21) i`;
  const { q, connect, mutate } = await startHandler(ddl, ["host"], { queries });
  const all = (await mutate((tx) => tx.read(q.host))).value as any[];
  expect(all).toHaveLength(14);
  const pages = connect().pages(q.host.limit(3));
  pages.subscribe(() => {});
  for (const length of [3, 6, 9, 12, 14]) {
    await expect.poll(() => pages.current.status).not.toBe("partial");
    expect(pages.current).toMatchObject({ status: "complete", data: all.slice(0, length) });
    pages.loadMore();
  }
  expect((await mutate((tx) => tx.read(q.host.through(all[4])))).value).toEqual(all.slice(0, 5));
  const [column] = key.split(",") as [string];
  const range = q.host.where(column, "<=", all[4][column]);
  if (!queries) expect(await answerOrRefusal(connect(), range)).toBe("refused");
  expect((await mutate((tx) => tx.read(range))).outcome).toBe("rejected");
});

test("a range of such a key is refused, even if it has the shape of a page's end", async () => {
  const ddl = `CREATE TABLE host (ip inet, mac macaddr, rack int, PRIMARY KEY (ip, mac)); CREATE INDEX ON host (rack);
    INSERT INTO host SELECT ('10.0.0.' || i)::inet, '08:00:2b:01:02:03', nullif(i % 3, 0) FROM generate_series(7, 12) i`;
  const { q, connect, mutate } = await startHandler(ddl, ["host"]);
  const client = connect();
  await client.preload(q.host).complete;
  const tie = {
    or: [
      ["rack", "is not", 1],
      ["ip", "<=", "10.0.0.8"],
    ],
  };
  const bounds = [true, ["rack", "<=", 1], ["rack", "<=", 2], ["rack", ">=", 1], ["rack", "is", null]];
  const filters = [tie, { not: { and: [["rack", "<=", 1], tie] } }, ...bounds.map((bound) => ({ and: [bound, tie] }))];
  for (const filter of filters) {
    const query = q.host.orderBy("rack").where(() => filter);
    expect(await answerOrRefusal(client, query)).toBe("refused");
    expect(client.watch(query.local()).current.data).toEqual([]);
    expect((await mutate((tx) => tx.read(query))).outcome).toBe("rejected");
  }

  for (const sort of [["asc"], ["desc"], ["asc", "nulls first"], ["desc", "nulls last"]]) {
    const sorted = q.host.orderBy("rack", ...sort).where("ip", "!=", "10.0.0.1");
    const all = await client.fetch(sorted);
    for (const [i, row] of all.entries()) {
      const page = sorted.through(row).where("ip", "!=", "10.0.0.2");
      expect(await client.fetch(page)).toEqual(all.slice(0, i + 1));
      expect((await mutate((tx) => tx.read(page))).value).toEqual(all.slice(0, i + 1));
    }
  }
});

test.each([
  ["int4range", "[1,2)", "[1,3)"],
  ["int8range", "[1,2)", "[1,3)"],
  ["daterange", "[2020-01-01,2020-01-02)", "[2020-01-01,2020-01-03)"],
])("a key of type %s has equality and pages, but an app's own type of that name has not", async (type, a, b) => {
  const ddl = `CREATE TYPE public.${type} AS RANGE (subtype = numeric, multirange_type_name = public.several);
    CREATE TABLE slot (span ${type} PRIMARY KEY, n int, own public.${type}); CREATE INDEX ON slot (n);
    INSERT INTO slot VALUES ('${a}', 1, NULL), ('${b}', 1, NULL)`;
  const { q, connect, mutate } = await startHandler(ddl, ["slot"]);
  const first = { span: a, n: 1, own: null };
  for (const query of [
    q.slot.where("span", "=", a),
    q.slot.where("span", "in", [a, "empty"]),
    q.slot.orderBy("n").through(first),
  ]) {
    expect(await answerOrRefusal(connect(), query)).toEqual([first]);
    expect((await mutate((tx) => tx.read(query))).value).toEqual([first]);
  }
  expect(await answerOrRefusal(connect(), q.slot.where("span", "=", a.replace(")", "]")))).toBe("refused");
  expect(await answerOrRefusal(connect(), q.slot.where("own", "=", "empty"))).toBe("refused");
});
