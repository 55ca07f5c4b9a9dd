import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startHandler } from "./handle.ts";

test("a mutator changes a row whose key has a composite type", async () => {
  const ddl = "CREATE TYPE spot AS (x int, y int); CREATE TABLE cell (id spot PRIMARY KEY, n int)";
  const { mutate } = await startHandler(ddl, ["cell"]);
  const result = await mutate(async (tx) => {
    for (const id of ["(1,1)", "(1,2)", "(1,)"]) await tx.upsert("cell", { id, n: 1 });
    await tx.update("cell", { id: "(1,)", n: 2 });
    await tx.delete("cell", { id: "(1,2)" });
    return (await sql(tx, "SELECT id::text, n FROM cell ORDER BY n")).map(({ id, n }) => `${id} ${n}`);
  });
  expect(result).toEqual({ outcome: "done", value: ["(1,1) 1", "(1,) 2"] });
});
