/**
 * What may already refer to a row that a pending write inserts. testdata/references.json has the cases, and the Go client runs
 * them too. Each has a relation from a parent to a child, a write of a parent, and the status of every query over that relation.
 */
import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import type { QueryAst } from "../src/query/ast.ts";
import { QueryBuilder } from "../src/query/query.ts";
import { enableAggregates } from "../src/view/aggregate.ts";
import { startWorld } from "./world.ts";

const shared = JSON.parse(readFileSync(new URL("../../../testdata/references.json", import.meta.url), "utf8"));

enableAggregates();

const formsOf = (from: string, where: any, child: QueryAst): QueryAst[] => [
  { from, where, related: { more: child } },
  { from, where, related: { more: { ...child, aggregate: ["count"] } } },
  { from, where: { and: [where, { exists: child }] } },
  { from, where: { and: [where, { not: { exists: child } }] } },
];

async function startShared() {
  const { rig, schema, connect } = await startWorld(shared.sql.join("; "), shared.tables);
  /** Returns a device that has the answers. */
  async function device(asts: QueryAst[]) {
    await rig.caughtUp();
    const client = connect();
    const queries = asts.map((ast) => new QueryBuilder(schema, ast));
    const lives = queries.map((query) => client.watch(query));
    for (const live of lives) live.subscribe(() => {});
    await Promise.all(queries.map((query) => client.fetch(query)));
    return { client, shown: (field: "status" | "data") => lives.map((live) => live.current[field]) };
  }
  return { rig, device };
}

test("a new row's relations are known only along a validated foreign key", async () => {
  const { rig, device } = await startShared();
  for (const { name, parent, child, on, write, status } of shared.cases) {
    const key = parent === "pair" ? "a" : "id";
    await rig.sql(`DELETE FROM ${parent} WHERE ${key} = 9`);
    const where = write[0].insert ? [key, "in", [9]] : ["region", "=", 7]; // so that the device lacks a row that is replaced
    const { client, shown } = await device(formsOf(parent, where, { from: child, on }));
    const writes = write.map((op: any) => client[Object.keys(op)[0]!](parent, op.row));
    expect.soft(shown("status"), name).toEqual(Array(4).fill(status));
    const guessed = shown("data");
    for (const { outcome } of writes) await outcome;
    if (status === "complete") expect.soft(shown("data"), name).toEqual(guessed);
    await client.close();
  }
});

test("nothing refers to a temporary id, but something may to an id that the app has chosen", async () => {
  const { device } = await startShared();
  const { client, shown } = await device(formsOf("made", true, { from: "loose", on: { x: "id" } }));
  client.insert("made", {});
  expect(shown("status")).toEqual(Array(4).fill("complete"));
  client.insert("made", { id: 9 });
  expect(shown("status")).toEqual(Array(4).fill("partial"));
});

test.for([
  ["valid", "complete"],
  ["loose", "partial"],
])("a list of %s rows by their parent is %s beside a new parent", async ([from, status]) => {
  const { device } = await startShared();
  const related = { shop: { from: "shop", on: { id: "x" }, one: true } };
  const { client, shown } = await device([{ from: from!, related, order: [["shop.code", "asc"]], limit: 1 }]);
  client.insert("shop", { id: 9, region: 0, code: 0 });
  expect(shown("status")).toEqual([status]);
});
