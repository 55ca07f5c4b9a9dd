/**
 * An app reads a column by the type that it has in the replica, which a migration can make differ from the app's own.
 * A string cannot remember where it came from, so this notes the values that the app has read of such a column.
 */
import { toLiteral } from "../query/ast.ts";
import type { ColumnType } from "../query/schema.ts";
import { fromText, hash } from "./bytes.ts";
import { marksOf } from "./stored.ts";

/** Names a type in a write. */
export const labelOf = ({ name, elem }: ColumnType): string => (elem ? `${elem.name}[]` : name);

/** Is short, and equal for a value and its copies. */
export function fingerprint(value: unknown): number {
  try {
    const bytes = fromText(JSON.stringify(toLiteral(value)));
    return bytes.length * 2 ** 32 + hash(0, bytes);
  } catch {
    return 0; // it is no JSON, or is nested too deeply
  }
}

/** A set for the fingerprints of the values that are read, if the app has another type for the column. */
export function readValues(held: ColumnType, declared: ColumnType | undefined): Set<number> | undefined {
  return declared && labelOf(declared) !== labelOf(held) ? new Set() : undefined;
}

const MARK = "levada.type ";

/** A field by which a row remembers that itself, also in a copy by `{...row}` and in a snapshot. It is like those of stored.ts. */
export function typeMark(column: string, value: unknown, type: ColumnType): [symbol, undefined] {
  return [Symbol(MARK + JSON.stringify([column, fingerprint(value), type])), undefined];
}

/** The type by which a row's value was read, if the row says so and still has that value. */
export function markedType(row: object, column: string, value: unknown): ColumnType | undefined {
  return marksOf<[string, number, ColumnType]>(row, MARK).find(
    ([name, print]) => name === column && print === fingerprint(value),
  )?.[2];
}

/** By pending row, the columns that show the app's own values though those cannot be converted. Reading one does not retype it. */
export const unconverted = new WeakMap<object, readonly number[]>();
