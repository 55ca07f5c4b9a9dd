/**
 * The rows that have come ahead of their patch. Nothing shows them, and they outlast the socket: the next hello describes
 * them in bundles, and any node then leaves those out. protocol/README.md specifies the frames, under "Slow links".
 */
import type { Status } from "../api.ts";
import { Reader, byteAt, hash, type Bytes } from "../replica/bytes.ts";
import { atOnce, repeating } from "../slices.ts";
import { encodingContent, hasBit, newSalt, saltedFingerprint, type Fingerprint } from "./content.ts";
import { MAX_AHEAD } from "./limits.ts";

const ROWS = 4;
const TAKE = 5;
const REUSE = 6;
/** The table of the items that are slices of a long row. Their first bytes sort them into their rows. */
const SLICE = 0xffff_ffff;
const SLICE_HEAD = 20;
const BUNDLE_BYTES = 512;
const BUNDLE_ROWS = 16;

const endsBundle = (item: Bytes) =>
  (hash(0, item) & (BUNDLE_BYTES - 1)) < Math.max(item.length, BUNDLE_BYTES / BUNDLE_ROWS);

/** Gives each item's table, where it starts, where its bytes start, and where it ends. It throws if they are malformed. */
function forEachPlace(items: Bytes, visit: (table: number, start: number, data: number, end: number) => void): void {
  for (const r = new Reader(items); !r.done;) {
    const [start, table, length, data] = [r.at, r.varint(), r.varint(), r.at];
    r.skip(length);
    visit(table, start, data, r.at);
  }
}

export class Ahead {
  /** The bytes of the rows, and of those that are known to follow as well. Unset while there are none. */
  progress: Status["progress"];
  /** Of rows, that the present socket has brought. */
  #frames = 0;
  /** The list, in the batches in which it came. Most are taken whole, so their rows are never cut apart. */
  #batches: { readonly items: Bytes; readonly first: number; readonly end: number }[] = [];
  /** The bitmaps of the places that patches have taken, joined. */
  #taken: number[] = [];
  /** The bundles of the last description, by their places in it, and those of them that have joined the list. */
  #described: Bytes[] = [];
  #reused = new Set<number>();
  readonly #salt = newSalt();
  /** The last description, until the list changes. */
  #content: Bytes | undefined;
  /** The frame that says which rows the next patch puts. */
  #take = "";

  /** Returns false if the frame does not concern the list. It throws if the frame is malformed. */
  add(frame: Bytes, answer: (frames: number) => void): boolean {
    const kind = byteAt(frame, 0);
    if (kind === TAKE) this.#take = frame;
    else if (kind === REUSE) this.#reuse(frame.slice(1));
    else if (kind === ROWS) {
      const r = new Reader(frame);
      r.skip(2);
      const left = r.varint();
      const received = (this.progress?.received ?? 0) + frame.length - r.at;
      this.progress = { received, total: received + left };
      this.#frames++;
      if (byteAt(frame, 1) & 1) answer(this.#frames);
      this.#append(frame.slice(r.at));
    } else return false;
    return true;
  }

  get #length(): number {
    return this.#batches.at(-1)?.end ?? 0;
  }

  #append(items: Bytes): void {
    const first = this.#length;
    let end = first;
    forEachPlace(items, () => end++);
    this.#batches.push({ items, first, end });
    this.#content = undefined;
  }

  #reuse(places: Bytes): void {
    for (let at = 0; at < 8 * places.length; at++) {
      if (!hasBit(places, at)) continue;
      if (at >= this.#described.length) throw new RangeError("it reuses rows that were not described");
      this.#reused.add(at);
      this.#append(this.#described[at]!);
    }
  }

  /** Returns the further puts of the patch that has come. The digest shows if the node takes a row that it has not sent. */
  take(): Bytes {
    const [places, keep] = [this.#take.slice(2), byteAt(this.#take, 1) & 1];
    const [puts, slices] = [[] as Bytes[], [] as Bytes[]];
    for (const { items, first } of places ? this.#batches : []) {
      let [at, from] = [first, 0];
      forEachPlace(items, (table, start, data, end) => {
        const taken = hasBit(places, at++);
        if (taken && table !== SLICE) return;
        if (taken) slices.push(items.slice(data, end));
        if (from < start) puts.push(items.slice(from, start));
        from = end;
      });
      puts.push(items.slice(from));
    }
    for (const slice of slices.sort()) puts.push(slice.slice(SLICE_HEAD));
    for (let i = 0; i < places.length; i++) this.#taken[i] = (this.#taken[i] ?? 0) | byteAt(places, i);
    this.#take = "";
    if (!keep && this.progress) this.forget();
    return puts.join("");
  }

  forget(): void {
    this.#restart([], undefined);
    this.progress = undefined;
  }

  #restart(described: Bytes[], content: Bytes | undefined): void {
    [this.#batches, this.#taken, this.#described, this.#reused, this.#content] = [
      [],
      [],
      described,
      new Set(),
      content,
    ];
  }

  /** No row may come between the steps. */
  *describing(): Generator<unknown, void> {
    if (this.#content || !this.progress) return;
    const batches = this.#batches;
    const unused = this.#described.filter((_, place) => !this.#reused.has(place));
    const all = [...unused.map((items) => ({ items, first: -Infinity })), ...batches];
    let [bundles, bundle] = [[] as Bytes[], ""];
    yield* repeating(
      (i) => i < all.length,
      (i) => {
        let { items, first: at } = all[i]!;
        forEachPlace(items, (_table, start, _data, end) => {
          const [item, place] = [items.slice(start, end), at++];
          if (place >= 0 && (this.#taken[place >> 3]! >> (place & 7)) & 1) return;
          bundle += item;
          if (endsBundle(item)) [bundles[bundles.length], bundle] = [bundle, ""];
        });
      },
    );
    bundles = bundles.concat(bundle || []).slice(-MAX_AHEAD);
    const prints: Fingerprint[] = [];
    yield* repeating(
      (i) => i < bundles.length,
      (i) => prints.push(saltedFingerprint(this.#salt, "", bundles[i]!)),
    );
    const { bytes, order } = yield* encodingContent(prints, false);
    const described = bundles.map((_, place) => bundles[order[place]!]!);
    if (this.#batches === batches) this.#restart(described, bundles[0] && bytes);
  }

  /** Describes for a hello the rows that no patch has put, in base64, if there are any. */
  offer(): string | undefined {
    this.#take = "";
    this.#frames = 0;
    atOnce(this.describing());
    return this.#content && btoa(this.#content + this.#salt);
  }
}
