/** Turns `ifUnchanged` into the operation that says what the device saw. Only Postgres tests that. */
import { LevadaError } from "../api.ts";
import { attempt } from "../attempt.ts";
import { fieldOf, withFields } from "../query/ast.ts";
import type { Schema } from "../query/schema.ts";
import { sourceOf, type Row, type Table } from "../replica/table.ts";
import type { Screen } from "../view/screen.ts";
import { beneathRow, namesIn, shownIds } from "./beneath.ts";
import { operation, type WriteBody } from "./guess.ts";
import type { WriteConditions } from "./mutators.ts";
import { tableOf, type Op } from "./op.ts";

/** What the app has asked of one row. */
export interface Condition {
  readonly op: Op;
  readonly columns: readonly string[];
  readonly seen: object | undefined;
}

/** What is no list of columns must not pass for an empty one, nor a row that is missing for none. */
export function conditionIn(options: unknown, op: Op): Condition | undefined {
  const { ifUnchanged: columns = [], seen } = (options ?? {}) as WriteConditions;
  if (!Array.isArray(columns)) throw new TypeError('ifUnchanged takes an array of columns, such as ["status"]');
  if (columns.length === 0) return undefined;
  if (!op.update && !op.delete) throw new TypeError("only an update or a delete can have ifUnchanged");
  if (seen !== undefined && seen !== Object(seen)) throw new TypeError("seen takes the row as the app has it");
  return { op, columns: [...new Set<string>(columns)], seen };
}

const notSeen = (why: string) => new LevadaError({ code: "not_seen", message: `ifUnchanged: ${why}` });

/** A pending row has the constant defaults that it was left to. */
function valuesOf(table: Table, row: Row, columns: readonly string[]): object {
  const places = columns.map((column) => table.column(column));
  const absent = columns.find((_, i) => row.lacks(places[i]!));
  if (absent) throw notSeen(`Postgres has yet to make ${table.layout.name}.${absent} of this pending row`);
  return table.pick(table.parse(row.bytes, row.absent), places);
}

/** `laying` is set for a write whose turn has come in a replay. Any other is made on what the app was last shown. */
function expectations(schema: Schema, screen: Screen, { op, columns, seen }: Condition, laying: boolean): Op[] {
  const [name, { replica }] = [tableOf(op), screen];
  const table = replica.find(name);
  const idsOf = (key: object) => (table ? shownIds(table, key, screen.state.ids) : []);
  const ids = idsOf(op.row);
  const isTheRow = (other: object) => idsOf(other).some((id) => ids.includes(id));
  const hasColumns = (other: object) => columns.every((column) => fieldOf(other, column) !== undefined);
  const key = table?.layout.key.map((at) => table.layout.columns[at]!.name) ?? [];
  const ofKey = <V>(fields: Readonly<Record<string, V>> = {}) =>
    Object.entries(fields).filter(([f]) => key.includes(f));

  function expect(values: object, after: string[] = [], compared = columns): Op {
    const fields = compared.map((column): [string, unknown] => [column, fieldOf(values, column)]);
    const lacking = fields.find(([, value]) => value === undefined);
    if (lacking)
      throw notSeen(`${name}.${lacking[0]} is hidden, or ${seen ? "not in seen" : "no open query selects it"}`);
    const { row, types } = operation(schema, replica, "expect", name, values, fields);
    const withKey = { row: withFields(row, ofKey(op.row)), types: withFields(types!, ofKey(op.types)) };
    return { expect: name, ...withKey, ...(after.length > 0 && { after }) };
  }

  const rendered = !seen && screen.page.rowsOf(name).find((other) => isTheRow(other) && hasColumns(other));
  if (rendered) return [expect(rendered)];
  const id = ids.find((id) => table!.rows.has(id));
  const row = id === undefined ? undefined : table!.rows.get(id);
  const pending = () => namesIn(laying ? table!.pending.get(id!) : screen.written.beneath(name, id!));
  if (seen && idsOf(seen)[0] !== undefined && !isTheRow(seen))
    throw new TypeError("seen must be the row that is written");
  const [source, given] = (seen && sourceOf(seen)) ?? [];
  // A row keeps its identity for as long as its values stay, whichever writes come and go beneath it.
  if (!seen || (row && (row === given || row.value === seen))) {
    if (!row) throw notSeen(`this device has no such row of ${name}; keep a query of it open`);
    return [expect(valuesOf(table!, row, columns), pending())];
  }
  if (given) return [expect(valuesOf(source!, given, columns), namesIn(beneathRow.get(given)))];

  // A copy names no write, so none may explain a change. But it may have its values from some, which must then be saved.
  const copied = expect(seen);
  const confirmed = row && replica.confirmedIn(table!)(id!);
  const stored = confirmed && attempt(() => expect(valuesOf(table!, confirmed, columns)));
  const after = row && JSON.stringify(stored?.row) !== JSON.stringify(copied.row) ? pending() : [];
  return after.length > 0 ? [copied, expect(seen, after, [])] : [copied];
}

/** It throws if the app has not been shown one of the values. */
export function conditionOps(schema: Schema, screen: Screen, conditions: readonly Condition[], laying = false): Op[] {
  return conditions.flatMap((condition) => expectations(schema, screen, condition, laying));
}

/**
 * Conditions come last, so no other operation relies on the types that they name. A write that no longer needs those
 * beneath it cannot stand for them, and so takes another name.
 */
export function unconditional(body: WriteBody, otherName: string): WriteBody {
  if (!body.ops) return body;
  return {
    ...body,
    ops: body.ops.filter((op) => !op.expect),
    ...(body.ops.some((op) => op.after) && { as: otherName }),
  };
}
