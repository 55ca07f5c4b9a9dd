/** Turns `ifUnchanged` into the operation that says what the device saw. Only Postgres tests that. */
import { LevadaError } from "../api.ts";
import { attempt } from "../attempt.ts";
import { fieldOf, withFields } from "../query/ast.ts";
import type { Json, Schema } from "../query/schema.ts";
import type { Sortable } from "../replica/decode.ts";
import { sourceOf, type Beneath, type Row, type Table } from "../replica/table.ts";
import type { Screen } from "../view/screen.ts";
import { beneathRow, columnsOutsideKey, nameOf, namesIn, shownIds, spelledOps } from "./beneath.ts";
import type { Showing, Spelled } from "./beneath.ts";
import { behind, isSuspect, proven, provesShown, suspects, type Copied } from "./copies.ts";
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

/** A trail has no longer text, unless that was in a condition. */
const LONGEST_CONFIRMED = 2 * 256;

/** A pending row has the constant defaults that it was left to. */
function valuesOf(table: Table, row: Row, columns: readonly string[]): object {
  const places = columns.map((column) => table.column(column));
  const absent = columns.find((_, i) => row.lacks(places[i]!));
  if (absent) throw notSeen(`Postgres has yet to make ${table.layout.name}.${absent} of this pending row`);
  return table.pick(table.parse(row.bytes, row.absent), places);
}

/** The row that a condition is on. */
function subjectOf(schema: Schema, screen: Screen, { op, columns, seen }: Condition) {
  const [name, { replica }] = [tableOf(op), screen];
  const table = replica.find(name);
  const idsOf = (key: object) => (table ? shownIds(table, key, screen.state.ids) : []);
  const ids = idsOf(op.row);
  const key = table?.layout.key.map((at) => table.layout.columns[at]!.name) ?? [];
  const ofKey = <V>(fields: Readonly<Record<string, V>> = {}) =>
    Object.entries(fields).filter(([f]) => key.includes(f));

  function literals(values: object, compared: readonly string[]): Op {
    const fields = compared.map((column): [string, unknown] => [column, fieldOf(values, column)]);
    const lacking = fields.find(([, value]) => value === undefined);
    if (lacking)
      throw notSeen(`${name}.${lacking[0]} is hidden, or ${seen ? "not in seen" : "no open query selects it"}`);
    return operation(schema, replica, "expect", name, values, fields);
  }

  function confirmedOf({ row, types }: Op, of: Table, beneath: Row): Op["confirmed"] {
    const other = Object.keys(row).flatMap((column): [string, Json][] => {
      const was = attempt(() => literals(valuesOf(of, beneath, [column]), [column]));
      const text = was && was.types![column] === types![column] && JSON.stringify(was.row[column]);
      return text && text.length <= LONGEST_CONFIRMED ? [[column, was.row[column]!]] : [];
    });
    return other[0] && Object.fromEntries(other);
  }

  /** `beneath` is the confirmed row under the writes in `after`. */
  function expect(values: object, after: string[] = [], beneath?: Under, compared = columns): Op {
    const shown = literals(values, compared);
    const confirmed = after[0] && beneath?.confirmed && confirmedOf(shown, beneath.table, beneath.confirmed);
    const withKey = { row: withFields(shown.row, ofKey(op.row)), types: withFields(shown.types!, ofKey(op.types)) };
    return { expect: name, ...withKey, ...(after[0] && { after }), ...(confirmed && { confirmed }) };
  }

  /** The columns that the write replaces without comparing them. */
  const replaced = (table ? columnsOutsideKey(table) : [])
    .map((column) => column.name)
    .filter((column) => !columns.includes(column) && (op.delete || Object.hasOwn(op.row, column)));

  /** Compares those too, as far as they were shown, where the compared ones cannot vouch for them. */
  function widened(
    after: string[] | undefined,
    valuesFor: (column: string) => object,
    more = replaced,
    beneath?: Under,
  ) {
    const parts = more.flatMap((one) => attempt(() => expect(valuesFor(one), after, beneath, [one])) ?? []);
    const merged = (field: "row" | "types" | "confirmed") =>
      Object.fromEntries(parts.flatMap((op) => Object.entries(op[field] ?? {})));
    const confirmed = parts.some((op) => op.confirmed) && { confirmed: merged("confirmed") };
    return parts[0] ? [{ ...parts[0], row: merged("row"), types: merged("types") as Op["types"], ...confirmed }] : [];
  }

  /** The same on a row with pending writes. A guess has its own clock, so no timestamp is compared for a count's sake. */
  function widenedOn(table: Table, row: Row, list: Beneath | undefined): Op[] {
    const isCompared = (some: Beneath["ahead"]) => some?.some((column) => columns.includes(column));
    if (!isCompared(list?.ahead) && !isCompared(list?.counted)) return [];
    const isTimestamp = (column: string) => attempt(() => table.types[table.column(column)]!.kind) === "timestamp";
    const more = isCompared(list!.ahead) ? replaced : replaced.filter((column) => !isTimestamp(column));
    return widened(namesIn(list), (column) => valuesOf(table, row, [column]), more, {
      table,
      confirmed: list!.confirmed,
    });
  }

  const id = ids.find((id) => table!.rows.has(id));
  const row = id === undefined ? undefined : table!.rows.get(id);
  const isTheRow = (other: object) => idsOf(other).some((id) => ids.includes(id));
  return { name, table, ids, id, row, idsOf, isTheRow, literals, expect, replaced, widened, widenedOn };
}

type Under = Pick<Showing, "table" | "confirmed">;
type Subject = ReturnType<typeof subjectOf>;

function spellingOf(table: Table, { literals }: Subject) {
  const spellOps = (ops: readonly Op[]) => spelledOps(table, ops);
  const spell = (values: object) =>
    spellOps(columnsOutsideKey(table).flatMap(({ name }) => attempt(() => literals(values, [name])) ?? []));
  return { spell, spellOps };
}

const spelledRows = new WeakMap<Row, Spelled>();

/** A copy has only values, by which copies.ts tells the writes that it showed. `list` is that of the row as it is now. */
function onCopy(screen: Screen, subject: Subject, condition: Condition, list: Beneath | undefined): Op[] {
  const [{ op, columns, seen }, { name, table, ids, id, row, expect, isTheRow }] = [condition, subject];
  if (!table) return [expect(seen!)];
  const { spell, spellOps } = spellingOf(table, subject);
  function spellRow(of: Table, row: Row | undefined): Spelled {
    if (row && !spelledRows.has(row)) spelledRows.set(row, spell(of.pick(row)));
    return spelledRows.get(row!) ?? new Map();
  }
  const isOfRow = (of: Table, id: Sortable) => of.layout.name === name && ids.includes(id);
  const expected = (ops: readonly Op[]) => spellOps(ops.filter((op) => op.expect === name && isTheRow(op.row)));
  const of: Copied = { copy: spell(seen!), columns, spell: spellRow, expected, isOfRow, now: spellRow(table, row) };
  const isCurrent = row && provesShown(of, of.now, spellRow(table, screen.replica.confirmedIn(table)(id!)));
  const lowest = list && screen.pending.find(({ body }) => nameOf(body) === list.lowest);
  const shown = isCurrent
    ? { names: namesIn(list), origin: lowest?.firstShown?.find((one) => isOfRow(one.table, one.id)) }
    : proven(of, screen.settled.all, screen.pending);
  const kept = screen.kept.all().flatMap(({ body }) => {
    const ops = body.ops?.filter((op) => tableOf(op) === name && isTheRow(op.row)) ?? [];
    const given = spellOps(ops.filter((op) => !op.expect));
    const repeated = ops.flatMap((op) => op.same ?? []).map((column) => [column, given.get(column)] as const);
    return (ops[0] && isSuspect(of, given, new Map([...repeated, ...expected(ops)])) && nameOf(body)) || [];
  });
  const earlier = screen.marks.suspects(of, name, ids, subject.replaced);
  const after = new Set([...suspects(of, screen.settled.failed, isCurrent ? [] : screen.pending), ...kept, ...earlier]);
  const ops = [expect(seen!, shown?.names, shown?.origin)];
  const stale = behind(of, screen.settled.all, screen.pending);
  if (stale) {
    // A value that the write gives may be the draft's, and not one that the app was shown.
    const given = spellOps([op]);
    const unedited = (column: string) => of.copy.has(column) && of.copy.get(column) !== given.get(column);
    const former = stale.table.pick(stale.row!);
    ops.push(...subject.widened(shown?.names, (column) => (unedited(column) ? seen! : former)));
  } else if (row && columns.every((column) => of.copy.get(column) === of.now.get(column))) {
    ops.push(...subject.widenedOn(table, row, list));
  }
  return after.size > 0 ? [...ops, expect(seen!, [...after], undefined, [])] : ops;
}

/** `laying` is set for a write whose turn has come in a replay. Any other is made on what the app was last shown. */
function expectations(schema: Schema, screen: Screen, condition: Condition, laying: boolean): Op[] {
  const { columns, seen } = condition;
  const subject = subjectOf(schema, screen, condition);
  const { name, table, id, row, idsOf, isTheRow, expect } = subject;
  const hasColumns = (other: object) => columns.every((column) => fieldOf(other, column) !== undefined);
  const rendered = !seen && screen.page.rowsOf(name).find((other) => isTheRow(other) && hasColumns(other));
  if (rendered) return [expect(rendered)];
  if (seen && idsOf(seen)[0] !== undefined && !isTheRow(seen))
    throw new TypeError("seen must be the row that is written");
  const pending = row && (laying ? table!.pending.get(id!) : screen.written.beneath(name, id!));
  const onRow = (table: Table, row: Row, list: Beneath | undefined) => [
    expect(valuesOf(table, row, columns), namesIn(list), { table, confirmed: list?.confirmed }),
    ...subject.widenedOn(table, row, list),
  ];
  const [source, given] = (seen && sourceOf(seen)) ?? [];
  // A row keeps its identity for as long as its values stay, whichever writes come and go beneath it.
  if (!seen || (row && (row === given || row.value === seen))) {
    if (!row) throw notSeen(`this device has no such row of ${name}; keep a query of it open`);
    return onRow(table!, row, pending);
  }
  return given ? onRow(source!, given, beneathRow.get(given)) : onCopy(screen, subject, condition, pending);
}

/** The basis of a seen row that may be from before a restore, unless it has just the values that the row has now. */
export function formerBasis(schema: Schema, screen: Screen, conditions: readonly Condition[]): string | undefined {
  for (const condition of conditions.filter(({ seen }) => seen)) {
    const subject = subjectOf(schema, screen, condition);
    const { name, table, ids, row } = subject;
    const basis = ids.map((id) => screen.former.basisOf(name, id)).find(Boolean);
    if (!basis) continue;
    const [seen, now] = [condition.seen!, row ? table!.pick(row) : {}].map(spellingOf(table!, subject).spell);
    if (!row || [...seen!].some(([column, cell]) => now!.get(column) !== cell)) return basis;
  }
  return undefined;
}

/** The operations of each condition. It throws if the app has not been shown one of the values. */
export function conditionOps(schema: Schema, screen: Screen, conditions: readonly Condition[], laying = false): Op[][] {
  return conditions.map((condition) => expectations(schema, screen, condition, laying));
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
