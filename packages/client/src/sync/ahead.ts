/**
 * The rows that have come ahead of their patch. Nothing shows them, and they outlast the socket: the next hello describes
 * them, and any node then leaves them out. protocol/README.md specifies the frames, under "Slow links".
 */
import type { Status } from "../api.ts";
import { Reader, byteAt, type Bytes } from "../replica/bytes.ts";
import { atOnce, repeating } from "../slices.ts";
import { encodingContent, hasBit, newSalt, saltedFingerprint, type Fingerprint } from "./content.ts";
import { MAX_AHEAD } from "./limits.ts";

const ROWS = 4;
const TAKE = 5;
/** The table of the items that are slices of a long row. Their first bytes sort them into their rows. */
const SLICE = "\xff\xff\xff\xff\x0f";
const SLICE_HEAD = 20;

function bytesOf(item: Bytes): Bytes {
  const r = new Reader(item);
  r.varint();
  return r.take(r.varint());
}

export class Ahead {
  /** The bytes of the rows, and of those that are known to follow as well. Unset while there are none. */
  progress: Status["progress"];
  /** Of rows, that the present socket has brought. */
  #frames = 0;
  #rows: { readonly item: Bytes; print?: Fingerprint; taken?: true }[] = [];
  readonly #salt = newSalt();
  /** Until the rows change. They are then in the order of their places in it. */
  #content: Bytes | undefined;
  /** The frame that says which rows the next patch puts. */
  #take = "";

  /** Returns false if the frame is neither of rows nor takes any. It throws if the frame is malformed. */
  add(frame: Bytes, answer: (frames: number) => void): boolean {
    if (byteAt(frame, 0) === TAKE) return !!(this.#take = frame);
    if (byteAt(frame, 0) !== ROWS) return false;
    const r = new Reader(frame);
    r.skip(2);
    const left = r.varint();
    const received = (this.progress?.received ?? 0) + frame.length - r.at;
    this.progress = { received, total: received + left };
    this.#frames++;
    if (byteAt(frame, 1) & 1) answer(this.#frames);
    this.#content = undefined;
    for (let start = r.at; !r.done; start = r.at) {
      r.varint();
      r.skip(r.varint());
      this.#rows.push({ item: frame.slice(start, r.at) });
    }
    return true;
  }

  /** Returns the further puts of the patch that has come. It throws if the node takes a row that it has not sent. */
  take(): Bytes {
    const [places, keep] = [this.#take.slice(2), byteAt(this.#take, 1) & 1];
    const [puts, slices] = [[] as Bytes[], [] as Bytes[]];
    for (let at = 0; at < 8 * places.length; at++) {
      if (!hasBit(places, at)) continue;
      const row = this.#rows[at]!;
      row.taken = true;
      this.#content = undefined;
      if (row.item.startsWith(SLICE)) slices.push(bytesOf(row.item));
      else puts.push(row.item);
    }
    for (const slice of slices.sort()) puts.push(slice.slice(SLICE_HEAD));
    this.#take = "";
    if (!keep && this.progress) this.forget();
    return puts.join("");
  }

  forget(): void {
    this.#rows = [];
    this.#content = this.progress = undefined;
  }

  /** No row may come between the steps. */
  *describing(): Generator<unknown, void> {
    if (this.#content || this.#rows.length === 0) return;
    const [all, prints] = [this.#rows, [] as Fingerprint[]];
    const rows = all.filter((row) => !row.taken).slice(-MAX_AHEAD);
    yield* repeating(
      (i) => i < rows.length,
      (i) => prints.push((rows[i]!.print ??= saltedFingerprint(this.#salt, "", rows[i]!.item))),
    );
    const { bytes, order } = yield* encodingContent(prints, false);
    if (this.#rows !== all) return;
    this.#rows = rows.map((_, place) => rows[order[place]!]!);
    this.#content = rows[0] && bytes;
  }

  /** Describes for a hello the rows that no patch has put, in base64, if there are any. */
  offer(): string | undefined {
    this.#take = "";
    this.#frames = 0;
    atOnce(this.describing());
    return this.#content && btoa(this.#content + this.#salt);
  }
}
