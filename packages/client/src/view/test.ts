/** Tests of a row's own columns. With negations pushed down to them, "unknown" can be treated as false. */
import { reference, type Operand, type Test } from "../ast.ts";
import { toText } from "../replica/bytes.ts";
import { compare, sortable, type Sortable } from "../replica/decode.ts";
import { checkUse, foldCase } from "../replica/equality.ts";
import { claimLiterals, parseLiteral } from "../replica/literal.ts";
import type { Row, Table } from "../replica/table.ts";
import type { ColumnType, Json } from "../schema.ts";
import { like } from "./like.ts";

export type Predicate = (row: Row) => boolean;
export type ClaimValues = Readonly<Record<string, Json>>;

export function columnFor(table: Table, name: string, use: Test | "order"): number {
  const column = table.column(name);
  checkUse(name, table.types[column]!, use);
  return column;
}

function literalValue(type: ColumnType, literal: Json): Sortable {
  const bytes = parseLiteral(type, literal);
  return bytes === null ? null : sortable(type, bytes);
}

export function operandValue(type: ColumnType, operand: Operand, claims: ClaimValues): Sortable {
  const claim = reference(operand, "auth");
  return literalValue(type, claim === undefined ? operand : claimLiterals(type, claims, claim, false)[0]!);
}

function listValues(type: ColumnType, operand: Operand, claims: ClaimValues): Sortable[] {
  const claim = reference(operand, "auth");
  if (claim === undefined) return [operand].flat().map((value) => operandValue(type, value, claims));
  return claimLiterals(type, claims, claim, true).map((value) => literalValue(type, value));
}

type Present = NonNullable<Sortable>;

function comparison(test: Test, value: Present, type: ColumnType): (cell: Present) => boolean {
  switch (test) {
    case "=":
      return (cell) => cell === value;
    case "!=":
      return (cell) => cell !== value;
    case "<":
      return (cell) => compare(type, cell, value) < 0;
    case "<=":
      return (cell) => compare(type, cell, value) <= 0;
    case ">":
      return (cell) => compare(type, cell, value) > 0;
    case ">=":
      return (cell) => compare(type, cell, value) >= 0;
    case "like":
    case "ilike": {
      const matches = like(foldCase(type, toText(value as string)), test === "ilike");
      return (cell) => {
        const text = toText(cell as string);
        return matches(type.width ? text + " ".repeat(Math.max(type.width - [...text].length, 0)) : text);
      };
    }
    default:
      throw new TypeError(`there is no test ${test}`);
  }
}

export function compileTest(
  table: Table,
  [name, test, operand]: readonly [string, Test, Operand],
  negated: boolean,
  claims: ClaimValues,
): Predicate {
  const is = test === "is" || test === "is not";
  const column = is && operand === null ? table.column(name) : columnFor(table, name, test);
  // A pattern keeps its trailing spaces, whatever the column does.
  const type: ColumnType = test.endsWith("like") ? { kind: "text", name: "text" } : table.types[column]!;
  const whenKnown = (holds: (cell: Present) => boolean): Predicate => {
    return ({ cells }) => cells[column] !== null && holds(cells[column]!) !== negated;
  };
  if (test === "in") {
    const values = new Set(listValues(type, operand, claims));
    if (values.size === 0) return () => negated;
    return negated && values.has(null) ? () => false : whenKnown((cell) => values.has(cell));
  }
  const value = operandValue(type, operand, claims);
  if (is) return ({ cells }) => (cells[column] === value) === ((test === "is") !== negated);
  return value === null ? () => false : whenKnown(comparison(test, value, table.types[column]!));
}
