/** What a name in a query's order stands for: one of its own columns, `relation.column`, or a total such as `billed.sum`. */
import { fieldOf, own, relatedSort, sortedRelations, type QueryAst } from "./ast.ts";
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

/** The query with no relations but those that it may be ordered or filtered by, which then show whatever the order reads. */
export function withSortedRelations(query: QueryAst): QueryAst {
  const fields = Object.entries(query.related ?? {}).filter(
    ([field, { aggregate }]) => (aggregate && query.having !== undefined) || sortedRelations(query).includes(field),
  );
  const bare = (relation: QueryAst) =>
    relation.aggregate ? relation : { ...relation, order: undefined, related: undefined, computed: undefined };
  return { ...query, related: Object.fromEntries(fields.map(([field, relation]) => [field, bare(relation)])) };
}

/** Whether a relation may be empty although an order finds its row, since it needs a guarded column itself. */
function mayHideRow(schema: Schema, { from, order, related = {}, computed = {} }: QueryAst): boolean {
  const joins = Object.values(related).map((below) => Object.values((below.via ?? below).on ?? {}));
  const used: unknown[] = [order, joins, Object.values(computed).map(({ expr }) => expr)];
  return used.flat(Infinity).some((name) => typeof name === "string" && own(own(schema, from)?.columns, name)?.guarded);
}

/** Reads it from a cursor, or from a row of the answer. It is `undefined` if that lacks the value. */
export function sortValue(schema: Schema, query: QueryAst, name: string, row: object): unknown {
  const [given, [field, relation, column] = []] = [fieldOf(row, name), relatedSort(query, name)];
  if (given !== undefined || field === undefined || !(field in row)) return given;
  if (relation!.aggregate) return fieldOf(row, field);
  // The order has NULL for a row that the user cannot see, or of which one of the order's columns is hidden.
  const related = fieldOf(row, field) as object | undefined;
  const joinsNothing = Object.values(relation!.on ?? {}).some((by) => fieldOf(row, by) === null);
  if (!related) return joinsNothing || !mayHideRow(schema, relation!) ? null : undefined;
  for (const [other] of query.order ?? []) {
    const [otherField, , part] = relatedSort(query, other) ?? [];
    if (otherField === field && sortColumn(schema, query, other)?.guarded && fieldOf(related, part!) === undefined)
      return (relation!.select?.includes(part!) ?? true) ? null : undefined;
  }
  return fieldOf(related, column!);
}
