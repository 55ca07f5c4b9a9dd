/** Turns `ifUnchanged` into the operation that says what the device saw. Only Postgres tests that. */
import { LevadaError } from "../api.ts";
import { attempt } from "../attempt.ts";
import type { Json, Schema } from "../query/schema.ts";
import type { Replica } from "../replica/replica.ts";
import { operation, type Guessable } from "./guess.ts";
import { withRealIds, type SettledIds } from "./ids.ts";
import { fieldOf, withFields } from "../query/ast.ts";
import type { Sortable } from "../replica/decode.ts";
import type { Table } from "../replica/table.ts";
import type { WriteConditions } from "./mutators.ts";
import { tableOf, type Op } from "./op.ts";

/** The ids under which the row with an app's key may be shown: as it is given, and with real ids for temporary ones. */
export function shownIds(table: Table, key: object, ids: SettledIds | undefined): Sortable[] {
  const real = table.layout.key.map((at) => {
    const { name } = table.layout.columns[at]!;
    const value = fieldOf(key, name);
    const text = /^(string|number|bigint)$/.test(typeof value) && JSON.stringify(String(value));
    const replaced = text && withRealIds(text, ids, true);
    return [name, replaced && replaced !== text ? JSON.parse(replaced) : value];
  });
  return [key, Object.fromEntries(real)].flatMap((row) => attempt(() => [table.idIn(row)]) ?? []);
}

/** What is no list of columns must not pass for an empty one. */
export function columnsOf(options: unknown, op: Op): readonly string[] {
  const columns = (options as WriteConditions | undefined)?.ifUnchanged ?? [];
  if (!Array.isArray(columns)) throw new TypeError('ifUnchanged takes an array of columns, such as ["status"]');
  if (columns.length > 0 && !op.update && !op.delete)
    throw new TypeError("only an update or a delete can have ifUnchanged");
  return [...new Set<string>(columns)];
}

/**
 * The values that pending writes expect of a row, in the columns that they leave alone. Those writes hide what others have
 * done to the row since, so a newer `version` under them is none that the user has seen.
 */
function premises(before: readonly Guessable[], isOfRow: (op: Op) => boolean, columns: readonly string[]) {
  const [open, found] = [new Set(columns), [] as [string, Json][]];
  for (let i = before.length - 1; i >= 0 && open.size > 0; i--) {
    // A write's conditions come last, so a column that it sets is closed before them.
    for (const op of (before[i]!.body.ops ?? before[i]!.did ?? []).filter(isOfRow)) {
      if (op.insert || op.delete) return found;
      for (const entry of Object.entries(op.row)) if (open.delete(entry[0]) && op.expect) found.push(entry);
    }
  }
  return found;
}

/** It throws if the replica lacks any of the values. A pending row has the constant defaults that it was left to. */
export function conditionOf(
  { schema, replica, ids }: { schema: Schema; replica: Replica; ids: SettledIds | undefined },
  name: string,
  key: object,
  columns: readonly string[],
  before: readonly Guessable[],
): Op {
  const notSeen = (why: string) => new LevadaError({ code: "not_seen", message: `ifUnchanged: ${why}` });
  const table = replica.find(name);
  const row = table && shownIds(table, key, ids).flatMap((id) => table.rows.get(id) ?? [])[0];
  if (!row) throw notSeen(`this device has no such row of ${name}; keep a query of it open`);
  const places = columns.map((column) => table.column(column));
  const seen = table.pick(table.parse(row.bytes, row.absent), [...table.layout.key, ...places]);
  for (const at of places) {
    const column = table.layout.columns[at]!.name;
    if (row.lacks(at)) throw notSeen(`Postgres has yet to make ${name}.${column} of this pending row`);
    if (!Object.hasOwn(seen, column)) throw notSeen(`${name}.${column} is hidden, or no open query selects it`);
  }
  const op = operation(schema, replica, "expect", name, seen, Object.entries(seen));
  const id = table.idOf(row);
  const isOfRow = (other: Op) => tableOf(other) === name && shownIds(table, other.row, ids).includes(id);
  const mayBePending = table.beneath.has(id) || replica.laid < before.length;
  const earlier = mayBePending ? premises(before, isOfRow, columns) : [];
  return { ...op, row: withFields(op.row, earlier) };
}

/** Conditions come last, so no other operation relies on the types that they name. */
export const unconditional = <Body extends { readonly ops?: readonly Op[] }>(body: Body): Body =>
  body.ops ? { ...body, ops: body.ops.filter((op) => !op.expect) } : body;
