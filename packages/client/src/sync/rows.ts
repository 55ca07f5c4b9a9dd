/**
 * The confirmed rows as the session knows them, which is a little ahead of what is stored and shown. It checks each
 * patch before anything else sees it, and tells a node what the replica has.
 */
import { attempt } from "../attempt.ts";
import { Reader, detach, forEachItem, fromText, hash, item, type Bytes } from "../replica/bytes.ts";
import { readInt } from "../replica/decode.ts";
import { keyCells, parseLayout, type Change, type TableLayout } from "../replica/layout.ts";
import { atOnce, repeating } from "../slices.ts";
import { contentSize, encodingContent, hasBit, newSalt, saltedFingerprint, type Fingerprint } from "./content.ts";
import { MAX_CONTENT_BYTES, TRACKING_SLACK } from "./limits.ts";

export interface Entry {
  readonly table: TableLayout;
  /** The item that holds `cells`, which are those of the key. Both are empty until `keying`. */
  key: Bytes;
  cells: Bytes;
  readonly row: Bytes;
  /** Under the present salt, once it has been needed. */
  print: Fingerprint | undefined;
}

interface Description {
  readonly brief: boolean;
  readonly bytes: Bytes;
  /** In the order of their places in the bytes. */
  readonly rows: readonly Entry[];
}

export class SyncedRows {
  readonly layout: string;
  /** Of all rows together. */
  bytes = 0;
  /** Of the rows that have left or been replaced, since this was last set to 0. */
  wasted = 0;
  readonly #tables: ReadonlyMap<number, TableLayout>;
  /** By the item that holds the row's key. */
  readonly #rows = new Map<Bytes, Entry>();
  readonly #unkeyed: Entry[] = [];
  #digest: number;
  #keyDigest = 0;
  #salt = newSalt();
  /** The last content, until a row changes. A node's answer names rows by their places in it. */
  #described: Description | undefined;
  /** The last step at which each key entered or left, for all that did after the step `#since`. */
  readonly #moved = new Map<Bytes, number>();
  #since: number;
  /** The group's record is stored at `#since` or later. */
  recorded = false;

  /** `digest` is that of the rows that the replica had at the step, which have been hashed once already. */
  constructor(layout: string, step: number, digest = 0) {
    this.#digest = digest;
    this.layout = layout;
    this.#since = step;
    this.#tables = new Map(parseLayout(layout).map((table) => [table.id, table]));
  }

  /** Adds a row that the replica had at the step given to the constructor, or with `step` one that came later. */
  put(table: number, row: Bytes, step?: number): void {
    const entry = { table: this.#tables.get(table)!, key: "", cells: "", row, print: undefined };
    this.bytes += row.length;
    if (step) this.#add(entry, step);
    else this.#unkeyed.push(entry);
  }

  /** A hello needs no keys, so they are made while the node works. This must be done before a patch is applied. */
  keying(): Generator<void> {
    return repeating(
      () => this.#unkeyed.length > 0,
      () => this.#add(this.#unkeyed.pop()!),
    );
  }

  #add(entry: Entry, step?: number): void {
    entry.cells = this.#keyCells(entry.table.id, entry.row);
    const key = (entry.key = detach(item(entry.table.id, entry.cells)));
    if (step && !this.#remove(key) && step > this.#since) this.#moved.set(key, step);
    this.#rows.set(key, entry);
    this.#count(entry, 1, !step);
  }

  #all(): Entry[] {
    return [...this.#rows.values()].concat(this.#unkeyed);
  }

  /** Adds a row to the sums, or with the sign -1 takes it out. */
  #count({ table, cells, row }: Entry, sign: number, inDigest?: boolean): void {
    if (!inDigest) this.#digest = (this.#digest + sign * hash(table.id, row)) | 0;
    this.#keyDigest = (this.#keyDigest + sign * hash(table.id, cells)) | 0;
  }

  #keyCells(table: number, row: Bytes): Bytes {
    return keyCells(this.#tables.get(table)!, row);
  }

  #print(entry: Entry): Fingerprint {
    return (entry.print ??= saltedFingerprint(this.#salt, fromText(entry.table.name), entry.row));
  }

  /** Returns the rows that are kept under another layout: those of the tables that have not changed. */
  migrate(layout: string, step: number): SyncedRows {
    const next = new SyncedRows(layout, step);
    for (const { table, row } of this.#rows.values()) {
      const kept = next.#tables.get(table.id);
      if (kept && kept.revision === table.revision) next.put(table.id, row, step);
    }
    return next;
  }

  #remove(key: Bytes): boolean {
    this.#described = undefined;
    const entry = this.#rows.get(key);
    if (!entry) return false;
    this.#count(entry, -1);
    this.bytes -= entry.row.length;
    this.wasted += entry.row.length;
    return this.#rows.delete(key);
  }

  /** Returns the puts that a patch's edits stand for, so that storage and the tabs deal only in whole rows. */
  expand(edits: Bytes): Bytes {
    let puts = "";
    forEachItem(edits, (table, edit) => {
      const steps = new Reader(edit);
      const old = new Reader(this.#rows.get(item(table, steps.take(steps.varint())))!.row);
      let row = "";
      while (!steps.done) {
        row += old.take(steps.varint());
        old.take(steps.varint());
        row += steps.take(steps.varint());
      }
      puts += item(table, row + old.bytes.slice(old.at));
    });
    return puts;
  }

  /** If it throws, this is of no further use. */
  apply({ layout, deletes, puts }: Change, step: number, digest: number): void {
    forEachItem(deletes, (table, bytes) => {
      const key = item(table, bytes);
      if (this.#remove(key)) this.#moved.set(key, step);
    });
    forEachItem(puts, (table, row) => this.put(table, layout ? row : detach(row), step));
    if (digest !== this.#digest) throw new Error("its digest is not the replica's");
    if (this.#moved.size > this.#rows.size + TRACKING_SLACK) this.forget(step);
  }

  recordStored(step: number): void {
    if (step < this.#since) return;
    for (const [key, at] of this.#moved) if (at <= step) this.#moved.delete(key);
    this.#since = step;
    this.recorded = true;
  }

  forget(step: number): void {
    this.#moved.clear();
    this.#since = step;
    this.recorded = false;
  }

  /** No row may change between the steps. Up to one salt in eight cannot tell two rows apart, and is then replaced. */
  *describing(brief: boolean, redraws = 4): Generator<unknown, Description> {
    if (this.#described?.brief === brief) return this.#described;
    const [rows, prints] = [this.#all(), [] as Fingerprint[]];
    yield* repeating(
      (i) => i < rows.length,
      (i) => prints.push(this.#print(rows[i]!)),
    );
    const { bytes, order, tied } = yield* encodingContent(prints, brief);
    if (!tied || !redraws) return (this.#described = { brief, bytes, rows: rows.map((_, at) => rows[order[at]!]!) });
    this.#salt = newSalt();
    this.#described = undefined;
    for (const entry of rows) entry.print = undefined;
    return yield* this.describing(brief, redraws - 1);
  }

  #content(brief: boolean): Description {
    return atOnce(this.describing(brief));
  }

  /** In base64. */
  content(brief: boolean): string {
    return btoa(this.#content(brief).bytes + this.#salt);
  }

  /** Whether the rows that a node keeps are the replica's own. By keys it gives their digest, and else their sum. */
  verify(kept: Bytes, sum: Bytes | number): boolean {
    if (typeof sum === "number") {
      const rows = [...this.#rows.values()].sort((a, b) => a.table.id - b.table.id || (a.cells < b.cells ? -1 : 1));
      const digest = rows.reduce(
        (rest, { table, row }, at) => (hasBit(kept, at) ? rest : (rest - hash(table.id, row)) | 0),
        this.#digest,
      );
      return digest === (sum | 0);
    }
    let [high, low] = [readInt(sum, 0, 4), readInt(sum, 4, 8)] as [number, number];
    this.#content(true).rows.forEach(({ print }, place) => {
      if (hasBit(kept, place)) [high, low] = [high ^ print![0], low ^ print![1]];
    });
    return (high | low) === 0;
  }

  /** Returns the deletes by which an ordinary patch would do what one by content does, under the same layout. */
  deletes(kept: Bytes, brief: boolean, puts: Bytes): Bytes {
    const unkept = new Set<Bytes>();
    this.#content(brief).rows.forEach((entry, place) => {
      if (!hasBit(kept, place)) unkept.add(entry.key);
    });
    forEachItem(puts, (table, row) => unkept.delete(item(table, this.#keyCells(table, row))));
    return [...unkept].join("");
  }

  /** Returns the rows that a patch by content keeps under another layout, where a table may have another id. */
  carryOver(kept: Bytes, brief: boolean, layout: string, step: number): SyncedRows {
    const next = new SyncedRows(layout, step);
    const ids = new Map(parseLayout(layout).map((table) => [table.name, table.id]));
    this.#content(brief).rows.forEach(({ table, row }, place) => {
      if (hasBit(kept, place)) next.put(ids.get(table.name)!, row, step);
    });
    return next;
  }

  /** Describes the replica for a hello, in the shorter of two ways. With neither, the hello asks for a reset. */
  offer(brief: boolean): { held?: object; content?: string } {
    const size = contentSize(this.#all().length, brief);
    if (size > MAX_CONTENT_BYTES) return {};
    const list = (has: boolean) => [...this.#moved.keys()].filter((key) => this.#rows.has(key) === has).join("");
    const [gained, lost] = [list(true), list(false)];
    if (!this.recorded || gained.length + lost.length > size) return { content: this.content(brief) };
    return {
      held: { digest: this.#keyDigest >>> 0, rows: this.#digest >>> 0, gained: btoa(gained), lost: btoa(lost) },
    };
  }

  /** Returns the test of whether a table has any row. It looks at the rows when it is first called. */
  haveRows(): (table: string) => boolean {
    let tables: Set<string> | undefined;
    return (name) => (tables ??= new Set(this.#all().map(({ table }) => table.name))).has(name);
  }

  /** The row that has the same key as another, if there is one. */
  latest(table: number, row: Bytes): Entry | [] {
    // The other row may be of another layout, or a guess in a table that no node has described.
    return attempt(() => this.#rows.get(item(table, this.#keyCells(table, row)))) ?? [];
  }

  snapshot(rows: readonly Entry[] = this.#all()): Change {
    return { layout: this.layout, deletes: "", puts: rows.map(({ table, row }) => item(table.id, row)).join("") };
  }
}
