/** An app's declared queries and its rules. `levada declare` writes them into the configuration. */
import { fieldOf, mapValues, type ConditionAst } from "./ast.ts";
import { sqlColumn, sqlCondition, sqlQuery, sqlTable } from "./names.ts";
import { Param } from "./param.ts";
import { Conditions, queries, type AnyQuery, type Queries, type Query } from "./query.ts";
import type { ColumnName, Schema, TableName } from "./schema.ts";

declare const argumentsType: unique symbol;

/** The params of a declared query whose callers give an `A`. One that `A` makes optional is for `whereGiven`. */
export type Params<A> = {
  readonly [N in keyof A]-?: Param<Exclude<A[N], undefined>, undefined extends A[N] ? true : false>;
} & { readonly [argumentsType]?: A };

type Declaration = AnyQuery | ((params: never) => AnyQuery);

/** A declaration without params is a query, and one with params is a function that gives queries. */
export type Declared<D> =
  D extends AnyQuery<infer Data>
    ? Query<Data>
    : D extends (params: infer P) => AnyQuery<infer Data>
      ? P extends { readonly [argumentsType]?: infer A }
        ? {} extends A
          ? (values?: A) => Query<Data>
          : (values: A) => Query<Data>
        : () => Query<Data>
      : never;

/**
 * Declares the queries that the app's clients may open. Nodes refuse all others.
 *
 *     export const queries = defineQueries(schema, (q) => ({
 *       me: q.person.where("id", "=", claim("sub")).one(),
 *       issues: (p: Params<{ project: bigint; status?: number }>) =>
 *         q.issue.where("project_id", "=", p.project).whereGiven("status", "=", p.status).paged(50),
 *     }));
 *
 *     client.watch(queries.issues({ project: 7n }));
 */
export function defineQueries<S extends Schema, D extends Record<string, Declaration>>(
  schema: S,
  declare: (q: Queries<S>) => D,
): { readonly [N in keyof D]: Declared<D[N]> } {
  return mapValues(declare(queries(schema)), (declaration) => {
    if (typeof declaration !== "function") {
      return { ast: declaration.ast, toJSON: () => sqlQuery(schema, declaration.ast) };
    }
    const build = (param: (name: string) => Param<unknown>) =>
      declaration(new Proxy({}, { get: (_, name) => param(String(name)) }) as never).ast;
    const call = (values?: Record<string, unknown>) => ({
      ast: build((name) => new Param({ name, call: { value: fieldOf(values, name) } })),
    });
    const declared = () => build((name) => new Param({ name }));
    return Object.assign(call, { toJSON: () => sqlQuery(schema, declared()) });
  }) as never;
}

type Rule<S extends Schema, T extends TableName<S>> = boolean | ((c: Conditions<S, T>) => ConditionAst);

type Columns<S extends Schema, T extends TableName<S>> = readonly ColumnName<S, T>[] | "all";

/** Who may read and write one table. A missing rule denies. */
export interface TableRules<S extends Schema, T extends TableName<S>> {
  readonly read?: Rule<S, T>;
  // public gains live pages for visitors with no token; it has no measured gain in speed. It is off because apps write
  // `read: true` to mean every signed-in user. Turn it on for a table that the whole internet may read.
  // See journal/0535-signed-out-clients.md.
  /** Signed-out clients may read the table too: the rows that `read` grants to someone with no claims. */
  readonly public?: boolean;
  /** Columns that are sent, but that no query may test, join or order by. */
  readonly secret?: readonly ColumnName<S, T>[];
  /**
   * Groups of columns that are sent apart from the rest of the row, and only for the queries that need them. A family with a
   * `read` rule is hidden in the rows that fail it.
   */
  readonly families?: readonly { readonly columns: readonly ColumnName<S, T>[]; readonly read?: Rule<S, T> }[];
  /**
   * Who may be connected at all: a user needs a row that meets `while`, or must have none that meets `unless`.
   * Only one table may have this.
   */
  readonly session?:
    { readonly while: Rule<S, T>; readonly unless?: never } | { readonly unless: Rule<S, T>; readonly while?: never };
  /** Gives each row a room for presence. A user may be in it while the row meets both this and `read`. */
  readonly room?: Rule<S, T>;
  /** The condition of each verb that gives none of its own. */
  readonly write?: Rule<S, T>;
  /** `columns` lists all that an insert may set, besides the primary key. A table that allows inserts needs it. */
  readonly insert?: false | { readonly after?: Rule<S, T>; readonly columns: Columns<S, T> };
  /** Without `after`, `before` must hold both times. `columns` lists all that an update may change. */
  readonly update?:
    false | { readonly before?: Rule<S, T>; readonly after?: Rule<S, T>; readonly columns: Columns<S, T> };
  readonly delete?: Rule<S, T> | { readonly before?: Rule<S, T> };
}

/** Returns the `rules` of a node's configuration, ready for `JSON.stringify`. */
export function defineRules<S extends Schema>(
  schema: S,
  rules: { readonly [T in TableName<S>]?: TableRules<S, T> },
): Record<string, Record<string, unknown>> {
  const tables = Object.entries(rules as Record<string, object>).map(([table, fields]) => {
    const toJson = (field: unknown): unknown => {
      if (typeof field === "function") {
        const condition = field(new Conditions(schema, table));
        if (condition === undefined) throw new TypeError(`a rule of ${table} returns no condition`);
        return sqlCondition(schema, table, condition);
      }
      if (Array.isArray(field)) {
        return field.map((item) => (typeof item === "string" ? sqlColumn(schema, table, item) : toJson(item)));
      }
      return typeof field === "object" && field !== null ? mapValues(field as Record<string, unknown>, toJson) : field;
    };
    return [sqlTable(schema, table), toJson(fields)];
  });
  return Object.fromEntries(tables);
}
