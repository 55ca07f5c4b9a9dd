/** Which pending writes a row shows, as a condition on it must name them. */
import { attempt } from "../attempt.ts";
import { fieldOf, own } from "../query/ast.ts";
import { splitCells } from "../replica/bytes.ts";
import type { Sortable } from "../replica/decode.ts";
import type { Replica } from "../replica/replica.ts";
import { holdsJson } from "../replica/stored.ts";
import type { Beneath, Row, Table } from "../replica/table.ts";
import { fitted } from "./fitted.ts";
import { withRealIds, type SettledIds } from "./ids.ts";
import { tableOf, type Op } from "./op.ts";
import { converted } from "./types.ts";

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

export const isOn = (op: Op, table: Table, id: Sortable): boolean =>
  tableOf(op) === table.layout.name && attempt(() => table.idIn(op.row)) === id;

/** A row's values by column, spelled so that equal ones are the same. */
export type Spelled = ReadonlyMap<string, unknown>;

export const columnsOutsideKey = ({ layout }: Table) =>
  layout.columns.filter(({ name }, at) => name && !layout.key.includes(at));

/** Spells the values outside the key as the replica would store them. */
export const spelledOps = (table: Table, ops: readonly Op[]): Spelled =>
  new Map(
    ops.flatMap(({ row, types }) =>
      columnsOutsideKey(table)
        .filter(({ name }) => Object.hasOwn(row, name))
        .map((c) => [c.name, attempt(() => fitted(c, converted(c.type, own(types, c.name), row[c.name]!)))]),
    ),
  );

/** What is needed of a write's body. */
interface Body {
  readonly ops?: readonly Op[];
  readonly as?: string | undefined;
  readonly name?: string;
  readonly traced?: boolean | undefined;
  readonly again?: { readonly origin?: string | undefined } | undefined;
}

/** The list of each guessed row. */
export const beneathRow = new WeakMap<Row, Beneath>();

export function namesIn(list: Beneath | undefined): string[] {
  const names: string[] = [];
  for (; list; list = list.rest) names.push(list.name);
  return names.reverse();
}

/** A write that an earlier release has stored goes by the origin with which it is sent. */
export const nameOf = ({ as, again, traced, name }: Body) => as ?? again?.origin ?? (traced ? name : undefined);

/** A row as a write left it, with the confirmed one that lay beneath the pending writes. */
export interface Showing {
  readonly table: Table;
  readonly id: Sortable;
  readonly row: Row | undefined;
  readonly confirmed: Row | undefined;
  /** The row on which the write was laid. */
  readonly before: Row | undefined;
  readonly ahead: Beneath["ahead"];
  /** The name of the first of those writes. */
  readonly lowest: string;
}

/** What a write showed when it was first laid, and when it last was. */
export interface Shows {
  firstShown?: readonly Showing[];
  lastShown?: readonly Showing[];
  /** The latest others, of a mutator, whose guess follows the rows, and of a write that was ahead of its row. */
  shownBetween?: (readonly Showing[])[];
  /** One of those has had `ahead`. */
  wasAhead?: boolean;
}

/** Of one mutator. */
const GUESSES_KEPT = 100;

export const showingsOf = ({ firstShown = [], shownBetween = [], lastShown = [] }: Shows): readonly Showing[] =>
  firstShown === lastShown ? firstShown : [...firstShown, ...shownBetween.flat(), ...lastShown];

/** The columns that a write changes, and in which a condition that names no write expects another value than it was laid on. */
function aheadOf(table: Table, conditions: readonly Op[], before: Row, row: Row): string[] {
  const [found, left] = [splitCells(before.bytes), splitCells(row.bytes)];
  return [...spelledOps(table, conditions)].flatMap(([column, cell]) => {
    const at = table.column(column);
    return left[at] !== found[at] && cell !== found[at] && !holdsJson(table.types[at]) ? column : [];
  });
}

/** The integer columns that a write changes, and that are in none of its conditions. Of a new row, all are. */
function countedIn(table: Table, conditions: readonly Op[], before: Row | undefined, row: Row): string[] {
  return table.layout.columns.flatMap(({ name, type }, at) => {
    const isCounted = type.kind === "int" && (!before || before.bytesAt(at) !== row.bytesAt(at));
    return isCounted && !conditions.some((op) => Object.hasOwn(op.row, name)) ? name : [];
  });
}

const withMore = (columns: readonly string[] | undefined, more: readonly string[]) =>
  more.every((column) => columns?.includes(column)) ? columns : [...new Set([...(columns ?? []), ...more])];

/** Follows a write's guess, which began at a mark. If a mutator's has changed, it returns the former one. */
export function noteLaid(replica: Replica, mark: number, body: Body, write: Shows): readonly Showing[] | undefined {
  const name = nameOf(body);
  if (!name) return undefined;
  const shown: Showing[] = [];
  const conditions = body.ops?.some((op) => op.expect) ? conditionsByRow(replica, body.ops) : undefined;
  for (const [table, id, before] of replica.guessesSince(mark)) {
    const [prior, row] = [table.pending.get(id), table.rows.get(id)];
    if (prior?.name === name) continue;
    const ofRow = conditions?.get(`${table.layout.name} ${id}`) ?? [];
    const nameless = ofRow.filter((op) => !op.after);
    const covered = nameless.length < ofRow.length && new Set(ofRow.flatMap((op) => op.after ?? []));
    const uncovered = covered && namesIn(prior).filter((other) => !covered.has(other));
    const rest = uncovered ? uncovered.reduce<Beneath | undefined>((rest, name) => ({ name, rest }), undefined) : prior;
    const [confirmed, lowest] = [table.beneath.get(id), prior?.lowest ?? name];
    const ahead = withMore(prior?.ahead, nameless[0] && before && row ? aheadOf(table, nameless, before, row) : []);
    // A mutator may find that the row which it guessed is there already. A plain insert would then be rejected.
    const counted = withMore(prior?.counted, (before || !body.ops) && row ? countedIn(table, ofRow, before, row) : []);
    const list = { name, rest, prior, round: replica.round, confirmed, lowest, ahead, counted };
    if (ahead) write.wasAhead = true;
    table.pending.set(id, list);
    if (row) beneathRow.set(row, list);
    shown.push({ table, id, row, confirmed, before, ahead, lowest });
  }
  if (!shown[0]) return undefined;
  const { firstShown = shown, lastShown = firstShown } = write;
  const isKept = !body.ops || (!write.shownBetween && lastShown.some(({ ahead }) => ahead));
  const isNew = isKept && lastShown.some(({ row }, at) => row?.bytes !== shown[at]?.row?.bytes);
  if (isNew && lastShown !== firstShown)
    write.shownBetween = [...(write.shownBetween ?? []), lastShown].slice(-GUESSES_KEPT);
  [write.firstShown, write.lastShown] = [firstShown, shown];
  return isNew && !body.ops ? lastShown : undefined;
}

function conditionsByRow(replica: Replica, ops: readonly Op[]): Map<string, Op[]> {
  const conditions = new Map<string, Op[]>();
  for (const op of ops) {
    const id = op.expect && attempt(() => replica.table(op.expect!).idIn(op.row));
    const key = `${op.expect} ${id}`;
    if (id !== undefined) conditions.set(key, [...(conditions.get(key) ?? []), op]);
  }
  return conditions;
}
