/** An app's own names for tables and columns. packages/server/test/drizzle.test.ts has them from end to end. */
import { readFileSync, readdirSync } from "node:fs";
import { expect, test } from "vitest";
import { root } from "../../testing/dev.ts";
import { claim, defineQueries, defineRules, defineSchema, type Params, type Schema } from "../src/index.ts";
import { appLayout, sqlQuery } from "../src/query/names.ts";

const folder = `${root}testdata/corpus/`;
const int = { kind: "int", name: "int4" } as const;

// The corpus has every part of the language, so a new part that names a column fails here until src/query/names.ts knows it.
test.each(readdirSync(folder).filter((file) => file.endsWith(".txt") && file !== "errors.txt"))(
  "every name in the queries of %s is translated",
  (file) => {
    const lines = readFileSync(folder + file, "utf8").split("\n");
    const tables = lines.filter((line) => line.startsWith("table ")).map((line) => line.split(" ").slice(1));
    const names = new Set(tables.flat().map((word) => word.split(":")[0]!));
    const schema: Schema = Object.fromEntries(
      tables.map(([table, ...words]) => {
        const columns = words.map((word) => word.split(":")[0]!).map((name) => [`$${name}`, { ...int, sqlName: name }]);
        return [`$${table}`, { sqlName: table, key: [], columns: Object.fromEntries(columns) }];
      }),
    );
    const rename = (name: string) => name.replace(/[^.]+$/, (last) => (names.has(last) ? `$${last}` : last));
    /** Knows only where values and the app's own words stand, and takes every other text for a name. */
    function inApp(json: unknown, field = ""): unknown {
      if (typeof json === "string") return rename(json);
      if (typeof json !== "object" || json === null) return json;
      if (Array.isArray(json)) {
        const isTest = json.length === 3 && typeof json[1] === "string" && !names.has(json[1]);
        return isTest
          ? [inApp(json[0]), json[1], json[2]?.expr ? inApp(json[2]) : json[2]]
          : json.map((part) => inApp(part));
      }
      const isCursor = field === "after" || field === "start";
      const hasColumnKeys = field === "on" || isCursor;
      return Object.fromEntries(
        Object.entries(json).map(([key, value]) => [
          hasColumnKeys ? rename(key) : key,
          isCursor ? value : inApp(value, key),
        ]),
      );
    }
    lines.forEach((line, i) => {
      if (!line.startsWith("query ") || lines[i + 1] === "=> error") return;
      const query = JSON.parse(line.slice("query ".length));
      expect(JSON.stringify(inApp(query))).toContain('"$');
      expect.soft(sqlQuery(schema, inApp(query) as never), line).toEqual(query);
    });
  },
);

// The two columns swap their names, so a name that is translated twice, or not at all, comes out wrong.
const schema = defineSchema({
  notes: {
    sqlName: "app.note",
    key: ["id"],
    columns: { id: int, a: { ...int, sqlName: "b" }, b: { ...int, sqlName: "a" } },
    relations: { same: { table: "notes", on: { a: "b" } } },
  },
});
const asJson = (value: unknown) => JSON.parse(JSON.stringify(value));

test("declarations and rules are in Postgres's names", () => {
  const queries = defineQueries(schema, (q) => ({
    list: (p: Params<{ a?: number; by?: "a" | "b" }>) =>
      q.notes.whereGiven("a", "=", p.a).orderByChoice(p.by, { a: [["a", "asc"]], b: [["b", "desc"]] }),
  }));
  expect(asJson(queries).list).toEqual({
    from: "app.note",
    where: { optional: ["b", "=", { param: "a" }] },
    orders: [[["b", "asc"]], [["a", "desc"]]],
  });
  const rules = defineRules(schema, {
    notes: {
      read: (c) => c.or(c.exists("same"), c.claim("a", "=", "b")),
      secret: ["a"],
      update: { before: (c) => c.test("a", "=", claim("a")), columns: ["b"] },
    },
  });
  expect(asJson(rules)).toEqual({
    "app.note": {
      read: { or: [{ exists: { from: "app.note", on: { b: "a" } } }, [{ auth: "a" }, "=", "b"]] },
      secret: ["b"],
      update: { before: ["b", "=", { auth: "a" }], columns: ["a"] },
    },
  });
});

test("a new table or column on the node cannot take the place of one that the app has renamed", () => {
  const renamed = { notes: { sqlName: "note", key: [], columns: { body: { ...int, sqlName: "text" } } } };
  const table = (name: string, ...columns: string[]) => ({
    id: 1,
    name,
    key: [],
    columns: columns.map((name) => ({ name, type: int })),
  });
  expect(appLayout(renamed, [table("note", "body", "text", "new"), table("notes", "text")])).toEqual([
    table("notes", "", "body", "new"),
    table("", "text"),
  ]);
});
