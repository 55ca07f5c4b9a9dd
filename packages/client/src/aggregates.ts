/**
 * Counts, sums and the like, which stay current without their rows being synced. They are a separate import so that an app
 * without any does not load their code.
 *
 *     count(q.issue.where("status", "=", 0))
 *     q.issue.limit(50).related("comments", (comments) => count(comments), "commentCount")
 *     sum(q.issue, "points", { by: ["assignee_id"] }).orderBy("sum", "desc").limit(10)
 */
import type { AggregateName, Direction, Nulls, QueryAst } from "./query/ast.ts";
import type { TotalOperand, TotalTest } from "./query/operands.ts";
import type { Param } from "./query/param.ts";
import { QueryBuilder, type AnyQuery, type Query, type Register } from "./query/query.ts";
import type { ColumnName, Flat, Row, Schema, TableName } from "./query/schema.ts";
import { enableAggregates } from "./view/aggregate.ts";

export { checkAggregate } from "./view/aggregate.ts";

/** A query whose answer is computed from its rows. It can be declared and opened, or given to `related`. */
export interface Aggregate<Data> extends AnyQuery<Data> {
  /** Only a type, which keeps an undeclared query from being a `Query`. */
  readonly declared?: Register extends { anyQuery: true }
    ? true
    : "declare it with defineQueries, or end it with .local()";
  /** Aggregates the rows that are on the device, and asks the node for nothing. */
  local(): Query<Data>;
}

/** Values for a leading part of the order of some groups, or one of those groups. */
type GroupCursor<Group> = { readonly [F in keyof Group]?: unknown };

/** An aggregate with groups, whose value is in the field `Name`. These methods choose among the groups, and not among the rows. */
export interface Groups<Group, Name extends keyof Group> extends Aggregate<readonly Group[]> {
  /** Keeps the groups whose value passes a test: `having("sum", ">", 1000)`. Several calls must all hold. */
  having<Op extends TotalTest>(field: Name, test: Op, value: TotalOperand<Group[Name], Op>): this;
  /** Adds the value or a grouping column to the order. The grouping columns break ties, and by default NULL is the largest value. */
  orderBy(field: keyof Group, direction?: Direction, nulls?: Nulls): this;
  /** Keeps the first groups. A param needs a bound: `limit(p.rows.max(100))`. */
  limit(groups: number | Param<number, boolean>): this;
  /** Starts just after a group, or after any values for a leading part of the order. Call it after `orderBy`. */
  after(cursor: GroupCursor<Group>): this;
  /** Like `after`, but it starts with that group. */
  start(cursor: GroupCursor<Group>): this;
  /** Ends with a group: keeps just those that `after` would leave out. */
  through(cursor: GroupCursor<Group>): this;
}

/** With this, the answer is a list with an entry for each group of rows that are equal in the columns `by`. */
export interface Grouping<Column> {
  readonly by: readonly [Column, ...Column[]];
}

type Rows<S extends Schema, T extends TableName<S>> = QueryBuilder<S, T, unknown, boolean>;
type Value<S extends Schema, T extends TableName<S>, C> = Exclude<Row<S, T>[C & keyof Row<S, T>], undefined>;

type ColumnsOf<S extends Schema, T extends keyof S, Kind> = {
  [C in ColumnName<S, T>]: S[T]["columns"][C] extends { kind: Kind } ? C : never;
}[ColumnName<S, T>];

type Summable<S extends Schema, T extends keyof S> = ColumnsOf<S, T, "int" | "numeric">;
type Ordered<S extends Schema, T extends keyof S> = Exclude<ColumnName<S, T>, ColumnsOf<S, T, "json" | "array">>;
type Groupable<S extends Schema, T extends keyof S> =
  | Exclude<Ordered<S, T>, ColumnsOf<S, T, "float" | "numeric">>
  | { [C in ColumnsOf<S, T, "numeric">]: S[T]["columns"][C] extends { computed: true } ? C : never }[ColumnsOf<
      S,
      T,
      "numeric"
    >];

/** The value itself, or with groups a list whose entries have the columns `G` and the value in the field `Name`. */
type Result<S extends Schema, T extends TableName<S>, G extends string, Name extends string, V> = [G] extends [never]
  ? Aggregate<V>
  : GroupsOf<Flat<{ readonly [C in G]: Value<S, T, C> } & { readonly [N in Name]: V }>, Name>;

type GroupsOf<Group, Name> = Groups<Group, Name & keyof Group>;

function aggregate(rows: AnyQuery, what: readonly [AggregateName, string?], grouping: Grouping<string> | undefined) {
  enableAggregates();
  return queryOf({ ...rows.ast, one: undefined, select: undefined, aggregate: what, group: grouping?.by }) as never;
}

/** The groups are chosen as the rows of a table would be, whose key is the grouping columns. */
function queryOf(ast: QueryAst): object {
  const query = { ast, local: () => ({ ast: { ...ast, local: true } }) };
  if (!ast.group) return query;
  const groups = new QueryBuilder({ "": { columns: {}, key: ast.group } }, { ...ast.top, from: "" });
  const methods = (["having", "orderBy", "limit", "after", "start", "through"] as const).map((name) => [
    name,
    (...args: unknown[]) => {
      const { from: _, ...top } = (groups[name] as (...args: unknown[]) => AnyQuery)(...args).ast;
      return queryOf({ ...ast, top });
    },
  ]);
  return { ...query, ...Object.fromEntries(methods) };
}

/** The number of rows. If the query has a limit, it counts no further: with `limit(100)` you can show "99+". */
export function count<S extends Schema, T extends TableName<S>, G extends Groupable<S, T> = never>(
  rows: Rows<S, T>,
  grouping?: Grouping<G>,
): Result<S, T, NoInfer<G>, "count", number> {
  return aggregate(rows, ["count"], grouping);
}

/** The exact sum of a column: a `bigint` for integers, a string for a `numeric`, and null if there is no value. */
export function sum<
  S extends Schema,
  T extends TableName<S>,
  C extends Summable<S, T>,
  G extends Groupable<S, T> = never,
>(
  rows: Rows<S, T>,
  column: C,
  grouping?: Grouping<G>,
): Result<S, T, NoInfer<G>, "sum", (C extends ColumnsOf<S, T, "int"> ? bigint : string) | null> {
  return aggregate(rows, ["sum", column], grouping);
}

/**
 * The average of a column, or null if there is no value. For a `bigint` or a `numeric` it is a string with the digits that
 * Postgres's `avg` gives, and for a smaller integer it is a number.
 */
export function avg<
  S extends Schema,
  T extends TableName<S>,
  C extends Summable<S, T>,
  G extends Groupable<S, T> = never,
>(
  rows: Rows<S, T>,
  column: C,
  grouping?: Grouping<G>,
): Result<S, T, NoInfer<G>, "avg", (Value<S, T, C> extends number | null ? number : string) | null> {
  return aggregate(rows, ["avg", column], grouping);
}

/** The least value of a column, or null if there is none. */
export function min<
  S extends Schema,
  T extends TableName<S>,
  C extends Ordered<S, T>,
  G extends Groupable<S, T> = never,
>(rows: Rows<S, T>, column: C, grouping?: Grouping<G>): Result<S, T, NoInfer<G>, "min", Value<S, T, C> | null> {
  return aggregate(rows, ["min", column], grouping);
}

/** The greatest value of a column, or null if there is none. */
export function max<
  S extends Schema,
  T extends TableName<S>,
  C extends Ordered<S, T>,
  G extends Groupable<S, T> = never,
>(rows: Rows<S, T>, column: C, grouping?: Grouping<G>): Result<S, T, NoInfer<G>, "max", Value<S, T, C> | null> {
  return aggregate(rows, ["max", column], grouping);
}
