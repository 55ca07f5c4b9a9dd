/** What a name in a query's order stands for: one of its own columns, `relation.column`, or a total such as `billed.sum`. */
import { fieldOf, own, relatedSort, type QueryAst } from "./ast.ts";
import { computing } from "./expression.ts";
import type { ColumnSchema, Schema } from "./schema.ts";

export function sortColumn(schema: Schema, query: QueryAst, name: string): ColumnSchema | undefined {
  const computed = own(query.computed, name);
  if (computed) return computing.typeOf?.(computed, (column) => schema[query.from]!.columns[column]!);
  const [, relation = query, column = name] = relatedSort(query, name) ?? [];
  if (relation === query || !relation.aggregate) return own(own(schema, relation.from)?.columns, column);
  return /^m/.test(column)
    ? sortColumn(schema, relation, relation.aggregate[1]!)
    : { kind: "numeric", name: "numeric" };
}

/** Reads it from a cursor, or from a row of the answer. It is `undefined` if that lacks the value. */
export function sortValue(schema: Schema, query: QueryAst, name: string, row: object): unknown {
  const [given, [field, relation, column] = []] = [fieldOf(row, name), relatedSort(query, name)];
  if (given !== undefined || field === undefined || !(field in row)) return given;
  if (relation!.aggregate) return fieldOf(row, field);
  // The order has NULL for a row that the user cannot see, or of which one of the order's columns is hidden.
  const related = fieldOf(row, field) as object | undefined;
  if (!related) return null;
  for (const [other] of query.order ?? []) {
    const [otherField, , part] = relatedSort(query, other) ?? [];
    if (otherField === field && sortColumn(schema, query, other)?.guarded && fieldOf(related, part!) === undefined)
      return (relation!.select?.includes(part!) ?? true) ? null : undefined;
  }
  return fieldOf(related, column!);
}
