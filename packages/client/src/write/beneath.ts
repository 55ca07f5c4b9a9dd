/** Which pending writes a row shows, as a condition on it must name them. */
import { attempt } from "../attempt.ts";
import { fieldOf } from "../query/ast.ts";
import type { Sortable } from "../replica/decode.ts";
import type { Replica } from "../replica/replica.ts";
import type { Beneath, Row, Table } from "../replica/table.ts";
import { withRealIds, type SettledIds } from "./ids.ts";
import type { Op } from "./op.ts";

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
  /** The name of the first of those writes. */
  readonly lowest: string;
}

/** What a write showed when it was first laid, and when it last was. */
export interface Shows {
  firstShown?: readonly Showing[];
  lastShown?: readonly Showing[];
  /** A mutator's guess follows the rows, so it also has the latest others. */
  shownBetween?: (readonly Showing[])[];
}

/** Of one mutator. */
const GUESSES_KEPT = 100;

/** Follows a write's guess, which began at a mark. */
export function noteLaid(replica: Replica, mark: number, body: Body, write: Shows): void {
  const name = nameOf(body);
  if (!name) return;
  const shown: Showing[] = [];
  const named = body.ops?.some((op) => op.after) ? namedByRow(replica, body.ops) : undefined;
  for (const [table, id] of replica.guessesSince(mark)) {
    const [prior, row] = [table.pending.get(id), table.rows.get(id)];
    if (prior?.name === name) continue;
    const covered = named?.get(`${table.layout.name} ${id}`);
    const uncovered = covered && namesIn(prior).filter((other) => !covered.has(other));
    const rest = uncovered ? uncovered.reduce<Beneath | undefined>((rest, name) => ({ name, rest }), undefined) : prior;
    const [confirmed, lowest] = [table.beneath.get(id), prior?.lowest ?? name];
    const list = { name, rest, prior, round: replica.round, confirmed, lowest };
    table.pending.set(id, list);
    if (row) beneathRow.set(row, list);
    shown.push({ table, id, row, confirmed, lowest });
  }
  if (!shown[0]) return;
  const { firstShown = shown, lastShown = firstShown } = write;
  const isNew = !body.ops && lastShown.some(({ row }, at) => row?.bytes !== shown[at]?.row?.bytes);
  if (isNew && lastShown !== firstShown)
    write.shownBetween = [...(write.shownBetween ?? []), lastShown].slice(-GUESSES_KEPT);
  [write.firstShown, write.lastShown] = [firstShown, shown];
}

function namedByRow(replica: Replica, ops: readonly Op[]): Map<string, Set<string>> {
  const named = new Map<string, Set<string>>();
  for (const { expect, row, after } of ops) {
    const id = after && attempt(() => replica.table(expect!).idIn(row));
    const key = `${expect} ${id}`;
    if (id !== undefined) named.set(key, new Set([...(named.get(key) ?? []), ...after!]));
  }
  return named;
}
