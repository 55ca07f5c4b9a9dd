/** Which pending writes a row shows, as a condition on it must name them. */
import { attempt } from "../attempt.ts";
import type { Replica } from "../replica/replica.ts";
import type { Row, Table } from "../replica/table.ts";
import type { WriteBody } from "./guess.ts";
import type { Op } from "./op.ts";

/** A list, latest first. It lacks the writes that a listed one names, since that one is saved only after them. */
export interface Beneath {
  readonly name: string;
  readonly rest: Beneath | undefined;
  /** The row's list before this write was laid, in the replica's round with this number. */
  readonly prior?: Beneath | undefined;
  readonly round?: number;
}

/** The list of each guessed row. */
export const beneathRow = new WeakMap<Row, Beneath>();

/** The row from which a value was made, if its table had pending writes. */
export const sourceOf = new WeakMap<object, readonly [Table, Row]>();

export function namesIn(list: Beneath | undefined): string[] {
  const names: string[] = [];
  for (; list; list = list.rest) names.push(list.name);
  return names.reverse();
}

/** A write that an earlier release has stored goes by the origin with which it is sent. */
const nameOf = ({ as, again, traced, name }: WriteBody) => as ?? again?.origin ?? (traced ? name : undefined);

/** Follows a write's guess, which began at a mark. */
export function noteLaid(replica: Replica, mark: number, body: WriteBody): void {
  const name = nameOf(body);
  if (!name) return;
  const named = body.ops?.some((op) => op.after) ? namedByRow(replica, body.ops) : undefined;
  for (const [table, id] of replica.guessesSince(mark)) {
    const [prior, row] = [table.pending.get(id), table.rows.get(id)];
    if (prior?.name === name) continue;
    const covered = named?.get(`${table.layout.name} ${id}`);
    const uncovered = covered && namesIn(prior).filter((other) => !covered.has(other));
    const rest = uncovered ? uncovered.reduce<Beneath | undefined>((rest, name) => ({ name, rest }), undefined) : prior;
    const list = { name, rest, prior, round: replica.round };
    table.pending.set(id, list);
    if (row) beneathRow.set(row, list);
  }
}

function namedByRow(replica: Replica, ops: readonly Op[]): Map<string, Set<string>> {
  const named = new Map<string, Set<string>>();
  for (const { expect, row, after } of ops) {
    const id = after && attempt(() => replica.table(expect!).idIn(row));
    if (id !== undefined) named.set(`${expect} ${id}`, new Set(after));
  }
  return named;
}
