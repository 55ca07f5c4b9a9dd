/** A plan's total order, and the places in it that rows and cursors have. */
import { malformed, own, type QueryAst } from "../query/ast.ts";
import type { ColumnType } from "../query/schema.ts";
import { compare, type Sortable } from "../replica/decode.ts";
import type { Cells } from "../replica/table.ts";
import { operandValue, type ClaimValues } from "./test.ts";

export interface Sort {
  readonly name: string;
  /** A relation's column is numbered as if it followed the table's own. */
  readonly column: number;
  readonly type: ColumnType;
  readonly sign: number;
  readonly nullSign: number;
}

export function compareBy(order: readonly Sort[], a: Cells, b: Cells): number {
  for (const { column, type, sign, nullSign } of order) {
    const left = a.at(column)!;
    const right = b.at(column)!;
    const result = compare(type, left, right);
    if (result !== 0) return result * (left === null || right === null ? nullSign : sign);
  }
  return 0;
}

/** Returns a comparison of a place with a cursor, which names a leading part of the order. */
export function compareWithCursor(order: readonly Sort[], cursor: NonNullable<QueryAst["after"]>, claims: ClaimValues) {
  const { length } = Object.keys(cursor);
  const [leading, values] = [order.slice(0, length), [] as Sortable[]];
  if (leading.length < length) throw malformed();
  for (const { name, column, type } of leading) {
    const operand = own(cursor, name);
    if (operand === undefined) throw malformed();
    values[column] = operandValue(type, operand, claims);
  }
  const cells: Cells = { at: (column) => values[column] }; // an array's own `at` counts negative columns from its end
  return (place: Cells): number => compareBy(leading, place, cells);
}
