/** The values of computed columns, which docs/expressions.md gives as SQL. None can fail on a row. */
import type { ComputedAst } from "../query/ast.ts";
import { computing } from "../query/expression.ts";
import {
  checkComputedName,
  checkFormula,
  checkZone,
  MAX_DIGITS,
  textType,
  type Part,
  type Unit,
} from "../query/formula.ts";
import { fromText, type Bytes } from "../replica/bytes.ts";
import { readInt } from "../replica/decode.ts";
import { intBytes, plainDecimal } from "../replica/literal.ts";
import type { Row, Table } from "../replica/table.ts";
import { add, divide, multiply, round, subtract, trimScale } from "./decimal.ts";
import { partAt } from "./nested.ts";
import type { Computed } from "./extensions.ts";
import { extensions, type Plan } from "./plan.ts";
import { operandValue, type ClaimValues } from "./test.ts";
import { DAY, dateAt, momentOf, offsetsBy, ownOffsets, sentRules, type Offsets } from "./zone.ts";

export function enableComputed(): void {
  extensions.computed = compileComputed;
  computing.typeOf = (computed, typeOf) => checkFormula(computed, typeOf).type;
}

/** The years 1 and 10000 start on these days. Postgres can fail to find a bucket near the ends of its own range. */
const [FIRST_DAY, END_DAY] = [-730_119, 2_921_940];
const INFINITIES = [intBytes(2n ** 63n - 1n), intBytes(-(2n ** 63n))];

function firstDay(unit: Unit, day: number): number {
  const aMonday = 2;
  if (unit === "day") return day;
  if (unit === "week") return aMonday + 7 * Math.floor((day - aMonday) / 7);
  const date = dateAt(day * DAY);
  const month = date.getUTCMonth();
  date.setUTCMonth(month - (month % { month: 1, quarter: 3, year: 12 }[unit]), 1);
  return momentOf(date) / DAY;
}

function bucket({ unit, arg: { type } }: Part & { op: "bucket" }, bytes: Bytes, zone: Offsets | null): Bytes | null {
  const inZone = type.name === "timestamptz";
  if (inZone && !zone) return null;
  if (INFINITIES.includes(bytes)) return bytes;
  const given = BigInt(readInt(bytes));
  const at = Number(type.kind === "date" ? given * BigInt(DAY) : (given - (given < 0 ? 999_999n : 0n)) / 1_000_000n);
  if (at < FIRST_DAY * DAY || at >= END_DAY * DAY) return null;
  return intBytes(BigInt(firstDay(unit, Math.floor((at + (inZone ? zone!(at) : 0)) / DAY))))!;
}

function inJson({ type, path }: Part & { op: "json" }, json: Bytes): Bytes | null {
  const part = partAt(json, path);
  if (type.kind === "bool") return typeof part === "boolean" ? String.fromCharCode(Number(part)) : null;
  if (typeof part !== "string" || part[0] !== (type.kind === "text" ? "s" : "n")) return null;
  if (type.kind === "text") return fromText(part.slice(1));
  const digits = plainDecimal(part.slice(1));
  return digits === undefined ? null : trimScale(digits);
}

type Evaluate = (row: Row) => Bytes | null;

const operators = { "+": add, "-": subtract, "*": multiply, "/": divide };

function evaluator(root: Part, table: Table, zone: Offsets | null): Evaluate {
  const then = (value: Evaluate, f: (bytes: Bytes, row: Row) => Bytes | null): Evaluate => {
    return (row) => {
      const bytes = value(row);
      return bytes === null ? null : f(bytes, row);
    };
  };
  /** Gives an integer as a numeric. */
  const numberOf = (part: Part): Evaluate => {
    if (part.type.kind === "int") return then(cellOf(part), (bytes) => String(readInt(bytes)));
    const isRead = part.op === "col" || part.op === "json";
    return isRead ? then(cellOf(part), (digits) => (digits.length > MAX_DIGITS ? null : digits)) : cellOf(part);
  };
  const cellOf = (part: Part): Evaluate => {
    switch (part.op) {
      case "col": {
        const column = table.column(part.name);
        return (row) => row.bytesAt(column);
      }
      case "constant":
        return () => part.bytes;
      case "coalesce":
        return part.args
          .map(part.type.kind === "numeric" ? numberOf : cellOf)
          .reduce((a, b) => (row) => a(row) ?? b(row));
      case "round":
        return then(numberOf(part.arg), (number) => round(number, part.decimals));
      case "bucket":
        return then(cellOf(part.arg), (bytes) => bucket(part, bytes, zone));
      case "json":
        return then(cellOf(part.arg), (bytes) => inJson(part, bytes));
      default: {
        const [[left, right], operate] = [part.args.map(numberOf), operators[part.op]];
        return then(left!, (a, row) => {
          const b = right!(row);
          return b === null ? null : operate(a, b);
        });
      }
    }
  };
  return root.type.kind === "numeric" ? then(numberOf(root), trimScale) : cellOf(root);
}

function compileComputed(
  { replica, table, ast }: Plan,
  name: string,
  computed: ComputedAst,
  claims: ClaimValues,
): Computed {
  // It takes the place of a column that the app does not know, such as one that a later release has added.
  const isTaken = (names: object | undefined) => Object.hasOwn(names ?? {}, name);
  const isKey = table.layout.key.some((at) => table.layout.columns[at]!.name === name);
  checkComputedName(name, isKey || isTaken(replica.schema[ast.from]?.columns) || isTaken(ast.related));
  const { root, from, type } = checkFormula(computed, (column) => table.types[table.column(column)]!);
  const given = operandValue(textType, computed.zone ?? null, claims) as string | null;
  const zone = given === null ? null : checkZone(given);
  const rules = zone && sentRules(replica, zone);
  const column = table.computedColumn(JSON.stringify([computed.expr, zone, rules]), () => ({
    ...type,
    from: from.map((name) => table.column(name)),
    evaluate: evaluator(root, table, zone === null ? null : rules ? offsetsBy(rules) : ownOffsets(zone)),
  }));
  return { column, isGuess: rules === undefined, isStale: () => rules !== (zone && sentRules(replica, zone)) };
}
