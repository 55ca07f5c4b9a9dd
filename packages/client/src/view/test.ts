/** Tests of a row's own columns. With negations pushed down to them, "unknown" can be treated as false. */
import { malformed, otherColumn, reference, type Operand, type Subject, type Test } from "../query/ast.ts";
import { splitCells, toText, type Bytes } from "../replica/bytes.ts";
import { compare, sortable, type Sortable } from "../replica/decode.ts";
import { checkComparison, checkSearch, checkTest, lowerCase, takesElements } from "../replica/equality.ts";
import { claimLiterals, parseLiteral } from "../replica/literal.ts";
import type { Row, Table } from "../replica/table.ts";
import type { ColumnType, Json } from "../query/schema.ts";
import { like } from "./like.ts";
import { elementsAt, scalar, scalarAt } from "./nested.ts";
import { hasWords } from "./words.ts";

export type Predicate = (row: Row) => boolean;
/** Those of a table, or those and a query's computed ones. */
type Columns = Pick<Table, "column" | "types">;
export type ClaimValues = Readonly<Record<string, Json>>;

function literalValue(type: ColumnType, literal: Json): Sortable {
  return type.kind === "json" ? scalar(literal) : sortable(type, parseLiteral(type, literal));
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

/** A text as a pattern is matched with it, and the pattern itself. */
export function likeText(test: Test, type: ColumnType, bytes: Bytes): string {
  const way = type.fold ?? (test === "ilike" ? (type.lower ?? "simple") : undefined);
  return lowerCase(way, type.lower === "bytes" ? bytes : toText(bytes));
}

/** Compares two values of one type, of which neither is NULL. */
function relation(test: Test, type: ColumnType): (a: Present, b: Present) => boolean {
  switch (test) {
    case "=":
      return (a, b) => a === b;
    case "!=":
      return (a, b) => a !== b;
    case "<":
      return (a, b) => compare(type, a, b) < 0;
    case "<=":
      return (a, b) => compare(type, a, b) <= 0;
    case ">":
      return (a, b) => compare(type, a, b) > 0;
    case ">=":
      return (a, b) => compare(type, a, b) >= 0;
    default:
      throw malformed();
  }
}

function comparison(test: Test, value: Present, type: ColumnType): (cell: Present) => boolean {
  if (test !== "like" && test !== "ilike") {
    const holds = relation(test, type);
    return (cell) => holds(cell, value);
  }
  const matches = like(likeText(test, type, value as Bytes));
  return (cell) => {
    const text = likeText(test, type, cell as Bytes);
    return matches(type.width ? text + " ".repeat(Math.max(type.width - [...text].length, 0)) : text);
  };
}

function compareColumns(table: Columns, subject: Subject, test: Test, other: string, negated: boolean): Predicate {
  const name = checkComparison(subject, test, other, (name) => table.types[table.column(name)]!);
  const columns = [name, other].map((name) => table.column(name));
  // An integer that meets a numeric becomes one.
  const type = table.types[columns.find((at) => table.types[at]!.kind !== "int") ?? columns[0]!]!;
  const [left, right] = columns.map((at) => (row: Row) => {
    const cell = row.at(at);
    return cell === null || table.types[at]!.kind === type.kind ? cell : sortable(type, String(cell));
  });
  if (test === "is" || test === "is not")
    return (row) => (left!(row) === right!(row)) === ((test === "is") !== negated);
  const holds = relation(test, type);
  return (row) => {
    const [a, b] = [left!(row), right!(row)];
    return a !== null && b !== null && holds(a, b) !== negated;
  };
}

function compileSearch(
  table: Columns,
  names: string[],
  operand: Operand,
  negated: boolean,
  claims: ClaimValues,
): Predicate {
  const type = checkSearch(names, (name) => table.types[table.column(name)]!);
  const [columns, text] = [names.map((name) => table.column(name)), operandValue(type, operand, claims)];
  if (text === null) return () => false;
  const matches = hasWords(toText(text as string));
  return ({ bytes }) => {
    const cells = splitCells(bytes); // as they are spelled, since the row's own cells have citext in lower case
    return matches(toText(columns.map((column) => cells[column]).join(" "))) !== negated;
  };
}

export function compileTest(
  table: Columns,
  [subject, test, operand]: readonly [Subject, Test, Operand],
  negated: boolean,
  claims: ClaimValues,
): Predicate {
  const [name, ...path] = [subject].flat();
  const other = otherColumn(operand);
  if (other !== undefined) return compareColumns(table, subject, test, other, negated);
  if (test === "search") return compileSearch(table, [subject].flat(), operand, negated, claims);
  const column = table.column(name!);
  const columnType = table.types[column]!;
  const type = checkTest(subject, columnType, test, operand);
  const read = (row: Row) => (name === subject ? row.at(column) : scalarAt(row.at(column), path));
  const whenKnown = (holds: (cell: Present) => boolean | undefined): Predicate => {
    return (row) => {
      const cell = read(row);
      return cell !== null && holds(cell) === !negated;
    };
  };
  if (takesElements(test)) {
    const values = listValues(type, operand, claims);
    return (row) => {
      const elements = elementsAt(columnType, row.at(column), path);
      const has = (value: Sortable) => value !== null && elements!.includes(value);
      return elements !== null && (test === "contains" ? values.every(has) : values.some(has)) !== negated;
    };
  }
  if (test === "in") {
    const values = new Set(listValues(type, operand, claims));
    if (values.size === 0) return () => negated;
    return negated && values.has(null) ? () => false : whenKnown((cell) => values.has(cell));
  }
  const value = operandValue(type, operand, claims);
  if (test === "is" || test === "is not") return (row) => (read(row) === value) === ((test === "is") !== negated);
  if (value === null) return () => false;
  if (name === subject || test === "=" || test === "!=") return whenKnown(comparison(test, value, columnType));
  // In a jsonb value, a range or a pattern is unknown unless both sides are numbers, or both are strings.
  const tagged = type.kind === "text" ? `s${value}` : (value as string);
  const holds = comparison(test, tagged.slice(1), columnType);
  return whenKnown((cell) => {
    const [tag, rest] = [(cell as string)[0], (cell as string).slice(1)];
    return tag === tagged[0] && tag !== "b" ? holds(rest) : undefined;
  });
}
