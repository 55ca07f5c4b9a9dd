import type { Problem } from "../api.ts";
import { Reader, byteAt, type Bytes } from "../replica/bytes.ts";

/** A node's word on a query: true if it is complete, or why it was refused. */
export type Verdict = true | Problem;

export interface Patch {
  readonly first: boolean;
  readonly reset: boolean;
  readonly claims: boolean;
  readonly fromVersion: number;
  readonly fromStep: number;
  readonly version: number;
  readonly digest: number;
  /** By id; a query that is dropped or loading has no verdict. */
  readonly queries: ReadonlyMap<number, Verdict | undefined>;
  readonly ledger: Ledger | undefined;
  /** Set if the patch is by content: a bitmap of the places of the only rows that the replica keeps. */
  readonly kept: Bytes | undefined;
  /** Those places are in a brief content. */
  readonly brief: boolean;
  readonly deletes: Bytes;
  readonly puts: Bytes;
  /** Changes to rows that the replica holds. */
  readonly edits: Bytes;
}

export interface Ledger {
  readonly last: number;
  /** By id: why a write was rejected, or under the code `saved`, its result in JSON. Id 0 has the runs. */
  readonly entries: ReadonlyMap<number, Problem>;
}

const LEDGER_FRAME = 7;

/** The ledger of a long first patch, if this is the frame that tells it beforehand. */
export const ledgerAhead = (frame: Bytes): Ledger | undefined =>
  byteAt(frame, 0) === LEDGER_FRAME ? decodePatch(frame.slice(1)).ledger : undefined;

/** Throws if the frame is malformed. */
export function decodePatch(frame: Bytes): Patch {
  const r = new Reader(frame);
  const byte = () => byteAt(r.take(1), 0);
  const problem = () => ({ code: r.text(), message: r.text() });
  const byId = <T>(read: () => T) => {
    const map = new Map<number, T>();
    for (let n = r.varint(); n > 0; n--) map.set(r.varint(), read());
    return map;
  };
  const verdict = () => {
    const state = byte();
    return state === 1 || (state === 2 ? problem() : undefined);
  };
  const items = () => {
    let n = r.varint();
    const start = r.at;
    for (; n > 0; n--) {
      r.varint();
      r.skip(r.varint());
    }
    return frame.slice(start, r.at);
  };
  if (byte() !== 1) throw new RangeError("the frame is not a patch");
  const flags = byte();
  const patch: Patch = {
    first: !!(flags & 1),
    reset: !!(flags & 2),
    claims: !!(flags & 8),
    brief: !!(flags & 32),
    fromVersion: r.varint(),
    fromStep: r.varint(),
    version: r.varint(),
    digest: byte() | (byte() << 8) | (byte() << 16) | (byte() << 24),
    queries: byId(verdict),
    ledger: flags & 4 ? { last: r.varint(), entries: byId(problem) } : undefined,
    kept: flags & 16 ? r.take(r.varint()) : undefined,
    deletes: items(),
    puts: items(),
    edits: flags & 64 ? items() : "",
  };
  if (!r.done) throw new RangeError("the frame is not a patch");
  return patch;
}
