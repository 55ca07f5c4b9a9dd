/** Runs a file of the corpus, whose README gives the form. It needs nothing of Node, so any engine can run it. */
import { intBytes } from "../src/replica/literal.ts";
import { cell } from "../src/replica/bytes.ts";
import type { TableLayout } from "../src/replica/layout.ts";
import { parseLiteral } from "../src/replica/literal.ts";
import type { ColumnType, Json, Kind } from "../src/query/schema.ts";
import { Bench, withParams, type Labelled, type Values } from "./engine.ts";

const kinds: Record<string, Kind> = {
  int2: "int",
  int4: "int",
  int8: "int",
  float4: "float",
  float8: "float",
  varchar: "text",
  bpchar: "text",
  timestamptz: "timestamp",
  jsonb: "json",
  bytea: "bytes",
};

function typeOf(name: string, enums: Map<string, string[]>): ColumnType {
  if (name.endsWith("[]")) return { kind: "array", name, elem: typeOf(name.slice(0, -2), enums) };
  if (["interval", "inet", "int4range", "daterange", "timetz", "money"].includes(name))
    return { kind: "other", name, compares: name === "interval" ? "order" : "equality" };
  if (name === "tsvector") return { kind: "other", name };
  if (name === "prose") return { kind: "text", name: "text", collated: true, lower: "full" };
  if (name === "citext") return { kind: "text", name, fold: "ascii" };
  if (name.startsWith("char(")) return { kind: "text", name: "bpchar", width: parseInt(name.slice(5)), lower: "ascii" };
  if (name === "varchar" || name === "jsonb") return { kind: kinds[name]!, name, lower: "ascii" };
  return enums.has(name)
    ? { kind: "enum", name, labels: enums.get(name) }
    : { kind: kinds[name] ?? (name as Kind), name };
}

function parseTable(id: number, [name, ...words]: string[], enums: Map<string, string[]>): TableLayout {
  const keyAt = words.lastIndexOf("key");
  const columns = words.slice(0, keyAt).map((word) => {
    const [name, type] = word.replace("?", "").split(":");
    return { name: name!, type: typeOf(type!, enums) };
  });
  return {
    id,
    name: name!,
    columns,
    key: words.slice(keyAt + 1).map((key) => columns.findIndex((c) => c.name === key)),
  };
}

function withFamily(table: TableLayout, names: string[]): TableLayout {
  const family = 1 + Math.max(...table.columns.map((column) => column.family ?? 0));
  const columns = table.columns.map((column) => (names.includes(column.name) ? { ...column, family } : column));
  if (family > 1) return { ...table, columns };
  const last = { name: "", type: { kind: "int", name: "int2" } } as const;
  return { ...table, columns: [...columns, last], key: [...table.key, columns.length] };
}

/** The rules of a time zone, as protocol/README.md lists them. */
export type Zones = Record<string, number[]>;

function zoneRows(bench: Bench, zones: Zones): Labelled[] {
  return Object.entries(zones).map(([name, rules]) => {
    const value = rules.map((n) => cell(intBytes(BigInt(n))!)).join("");
    const cells = [`time zone ${name.toLowerCase()}`, "", null, null, value];
    return { table: bench.replica.table(0).layout.name, bytes: cells.map(cell).join("") };
  });
}

/** The device goes by its own rules for any zone but the given ones. */
export function answersTo(text: string, zones: Zones = {}) {
  const answers: { query: string; got: string; want: string }[] = [];
  const enums = new Map<string, string[]>();
  const tables: TableLayout[] = [];
  const rows = new Map<string, Labelled>();
  const bound: Record<string, Values> = { params: {}, claims: {} };
  let bench: Bench | undefined;
  let query = "";
  const answer = () => {
    if (!bench) {
      const made = (bench = new Bench({ tables }, rows));
      made.change([], [...rows.values()].flatMap((row) => made.pieces(row)).concat(zoneRows(made, zones)));
    }
    try {
      const ast = withParams(JSON.parse(query), bound["params"]!);
      return bench.spell(ast, bench.once(ast, bound["claims"]!).answer);
    } catch {
      return "error";
    }
  };
  for (const line of text.split("\n")) {
    const [verb = "", ...words] = line.split(" ");
    const rest = words.join(" ");
    if (verb === "enum") enums.set(words[0]!, words.slice(1));
    else if (verb === "table") tables.push(parseTable(tables.length + 1, words, enums));
    else if (verb === "family") tables.push(withFamily(tables.pop()!, words));
    else if (verb === "params" || verb === "claims") bound[verb] = JSON.parse(rest);
    else if (verb === "query") query = rest;
    else if (verb === "=>") answers.push({ query, got: answer(), want: rest });
    else if (verb === "row") {
      const { name, columns } = tables.at(-1)!;
      const literals: Json[] = JSON.parse(words.slice(1).join(" "));
      rows.set(words[0]!, {
        table: name,
        bytes: literals.map((v, i) => cell(parseLiteral(columns[i]!.type, v))).join(""),
      });
    } else if (verb !== "" && verb[0] !== "#")
      throw new Error(`the corpus has a line that this test does not know: ${line}`);
  }
  return answers;
}
