/** Comparing two columns, from the builder to a real node. The corpus and the random cases check what that means. */
import { expect, test } from "vitest";
import { col, defineQueries, defineSchema, queries, type Params } from "../src/index.ts";
import { toWire } from "../src/query/names.ts";
import { startWorld } from "./world.ts";

const [int, text] = [{ kind: "int", name: "int4" } as const, { kind: "text", name: "text" } as const];
const schema = defineSchema({
  bill: {
    key: ["id"],
    columns: {
      id: int,
      paid: int,
      totalDue: { kind: "numeric", name: "numeric", sqlName: "total" },
      token: text,
      sentAt: { kind: "timestamp", name: "timestamptz" },
      printedAt: { kind: "timestamp", name: "timestamp" },
    },
  },
});
const q = queries(schema);

test("a column is part of a query's text, under Postgres's name, and the types refuse what a node would", () => {
  expect(toWire(schema, q.bill.where("paid", "<", col("totalDue")).ast)).toEqual({
    text: '{"from":"bill","where":["paid","<",{"expr":["col","total"]}]}',
    params: "{}",
  });
  q.bill.where((c) => c.not(c.test("totalDue", "is", col("paid"))));
  // @ts-expect-error: there is no such column
  q.bill.where("paid", "<", col("total"));
  // @ts-expect-error: a number and a text
  q.bill.where("paid", "=", col("token"));
  // @ts-expect-error: only one has a time zone
  q.bill.where("sentAt", "<", col("printedAt"));
  // @ts-expect-error: a pattern is a value
  q.bill.where("token", "like", col("token"));
});

test("a user's JSON cannot pass for a column", () => {
  const given = JSON.parse('{"expr": ["col", "token"]}');
  const declared = defineQueries(schema, (q) => ({
    byToken: (p: Params<{ token: string }>) => q.bill.where("token", "=", p.token),
    ifGiven: (p: Params<{ token?: string }>) => q.bill.whereGiven("token", "=", p.token),
  }));
  expect(() => q.bill.where("token", "=", given)).toThrow(/not a value/);
  expect(() => q.bill.where((c) => c.test("token", "=", given))).toThrow(/not a value/);
  expect(() => declared.byToken({ token: given })).toThrow(/not a value/);
  expect(() => declared.ifGiven({ token: given })).toThrow(/not a value/);
});

test("a pending write to either column moves a row at once, unless only Postgres knows the other", async () => {
  const { q, connect } = await startWorld(
    `CREATE TABLE bill (id int PRIMARY KEY, paid int NOT NULL, total numeric NOT NULL DEFAULT pg_backend_pid());
    INSERT INTO bill VALUES (1, 0, 10), (2, 10, 10)`,
    ["bill"],
  );
  const client = connect();
  const owing = q.bill.where("paid", "<", col("total"));
  const live = client.watch(owing);
  live.subscribe(() => {});
  await Promise.all([client.fetch(owing), client.preload(q.bill).complete]);
  const shown = () => [live.current.data.map(({ id }: { id: number }) => id).join(), live.current.status];
  expect(shown()).toEqual(["1", "complete"]);
  client.update("bill", { id: 2, total: "10.01" });
  expect(shown()).toEqual(["1,2", "complete"]);
  client.update("bill", { id: 1, paid: 10 });
  expect(shown()).toEqual(["2", "complete"]);
  const { outcome } = client.insert("bill", { id: 3, paid: 0 });
  expect(live.current.status).toBe("partial");
  await outcome;
  expect(shown()).toEqual(["2,3", "complete"]);
});
