/**
 * An app may have names of its own for tables and columns, such as those of its Drizzle schema. The builder, the replica and
 * every answer use the app's names. Whatever is sent to a node or stored uses Postgres's, and is translated here.
 * A name that the schema does not have is left as it is, for the node to judge.
 */
import { mapValues, own, type DeclarationAst, type Order } from "./ast.ts";
import type { WriteBody } from "./guess.ts";
import type { TableLayout } from "./replica/layout.ts";
import type { Schema } from "./schema.ts";

export const sqlTable = (schema: Schema, table: string): string => own(schema, table)?.sqlName ?? table;

export const sqlColumn = (schema: Schema, table: string, column: string): string =>
  own(own(schema, table)?.columns, column)?.sqlName ?? column;

function mapKeys<V>(object: Readonly<Record<string, V>>, f: (name: string) => string): Record<string, V> {
  return Object.fromEntries(Object.entries(object).map(([name, value]) => [f(name), value]));
}

/** Every part of the query language that names a table or a column must be translated here, or in `sqlCondition`. */
export function sqlQuery(schema: Schema, query: DeclarationAst, parent = ""): DeclarationAst {
  const { from, via, on, where, order, orders, after, start, related, aggregate, group } = query;
  const column = (name: string) => sqlColumn(schema, from, name);
  const sorts = (order: Order) => order.map(([name, ...rest]) => [column(name), ...rest] as const);
  return {
    ...query,
    from: sqlTable(schema, from),
    via: via && sqlQuery(schema, via, parent),
    on: on && mapValues(mapKeys(on, column), (name) => sqlColumn(schema, via?.from ?? parent, name)),
    where: sqlCondition(schema, from, where),
    order: order && sorts(order),
    orders: orders?.map(sorts),
    after: after && mapKeys(after, column),
    start: start && mapKeys(start, column),
    related: related && mapValues(related, (child) => sqlQuery(schema, child, from)),
    aggregate: aggregate?.[1] ? [aggregate[0], column(aggregate[1])] : aggregate,
    group: group?.map(column),
  };
}

export function sqlCondition<C>(schema: Schema, table: string, condition: C): C {
  if (typeof condition !== "object") return condition;
  if (Array.isArray(condition)) {
    const [subject, ...rest] = condition;
    // A path starts with a column, as a test does.
    const ofPath = Array.isArray(subject) ? sqlCondition(schema, table, subject) : subject;
    return [typeof subject === "string" ? sqlColumn(schema, table, subject) : ofPath, ...rest] as C;
  }
  const inner = (part: unknown) => sqlCondition(schema, table, part);
  return mapValues(condition as Record<string, unknown>, (part, name) => {
    if (name === "exists") return sqlQuery(schema, part as DeclarationAst, table);
    return name === "and" || name === "or" ? (part as unknown[]).map(inner) : inner(part);
  }) as C;
}

export function sqlWrite(schema: Schema, body: WriteBody): WriteBody {
  const ops = body.ops?.map((op) => {
    const table = op.insert ?? op.update ?? op.upsert ?? op.delete ?? "";
    const renamed = (field: unknown) => (field === table ? sqlTable(schema, table) : field);
    return {
      ...mapValues<unknown, unknown>(op, renamed),
      row: mapKeys(op.row, (name) => sqlColumn(schema, table, name)),
      ...(op.serial && { serial: sqlColumn(schema, table, op.serial) }),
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

/** A node may have more than the app knows of. What of that has a name that the app uses for something else loses it. */
export function appLayout(schema: Schema, tables: readonly TableLayout[]): TableLayout[] {
  const back = reversed(schema);
  const rename = (name: string, known: { sqlName?: string } | undefined, taken: object = {}) =>
    known?.sqlName ?? (Object.hasOwn(taken, name) ? "" : name);
  return tables.map((table) => {
    const known = own(back, table.name);
    const name = rename(table.name, known, schema);
    const columns = table.columns.map((column) => ({
      ...column,
      name: rename(column.name, own(known?.columns, column.name), own(schema, name)?.columns),
    }));
    return { ...table, name, columns };
  });
}
