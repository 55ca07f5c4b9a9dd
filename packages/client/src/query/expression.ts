/** What a test can have in the place of a value, and what a column can be computed by. */
import { otherColumn, toLiteral, type ComputedAst, type Operand } from "./ast.ts";
import type { ColumnType } from "./schema.ts";

/** A value that comes from the row itself. `Columns` are the names that it reads. */
export class Expression<Columns extends string = string> {
  /** Only a type; it is never set. */
  declare readonly types?: { readonly columns: Columns };
  readonly #ast: Operand;

  constructor(ast: Operand) {
    this.#ast = ast;
  }

  /**
   * For the builder only: spells a test's value. It refuses one that only looks like an expression, as a user's JSON could, since
   * `where("token", "=", given)` would then be true of every row.
   */
  static operand(value: unknown): Operand {
    if (value instanceof Expression) return value.#ast;
    const literal = toLiteral(value);
    if (otherColumn(literal) !== undefined) throw new TypeError("an object is not a value; name a column with col()");
    return literal;
  }
}

/** Names a column of the row, in an expression or in the place of a value: `where("paid", "<", col("total"))`. */
export function col<Name extends string>(name: Name): Expression<Name> {
  return new Expression({ expr: ["col", name] });
}

/** A function of `@levada/client/expressions`, with its arguments. Each of `Args` must have a type that extends `Takes`. */
export class Formula<Args = unknown, Takes = unknown, Gives = unknown> {
  /** Only a type; it is never set. */
  declare readonly types?: { readonly args: Args; readonly takes: Takes; readonly gives: Gives };
  readonly #ast: ComputedAst;

  constructor(ast: ComputedAst) {
    this.#ast = ast;
  }

  /** For the builder only. It throws for anything but a `Formula`. */
  static astOf(formula: Formula): ComputedAst {
    if (!(formula instanceof Formula)) throw new TypeError("make an expression with @levada/client/expressions");
    return formula.#ast;
  }
}

/** Those of some arguments that do not fit a table's columns, or a function. */
type Misfits<Columns, Args, Takes> = Args extends Expression | Formula
  ? [ComputedType<Columns, Args>] extends [never]
    ? Args
    : ComputedType<Columns, Args> extends Takes
      ? never
      : Args
  : never;

type Plain<C> = Pick<C, keyof C & ("kind" | "name" | "labels" | "collated")> & { generated: true; computed: true };

/** The type of an expression's values, as a column of a schema. It is `never` if the expression does not fit the columns. */
export type ComputedType<Columns, F> =
  F extends Formula<infer Args, infer Takes, infer Gives>
    ? [Misfits<Columns, Args, Takes>] extends [never]
      ? Gives extends { like: infer First; filled: infer Filled }
        ? Plain<ComputedType<Columns, First>> & { nullable: Filled extends true ? false : true }
        : Plain<Gives> & { nullable: true }
      : never
    : F extends Expression<infer Name>
      ? Columns[Name & keyof Columns]
      : never;

/** What only some apps load. Making an expression sets it. */
export const computing: { typeOf?: (computed: ComputedAst, typeOf: (column: string) => ColumnType) => ColumnType } = {};
