/** The backend must answer a query as the clients do, so it runs their corpus, on text columns of another collation. */
import { readdirSync, readFileSync } from "node:fs";
import { type ColumnSchema, type Json, type Kind, type QueryAst, type TableSchema } from "@levada/client";
import pg from "pg";
import { afterAll, beforeAll, expect, test } from "vitest";
import { spellAggregate } from "../../testing/aggregates.ts";
import { spellColumns } from "../../testing/columns.ts";
import { root, startDev, type Dev } from "../../testing/dev.ts";
import { change } from "../src/change.ts";
import { readAnswer } from "../src/answer.ts";
import { select } from "../src/select.ts";
import { quote } from "../src/statement.ts";

const folder = `${root}testdata/corpus/`;
const kinds: [RegExp, Kind][] = [
  [/^int/, "int"],
  [/^float/, "float"],
  [/^varchar/, "text"],
  [/^timestamp/, "timestamp"],
  [/^json/, "json"],
  [/^bytea/, "bytes"],
];

let dev: Dev;
let db: pg.Client;
let collation: string;

beforeAll(async () => {
  dev = await startDev();
  db = new pg.Client(dev.upstream);
  await db.connect();
  await db.query("CREATE DATABASE corpus TEMPLATE template0 LOCALE_PROVIDER libc LOCALE 'C'"); // as the corpus expects
  await db.end();
  db = new pg.Client(dev.upstream.replace("/app", "/corpus"));
  await db.connect();
  await db.query("SET timezone = 'Asia/Kathmandu'; SET datestyle = German");
  await db.query("CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions"); // not in the search path
  const { rows } = await db.query(`SELECT max(collname) FROM pg_collation WHERE collname IN ('und-x-icu', 'default')`);
  collation = quote(rows[0].max);
});

afterAll(async () => {
  await db?.end();
  await dev?.stop();
});

const sqlType = ({ name, namespace, width }: ColumnSchema) =>
  namespace ? `${namespace}.${name}` : width ? `char(${width})` : name;

/** The tables of one file. Each has one more column, with the row's label. */
class Script {
  readonly schema: Record<string, TableSchema> = Object.create(null);
  readonly enums = new Map<string, string[]>();
  table = "";
  params: Record<string, Json> = {};
  claims = { sub: 0 };
  /** Only `ilike` goes by a column's own collation. All other queries also run with ICU's everywhere, which must not matter. */
  ignoresCase = false;

  collation(type: ColumnSchema): string {
    if (type.collated || !this.ignoresCase) return collation;
    return type.name === "text" ? `"C.utf8"` : `"C"`;
  }

  type(name: string): ColumnSchema {
    if (name.endsWith("[]")) return { kind: "array", name, elem: this.type(name.slice(0, -2)) };
    if (["interval", "inet", "int4range", "daterange", "timetz", "money"].includes(name))
      return { kind: "other", name, compares: name === "interval" ? "order" : "equality" };
    if (name === "tsvector") return { kind: "other", name };
    if (name === "prose") return { kind: "text", name: "text", collated: true, lower: "full" };
    if (name === "citext") return { kind: "text", name, fold: "ascii", namespace: "extensions" };
    if (name.startsWith("char(")) return { kind: "text", name: "bpchar", width: parseInt(name.slice(5)) };
    if (this.enums.has(name)) return { kind: "enum", name, labels: this.enums.get(name) };
    return { kind: kinds.find(([is]) => is.test(name))?.[1] ?? (name as Kind), name };
  }

  async declareEnum([name, ...labels]: string[]) {
    this.enums.set(name!, labels);
    await db.query(`CREATE TYPE ${name} AS ENUM ('${labels.join("', '")}')`);
  }

  async declareTable([name, ...words]: string[]) {
    const key = words.slice(words.indexOf("key") + 1);
    const columns = [...words.slice(0, words.indexOf("key")), "#:text"].map((word) => {
      const [column, type] = word.replace("?", "").split(":");
      return [column!, this.type(type!)] as const;
    });
    const definitions = columns.map(
      ([column, type]) =>
        `${quote(column)} ${sqlType(type)} ${type.kind === "text" ? `COLLATE ${this.collation(type)}` : ""}`,
    );
    this.schema[(this.table = name!)] = { key, columns: Object.fromEntries(columns) };
    await db.query(`CREATE TABLE ${quote(name!)} (${definitions.join()}, PRIMARY KEY (${key.map(quote).join()}))`);
  }

  async addRow([label, ...words]: string[]) {
    const cells = [...JSON.parse(words.join(" ")), label];
    const row = Object.keys(this.schema[this.table]!.columns).map((column, i) => [column, cells[i]]);
    await db.query(change(this.schema, "insert", this.table, Object.fromEntries(row)));
  }

  async answer(text: string): Promise<string> {
    await db.query("SAVEPOINT query");
    try {
      const bind = (name: string, value: { param?: string } | null) => {
        if (name === "select" && Array.isArray(value)) return [...value, "#"];
        if (value?.param === undefined) return value;
        if (!(value.param in this.params)) throw new Error("the builder has no parameters, so it cannot lack one");
        return this.params[value.param];
      };
      const query = JSON.parse(text, bind) as QueryAst;
      const { rows } = await db.query(select(this.schema, query, this.claims));
      return labels(this.schema, query, readAnswer(this.schema, query, JSON.parse(rows[0].answer)));
    } catch {
      await db.query("ROLLBACK TO query");
      return "error";
    }
  }
}

function labels(schema: Script["schema"], query: QueryAst, rows: unknown): string {
  if (query.aggregate) return spellAggregate(query, rows);
  const { related = {} } = query;
  const names = Object.keys(related).sort();
  const columns = Object.keys(schema[query.from]!.columns).slice(0, -1);
  return (rows as Record<string, string>[])
    .map(
      (row) =>
        row["#"] +
        spellColumns(columns, row) +
        names.map((name) => `(${name}: ${labels(schema, related[name]!, row[name])})`).join(""),
    )
    .join(" ");
}

test.each(readdirSync(folder).filter((name) => name.endsWith(".txt")))("%s", async (file) => {
  const text = readFileSync(folder + file, "utf8");
  await follow(text, false);
  if (text.includes('"ilike"')) await follow(text, true);
});

async function follow(text: string, ignoresCase: boolean) {
  const script = new Script();
  let query = "";
  await db.query("ROLLBACK; BEGIN");
  script.ignoresCase = ignoresCase;
  for (const line of text.split("\n")) {
    const [word, ...words] = line.split(" ");
    const rest = words.join(" ");
    if (word === "enum") await script.declareEnum(words);
    if (word === "table") await script.declareTable(words);
    if (word === "row") await script.addRow(words);
    if (word === "params" || word === "claims") script[word] = JSON.parse(rest);
    if (word === "query") query = rest;
    if (word === "=>" && (ignoresCase || !query.includes('"ilike"')))
      expect.soft(await script.answer(query), query).toBe(rest);
  }
  expect(query).not.toBe("");
}

test.each<[string, Json, unknown?]>([
  ["int8", "-9223372036854775808", -(2n ** 63n)],
  ["int8[]", [["9007199254740993"], [null]], [[9007199254740993n], [null]]],
  ["numeric", "0.10000000000000000000000000010"],
  ["float4", 0.1],
  ["float8", -0],
  ["float8", "-Infinity", -Infinity],
  ["text[]", ["NULL", null, 'a "b" \\ {c},', ""]],
  ["bytea", "\\x00ff", new Uint8Array([0, 255])],
  ["bytea", "\\x", new Uint8Array()],
  ["jsonb", { auth: ["sub", 1] }],
  ["jsonb", "text"],
  ["jsonb[]", [[1, 2], { a: null }]],
  ["inet", "10.0.0.1"],
  ["inet[]", ["10.0.0.1", null]],
  ["interval", "90 minutes", "01:30:00"],
  ["tsvector", "b a", "'a' 'b'"],
  ["time", "13:45:00.5", "13:45:00.500000"],
  ["date", "-000044-03-15"],
  ["timestamp", "2026-01-01T00:30:00.000001+02:00", "2026-01-01T00:30:00.000001Z"],
  ["timestamptz", "2026-01-01T00:30:00.000001+02:00", "2025-12-31T22:30:00.000001Z"],
  ["timestamptz", "1800-02-28T23:59:59.999999Z"],
  ["timestamptz", "0000-12-31T23:59:59.000000Z"],
  ["timestamptz", "+294000-02-29T12:00:00.000000Z"],
  ["timestamptz[]", ["infinity", "2026-01-31T13:45:00.100000Z"]],
])("a %s of %j is read back exactly", async (type, written, read = written) => {
  const script = new Script();
  await db.query("ROLLBACK; BEGIN");
  await script.declareTable(["t", "id:int4", `value:${type}`, "key", "id"]);
  await db.query(change(script.schema, "insert", "t", { id: 1, value: written }));
  const { rows } = await db.query(select(script.schema, { from: "t" }, script.claims));
  expect(readAnswer(script.schema, { from: "t" }, JSON.parse(rows[0].answer))).toEqual([
    { id: 1, value: read, "#": null },
  ]);
});
