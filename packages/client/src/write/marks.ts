/**
 * An app may store a copy of a row, as with a draft, and give it as `seen` after a restart. So the device notes the values
 * that a copy may have from a write which was not saved. It keeps only hashes, since the write may have been discarded.
 */
import { hash, splitCells } from "../replica/bytes.ts";
import type { Sortable } from "../replica/decode.ts";
import type { Row, Table } from "../replica/table.ts";
import type { StorageTransaction } from "../storage/driver.ts";
import { isOn, nameOf, showingsOf, spelledOps, type Showing } from "./beneath.ts";
import type { Copied } from "./copies.ts";
import type { Guessable } from "./guess.ts";

/** Of one write and one row: the values that it gave, those that came beneath it, and the columns that it hid. */
type Marks = readonly [name: string, row: number, gave: number[], beneath: number[], hid: number[]];

/** Oldest first. */
type List = Map<string, Marks>;

const KEY = "marks";
const MARKS_KEPT = 1000;
/** Of one list of values. */
const VALUES_KEPT = 256;

/** No write has this name, so none that names it is saved. */
const NEVER_SAVED = "none.1";

const markOf = (...parts: unknown[]) => hash(0, parts.map(String).join(" "));
const union = (...lists: number[][]) => [...new Set(lists.flat())].slice(-VALUES_KEPT);
const meet = (a: number[], b: number[]) => a.some((mark) => b.includes(mark));
const without = (list: number[], gone: number[]) => list.filter((mark) => !gone.includes(mark));

function cellsOf({ layout }: Table, row: Row | undefined) {
  const cells = splitCells(row?.bytes ?? "");
  return new Map(layout.columns.flatMap(({ name }, at) => (layout.key.includes(at) ? [] : [[name, cells[at]]])));
}

/** It takes the showings of one row, oldest first. */
function marksOf({ body }: Guessable, row: number, showings: readonly Showing[]): Marks {
  const { table, id, before } = showings[0]!;
  const ops = body.ops?.filter((op) => isOn(op, table, id)) ?? [];
  const spelled = (expects: boolean) =>
    spelledOps(
      table,
      ops.filter((op) => !!op.expect === expects),
    );
  const [given, origin] = [spelled(false), new Map<string, unknown>([...cellsOf(table, before), ...spelled(true)])];
  const [gave, beneath, hid] = [[], [], []] as [number[], number[], number[]];
  for (const showing of showings) {
    const found = cellsOf(showing.table, showing.before);
    for (const [column, cell] of cellsOf(showing.table, showing.row)) {
      const gives = given.has(column) || cell !== found.get(column);
      if (gives) hid.push(markOf(column));
      if (cell !== origin.get(column)) (gives ? gave : beneath).push(markOf(column, cell));
    }
  }
  return [nameOf(body)!, row, union(gave), union(beneath), union(hid)];
}

function byRow(showings: readonly Showing[]): Map<number, Showing[]> {
  const rows = new Map<number, Showing[]>();
  for (const showing of showings.filter(({ row }) => row)) {
    const row = markOf(showing.table.layout.name, showing.id);
    rows.set(row, [...(rows.get(row) ?? []), showing]);
  }
  return rows;
}

const keyOf = ([name, row]: Marks) => `${name} ${row}`;
const saysAnything = ([, , gave, beneath, hid]: Marks) => gave.length > 0 || (beneath.length > 0 && hid.length > 0);

function add(list: List, marks: Marks): void {
  const [, , gave = [], beneath = [], hid = []] = list.get(keyOf(marks)) ?? [];
  list.set(keyOf(marks), [marks[0], marks[1], union(gave, marks[2]), union(beneath, marks[3]), union(hid, marks[4])]);
  if (list.size > MARKS_KEPT) list.delete(list.keys().next().value!);
}

/** Removes a write's marks, and some values that a row has left. A version does not come back, and a status hides nothing. */
function clear(list: List, ofName: string, left: ReadonlyMap<number, number[]>): boolean {
  let changed = false;
  for (const [key, [name, row, gave, beneath, hid]] of list) {
    const values = left.get(row) ?? [];
    if (name !== ofName && !meet(values, gave) && !meet(values, beneath)) continue;
    const rest: Marks = [name, row, without(gave, values), without(beneath, values), hid];
    if (name !== ofName && saysAnything(rest)) list.set(key, rest);
    else list.delete(key);
    changed = true;
  }
  return changed;
}

/** The confirmed values that a write has replaced. */
function leftBy({ table, confirmed, before, row }: Showing): number[] {
  const [found, shown] = [cellsOf(table, before), cellsOf(table, row)];
  return [...cellsOf(table, confirmed)].flatMap(([column, cell]) =>
    shown.get(column) !== cell && shown.get(column) !== found.get(column) ? markOf(column, cell) : [],
  );
}

const isMarks = (one: unknown): one is Marks =>
  Array.isArray(one) && typeof one[0] === "string" && [2, 3, 4].every((at) => Array.isArray(one[at]));

async function readMarks(tx: StorageTransaction): Promise<List> {
  const stored = await tx.get("meta", KEY);
  return new Map(Array.isArray(stored) ? stored.filter(isMarks).map((marks) => [keyOf(marks), marks]) : []);
}

/** The writes that may have given a copy a compared value, and hidden a change in one of the `replaced` columns. */
function suspectsIn(list: List, rows: number[], { copy, columns, now }: Copied, replaced: readonly string[]): string[] {
  const values = columns.map((column) => markOf(column, copy.get(column)));
  const isBehind = columns.some((column) => copy.get(column) !== now.get(column));
  const unseen = replaced.filter((c) => isBehind || copy.get(c) !== now.get(c)).map((column) => markOf(column));
  return [...list.values()].flatMap(([name, row, gave, beneath, hid]) => {
    if (!rows.includes(row) || unseen.length === 0) return [];
    return meet(values, gave) || (meet(values, beneath) && meet(unseen, hid)) ? name : [];
  });
}

export class DeviceMarks {
  /** Those from before this tab. It knows its own time better: see copies.ts. */
  #earlier: List = new Map();
  /** It is unset in a tab that stores nothing. */
  #all: List | undefined;
  #unstored: ((list: List) => unknown)[] = [];

  async load(tx: StorageTransaction): Promise<void> {
    this.#earlier = await readMarks(tx);
    this.#all = new Map(this.#earlier);
  }

  /** For a tab that has left the device. */
  stop(): void {
    [this.#all, this.#unstored] = [undefined, []];
  }

  #add(marks: Marks): void {
    if (!saysAnything(marks)) return;
    add(this.#all!, marks);
    this.#unstored.push((list) => add(list, marks));
  }

  noteFailed(write: Guessable): void {
    if (this.#all) for (const ofRow of byRow(showingsOf(write))) this.#add(marksOf(write, ...ofRow));
  }

  /** A restart would lose the values that a pending mutator gave, and gives no longer. */
  noteFormerGuess(write: Guessable, former: readonly Showing[]): void {
    if (!this.#all) return;
    const latest = byRow(write.lastShown!);
    for (const [row, ofRow] of byRow(former.filter(({ before }) => before))) {
      const [name, , gave] = marksOf(write, row, ofRow);
      this.#add([name, row, latest.has(row) ? without(gave, marksOf(write, row, latest.get(row)!)[2]) : gave, [], []]);
    }
  }

  forget(name: string, left: ReadonlyMap<number, number[]> = new Map()): void {
    clear(this.#earlier, name, left);
    if (this.#all && clear(this.#all, name, left)) this.#unstored.push((list) => clear(list, name, left));
  }

  noteSaved(write: Guessable): void {
    if (!this.#all) return;
    if (this.#all.size > 0) {
      const rows = byRow((write.body.ops && write.lastShown) ?? []); // a mutator may have done otherwise than it guessed
      this.forget(nameOf(write.body)!, new Map([...rows].map(([row, [showing]]) => [row, leftBy(showing!)])));
    }
    if (!write.wasAhead) return;
    for (const [row, ofRow] of byRow(showingsOf(write).filter(({ ahead }) => ahead))) {
      const values = ofRow.flatMap(({ table, row, ahead }) => ahead!.map((c) => markOf(c, cellsOf(table, row).get(c))));
      this.#add([NEVER_SAVED, row, union(values), [], []]);
    }
  }

  suspects(of: Copied, table: string, ids: readonly Sortable[], replaced: readonly string[]): string[] {
    const rows = ids.map((id) => markOf(table, id));
    return suspectsIn(this.#earlier, rows, of, replaced);
  }

  get hasUnstored(): boolean {
    return this.#unstored.length > 0;
  }

  /** Returns the work that stores what has been noted since. Other tabs note the same, and to repeat it changes nothing. */
  storing(): (tx: StorageTransaction) => Promise<void> {
    const edits = this.#unstored.splice(0);
    return async (tx) => {
      const list = await readMarks(tx);
      for (const edit of edits) edit(list);
      tx.put("meta", KEY, [...list.values()]);
    };
  }
}
