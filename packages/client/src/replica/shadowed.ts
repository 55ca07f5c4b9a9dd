/**
 * A relation or a total that is named like a column takes that column's place in a row. The row remembers this by a mark like those
 * of stored.ts, so that saving it whole does not write the query's value into the column.
 */
import { attempt } from "../attempt.ts";
import { fieldOf } from "../query/ast.ts";
import type { ColumnType } from "../query/schema.ts";
import { fingerprint } from "./retyped.ts";
import { marksOf } from "./stored.ts";

const MARK = "levada.shadowed ";

const printOf = (value: unknown) =>
  fingerprint(attempt(() => JSON.stringify([value], (_, part) => (typeof part === "bigint" ? `${part}` : part))));

export function shadowMark(field: string, value: unknown, { kind }: ColumnType): [symbol, undefined] {
  const fits = kind === "json" || kind === "array" || value === null || typeof value !== "object";
  return [Symbol(MARK + JSON.stringify([field, printOf(value), fits && value !== undefined])), undefined];
}

const standing = (row: object) =>
  marksOf<[field: string, print: number, fits: boolean]>(row, MARK).filter(
    ([field, print]) => print === printOf(fieldOf(row, field)),
  );

/** The fields of a row that still have what its query put in the place of a column. */
export const shadowedFields = (row: object): string[] => standing(row).map(([field]) => field);

/** A mutator's arguments lose their marks, so the backend would save a query's value that fits the column. */
export function refuseShadowing(row: object): void {
  const [field] = standing(row).find(([, , fits]) => fits) ?? [];
  if (field !== undefined)
    throw new TypeError(
      `${field} has a query's value, and not the column of that name: leave it out, or give that field another name`,
    );
}
