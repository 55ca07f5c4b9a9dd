/**
 * The confirmed rows as the session knows them, which is a little ahead of what is stored and shown. It checks each
 * patch before anything else sees it, and tells a node which keys the replica has.
 */
import { Reader, cell, detach, forEachItem, hash, item, splitCells, type Bytes } from "../replica/bytes.ts";
import { parseLayout, type Change } from "../replica/layout.ts";

// With this many more moved keys than rows, sending every key is shorter.
const TRACKING_SLACK = 256;
// Key lists grow by a third in base64, and share a hello of 16 MiB with its queries.
const MAX_KEY_BYTES = 8 << 20;

export class Held {
  readonly layout: string;
  /** Of all rows together. */
  bytes = 0;
  readonly #keyColumns: ReadonlyMap<number, readonly number[]>;
  /** By the item that holds the row's key. */
  readonly #rows = new Map<Bytes, Bytes>();
  #digest = 0;
  /** The last step at which each key entered or left, for all that did after the step `#since`. */
  readonly #moved = new Map<Bytes, number>();
  #since: number;
  /** The group's record is stored at `#since` or later. */
  #recorded = false;

  constructor(layout: string, step: number) {
    this.layout = layout;
    this.#since = step;
    this.#keyColumns = new Map(parseLayout(layout).map((table) => [table.id, table.key]));
  }

  /** Adds a row that the replica had at the step given to the constructor, or with `step` one that came later. */
  put(table: number, row: Bytes, step?: number): void {
    const cells = splitCells(row);
    const key = detach(
      item(
        table,
        this.#keyColumns
          .get(table)!
          .map((column) => cell(cells[column]!))
          .join(""),
      ),
    );
    if (!this.#remove(table, key) && step !== undefined && step > this.#since) this.#moved.set(key, step);
    this.#rows.set(key, row);
    this.#digest = (this.#digest + hash(table, row)) | 0;
    this.bytes += row.length;
  }

  /** Returns the rows that are kept under another layout: those of the tables that have not changed. */
  migrate(layout: string, step: number): Held {
    const next = new Held(layout, step);
    const revisions = (text: string) => new Map(parseLayout(text).map((table) => [table.id, table.revision ?? 0]));
    const [before, after] = [revisions(this.layout), revisions(layout)];
    for (const [key, row] of this.#rows) {
      const table = new Reader(key).varint();
      if (before.get(table) === after.get(table)) next.put(table, row);
    }
    return next;
  }

  #remove(table: number, key: Bytes): boolean {
    const row = this.#rows.get(key);
    if (row === undefined) return false;
    this.#digest = (this.#digest - hash(table, row)) | 0;
    this.bytes -= row.length;
    return this.#rows.delete(key);
  }

  /** If it throws, this is of no further use. */
  apply({ layout, deletes, puts }: Change, step: number, digest: number): void {
    forEachItem(deletes, (table, bytes) => {
      const key = item(table, bytes);
      if (this.#remove(table, key)) this.#moved.set(key, step);
    });
    forEachItem(puts, (table, row) => this.put(table, layout ? row : detach(row), step));
    if (digest !== this.#digest) throw new Error("its digest is not the replica's");
    if (this.#moved.size > this.#rows.size + TRACKING_SLACK) this.forgetRecord(step);
  }

  recordStored(step: number): void {
    if (step < this.#since) return;
    for (const [key, at] of this.#moved) if (at <= step) this.#moved.delete(key);
    this.#since = step;
    this.#recorded = true;
  }

  forgetRecord(step: number): void {
    this.#moved.clear();
    this.#since = step;
    this.#recorded = false;
  }

  keys(): string {
    return btoa([...this.#rows.keys()].join(""));
  }

  /** The `held` of a hello, or nothing if a reset is the only way. */
  describe(): object | undefined {
    let [digest, bytes] = [0, 0];
    for (const key of this.#rows.keys()) {
      forEachItem(key, (table, cells) => (digest = (digest + hash(table, cells)) >>> 0));
      bytes += key.length;
    }
    const list = (held: boolean) => [...this.#moved.keys()].filter((key) => this.#rows.has(key) === held).join("");
    const lost = list(false);
    if (bytes + lost.length > MAX_KEY_BYTES) return undefined; // every key counts, since need_keys may follow
    return this.#recorded
      ? { digest, gained: btoa(list(true)), lost: btoa(lost) }
      : { digest, all: true, gained: this.keys() };
  }

  snapshot(): Change {
    const puts = Array.from(this.#rows, ([key, row]) => item(new Reader(key).varint(), row));
    return { layout: this.layout, deletes: "", puts: puts.join("") };
  }
}
