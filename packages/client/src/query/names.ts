/**
 * An app may have names of its own for tables and columns, such as those of its Drizzle schema. The builder, the replica and
 * every answer use the app's names. Whatever is sent to a node or stored uses Postgres's, and is translated here.
 * A name that the schema does not have is left as it is, for the node to judge.
 */
import {
  isAsserted,
  mapValues,
  otherColumn,
  own,
  reference,
  relatedSort,
  type DeclarationAst,
  type Operand,
  type Order,
  type QueryAst,
  type TopAst,
  type WireQuery,
} from "./ast.ts";
import { tableOf, type Op } from "../write/op.ts";
import type { TableLayout } from "../replica/layout.ts";
import type { Schema } from "./schema.ts";

export const sqlTable = (schema: Schema, table: string): string => own(schema, table)?.sqlName ?? table;

export const sqlColumn = (schema: Schema, table: string, column: string): string =>
  own(own(schema, table)?.columns, column)?.sqlName ?? column;

function mapKeys<V>(object: Readonly<Record<string, V>>, f: (name: string) => string): Record<string, V> {
  return Object.fromEntries(Object.entries(object).map(([name, value]) => [f(name), value]));
}

type MapOperand = (operand: Operand) => Operand;
const unchanged: MapOperand = (operand) => operand;

/**
 * Copies a query as nodes know it: with Postgres's names, without what only the client knows, and with `f` applied to
 * each operand. Every part of the query language must be copied here, or in `sqlCondition`.
 */
export function sqlQuery(schema: Schema, query: DeclarationAst, f = unchanged, parent = ""): DeclarationAst {
  const { from, via, on, where, orders, paged, related, aggregate, group, top } = query;
  const column = (name: string) => sqlColumn(schema, from, name);
  const sorted = (name: string) => {
    const [field, relation, far] = relatedSort(query, name) ?? [];
    if (relation?.aggregate) return name;
    return relation ? `${field}.${sqlColumn(schema, relation.from, far!)}` : column(name);
  };
  const formula = (tree: Operand): Operand =>
    Array.isArray(tree) ? tree.map((word, i) => (i > 0 && tree[0] === "col" ? column(word) : formula(word))) : tree;
  const sorts = (order: Order, rename = sorted) => order.map(([name, ...rest]) => [rename(name), ...rest] as const);
  /** The parts that choose among a query's rows, or among an aggregate's groups. */
  const choice = ({ having, order, after, start, through, limit }: TopAst, rename: typeof sorted): TopAst => {
    const cursor = (values: Readonly<Record<string, Operand>>) => mapValues(mapKeys(values, rename), f);
    return {
      having: sqlCondition(schema, "", having, f),
      order: order && sorts(order, rename),
      after: after && cursor(after),
      start: start && cursor(start),
      through: through?.map(cursor),
      limit,
    };
  };
  return {
    from: sqlTable(schema, from),
    via: via && sqlQuery(schema, via, f, parent),
    on: on && mapValues(mapKeys(on, column), (name) => sqlColumn(schema, via?.from ?? parent, name)),
    computed:
      query.computed &&
      mapValues(query.computed, ({ expr, zone }) => ({
        expr: formula(expr),
        zone: zone === undefined ? zone : f(zone),
      })),
    where: sqlCondition(schema, from, where, f),
    ...choice(query, sorted),
    orders: orders?.map((order) => sorts(order)),
    paged,
    related: related && mapValues(related, (child) => sqlQuery(schema, child, f, from)),
    aggregate: aggregate?.[1] ? [aggregate[0], column(aggregate[1])] : aggregate,
    group: group?.map(column),
    top: top && choice(top, (name) => (name === aggregate?.[0] ? name : column(name))),
    select: query.select?.map(column),
    assert: query.assert,
  };
}

export function sqlCondition<C>(schema: Schema, table: string, condition: C, f = unchanged): C {
  if (typeof condition !== "object") return condition;
  const column = (name: unknown) => (typeof name === "string" ? sqlColumn(schema, table, name) : name); // or a claim
  if (Array.isArray(condition)) {
    const [subject, test, operand] = condition;
    const part = (name: unknown, i: number) => (i === 0 || test === "search" ? column(name) : name); // or a key of a path
    const other = otherColumn(operand);
    const value = other === undefined ? f(operand) : { expr: ["col", column(other)] };
    return [Array.isArray(subject) ? subject.map(part) : column(subject), test, value] as C;
  }
  const inner = (part: unknown) => sqlCondition(schema, table, part, f);
  return mapValues(condition as Record<string, unknown>, (part, name) => {
    if (name === "exists") return sqlQuery(schema, part as DeclarationAst, f, table);
    return name === "and" || name === "or" ? (part as unknown[]).map(inner) : inner(part);
  }) as C;
}

const withAssertions = (query: QueryAst): QueryAst => ({
  ...query,
  related: query.related && mapValues(query.related, withAssertions),
  assert: isAsserted(query) || undefined,
});

export function toWire(schema: Schema, query: QueryAst): WireQuery {
  const params: Record<string, Operand> = {};
  let count = 0;
  const fixed = sqlQuery(schema, query, (operand) => {
    if (operand === null || reference(operand, "auth") !== undefined) return operand;
    const param = `p${count++}`;
    params[param] = operand;
    return { param };
  });
  return { text: JSON.stringify({ ...withAssertions(fixed), paged: undefined }), params: JSON.stringify(params) };
}

export function sqlWrite<Body extends { readonly ops?: readonly Op[] }>(schema: Schema, body: Body): Body {
  const ops = body.ops?.map((op) => {
    const table = tableOf(op);
    const renamed = (field: unknown) => (field === table ? sqlTable(schema, table) : field);
    return {
      ...mapValues<unknown, unknown>(op, renamed),
      row: mapKeys(op.row, (name) => sqlColumn(schema, table, name)),
      ...(op.confirmed && { confirmed: mapKeys(op.confirmed, (name) => sqlColumn(schema, table, name)) }),
      ...(op.serial && { serial: sqlColumn(schema, table, op.serial) }),
      ...(op.types && { types: mapKeys(op.types, (name) => sqlColumn(schema, table, name)) }),
      ...(op.same && { same: op.same.map((name) => sqlColumn(schema, table, name)) }),
      ...(op.keep && { keep: op.keep.map((name) => sqlColumn(schema, table, name)) }),
    };
  });
  return ops ? { ...body, ops } : body;
}

/** Swaps the two names of everything, so that the functions above translate from Postgres's names to the app's. */
export function reversed(schema: Schema): Schema {
  const swap = <T extends { sqlName?: string }>(parts: Readonly<Record<string, T>>) =>
    Object.fromEntries(Object.entries(parts).map(([name, part]) => [part.sqlName ?? name, { ...part, sqlName: name }]));
  return mapValues(swap(schema), (table) => ({ ...table, columns: swap(table.columns) }));
}

interface Named {
  readonly name: string;
  readonly formerly?: readonly string[];
}

/** The name in Postgres by which an app knows a table or a column. That is a former one if the app is older than a rename. */
function knownAs({ name, formerly = [] }: Named, siblings: readonly Named[], known: object = {}): string {
  if (Object.hasOwn(known, name)) return name;
  // A stored layout may list a former name that another has taken since.
  return formerly.find((former) => Object.hasOwn(known, former) && !siblings.some((s) => s.name === former)) ?? name;
}

type Known = Readonly<Record<string, { readonly sqlName?: string }>>;

/** All of a part's names in Postgres, if it has several. Another build of the app may have queued a write by any of them. */
const allNames = ({ name, formerly }: Named) => formerly && { formerly: [name, ...formerly] };

/** A node may have more than the app knows of. What of that has a name that the app uses for something else loses it. */
export function appLayout(schema: Schema, tables: readonly TableLayout[]): TableLayout[] {
  const back = reversed(schema);
  const rename = (part: Named, siblings: readonly Named[], known: Known = {}, taken: object = {}) => {
    const name = knownAs(part, siblings, known);
    return own(known, name)?.sqlName ?? (Object.hasOwn(taken, name) ? "" : name);
  };
  return tables.map((table) => {
    const name = rename(table, tables, back, schema);
    const known = own(back, knownAs(table, tables, back))?.columns;
    const field = (column: Named) => rename(column, table.columns, known, own(schema, name)?.columns);
    const columns = table.columns.map((column) => ({
      ...column,
      ...allNames(column),
      name: field(column),
      sources: column.sources?.map((source) => field(table.columns.find((c) => c.name === source) ?? { name: source })),
    }));
    const lacks = table.lacks && mapKeys(table.lacks, (column) => field({ name: column }));
    return { ...table, ...allNames(table), name, columns, lacks };
  });
}

const called = <T extends Named>(parts: readonly T[], name: string): T | undefined =>
  parts.find((part) => part.name === name) ?? parts.find((part) => part.name && part.formerly?.includes(name));

interface Replica {
  readonly tables: readonly { readonly layout: TableLayout }[];
  find(name: string): { readonly layout: TableLayout } | undefined;
}

/** Gives an operation the names of a replica's layout, since an older or a newer build of the app may have made it. */
export function onReplica(replica: Replica, op: Op): Op {
  const given = tableOf(op);
  const layouts = () => replica.tables.map(({ layout }) => layout);
  const table = replica.find(given)?.layout ?? called(layouts(), given);
  if (!table || (table.name === given && !table.columns.some((column) => column.formerly))) return op;
  const columns = Object.keys({ ...op.row, ...op.types }).map((name) => [
    name,
    { sqlName: called(table.columns, name)?.name },
  ]);
  const names = { [given]: { sqlName: table.name, key: [], columns: Object.fromEntries(columns) } };
  return sqlWrite(names, { ops: [op] }).ops[0]!;
}

/** The names that queries have given to each table's relations and computed columns. A row that is saved whole has such fields. */
export const relatedFields = new WeakMap<object, Set<string>>();
