/** What may already refer to a row that a pending write inserts. */
import { expect, test } from "vitest";
import type { QueryAst } from "../src/query/ast.ts";
import { QueryBuilder } from "../src/query/query.ts";
import { enableAggregates } from "../src/view/aggregate.ts";
import { startWorld } from "./world.ts";

enableAggregates();

test("nothing refers to a temporary id, but something may to an id that the app has chosen, in spite of a foreign key", async () => {
  const { schema, connect } = await startWorld(
    `CREATE TABLE shop (id serial PRIMARY KEY); CREATE TABLE sale (id int PRIMARY KEY, shop int REFERENCES shop);
     SET session_replication_role = replica; INSERT INTO sale VALUES (1, 2000000000)`,
    ["shop", "sale"],
  );
  const sales: QueryAst = { from: "sale", on: { shop: "id" } };
  const asts: QueryAst[] = [
    { from: "shop", related: { more: sales } },
    { from: "shop", related: { more: { ...sales, aggregate: ["count"] } } },
    { from: "shop", where: { exists: sales } },
    { from: "shop", where: { not: { exists: sales } } },
    {
      from: "sale",
      related: { of: { from: "shop", on: { id: "shop" }, one: true } },
      order: [["of.id", "asc"]],
      where: ["id", ">", 1],
      limit: 1,
    },
  ];
  for (const ast of asts) {
    const [client, query] = [connect(), new QueryBuilder(schema, ast)];
    const live = client.watch(query);
    live.subscribe(() => {});
    await client.fetch(query);
    client.insert("shop", {});
    const statuses = [live.current.status];
    client.insert("shop", { id: 2000000000 });
    expect.soft([...statuses, live.current.status], JSON.stringify(ast)).toEqual(["complete", "partial"]);
    await client.close();
  }
});
