/** An order by a to-one relation, from the builder to a real node. The corpus and the random cases check what that means. */
import { expect, test } from "vitest";
import { defineSchema, queries } from "../src/index.ts";
import { toWire } from "../src/query/names.ts";
import { startWorld } from "./world.ts";

const [int, text] = [{ kind: "int", name: "int4" } as const, { kind: "text", name: "text" } as const];
const schema = defineSchema({
  customer: {
    key: ["id"],
    columns: { id: int, fullName: { ...text, sqlName: "name" } },
    relations: { jobs: { table: "job", on: { customer: "id" } } },
  },
  job: {
    key: ["id"],
    columns: { id: int, customer: int },
    relations: { payer: { table: "customer", on: { id: "customer" }, one: true } },
  },
});
const q = queries(schema);
const byPayer = q.job.related("payer").orderBy("payer.fullName");

test("the order and a cursor have Postgres's names, and a row of the answer is a cursor", () => {
  const sent = (query: { ast: typeof byPayer.ast }) => JSON.parse(toWire(schema, query.ast).text);
  expect(sent(byPayer)).toMatchObject({ order: [["payer.name", "asc"]] });
  expect(sent(byPayer).assert).toBeUndefined();
  const byValues = byPayer.after({ "payer.fullName": "Ann", id: 3 });
  expect(sent(byValues)).toMatchObject({ after: { "payer.name": {}, id: {} }, assert: true });
  const row = { id: 3, customer: 1, payer: { id: 1, fullName: "Ann" } };
  expect(byPayer.after(row).ast).toEqual(byValues.ast);
  const lone = { id: 3, customer: 9, payer: undefined };
  expect(byPayer.after(lone).ast.after).toEqual({ "payer.fullName": null, id: 3 });
  // @ts-expect-error: there is no such column
  q.job.related("payer").orderBy("payer.name");
  // @ts-expect-error: a customer has many
  q.customer.related("jobs").orderBy("jobs.id");
});

const tables = `CREATE TABLE customer (id int PRIMARY KEY, name text NOT NULL);
  CREATE TABLE job (id int PRIMARY KEY, customer int NOT NULL); CREATE INDEX ON job (customer);
  INSERT INTO customer SELECT n, (9000 - n)::text FROM generate_series(1, 3000) n;
  INSERT INTO job SELECT n, n / 2 FROM generate_series(2, 6001) n`;
const ids = (rows: readonly { id: number }[]) => rows.map(({ id }) => id).join(" ");

test("a list pages in the order of a relation, with few rows on the device, and misses none as that changes", async () => {
  const { rig, connect } = await startWorld(tables, ["customer", "job"]);
  const client = connect({ schema });
  const pages = client.pages(byPayer.paged(3));
  pages.subscribe(() => {});
  const shown = () => expect.poll(() => `${pages.current.status}: ${ids(pages.current.data)}`);
  await shown().toBe("complete: 6000 6001 5998");
  pages.loadMore();
  await shown().toBe("complete: 6000 6001 5998 5999 5996 5997");
  expect(client.inspect().rows).toBeLessThan(30);
  await rig.sql("UPDATE customer SET name = '1' WHERE id = 7; UPDATE customer SET name = '6001x' WHERE id = 3000");
  await expect.poll(() => ids(pages.current.data)).toMatch(/^14 15 5998 5999 6000 6001\b/);
});
