/**
 * Expressions for `compute`: exact arithmetic, days and months, parts of JSON, and `coalesce`. They are a separate import so
 * that an app without any does not load their code. docs/expressions.md gives the SQL of each.
 *
 *     q.line.compute("amount", times(col("quantity"), col("price"))).orderBy("amount", "desc")
 *     sum(q.invoice.compute("month", month(col("issued_at"), claim("zone"))), "total", { by: ["month"] })
 */
import { toLiteral, type ComputedAst, type Operand } from "./query/ast.ts";
import { Expression, Formula } from "./query/expression.ts";
import type { Param } from "./query/param.ts";
import type { Claim } from "./query/query.ts";
import type { Json } from "./query/schema.ts";
import { enableComputed } from "./view/computed.ts";

export type { Formula };

/** A column, from `col`, or the result of another function. */
export type Term = Expression | Formula;

/** A value that is part of the query's text. It cannot be a param or a claim. */
export type Constant = string | number | bigint | boolean | Date;

/** The name of a time zone, such as `"Europe/Paris"`. */
export type Zone = string | Claim | Param<string>;

type Numeric = Term | string | number | bigint;
type Arithmetic<Args> = Formula<Args, { kind: "int" | "numeric" }, { kind: "numeric"; name: "numeric" }>;
type Bucket<Arg> = Formula<Arg, { kind: "date" | "timestamp" }, { kind: "date"; name: "date" }>;
type InJson<Arg, Type> = Formula<Arg, { name: "jsonb" }, Type>;

function astOf(arg: unknown): Partial<ComputedAst> {
  if (arg instanceof Formula) return Formula.astOf(arg);
  if (arg instanceof Expression) return Expression.operand(arg) as Partial<ComputedAst>;
  // A list or an object from a user's JSON must not become an expression.
  if (!(arg instanceof Date) && !/^(string|number|bigint|boolean)$/.test(typeof arg))
    throw new TypeError("an expression takes col(), other expressions and constants, and no null, param or claim");
  return { expr: typeof arg === "number" ? String(arg) : toLiteral(arg) };
}

function call(name: string, args: readonly unknown[], words: readonly Json[] = [], ownZone?: Zone) {
  enableComputed();
  if (words.some((word) => typeof word === "object") || Array.isArray(ownZone))
    throw new TypeError("a list or an object cannot be a key, a number of decimals or a time zone");
  const parts = args.map(astOf);
  const given: (Operand | undefined)[] = [
    ownZone === undefined ? ownZone : toLiteral(ownZone),
    ...parts.map((p) => p.zone),
  ];
  const [zone, ...others] = given.filter((zone) => zone !== undefined);
  if (others.some((other) => JSON.stringify(other) !== JSON.stringify(zone)))
    throw new TypeError("an expression can have only one time zone");
  return new Formula({ expr: [name, ...parts.map((part) => part.expr!), ...words], zone }) as never;
}

/** `a + b`, exactly. Like all arithmetic here, it takes integers and numerics, and gives a `numeric`. */
export function plus<A extends Numeric, B extends Numeric>(a: A, b: B): Arithmetic<A | B> {
  return call("+", [a, b]);
}

/** `a - b`, exactly. */
export function minus<A extends Numeric, B extends Numeric>(a: A, b: B): Arithmetic<A | B> {
  return call("-", [a, b]);
}

/** `a * b`, exactly. */
export function times<A extends Numeric, B extends Numeric>(a: A, b: B): Arithmetic<A | B> {
  return call("*", [a, b]);
}

/** `a / b` as Postgres divides numerics, to at least 16 digits. It is null if `b` is 0. */
export function divide<A extends Numeric, B extends Numeric>(a: A, b: B): Arithmetic<A | B> {
  return call("/", [a, b]);
}

/** Rounds to so many decimals. A half goes away from zero. */
export function round<A extends Term>(a: A, decimals = 0): Arithmetic<A> {
  return call("round", [a], [decimals]);
}

/** The first of its arguments that is not null. It has the type of the first, which the others must fit. */
export function coalesce<A extends Term, Rest extends readonly [Term | Constant, ...(Term | Constant)[]]>(
  first: A,
  ...rest: Rest
): Formula<A | Rest[number], unknown, { like: A; filled: Rest extends [...unknown[], Constant] ? true : false }> {
  return call("coalesce", [first, ...rest]);
}

/** The date of a time. A `timestamptz` needs a zone, and a `date` or a `timestamp` takes none. */
export function day<A extends Term>(time: A, zone?: Zone): Bucket<A> {
  return call("day", [time], [], zone);
}

/** Like `day`, but it gives the Monday of that week. */
export function week<A extends Term>(time: A, zone?: Zone): Bucket<A> {
  return call("week", [time], [], zone);
}

/** Like `day`, but it gives the first day of that month. */
export function month<A extends Term>(time: A, zone?: Zone): Bucket<A> {
  return call("month", [time], [], zone);
}

/** Like `day`, but it gives the first day of that quarter. */
export function quarter<A extends Term>(time: A, zone?: Zone): Bucket<A> {
  return call("quarter", [time], [], zone);
}

/** Like `day`, but it gives the first day of that year. */
export function year<A extends Term>(time: A, zone?: Zone): Bucket<A> {
  return call("year", [time], [], zone);
}

/** The number that some keys lead to in a `jsonb` column, as a `numeric`. It is null if there is anything else, or nothing. */
export function jsonNumber<A extends Term>(
  json: A,
  ...keys: string[]
): InJson<A, { kind: "numeric"; name: "numeric" }> {
  return call("number", [json], keys);
}

/** Like `jsonNumber`, for a string. It sorts by its bytes. */
export function jsonText<A extends Term>(json: A, ...keys: string[]): InJson<A, { kind: "text"; name: "text" }> {
  return call("text", [json], keys);
}

/** Like `jsonNumber`, for `true` or `false`. */
export function jsonBoolean<A extends Term>(json: A, ...keys: string[]): InJson<A, { kind: "bool"; name: "bool" }> {
  return call("boolean", [json], keys);
}
