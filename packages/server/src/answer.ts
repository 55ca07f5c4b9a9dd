/** Reads the answer that a statement of select.ts gives. */
import type { Json, QueryAst, Schema } from "@levada/client";
import { average, fieldsOf, own, shadowMark, totalOrder, trimScale } from "@levada/client/internal";
import { computedTypes } from "./computed.ts";
import { fromJson, readCell } from "./values.ts";

/** No value is read as an object. */
export const hiddenCell = "'{}'::json";
const isHidden = (cell: Json) => !!cell && typeof cell === "object" && !Array.isArray(cell);

/** The columns that a query's rows have, in the schema's order. */
export function shownColumns(schema: Schema, { from, select, order }: QueryAst): string[] {
  const { columns, key } = schema[from]!;
  const ordered = totalOrder(order, key).map(([name]) => name);
  return Object.keys(columns).filter((name) => !select || select.includes(name) || ordered.includes(name));
}

/** Each row is a list: its columns in the schema's order, the answer of each relation, and its computed columns. */
export function readAnswer(schema: Schema, query: QueryAst, answer: Json): unknown {
  if (query.aggregate) return readAggregate(schema, query, answer as Json[][]);
  const columns = shownColumns(schema, query);
  const related = Object.entries(query.related ?? {});
  const computed = Object.entries(computedTypes(schema, query));
  const rows = (answer as Json[][]).map((cells) =>
    Object.fromEntries([
      ...columns.flatMap((name, i) => {
        const type = schema[query.from]!.columns[name]!;
        return isHidden(cells[i]!) ? [] : fieldsOf(name, type, ...readCell(type, cells[i]!));
      }),
      ...computed.map(([name, type], i) => [name, fromJson(type, cells[columns.length + related.length + i]!)]),
      ...related.flatMap(([name, child], i) => {
        const value = readAnswer(schema, child, cells[columns.length + i]!);
        const column = own(schema[query.from]!.columns, name);
        return [[name, value], ...(column ? [shadowMark(name, value)] : [])];
      }),
    ]),
  );
  return query.one ? rows[0] : rows;
}

type ShownRow = { readonly table: string; readonly key: Json[]; readonly version: string | null };

/** Lists the rows of an answer that has versions, at any depth. */
export function rowsIn(schema: Schema, query: QueryAst, answer: Json): ShownRow[] {
  if (query.aggregate) return [];
  const columns = shownColumns(schema, query);
  const key = schema[query.from]!.key.map((column) => columns.indexOf(column));
  return (answer as Json[][]).flatMap((cells) => [
    { table: query.from, key: key.map((at) => cells[at]!), version: cells.at(-1) as string | null },
    ...Object.values(query.related ?? {}).flatMap((child, i) => rowsIn(schema, child, cells[columns.length + i]!)),
  ]);
}

/** Each group is a list: its columns, the aggregate, and how many values that is of. */
function readAggregate(schema: Schema, query: QueryAst, answer: Json[][]): unknown {
  const { from, aggregate, group } = query;
  const columns = { ...schema[from]!.columns, ...computedTypes(schema, query) };
  const [name, column] = aggregate!;
  const valueOf = ([value, count]: Json[]) => {
    if (value === null || name === "count") return value;
    if (name === "avg") return average(columns[column!]!, value as string, Number(count));
    if (name === "sum") return columns[column!]!.kind === "int" ? BigInt(value as string) : trimScale(value as string);
    return fromJson(columns[column!]!, value!);
  };
  if (!group) return valueOf(answer[0]!);
  return answer.map((cells) => ({
    ...Object.fromEntries(group.map((name, i) => [name, fromJson(columns[name]!, cells[i]!)])),
    [name]: valueOf(cells.slice(group.length)),
  }));
}
