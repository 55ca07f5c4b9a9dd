/**
 * A relation or a total that is named like a column takes that column's place in a row. The row remembers this by a mark like those
 * of stored.ts, so that saving it whole does not write the query's value into the column.
 *
 * A deep copy has no marks, and nor have a mutator's arguments. Whether those mean the column cannot be told, so they are refused.
 */
import { attempt } from "../attempt.ts";
import { fieldOf } from "../query/ast.ts";
import { fingerprint } from "./retyped.ts";
import { marksOf } from "./stored.ts";
import type { Row, Table } from "./table.ts";

const MARK = "levada.shadowed ";

const printOf = (value: unknown) =>
  fingerprint(attempt(() => JSON.stringify([value], (_, part) => (typeof part === "bigint" ? `${part}` : part))));

export const shadowMark = (field: string, value: unknown): [symbol, undefined] => [
  Symbol(MARK + JSON.stringify([field, printOf(value)])),
  undefined,
];

/** The fields of a row that still have what its query put in the place of a column. */
export const shadowedFields = (row: object): string[] =>
  marksOf<[string, number]>(row, MARK).flatMap(([field, print]) =>
    print === printOf(fieldOf(row, field)) ? field : [],
  );

/** So many values are remembered of each field. */
const MOST_SHOWN = 100_000;

/** By a field and its table's key: the values that the app was shown there and the column could take, each with its row's key. */
const shown = new Map<string, { readonly fields: readonly string[]; readonly prints: Set<number> }>();

const printIn = (row: object, fields: readonly string[]) => printOf(fields.map((field) => fieldOf(row, field)));

/** Marks the value of a row, if one of its related fields is named like a column. */
export function noteShadow(table: Table, row: Row, value: Record<string, unknown>, field: string): void {
  const { columns, key } = table.layout;
  const kind = columns.find(({ name }) => name === field)?.type.kind;
  if (!kind) return;
  const related = value[field];
  Object.assign(value, Object.fromEntries([shadowMark(field, related)]));
  const fits = kind === "json" || kind === "array" || related === null || typeof related !== "object";
  if (!fits || related === undefined || printOf(related) === printOf(fieldOf(table.valueOf(row), field))) return;
  const fields = [field, ...key.map((at) => columns[at]!.name)];
  const { prints } = shown.get(`${fields}`) ?? shown.set(`${fields}`, { fields, prints: new Set() }).get(`${fields}`)!;
  if (prints.add(printIn(value, fields)).size > MOST_SHOWN) prints.delete(prints.values().next().value!);
}

/** Throws if an object has such a value in a field that is to be written. */
export function refuseShadowing(row: object, isWritten: (field: string) => boolean = () => true): void {
  for (const { fields, prints } of shown.values())
    if (isWritten(fields[0]!) && fieldOf(row, fields[0]!) !== undefined && prints.has(printIn(row, fields)))
      throw new TypeError(
        `${fields[0]} has a query's value, and not the column of that name: leave it out, or give that field another name`,
      );
}
