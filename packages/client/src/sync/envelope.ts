/** Turns a stored write into its message. */
import { blockName, blockOf, idsIn, namedBlock, wasGiven, withRealIds } from "../write/ids.ts";
import type { WriteBody } from "../write/guess.ts";
import { guarded } from "../write/op.ts";
import { fromText } from "../replica/bytes.ts";
import type { GroupState } from "../storage/storage.ts";
import { latestBases } from "./basis.ts";
import { MAX_WRITE_MESSAGE_BYTES } from "./limits.ts";
import { idsForWrites } from "./realids.ts";
import { LACKS_ID, TOO_LARGE, standIn } from "./results.ts";

/** The fields of a `write` message that say which write it is, and what its device had seen. */
export interface Head {
  readonly id: number;
  readonly settled: number;
  readonly run: string | undefined;
  readonly origin: string | undefined;
  readonly retry: true | undefined;
  readonly basis: string | undefined;
}

/** The other writes' blocks whose ids a write has, or may have. */
export function blocksIn(json: string, { uses = [], block }: WriteBody, { ids }: GroupState) {
  const numbers = idsIn(json, ids).map(Number);
  const others = (blocks: number[]) => [...new Set(blocks)].filter((other) => other !== block);
  // The page that made the write may not yet have read which ids earlier pages gave out.
  const used = others([...uses.map(namedBlock), ...numbers.filter(wasGiven).map(blockOf)]);
  return { used, possible: others([...used, ...numbers.map(blockOf)]) };
}

export const plainMessage = (head: Head, fields: object) => JSON.stringify({ type: "write", ...head, ...fields });

const ifFits = (message: string) => fromText(message).length <= MAX_WRITE_MESSAGE_BYTES && message;

/** Puts in the real ids, with their bases. They go into the text, since a double would round them. */
export function messageOf(head: Head, json: string, blocks: ReturnType<typeof blocksIn>, state: GroupState): string {
  const {
    name: _name,
    traced: _traced,
    basis: _basis,
    again: _again,
    files: _files,
    place: _place,
    retryOps: _retryOps,
    follows,
    rendered,
    ...contents
  }: WriteBody = JSON.parse(json);
  const text = JSON.stringify(guarded(contents));
  // This leaves out the write's own block, which a retry's first try has left without ids.
  const known = blocks.possible.filter((block) => state.ids?.[block] !== undefined);
  const ids = Object.fromEntries(known.map((block) => [block, idsForWrites(state, block)!]));
  const ofIds = blocks.possible.flatMap((block) => state.idSources?.[block]?.[0] || []);
  const all = latestBases([head.basis, rendered, ...ofIds].flatMap((basis) => basis || [])).filter(
    (basis) => basis !== head.basis,
  );
  const bases = all.length > 0 ? all : undefined;
  const body = blocks.used.every((block) => ids[block]) && withRealIds(text, ids);
  if (body) {
    const message = `${plainMessage(head, { bases, follows }).slice(0, -1)},${body.slice(1)}`;
    return ifFits(message) || plainMessage(head, standIn(TOO_LARGE));
  }
  // Postgres may know ids that this device had no room for. If it does not, the stand-in runs.
  const lacks = blocks.used.map(blockName).filter((name) => !contents.uses?.includes(name));
  const asking = plainMessage(head, { bases, follows, lacks, ...standIn(LACKS_ID) }).slice(0, -1);
  return (
    ifFits(`${asking},"unresolved":${withRealIds(text, ids, true)}}`) ||
    plainMessage(head, { bases, ...standIn(LACKS_ID) })
  );
}
