/** The four row operations, each as one statement. An insert returns its serial column, if it has one, as `id`. */
import type { ColumnType, Schema } from "@levada/client";
import { serialColumn, writtenLiteral } from "@levada/client/internal";
import { Parameters, Source, type Statement } from "./statement.ts";
import { jsonPlace, toText, type JsonTexts } from "./values.ts";

export type Verb = "insert" | "update" | "upsert" | "delete";

/** A test of whether a stored value would be read as the given one, though it has more to it. internal/write has the like. */
function readsAs(type: ColumnType, stored: string, given: string): string | undefined {
  if (type.kind === "json") {
    const nulls = `${given} IS NULL AND ${stored}::text ~ '^[[:space:]]*null'`;
    return type.name === "jsonb" ? `${stored} = ${given} OR ${nulls}` : nulls;
  }
  if (type.name === "bpchar" && !type.width) return `${stored}::text COLLATE "C" = ${given}::text`;
  if (!type.elem) return undefined;
  if (type.elem.kind !== "json") return `to_json(${stored})::text = to_json(${given})::text`;
  const unfit = `concat(${stored}, ${given}) ~* 'u0000|ud[89a-f]|[0-9]e[+-]?[0-9]{4}'`; // jsonb refuses some of what json takes
  const same = `to_jsonb(${stored}) = to_jsonb(${given})`;
  return type.elem.name === "jsonb" ? same : `CASE WHEN ${unfit} THEN false ELSE ${same} END`;
}

export function change(schema: Schema, verb: Verb, table: string, row: object, read?: JsonTexts): Statement {
  const target = new Source(schema, table);
  const { key } = target.table;
  const written = ([column, value]: [string, unknown]) => value !== undefined && !target.type(column).generated;
  const given = new Map(Object.entries(row).filter(written));
  const serial = verb === "insert" ? serialColumn(schema, table) : undefined;
  const missing = key.find((column) => !given.has(column) && column !== serial);
  if (missing !== undefined) throw new TypeError(`a row of ${table} needs its key column ${missing}`);

  const parameters = new Parameters();
  const value = (column: string) => {
    const type = target.type(column);
    if (type.kind !== "json") return parameters.add(toText(type, writtenLiteral(type, given.get(column))));
    const place = jsonPlace(schema, table, row, column);
    const text = toText(type, writtenLiteral(type, given.get(column), read?.get(place)));
    if (read?.delete(place) && text !== null) read.set(place, text);
    return parameters.add(text);
  };
  const assign = (column: string, to: string) => {
    const stored = target.column(column);
    const typed = `CASE WHEN false THEN ${stored} ELSE ${to} END`; // gives a parameter the column's type
    const same = readsAs(target.type(column), stored, typed);
    return `${target.bare(column)} = ${same ? `CASE WHEN ${same} THEN ${stored} ELSE ${to} END` : to}`;
  };
  const columns = [...given.keys()];
  const others = columns.filter((column) => !key.includes(column));
  const quote = (column: string) => target.bare(column);
  const list = (names: readonly string[], each = quote) => names.map(each).join(", ");
  const where = () => `WHERE ${key.map((column) => target.equals(column, () => value(column))).join(" AND ")}`;
  const values = () => (columns.length > 0 ? `(${list(columns)}) VALUES (${list(columns, value)})` : "DEFAULT VALUES");
  const insert = () => `INSERT INTO ${target} ${values()}`;

  const texts: Record<Verb, () => string> = {
    insert: () => (serial === undefined ? insert() : `${insert()} RETURNING ${quote(serial)}::text AS id`),
    delete: () => `DELETE FROM ${target} ${where()}`,
    update: () =>
      others.length === 0
        ? `SELECT FROM ${target} ${where()} FOR NO KEY UPDATE`
        : `UPDATE ${target} SET ${list(others, (column) => assign(column, value(column)))} ${where()}`,
    upsert: () =>
      `${insert()} ON CONFLICT (${list(key)}) DO ` +
      (others.length === 0 ? "NOTHING" : `UPDATE SET ${list(others, (c) => assign(c, `excluded.${quote(c)}`))}`),
  };
  return { text: texts[verb](), values: parameters.values };
}
