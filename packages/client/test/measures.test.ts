/** Lists that totals choose, from the builder to a real node. The corpus, asserted.json and the random cases check what they mean. */
import { expect, expectTypeOf, test } from "vitest";
import { count, sum } from "../src/aggregates.ts";
import { times } from "../src/expressions.ts";
import { col, defineQueries, defineSchema, queries, type Answer, type Params } from "../src/index.ts";
import { toWire } from "../src/query/names.ts";
import { startWorld } from "./world.ts";

const int = { kind: "int", name: "int4" } as const;
const schema = defineSchema({
  customer: {
    key: ["id"],
    columns: { id: int, name: { kind: "text", name: "text" } },
    relations: { bills: { table: "bill", on: { customerId: "id" } } },
  },
  bill: { key: ["id"], columns: { id: int, customerId: { ...int, sqlName: "customer" }, hours: int, rate: int } },
});
const q = queries(schema);
const billed = q.customer.related(
  "bills",
  (bills) => sum(bills.compute("due", times(col("hours"), col("rate"))), "due"),
  "billed",
);
const best = billed.orderBy("billed", "desc", "nulls last");
const byCustomer = sum(q.bill, "hours", { by: ["customerId"] });
const declared = defineQueries(schema, () => ({
  best: best.limit(3),
  pages: best.paged(3),
  over: (p: Params<{ least: number }>) => best.having("billed", ">=", p.least).limit(5),
  busiest: (p: Params<{ rows: number }>) => byCustomer.orderBy("sum", "desc").limit(p.rows.max(10)),
}));

test("a total has the name of its field, and a row of the answer is a cursor", () => {
  const sent = (query: { ast: typeof best.ast }) => JSON.parse(toWire(schema, query.ast).text);
  expect(sent(best.limit(3))).toMatchObject({ order: [["billed.sum", "desc", "nulls last"]], assert: true });
  expect(sent(billed.having("billed", ">", 5))).toMatchObject({ having: ["billed.sum", ">", {}], assert: true });
  expect(best.after({ id: 3, billed: "12" }).ast.after).toEqual({ "billed.sum": "12", id: 3 });
  expect(sent(byCustomer.orderBy("sum").after({ customerId: 3, sum: "12" })).top).toMatchObject({
    order: [["sum", "asc"]],
    after: { sum: {}, customer: {} },
  });
  expectTypeOf<Answer<typeof declared.busiest>>().toEqualTypeOf<
    readonly { readonly customerId: number; readonly sum: bigint | null }[]
  >();
  // @ts-expect-error: a column is tested by where
  billed.having("name", "=", "Ann");
  // @ts-expect-error: these are rows
  q.customer.related("bills").orderBy("bills");
  // @ts-expect-error: it has no groups
  expect(count(q.bill).orderBy).toBeUndefined();
});

/** Customer n has ten bills of n hours each, at a rate of 1. The user may not read those at a rate of 1,000. */
async function startFirm(queries?: object) {
  const { rig, connect } = await startWorld(
    `CREATE TABLE customer (id int PRIMARY KEY, name text NOT NULL);
    CREATE TABLE bill (id int PRIMARY KEY, customer int NOT NULL REFERENCES customer, hours int NOT NULL, rate int NOT NULL);
    CREATE INDEX ON bill (customer);
    INSERT INTO customer SELECT n, 'c' || n FROM generate_series(1, 500) n;
    INSERT INTO bill SELECT n, n / 10, n / 10, 1 FROM generate_series(10, 5009) n;
    INSERT INTO bill VALUES (1, 1, 9000, 1000)`,
    ["customer", "bill"],
    {
      queries,
      rules: { customer: { read: true }, bill: { read: ["rate", "<", 1000], insert: { after: true, columns: "all" } } },
    },
  );
  return { rig, connect: (options = {}) => connect({ schema, ...options }) };
}

/** Returns what tells the status and answer of a query or its pages. */
function follow(live: any) {
  live.subscribe(() => {});
  const spell = (row: any) => `${row.name ?? row.customerId}=${row.billed ?? row.sum}`;
  return () => `${live.current.status} ${live.current.data.map(spell).join()}`;
}

test("declared lists follow commits and pending writes, by the rows that the user may read", async () => {
  const { rig, connect } = await startFirm(declared);
  const client = connect();
  const [top, groups] = [follow(client.watch(declared.best)), follow(client.watch(declared.busiest({ rows: 2 })))];
  const both = () => `${top()}; ${groups()}`;
  await expect.poll(both).toBe("complete c500=5000,c499=4990,c498=4980; complete 500=5000,499=4990");
  expect(client.inspect().rows).toBeLessThan(12);

  client.setOffline(true);
  client.insert("bill", { id: 6000, customerId: 499, hours: 20, rate: 2 });
  expect(both()).toMatch(/^\w+ c499=5030,c500=5000,c498=4980; \w+ 499=5010,500=5000$/);
  client.setOffline(false);
  await expect.poll(both).toBe("complete c499=5030,c500=5000,c498=4980; complete 499=5010,500=5000");

  const { outcome } = client.insert("bill", { id: 6001, customerId: 7, hours: 6000, rate: 1 });
  expect(both()).toMatch(/^partial .*; partial /); // the device has no total for that customer
  await outcome;
  expect(both()).toBe("complete c7=6070,c499=5030,c500=5000; complete 7=6070,499=5010");
  await rig.sql("UPDATE bill SET rate = 999 WHERE id = 1");
  await expect.poll(both).toBe("complete c1=8991010,c7=6070,c499=5030; complete 1=9010,7=6070");
  expect((await client.fetch(declared.over({ least: 6070 }))).length).toBe(2);

  for (const other of [best.having("billed", "<", 9).limit(3), byCustomer.orderBy("sum").limit(2), byCustomer])
    await expect(client.fetch(other)).rejects.toThrow(/declared/);
});

test("a list pages in the order of a total, and misses no row as that changes", async () => {
  const { rig, connect } = await startFirm(declared);
  const client = connect();
  const pages = client.pages(declared.pages);
  const shown = follow(pages);
  await expect.poll(shown).toBe("complete c500=5000,c499=4990,c498=4980");
  pages.loadMore();
  await expect.poll(shown).toBe("complete c500=5000,c499=4990,c498=4980,c497=4970,c496=4960,c495=4950");
  expect(client.inspect().rows).toBeLessThan(30);
  await rig.sql("INSERT INTO bill VALUES (6000, 500, -35, 1), (6001, 2, 4975, 1)");
  await expect.poll(shown).toMatch(/^complete c2=4995,c499=4990,c498=4980,c497=4970,c500=4965,c496=4960\b/);
});

test("groups are fetched page by page", async () => {
  const client = (await startFirm()).connect();
  const [ids, list] = [[] as string[], byCustomer.having("sum", "<=", 50).orderBy("sum", "desc").limit(2)];
  for (let page = await client.fetch(list); page.length > 0; page = await client.fetch(list.after(page.at(-1))))
    ids.push(page.map((group: any) => group.customerId).join());
  expect(ids).toEqual(["5,4", "3,2", "1"]);
});
