/** The typed query builder. A query is an immutable value: build it anywhere, as often as you like. */
import {
  mapValues,
  own,
  toLiteral,
  totalOrder,
  withFields,
  type ConditionAst,
  type DeclarationAst,
  type Direction,
  type Nulls,
  type Order,
  type QueryAst,
  type Sort,
  type Subject,
  type Test,
} from "./ast.ts";
import { Expression, Formula, type ComputedType } from "./expression.ts";
import { relatedFields } from "./names.ts";
import type { Claim, ColumnTest, Compared, Operands, PartOperands, Peers } from "./operands.ts";
import type { TotalOperand, TotalTest, TotalValue, Unordered } from "./operands.ts";
import { Param } from "./param.ts";
import type { ColumnName, Flat, Input, Row, Schema, TableName, Value } from "./schema.ts";
import { sortValue } from "./sort.ts";

export type { Claim };

/** Names a claim. A dot leads into an object: `claim("app_metadata.org")`. */
export function claim(name: string): Claim {
  return { auth: name };
}

type ClaimConstant = string | number | boolean;

/** Any query whose answer is `Data`, declared or not. A mutator may read these. */
export interface AnyQuery<Data = unknown> {
  readonly ast: QueryAst;
  /** Only a type; it is never set. */
  readonly types?: { readonly answer: Data };
}

/** A query that a client may open: one from `defineQueries`, or one that ends with `local()`. */
export interface Query<Data = unknown> extends AnyQuery<Data> {
  /** Only a type; it is never set. */
  readonly declared?: true;
}

// anyQuery spares an app from declaring its queries, and has no measured gain in speed. It is off because nodes refuse an
// undeclared query by default, and the compiler should say so first. See journal/0534-declared-queries.md.
/**
 * If your nodes run with `--any-query`, tell the compiler, and clients may open any query that you build:
 *
 *     declare module "@levada/client" { interface Register { anyQuery: true } }
 */
export interface Register {}

/** The type of a query's answer. It also takes a declared query that has params. */
export type Answer<Q extends AnyQuery | ((values: never) => AnyQuery)> = Q extends
  AnyQuery<infer Data> | ((values: never) => AnyQuery<infer Data>)
  ? Data
  : never;

type Ordered<S extends Schema, T extends keyof S> = {
  [C in ColumnName<S, T>]: S[T]["columns"][C] extends Unordered ? never : C;
}[ColumnName<S, T>];

/** A jsonb column, and the keys that lead to a part of it. */
type Path<S extends Schema, T extends keyof S> = readonly [
  { [C in ColumnName<S, T>]: S[T]["columns"][C] extends { name: "jsonb" } ? C : never }[ColumnName<S, T>],
  ...string[],
];

type TextColumn<S extends Schema, T extends keyof S> = {
  [C in ColumnName<S, T>]: S[T]["columns"][C] extends { kind: "text" } ? C : never;
}[ColumnName<S, T>];

/** What a search by words looks in: one text column, or several. */
type Searched<S extends Schema, T extends keyof S> =
  TextColumn<S, T> | readonly [TextColumn<S, T>, ...TextColumn<S, T>[]];

/** The tests other than a search, which is alone in taking several columns. */
type Comparison = Exclude<Test, "search">;

/** The columns of a table's to-one relations, as `relation.column`. */
type RelatedColumn<S extends Schema, T extends keyof S> = {
  [N in RelationName<S, T>]: Relations<S, T>[N] extends { one: true; table: infer U extends keyof S }
    ? `${N}.${Ordered<S, U>}`
    : never;
}[RelationName<S, T>];

/** The fields of a query's rows that are aggregates of relations. */
type TotalName<S extends Schema, T extends keyof S, R> = {
  [F in Exclude<keyof R & string, ColumnName<S, T>>]: R[F] extends TotalValue<unknown> | null ? F : never;
}[Exclude<keyof R & string, ColumnName<S, T>>];

type Sorts<S extends Schema, T extends keyof S, R> = readonly Sort<
  Ordered<S, T> | RelatedColumn<S, T> | TotalName<S, T, R>
>[];
type Cursor<S extends Schema, T extends keyof S, R> = {
  readonly [C in Ordered<S, T>]?: Input<S[T]["columns"][C]> | Param<Input<S[T]["columns"][C]>>;
} & { readonly [C in RelatedColumn<S, T> | TotalName<S, T, R>]?: unknown };
type Relations<S extends Schema, T extends keyof S> = S[T] extends { relations: infer R } ? R : {};
type RelationName<S extends Schema, T extends keyof S> = keyof Relations<S, T> & string;

/** The query that a relation starts as. */
type Child<S extends Schema, T extends keyof S, N extends RelationName<S, T>> = Relations<S, T>[N] extends {
  table: infer U extends TableName<S>;
}
  ? QueryBuilder<S, U, Row<S, U>, Relations<S, T>[N] extends { one: true } ? true : false>
  : never;

/** Makes conditions on the rows of one table. They mean what they do in SQL, NULLs included. */
export class Conditions<S extends Schema, T extends TableName<S>> {
  readonly #schema: S;
  readonly #table: T;

  constructor(schema: S, table: T) {
    this.#schema = schema;
    this.#table = table;
  }

  /** Searches by words: `c.test(["title", "body"], "search", "quick bro")`. */
  test(columns: Searched<S, T>, test: "search", text: string | Claim | Param<string>): ConditionAst;
  /** Compares a part of a jsonb column with a value: `c.test(["meta", "size"], ">", 3)`. */
  test<Op extends Comparison>(
    path: Path<S, T>,
    test: Op,
    value: PartOperands<Op> | Param<PartOperands<Op>>,
  ): ConditionAst;
  /** Compares two columns of a row: `c.test("paid", "<", col("total"))`. */
  test<
    C extends ColumnName<S, T>,
    Op extends ColumnTest<S[T]["columns"][C]>,
    D extends Peers<S[T]["columns"], S[T]["columns"][C]>,
  >(column: C, test: Op, other: Expression<D>): ConditionAst;
  /** Compares a column with a value. Only `is` and `is not` can find NULL. */
  test<C extends ColumnName<S, T>, Op extends Comparison>(
    column: C,
    test: Op,
    value: Compared<S[T]["columns"][C], Op>,
  ): ConditionAst;
  test(subject: Subject, test: Test, value: unknown): ConditionAst {
    return [subject, test, Expression.operand(value)];
  }

  /**
   * Compares a claim with a constant, as in `c.claim("role", "=", "admin")`, or with `contains` looks for a constant in
   * a claim that is a list. Only a rule may do this.
   */
  claim(name: string, test: "in", values: readonly string[] | readonly number[]): ConditionAst;
  claim(
    name: string,
    test: Exclude<Comparison, "in" | "is" | "is not" | "overlaps">,
    value: ClaimConstant,
  ): ConditionAst;
  claim(name: string, test: string, value: unknown): ConditionAst {
    return [claim(name), test, value] as never; // no client evaluates a rule, so the type leaves this form out
  }

  /** Holds if all the parts do. */
  and(...parts: ConditionAst[]): ConditionAst {
    return { and: parts };
  }

  /** Holds if any of the parts does. */
  or(...parts: ConditionAst[]): ConditionAst {
    return { or: parts };
  }

  /** Holds if the part is false. As in SQL, a test of NULL is neither true nor false. */
  not(part: ConditionAst): ConditionAst {
    return { not: part };
  }

  /** Holds if the relation has a row, or one that passes `narrow`. */
  exists<N extends RelationName<S, T>>(relation: N, narrow?: (rows: Child<S, T, N>) => AnyQuery): ConditionAst {
    return { exists: follow(this.#schema, this.#table, relation, narrow, false) };
  }
}

function follow(
  schema: Schema,
  table: string,
  name: string,
  narrow: ((rows: never) => AnyQuery) | undefined,
  shown: boolean,
) {
  const relation = own(schema[table]?.relations, name);
  if (!relation) throw new TypeError(`${table} has no relation called ${name}`);
  const { via } = relation;
  const ast = { from: relation.table, ...(via && { via: { from: via.table, on: via.on } }), on: relation.on };
  const child = new QueryBuilder(schema, shown && relation.one ? { ...ast, one: true } : ast);
  return (narrow ? narrow(child as never) : child).ast;
}

/** A schema with a further table: `T` with one more column. Relations still lead to `T` itself. */
type Widened<S extends Schema, T extends TableName<S>, Name extends string, Type> = S & {
  readonly [U in `${T}+${Name}`]: Omit<S[T], "columns"> & {
    readonly key: S[T]["key"];
    readonly columns: S[T]["columns"] & { readonly [N in Name]: Type };
  };
};

/** A query on table `T` whose rows are `R`. Each method returns a new query. */
export class QueryBuilder<
  S extends Schema,
  T extends TableName<S>,
  R = Row<S, T>,
  One extends boolean = false,
> implements AnyQuery<One extends true ? R | undefined : readonly R[]> {
  readonly #schema: S;
  readonly ast: DeclarationAst;
  /** Only a type, which keeps an undeclared query from being a `Query`. */
  declare readonly declared?: Register extends { anyQuery: true }
    ? true
    : "declare it with defineQueries, or end it with .local()";
  declare readonly types?: { readonly answer: One extends true ? R | undefined : readonly R[] };

  constructor(schema: S, ast: DeclarationAst) {
    this.#schema = schema;
    this.ast = ast;
  }

  /**
   * Gives each row a further column, by an expression from `@levada/client/expressions`. The rest of the query can test it, order
   * by it, group by it or aggregate it: `compute("amount", times(col("quantity"), col("price"))).orderBy("amount")`.
   */
  compute<Name extends string, F extends Formula>(
    name: Name,
    expression: F & ([ComputedType<S[T]["columns"], F>] extends [never] ? "it does not fit the columns" : unknown),
  ): QueryBuilder<
    Widened<S, T, Name, ComputedType<S[T]["columns"], F>>,
    `${T}+${Name}`,
    Flat<R & { readonly [N in Name]?: Value<ComputedType<S[T]["columns"], F>> }>,
    One
  > {
    this.#noteField(name);
    return this.#with({ computed: withFields(this.ast.computed, [[name, Formula.astOf(expression)]]) }) as never;
  }

  /** Keeps the rows that pass a test, or any condition. Several calls must all hold. */
  where<C extends ColumnName<S, T>, Op extends Comparison>(
    column: C,
    test: Op,
    value: Compared<S[T]["columns"][C], Op>,
  ): this;
  /** Compares two columns of a row: `where("paid", "<", col("total"))`. */
  where<
    C extends ColumnName<S, T>,
    Op extends ColumnTest<S[T]["columns"][C]>,
    D extends Peers<S[T]["columns"], S[T]["columns"][C]>,
  >(column: C, test: Op, other: Expression<D>): this;
  where<Op extends Comparison>(path: Path<S, T>, test: Op, value: PartOperands<Op> | Param<PartOperands<Op>>): this;
  /** Keeps the rows that have all the words of a text, in any case and with any accents. The last may be a prefix. */
  where(columns: Searched<S, T>, test: "search", text: string | Claim | Param<string>): this;
  where(condition: (c: Conditions<S, T>) => ConditionAst): this;
  where(first: Subject | ((c: Conditions<S, T>) => ConditionAst), test?: Test, value?: unknown): this {
    const next: ConditionAst =
      typeof first !== "function"
        ? [first, test!, Expression.operand(value)]
        : first(new Conditions(this.#schema, this.ast.from as T));
    const had = this.ast.where;
    if (had === undefined) return this.#with({ where: next });
    return this.#with({ where: { and: [...(typeof had === "object" && "and" in had ? had.and : [had]), next] } });
  }

  /** In a declaration: a filter that applies only if the caller gives the param, so that it is not `undefined`. */
  whereGiven<C extends ColumnName<S, T>, Op extends Comparison>(
    column: C,
    test: Op,
    value: Param<Operands<S[T]["columns"][C], Op>, true>,
  ): this;
  whereGiven<Op extends Comparison>(path: Path<S, T>, test: Op, value: Param<PartOperands<Op>, true>): this;
  whereGiven(columns: Searched<S, T>, test: "search", text: Param<string, true>): this;
  whereGiven<V>(param: Param<V, true>, condition: (c: Conditions<S, T>, given: Param<V>) => ConditionAst): this;
  whereGiven(first: Subject | Param<unknown, true>, second: unknown, third?: Param<unknown, true>): this {
    const param = first instanceof Param ? first : third!;
    const condition = (c: Conditions<S, T>): ConditionAst =>
      first instanceof Param
        ? (second as (c: Conditions<S, T>, given: unknown) => ConditionAst)(c, param)
        : [first, second as Test, Expression.operand(param)];
    const { call } = Param.stateOf(param);
    if (call) return call.value === undefined ? this : this.where(condition);
    return this.where((c) => ({ optional: condition(c) }) as never); // only a declaration has such a condition
  }

  /** Keeps the rows whose aggregate of a relation passes a test: `having("billed", ">", 1000)`. Several calls must all hold. */
  having<F extends TotalName<S, T, R>, Op extends TotalTest>(
    field: F,
    test: Op,
    value: TotalOperand<R[F & keyof R], Op>,
  ): this {
    const [next, had] = [[this.#totalName(field), test, Expression.operand(value)] as const, this.ast.having];
    return this.#with({ having: had === undefined ? next : { and: [had, next] } });
  }

  /** Keeps the rows whose relation has a row, or one that passes `narrow`. */
  whereExists<N extends RelationName<S, T>>(relation: N, narrow?: (rows: Child<S, T, N>) => AnyQuery): this {
    return this.where((c) => c.exists(relation, narrow));
  }

  /**
   * Adds a column to the order. The primary key breaks ties, and by default NULL is the largest value. `"customer.name"` is a
   * column of a to-one relation, which the query must also have: `related("customer").orderBy("customer.name")`. The field of
   * an aggregate will do too, after the `related` that makes it.
   */
  orderBy(
    column: Ordered<S, T> | RelatedColumn<S, T> | TotalName<S, T, R>,
    direction: Direction = "asc",
    nulls?: Nulls,
  ): this {
    return this.#thenBy([[nulls ? [column, direction, nulls] : [column, direction]]]);
  }

  /** In a declaration: lets the caller choose an order by its name. One who gives no name gets the first. */
  orderByChoice<Name extends string>(
    param: Param<Name, boolean>,
    choices: { readonly [N in NoInfer<Name>]: Sorts<S, T, R> },
  ): this {
    const { name, call } = Param.stateOf(param);
    const orders: Order[] = Object.values(choices);
    if (!call) return this.#thenBy(orders);
    const chosen = call.value === undefined ? orders[0] : own<Order>(choices, call.value as string);
    if (!chosen) throw new TypeError(`${name} must be one of ${Object.keys(choices).join(", ")}`);
    return this.#thenBy([chosen]);
  }

  /** The name by which a query knows one of its fields, if that is an aggregate, and no column has the name. */
  #totalName(field: string): string {
    const [aggregate] = own(this.ast.related, field)?.aggregate ?? [];
    return aggregate && !own(this.#schema[this.ast.from]!.columns, field) ? `${field}.${aggregate}` : field;
  }

  /** Continues each order that the query may have so far with each of these. */
  #thenBy(choices: readonly Order[]): this {
    const { order = [], orders: before = [order] } = this.ast;
    const orders = before.flatMap((first) =>
      choices.map((rest) => [...first, ...rest.map(([name, ...how]): Sort => [this.#totalName(name), ...how])]),
    );
    return this.#with(orders.length === 1 ? { order: orders[0] } : { order: undefined, orders });
  }

  /** Starts just after a row, or after any values for a leading part of the order. Call it after `orderBy`. */
  after(cursor: Cursor<S, T, R>): this {
    return this.#with({ after: this.#cursor(cursor), start: undefined });
  }

  /** Like `after`, but it starts with that row, or with the first that has those values. */
  start(cursor: Cursor<S, T, R>): this {
    return this.#with({ start: this.#cursor(cursor), after: undefined });
  }

  /** Ends with a row: keeps just those that `after` would leave out. Call it after `orderBy`. */
  through(cursor: Cursor<S, T, R>): this {
    return this.#with({ through: [...(this.ast.through ?? []), this.#cursor(cursor)] });
  }

  /** Keeps the first rows; in a relation, so many for each parent. A param needs a bound: `limit(p.rows.max(100))`. */
  limit(rows: number | Param<number, boolean>): this {
    if (typeof rows === "number") return this.#with({ limit: rows });
    const { name, max, call } = Param.stateOf(rows);
    if (max === undefined) throw new TypeError(`give the limit a bound, as in ${name}.max(100)`);
    return this.#with({ limit: Math.min((call?.value as number | undefined) ?? max, max) });
  }

  /** Like `limit`, and in a declaration it also lets clients read on, with `usePages` or `client.pages`. */
  paged(rowsInPage: number | Param<number, boolean>): this {
    return this.limit(rowsInPage).#with({ paged: true });
  }

  /**
   * Answers from the rows that other queries have brought to the device, and asks the node for nothing. Such a query
   * needs no declaration. Its status is always `local`.
   */
  local(): Query<One extends true ? R | undefined : readonly R[]> {
    return { ast: { ...this.ast, local: true } };
  }

  /**
   * Keeps only these columns, the key, and the columns of the order. A column family that the query neither selects nor
   * uses is not sent to the device.
   */
  select<C extends ColumnName<S, T> & keyof R>(
    ...columns: C[]
  ): QueryBuilder<S, T, Flat<Omit<R, Exclude<ColumnName<S, T>, C | S[T]["key"][number]>>>, One> {
    return this.#with({ select: columns }) as never;
  }

  /** Gives the first row or `undefined`, instead of a list. */
  one(): QueryBuilder<S, T, R, true> {
    return this.#with({ limit: 1, one: true }) as never;
  }

  /**
   * Gives each row a field with the rows of a relation, which `refine` may filter, order, limit, nest or aggregate. The field
   * has the relation's name unless you give another.
   */
  related<N extends RelationName<S, T>, Q extends AnyQuery = Child<S, T, N>, F extends string = N>(
    relation: N,
    refine?: (rows: Child<S, T, N>) => Q,
    field?: F,
  ): QueryBuilder<S, T, Flat<Omit<R, F> & { readonly [K in NoInfer<F>]: Answer<Q> }>, One> {
    const child = follow(this.#schema, this.ast.from, relation, refine, true);
    if (field) this.#noteField(field);
    return this.#with({ related: withFields(this.ast.related, [[field ?? relation, child]]) }) as never;
  }

  #noteField(name: string): void {
    const table = this.#schema[this.ast.from]!;
    relatedFields.set(table, (relatedFields.get(table) ?? new Set<string>()).add(name));
  }

  #with(change: Partial<DeclarationAst>): this {
    return new QueryBuilder(this.#schema, { ...this.ast, ...change }) as this;
  }

  #cursor(cursor: object) {
    const order: Order = totalOrder(this.ast.order, this.#schema[this.ast.from]!.key);
    const values = order.map(([name]) => sortValue(this.#schema, this.ast, name, cursor));
    const given = values.includes(undefined) ? values.indexOf(undefined) : values.length;
    if (given === 0 || values.slice(given).some((value) => value !== undefined)) {
      const place = given === 0 ? "the first column" : "a column";
      throw new TypeError(
        `a cursor needs ${order[given]![0]}, ${place} of the order; a pending row may lack it, or a rule hide it`,
      );
    }
    return Object.fromEntries(order.slice(0, given).map(([column], i) => [column, toLiteral(values[i])]));
  }
}

export type Queries<S extends Schema> = { readonly [T in TableName<S>]: QueryBuilder<S, T> };

/** Returns, for each table, the query of all its rows: `q.issue.where("status", "=", 0).limit(50)`. */
export function queries<S extends Schema>(schema: S): Queries<S> {
  return mapValues(schema, (_, from) => new QueryBuilder(schema, { from })) as never;
}
