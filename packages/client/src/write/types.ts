/**
 * A write can outlive the type of its column, and the same literal may mean something else for the new type. So its operations
 * say for which type each value was made.
 */
import { own } from "../query/ast.ts";
import type { ColumnType, Json } from "../query/schema.ts";
import { literalText, spelledArray } from "../replica/json.ts";
import { parseLayout } from "../replica/layout.ts";
import { labelOf } from "../replica/retyped.ts";
import { tableOf, type Op } from "./op.ts";

/** By table and column, as Postgres names them. */
export type TableTypes = Readonly<Record<string, Op["types"]>>;

/** A column's type also holds for the write's later operations, so it is named only where it changes. */
export function withoutRepeatedTypes(ops: readonly Op[]): Op[] {
  const named = new Map<string, string>();
  return ops.map(({ types = {}, ...op }) => {
    const fresh = Object.entries(types).filter(([column, label]) => {
      const key = `${tableOf(op)}\0${column}`;
      return named.get(key) !== label && named.set(key, label);
    });
    return fresh.length > 0 ? { ...op, types: Object.fromEntries(fresh) } : op;
  });
}

/** Whether an earlier release has queued these. */
export const lacksTypes = (ops: readonly Op[] = []): boolean => ops.length > 0 && !ops.some((op) => op.types);

export function typesIn(layout: string, tables: ReadonlySet<string>): TableTypes {
  return Object.fromEntries(
    parseLayout(layout)
      .filter(({ name }) => tables.has(name))
      .map(({ name, columns }) => [name, Object.fromEntries(columns.map((c) => [c.name, labelOf(c.type)]))]),
  );
}

/** Adds types to the JSON of a write that has none. */
export function withTypes(json: string, types: TableTypes): string {
  const body: { ops: Op[] } = JSON.parse(json);
  const ops = body.ops.map((op) => ({ ...op, types: own(types, tableOf(op)) ?? {} }));
  return JSON.stringify({ ...body, ops: withoutRepeatedTypes(ops) });
}

/**
 * What a node makes of a literal that was made for the type with this label, as internal/row/retyped.go has it. Where the node
 * would refuse the literal, this may throw.
 */
export function converted(type: ColumnType, label: string | undefined, literal: Json): Json {
  const { kind, elem } = type;
  if (!label || label === labelOf(type) || literal === null) return literal;
  if (elem)
    return Array.isArray(literal) ? literal.map((part) => converted(elem, label.replace("[]", ""), part)) : literal;
  const text = typeof literal === "string" ? literal : literalText(literal);
  if (kind === "text" || kind === "enum") return Array.isArray(literal) && !label.startsWith("json") ? literal : text;
  if (kind === "bool" && /^\s*(t|true|y|yes|on|1)\s*$/i.test(text)) return true;
  if (kind === "bool" && /^\s*(f|false|n|no|off|0)\s*$/i.test(text)) return false;
  if (kind !== "json" || typeof literal !== "string" || /^jsonb?$/.test(label)) return literal;
  JSON.parse(text);
  return { $json: text };
}

const zoned = /^(timestamptz|timetz|tstz(multi)?range)$/;
const zoneless = /^(date|timestamp|time|(date|ts)(multi)?range)$/;

/** Whether a node refuses such a literal, since it could mean something else for this type. */
export function changesMeaning({ kind, name, elem }: ColumnType, label: string, literal: Json): boolean {
  if (elem)
    return [spelledArray(literal)[0] as unknown]
      .flat(6)
      .some((part) => changesMeaning(elem, label.replace("[]", ""), part as Json));
  if (literal === null || (label === "timestamp" && /:[\d.]+ ?[+-][\d:]+$/.test(`${literal}`))) return false;
  return (
    (label === "bytea") !== (kind === "bytes") ||
    (/^jsonb?$/.test(label) && kind !== "json" && typeof literal === "string") ||
    (zoned.test(label) ? zoneless.test(name) : zoneless.test(label) && zoned.test(name))
  );
}
