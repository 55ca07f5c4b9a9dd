/**
 * Stand-ins: the values that a pending insert shows for the defaults which Postgres has yet to compute. They are made up,
 * so a write of the row leaves them out. The row names each in a mark: a symbol, which `{...row}` copies.
 */
import { toLiteral } from "../ast.ts";

const MARK = "levada.standIn ";

const MAX_REPLACED = 10_000;

/**
 * The cells to which writes have lately given another value, oldest first. An app that writes the stand-in of such a cell
 * means that value: it has added a tag to the empty list, say, and now removes it.
 */
const replaced = new Set<string>();

/** Notes whether a cell, named by its table, row and column, has been given a value since its row was inserted. */
export function setReplaced(cell: string, is: boolean): void {
  replaced.delete(cell);
  if (is) replaced.add(cell);
  if (replaced.size > MAX_REPLACED) replaced.delete(replaced.values().next().value!);
}

const spelling = (value: unknown) =>
  JSON.stringify(toLiteral(value ?? null), (_, part) => (typeof part === "bigint" ? String(part) : part));

/** The name of the field that marks a column's value as a stand-in. */
export const standInMark = (column: string, value: unknown, cell: string) =>
  Symbol(MARK + JSON.stringify([column, spelling(value), cell]));

/** The columns in which a row still has the stand-in that it was read with. */
export function standInsOf(row: object): string[] {
  return Object.getOwnPropertySymbols(row).flatMap(({ description }) => {
    if (!description?.startsWith(MARK)) return [];
    const [column, shown, cell] = JSON.parse(description.slice(MARK.length));
    return !replaced.has(cell) && spelling((row as Record<string, unknown>)[column]) === shown ? [column] : [];
  });
}
