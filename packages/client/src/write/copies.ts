/**
 * A copy of a row has only values, and those must tell which writes it showed. A write excuses a change only if the copy
 * has all that the write changed. And a write must be saved if the copy may have its compared values from that write's time.
 */
import { REJECTED_KEPT } from "../storage/kept.ts";
import type { Sortable } from "../replica/decode.ts";
import type { Row, Table } from "../replica/table.ts";
import { nameOf, showingsOf, type Showing, type Spelled } from "./beneath.ts";
import type { Guessable } from "./guess.ts";
import type { Op } from "./op.ts";

/** So much is remembered of the saved writes. To forget one can only have a write rejected. */
const [SAVED_KEPT, SAVED_BYTES] = [1024, 1 << 20];

export interface Laid {
  readonly name: string;
  readonly failed?: boolean;
  readonly conditions: readonly Op[];
  readonly showings: readonly Showing[];
}

const laidOf = (write: Guessable, failed?: boolean): Laid => ({
  name: nameOf(write.body)!,
  failed,
  conditions: write.body.ops?.filter((op) => op.expect) ?? [],
  showings: showingsOf(write),
});

const bytesOf = ({ showings }: Laid) => showings.reduce((sum, { row }) => sum + (row?.bytes.length ?? 0), 0);

/** What a tab's settled writes showed, oldest first. */
export function newSettledWrites() {
  const [all, saved, failed] = [new Set<Laid>(), new Set<Laid>(), new Set<Laid>()];
  let bytes = 0;
  function dropOldest(of: Set<Laid>): Laid {
    const [oldest] = of;
    for (const set of [all, of]) set.delete(oldest!);
    return oldest!;
  }
  return {
    all,
    failed,
    add(write: Guessable, isSaved: boolean): void {
      if (!write.firstShown) return;
      const laid = laidOf(write, !isSaved);
      for (const set of [all, isSaved ? saved : failed]) set.add(laid);
      if (isSaved) bytes += bytesOf(laid);
      while (saved.size > SAVED_KEPT || (bytes > SAVED_BYTES && saved.size > 1)) bytes -= bytesOf(dropOldest(saved));
      if (failed.size > REJECTED_KEPT) dropOldest(failed);
    },
    clear: () => [all, saved, failed].forEach((set) => set.clear()),
  };
}

/** What a tab knows of the row that a copy is of. */
export interface Copied {
  readonly copy: Spelled;
  readonly columns: readonly string[];
  readonly spell: (table: Table, row: Row | undefined) => Spelled;
  /** The values that some conditions expect of the row. */
  readonly expected: (conditions: readonly Op[]) => Spelled;
  readonly isOfRow: (table: Table, id: Sortable) => boolean;
  /** The row as it is shown. */
  readonly now: Spelled;
}

const differing = (a: Spelled, b: Spelled) => [...a.keys()].filter((column) => a.get(column) !== b.get(column));
const agree = (a: Spelled, b: Spelled, columns: readonly string[]) => columns.every((c) => a.get(c) === b.get(c));

/** Whether a copy has the compared values of a row, and all that pending writes had changed in that. */
export const provesShown = ({ copy, columns }: Copied, row: Spelled, confirmed: Spelled): boolean =>
  agree(copy, row, [...columns, ...differing(row, confirmed)]);

/** A copy of the row as it is now has all that tells that from what a write showed. */
const isLater = ({ copy, now }: Copied, row: Spelled): boolean =>
  differing(copy, now).length === 0 && agree(copy, now, differing(row, now));

function* ofTheRow({ isOfRow }: Copied, writes: Iterable<Laid>): Generator<readonly [Laid, Showing[]]> {
  for (const laid of writes) {
    const showings = laid.showings.filter(({ table, id, row }) => row && isOfRow(table, id));
    if (showings[0]) yield [laid, showings];
  }
}

/** The writes that may have given a copy its compared values, or have hidden another user's change that did. */
export function suspects(of: Copied, failed: Iterable<Laid>, pending: readonly Guessable[]): string[] {
  const { copy, columns, spell } = of;
  const writes = ofTheRow(of, [...failed, ...pending.map((write) => laidOf(write))]);
  return [...writes].flatMap(([laid, showings]) => {
    // A form's write may have been made on an earlier row than the one on which it was laid.
    const origin = new Map([...spell(showings[0]!.table, showings[0]!.confirmed), ...of.expected(laid.conditions)]);
    const mayBeSource = (showing: Showing) => {
      const [row, confirmed] = [spell(showing.table, showing.row), spell(showing.table, showing.confirmed)];
      if (!agree(copy, row, columns) || (laid.failed && isLater(of, row))) return false;
      return !agree(copy, origin, columns) || (differing(row, confirmed)[0] && provesShown(of, row, confirmed));
    };
    return showings.some(mayBeSource) ? laid.name : [];
  });
}

/** The first row from which a copy may have its compared values, of those that showed a write which was ahead of them. */
export function behind(of: Copied, settled: Iterable<Laid>, pending: readonly Guessable[]): Showing | undefined {
  const isSource = ({ table, row, ahead }: Showing) =>
    ahead?.some((column) => of.columns.includes(column)) && agree(of.copy, of.spell(table, row), of.columns);
  const saved = [...settled].filter(({ failed, showings }) => !failed && showings.some(({ ahead }) => ahead));
  const writes = [...saved, ...pending.filter(({ wasAhead }) => wasAhead).map((write) => laidOf(write))];
  return [...ofTheRow(of, writes)].flatMap(([, showings]) => showings).find(isSource);
}

/** As `suspects`, of a failed write that this tab has never shown, by the values that it gave and those that it had found. */
export function isSuspect(of: Copied, given: Spelled, expected: Spelled): boolean {
  const { copy, columns, now } = of;
  const has = (column: string) => given.has(column) && copy.get(column) === given.get(column);
  const changed = differing(given, expected);
  return (
    !isLater(of, given) &&
    columns.every((column) => !given.has(column) || has(column)) &&
    changed.some((column) => has(column) && (columns.includes(column) || now.get(column) !== given.get(column)))
  );
}

/** The latest writes of which a copy has all the changes, and the row that was beneath them when the first was made. */
export function proven(of: Copied, settled: Iterable<Laid>, pending: readonly Guessable[]) {
  const writes = [...ofTheRow(of, [...settled, ...pending.map((write) => laidOf(write))])];
  for (let last = writes.length - 1; last >= 0; last--) {
    for (const { table, row, confirmed, lowest } of writes[last]![1]) {
      const shown = of.spell(table, row);
      if (!provesShown(of, shown, of.spell(table, confirmed))) continue;
      const first = writes.findLastIndex(([{ name }], at) => at <= last && name === lowest);
      const chain = writes.slice(first, last + 1);
      if (first < 0 || chain.some(([{ failed }]) => failed)) continue;
      return { names: chain.map(([{ name }]) => name), origin: chain[0]![1][0]! };
    }
  }
  return undefined;
}
