/** The types of what a column, a part of JSON or a total may be compared with. */
import type { Test } from "./ast.ts";
import type { Param } from "./param.ts";
import type { Input } from "./schema.ts";

/** A claim of the user's token, in the place of a value. A dot in its name leads into an object. */
export interface Claim {
  readonly auth: string;
}

/** The columns that can only be tested for NULL, and those that have equality but no order. */
type Incomparable = { kind: "json" | "array" } | { kind: "other"; name: string; compares?: undefined };
export type Unordered = Incomparable | { compares: "equality" };

type Untestable<Op> = (Op extends "<" | "<=" | ">" | ">=" ? Unordered : Incomparable) | { collation: string };

type Scalar = string | number | boolean;

/** What a part of a jsonb value may be compared with. */
export type PartOperands<Op extends Test> =
  | Claim
  | (Op extends "in" | "contains" | "overlaps"
      ? readonly Scalar[]
      : Op extends "is" | "is not"
        ? Scalar | null
        : Op extends "=" | "!="
          ? Scalar
          : Op extends "like" | "ilike"
            ? string
            : string | number);

type Elements<C> = C extends { elem: infer Element }
  ? ValueOperands<Element, "in">
  : C extends { name: "jsonb" }
    ? PartOperands<"in">
    : never;

export type Operands<C, Op extends Test> = Op extends "contains" | "overlaps" ? Elements<C> : ValueOperands<C, Op>;

type ValueOperands<C, Op extends Test> =
  C extends Untestable<Op>
    ? Op extends "is" | "is not"
      ? null
      : never
    : Op extends "is" | "is not"
      ? Input<C> | null | Claim
      : Op extends "in"
        ? readonly NonNullable<Input<C>>[] | Claim
        : Op extends "like" | "ilike"
          ? C extends { kind: "text" }
            ? string | Claim
            : never
          : NonNullable<Input<C>> | Claim;

/** What a column may be compared with: a value, a claim, or in a declaration a param. */
export type Compared<C, Op extends Test> = Operands<C, Op> | Param<Operands<C, Op>>;

/** Two columns can be compared if this is the same for both. */
type ComparedAs<C> = C extends { kind: "int" | "numeric" }
  ? "exact"
  : C extends { kind: "timestamp" | "enum" | "other"; name: infer Name }
    ? Name
    : C[keyof C & "kind"];

/** The tests that can compare a column of some type with another. */
export type ColumnTest<C> =
  C extends Untestable<"=">
    ? never
    : "=" | "!=" | "is" | "is not" | (C extends Unordered ? never : "<" | "<=" | ">" | ">=");

/** The columns that one of some type can be compared with. */
export type Peers<Columns, C> = {
  [D in keyof Columns]: ComparedAs<Columns[D]> extends ComparedAs<C> ? D : never;
}[keyof Columns] &
  string;

/** What a total whose values are `V` can be compared with. Any exact number will do for a sum or an average. */
export type TotalValue<V> = unknown extends V
  ? number | bigint | string | boolean | Date | Uint8Array
  : V extends number | bigint | string
    ? V | number | bigint
    : NonNullable<V>;

/** The tests of a total. */
export type TotalTest = "=" | "!=" | "<" | "<=" | ">" | ">=" | "in" | "is" | "is not";

type TotalOperands<V, Op> = Op extends "in"
  ? readonly TotalValue<V>[]
  : TotalValue<V> | (Op extends "is" | "is not" ? null : never);

/** What a test of a total takes: a value, a claim, or in a declaration a param. */
export type TotalOperand<V, Op extends TotalTest> = TotalOperands<V, Op> | Claim | Param<TotalOperands<V, Op>>;
