/** An answer is complete just if it does not depend on what a pending write leaves unknown. The Go client runs the same cases. */
import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import type { QueryAst } from "../src/query/ast.ts";
import { QueryBuilder } from "../src/query/query.ts";
import { enableAggregates } from "../src/view/aggregate.ts";
import { startWorld } from "./world.ts";

interface Cases {
  readonly sql: string;
  readonly rows: string;
  /** The device holds its rows, besides those of each case's query. */
  readonly held: QueryAst;
  readonly cases: readonly { name: string; query: QueryAst; write: Record<string, unknown>; status: string }[];
}

const { sql, rows, held, cases }: Cases = JSON.parse(
  readFileSync(new URL("../../../testdata/unknown-values.json", import.meta.url), "utf8"),
);

test("an answer that depends on an unknown value is partial until the write is saved", async () => {
  enableAggregates();
  const { rig, schema, connect } = await startWorld(sql, ["invoice", "line"]);
  for (const { name, query, write, status } of cases) {
    await rig.sql(rows);
    await rig.caughtUp();
    const client = connect();
    const built = new QueryBuilder(schema, query);
    const live = client.watch(built);
    live.subscribe(() => {});
    await Promise.all([client.fetch(built), client.preload(new QueryBuilder(schema, held)).complete]);
    const [[verb, table]] = Object.entries(write) as [[string, string]];
    const { outcome } = client[verb](table, write.row);
    expect.soft(live.current.status, name).toBe(status);
    expect((await outcome).status, name).toBe("saved");
    expect.soft(live.current.status, name).toBe("complete");
    await client.close();
  }
});
