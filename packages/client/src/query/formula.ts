/** Checks the expression of a computed column, and finds its types. internal/query/expr has the same for nodes. */
import { fromText, type Bytes } from "../replica/bytes.ts";
import { parseLiteral } from "../replica/literal.ts";
import type { ComputedAst } from "./ast.ts";
import type { ColumnType, Json } from "./schema.ts";

const MAX_PARTS = 32;
/** A number of a row that is longer counts as NULL. */
export const MAX_DIGITS = 100;
const MAX_CONSTANT_BYTES = 256;
const MAX_DECIMALS = 30;

export type Unit = "day" | "week" | "month" | "quarter" | "year";

/** A column, a constant, or a function with its arguments. */
export type Part = { readonly type: ColumnType } & (
  | { readonly op: "col"; readonly name: string }
  | { readonly op: "constant"; readonly literal: Json; readonly bytes: Bytes }
  | { readonly op: "+" | "-" | "*" | "/" | "coalesce"; readonly args: readonly Part[] }
  | { readonly op: "round"; readonly arg: Part; readonly decimals: number }
  | { readonly op: "bucket"; readonly arg: Part; readonly unit: Unit }
  | { readonly op: "json"; readonly arg: Part; readonly path: readonly string[] }
);

const numeric: ColumnType = { kind: "numeric", name: "numeric" };
export const textType: ColumnType = { kind: "text", name: "text" };
const jsonTypes: Record<string, ColumnType> = {
  number: numeric,
  text: textType,
  boolean: { kind: "bool", name: "bool" },
};

const isExact = ({ kind }: ColumnType) => kind === "int" || kind === "numeric";
const width = ({ name }: ColumnType) => Number(name.at(-1));
const isPlainText = (type: ColumnType) =>
  type.kind === "text" && !type.fold && type.name !== "bpchar" && !type.collation;

/** Whether `coalesce` can have a value of one type in the place of the other. */
function fits(type: ColumnType, first: ColumnType): boolean {
  if (type.kind === "int") return first.kind === "numeric" || (first.kind === "int" && width(type) <= width(first));
  if (type.kind !== "text") return type.name === first.name && !/json|array|other/.test(type.kind);
  return isPlainText(type) && isPlainText(first) && !type.collated === !first.collated && type.lower === first.lower;
}

function constant(literal: Json, type: ColumnType | undefined): Part {
  if (!type || typeof literal === "object")
    throw new TypeError(`${JSON.stringify(literal)} cannot be here in an expression`);
  const bytes = parseLiteral(type, literal)!;
  const most = type.kind === "int" ? width(type) : type.kind === "numeric" ? MAX_DIGITS : Infinity;
  if (bytes.length > most || fromText(JSON.stringify(literal)).length > MAX_CONSTANT_BYTES)
    throw new TypeError(`a constant of the type ${type.name} is too large`);
  return { op: "constant", type, literal, bytes };
}

/** Throws if a node would refuse the expression. Returns it, with the columns that it reads. */
export function checkFormula({ expr, zone }: ComputedAst, typeOf: (column: string) => ColumnType) {
  const from = new Set<string>();
  let [parts, needsZone] = [0, false];

  /** `as` is the type that a constant would have here. */
  function check(tree: Json, as?: ColumnType): Part {
    if (++parts > MAX_PARTS)
      throw new TypeError(`an expression has over ${MAX_PARTS} functions, columns and constants`);
    if (!Array.isArray(tree)) return constant(tree, as);
    const [op, first, ...rest] = tree as [string, Json, ...Json[]];
    const argument = (tree: Json, suits: (type: ColumnType) => boolean, as?: ColumnType) => {
      const arg = check(tree, as);
      if (!suits(arg.type))
        throw new TypeError(`${op} does not take ${JSON.stringify(tree)}, of the type ${arg.type.name}`);
      return arg;
    };
    if (op === "col" && typeof first === "string" && rest.length === 0) {
      from.add(first);
      return { op, name: first, type: typeOf(first) };
    }
    if ((op === "+" || op === "-" || op === "*" || op === "/") && rest.length === 1)
      return { op, type: numeric, args: [first, ...rest].map((tree) => argument(tree, isExact, numeric)) };
    const decimals = rest[0] as number;
    if (op === "round" && rest.length === 1 && Number.isInteger(decimals) && decimals >= 0 && decimals <= MAX_DECIMALS)
      return { op, type: numeric, arg: argument(first, isExact, numeric), decimals };
    if (op === "coalesce" && rest.length > 0) {
      const { type, ...arg } = argument(first, (type) => fits(type, type));
      const others = rest.map((tree) => argument(tree, (other) => fits(other, type), type));
      return { op, type, args: [{ ...arg, type }, ...others] };
    }
    if (/^(day|week|month|quarter|year)$/.test(op) && rest.length === 0) {
      const arg = argument(first, ({ kind }) => kind === "date" || kind === "timestamp");
      needsZone ||= arg.type.name === "timestamptz";
      return { op: "bucket", type: { kind: "date", name: "date" }, arg, unit: op as Unit };
    }
    if (Object.hasOwn(jsonTypes, op) && rest.every((key) => typeof key === "string")) {
      const arg = argument(first, ({ name }) => name === "jsonb");
      return {
        op: "json",
        type: op === "text" ? { ...textType, lower: arg.type.lower } : jsonTypes[op]!,
        arg,
        path: rest,
      };
    }
    throw new TypeError(`there is no function ${op} with those arguments`);
  }

  const root = check(expr);
  if (root.op === "col" || from.size === 0) throw new TypeError("an expression needs a function and a column");
  if (needsZone !== (zone !== undefined))
    throw new TypeError(
      "the day, week, month, quarter or year of a timestamptz needs a time zone, and nothing else takes one",
    );
  return { root, from: [...from], type: { ...root.type, computed: true } satisfies ColumnType };
}

/** Throws unless a computed column may have the name, beside a table's own and a query's relations. */
export function checkComputedName(name: string, isTaken: boolean): void {
  if (isTaken || !name || name.includes(".")) throw new TypeError(`a computed column cannot be called "${name}" here`);
}

/** Postgres takes "CET" for a fixed offset, and "UTC+3" for one to the west. Neither is what people mean. */
export function checkZone(name: string): string {
  if (!/^(UTC|GMT|Etc\/GMT[+-]?\d\d?|[a-z]{1,16}(\/[a-z_-]{1,32}){1,2})$/i.test(name))
    throw new TypeError(`"${name.slice(0, 60)}" is not the name of a time zone, such as "Europe/Paris" or "UTC"`);
  return name;
}
