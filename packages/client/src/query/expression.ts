/** What a test can have in the place of a value. */
import { otherColumn, toLiteral, type Operand } from "./ast.ts";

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

/** Names another column of the same row, in the place of a value: `where("paid", "<", col("total"))`. */
export function col<Name extends string>(name: Name): Expression<Name> {
  return new Expression({ expr: ["col", name] });
}
