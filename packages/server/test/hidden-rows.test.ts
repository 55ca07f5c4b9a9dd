/** A read as the user must not fail on a row that the user may not read, since that would tell of the row. */
import type { QueryAst, Schema } from "@levada/client";
import { expect, test } from "vitest";
import { select } from "../src/select.ts";
import { startBackend } from "./backend.ts";

const int = { kind: "int", name: "int4" } as const;
const schema: Schema = { tag: { key: ["id"], columns: { id: int, name: { kind: "text", name: "text" } } } };

test("no test of a read meets a hidden row, however dear the rule is", async () => {
  // Under such a collation, Postgres fails on each row that it gives to ILIKE.
  const { pool } = await startBackend(
    `CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
     CREATE TABLE tag (id int PRIMARY KEY, name text COLLATE blind); INSERT INTO tag VALUES (1, 'shown'), (2, 'hidden');
     CREATE FUNCTION may_read(id int) RETURNS bool LANGUAGE plpgsql COST 1e6 AS 'BEGIN RETURN id = 1; END'`,
    () => {},
  );
  const sights = ({ alias }: { alias: string }) => ({
    rows: `may_read(${alias}.id)`,
    column: () => "",
    steering: () => "",
  });
  const ask = (query: QueryAst) => pool.query(select(schema, query, { sub: 1 }, { sights }));
  const named = (id: number): QueryAst => ({
    from: "tag",
    where: {
      and: [
        ["id", "=", id],
        ["name", "ilike", "_%"],
      ],
    },
  });
  await expect(ask(named(1))).rejects.toThrow("nondeterministic");
  for (const query of [named(2), { from: "tag", where: { exists: named(2) } }])
    expect((await ask(query)).rows).toEqual([{ answer: "[]" }]);
});
