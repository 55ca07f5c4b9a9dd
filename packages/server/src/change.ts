/** The four row operations, each as one statement. An insert returns its serial column, if it has one, as `id`. */
import type { Json, Schema } from "@levada/client";
import { serialColumn, toLiteral } from "@levada/client/internal";
import { Parameters, Source, type Statement } from "./statement.ts";
import { toText } from "./values.ts";

export type Verb = "insert" | "update" | "upsert" | "delete";

export function change(schema: Schema, verb: Verb, table: string, row: object): Statement {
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
    return parameters.add(
      toText(type, type.kind === "json" ? (given.get(column) as Json) : toLiteral(given.get(column))),
    );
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
        : `UPDATE ${target} SET ${list(others, (column) => `${quote(column)} = ${value(column)}`)} ${where()}`,
    upsert: () =>
      `${insert()} ON CONFLICT (${list(key)}) DO ` +
      (others.length === 0 ? "NOTHING" : `UPDATE SET ${list(others, (c) => `${quote(c)} = excluded.${quote(c)}`)}`),
  };
  return { text: texts[verb](), values: parameters.values };
}
