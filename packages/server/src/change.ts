/** The four row operations, each as one statement. An insert returns its serial column, if it has one, as `id`. */
import type { ColumnType, Schema } from "@levada/client";
import { jsonText, serialColumn, writtenLiteral } from "@levada/client/internal";
import { Parameters, Source, type Statement } from "./statement.ts";
import { toText } from "./values.ts";

export type Verb = "insert" | "update" | "upsert" | "delete";

export interface Change extends Statement {
  /**
   * Set if the change replaces JSON. This is run first, and locks the row. Given that row, `respell` amends the change's
   * values, so that the parts of the JSON which are read the same stay as they are stored.
   */
  readonly stored?: Statement & { respell(row: Record<string, unknown> | undefined): void };
}

/** A test of whether a stored value would be read as the given one, though it has more to it. internal/write has the like. */
function readsAs(type: ColumnType, stored: string, given: string): string | undefined {
  if (type.name === "bpchar" && !type.width) return `${stored}::text COLLATE "C" = ${given}::text`;
  if (!type.elem) return undefined;
  if (type.elem.kind !== "json") return `${stored}::text = array_dims(${stored}) || '=' || ${given}::text`;
  const unfit = `concat(${stored}, ${given}) ~* 'u0000|ud[89a-f]|[0-9]e[+-]?[0-9]{4}'`; // jsonb refuses some of what json takes
  const same = `to_jsonb(${stored}) = to_jsonb(${given})`;
  return type.elem.name === "jsonb" ? same : `CASE WHEN ${unfit} THEN false ELSE ${same} END`;
}

export function change(schema: Schema, verb: Verb, table: string, row: object): Change {
  const target = new Source(schema, table);
  const { key } = target.table;
  const written = ([column, value]: [string, unknown]) => value !== undefined && !target.type(column).generated;
  const given = new Map(Object.entries(row).filter(written));
  const serial = verb === "insert" ? serialColumn(schema, table) : undefined;
  const missing = key.find((column) => !given.has(column) && column !== serial);
  if (missing !== undefined) throw new TypeError(`a row of ${table} needs its key column ${missing}`);

  const parameters = new Parameters();
  const json: { column: string; at: number }[] = [];
  const value = (column: string, into = parameters) => {
    const type = target.type(column);
    if (type.kind === "json") json.push({ column, at: into.values.length });
    return into.add(toText(type, writtenLiteral(type, given.get(column))));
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
  const where = (into = parameters) =>
    `WHERE ${key.map((column) => target.equals(column, () => value(column, into))).join(" AND ")}`;
  const values = () =>
    columns.length > 0 ? `(${list(columns)}) VALUES (${list(columns, (column) => value(column))})` : "DEFAULT VALUES";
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
  const statement = { text: texts[verb](), values: parameters.values };
  const findable = !key.some((column) => /json|array/.test(target.type(column).kind));
  if (verb === "insert" || json.length === 0 || !findable) return statement;

  const keys = new Parameters();
  const replaced = json.map(({ column, at }) => `${quote(column)}::text AS json${at}`);
  const respell = (stored: Record<string, unknown> = {}) => {
    for (const { column, at } of json) {
      const [type, now, before] = [target.type(column), given.get(column), stored[`json${at}`]];
      // A mutator that does not await its change may have edited the value since.
      if (typeof before === "string" && jsonText(type, now) === statement.values[at])
        statement.values[at] = jsonText(type, now, before);
    }
  };
  const text = `SELECT ${replaced.join(", ")} FROM ${target} ${where(keys)} FOR NO KEY UPDATE`;
  return { ...statement, stored: { text, values: keys.values, respell } };
}
