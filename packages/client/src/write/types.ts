/**
 * A write can outlive the type of its column, and the same literal may mean something else for the new type. So its operations
 * say for which type each value was made.
 */
import { own } from "../query/ast.ts";
import type { Json } from "../query/schema.ts";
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

/** What a node makes of a string for a JSON column, if that was made for the type with this label. It throws if that is no JSON. */
export function jsonFrom(label: string | undefined, text: string): Json {
  if (!label || /^jsonb?$/.test(label)) return text;
  JSON.parse(text);
  return { $json: text };
}
