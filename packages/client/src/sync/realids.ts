/**
 * What the temporary ids of settled writes stand for. A real id keeps the basis of the patch that brought it, and a write
 * that gets the id is sent with that basis. So Postgres holds the write if a restore may have given the id to another row.
 * No write gets an id while it is *lost*: the ledger was last heard to be short of the write that inserted the row.
 *
 * What the app reads passes no test in Postgres. So a real id is also *hidden* from the app while the ledger cannot vouch for it.
 * A restore can be undone, so neither is for good: each hello asks how far the ledger has come under the former client ids.
 */
import type { RealIds } from "../write/ids.ts";
import { basisOf, type GroupState, type IdSource } from "../storage/storage.ts";
import { BLOCKS_KEPT } from "./limits.ts";

/** A node answers for so many former ids. */
const MAX_FORMER = 16;

export const hasAny = (ids: RealIds | null | undefined) => Object.keys(ids ?? {}).length > 0;

function only<T>(byBlock: Readonly<Record<string, T>> = {}, keep: (block: string, value: T) => unknown) {
  const kept = Object.entries(byBlock).filter(([block, value]) => keep(block, value));
  return kept.length > 0 ? Object.fromEntries(kept) : undefined;
}

/** Adds the writes that the latest patch has settled. A retry has the block of its first try, and takes that one's place. */
export function addRealIds(state: GroupState, fresh: readonly [block: number, RealIds | null, write: number][]): void {
  const ids = Object.fromEntries(fresh);
  const sources = fresh
    .filter(([, real]) => hasAny(real))
    .map(([block, , write]): [number, IdSource] => [block, [basisOf(state) ?? "", state.client, write]]);
  state.ids = { ...only(state.ids, (block) => !(block in ids)), ...ids };
  if (sources[0]) state.idSources = { ...state.idSources, ...Object.fromEntries(sources) };
}

/** The ids that a write gets for a block. */
export function idsForWrites({ ids, idSources }: GroupState, block: number): RealIds | null | undefined {
  const [basis, , , hidden, lost] = idSources?.[block] ?? [];
  return ids?.[block] ?? (basis && hidden && !lost ? hidden : ids?.[block]);
}

/** The blocks that have real ids, hidden or not, oldest first. */
function madeBlocks({ ids, idSources = {} }: GroupState): [block: string, IdSource][] {
  return Object.entries(idSources).filter(([block, [, , , hidden]]) => ids?.[block] ?? hidden);
}

/** The client ids that a hello asks about, newest first. */
export function formerClients(state: GroupState): string[] | undefined {
  const makers = madeBlocks(state).map(([, [, maker]]) => maker);
  const former = [...new Set(makers.reverse())].filter((maker) => maker !== state.client);
  return former.length > 0 ? former.slice(0, MAX_FORMER) : undefined;
}

/** Takes a welcome's word on how far the ledger has come under former ids. Returns whether the state has changed. */
export function hearOfFormer(state: GroupState, last: Readonly<Record<string, number>> = {}): boolean {
  return review(state, (client) => client !== state.client, last);
}

/** Postgres lacks the present id's writes from `lostFrom` on. If the node names no such write, the ledger vouches for nothing. */
export function hearOfLoss(state: GroupState, lostFrom: number | undefined): void {
  review(state, (client) => !lostFrom || client === state.client, lostFrom ? { [state.client]: lostFrom - 1 } : {});
}

/** Judges some clients' ids by the ledger's last write under each, if it has a row for it. Returns whether any has changed. */
function review(state: GroupState, judged: (client: string) => boolean, last: Readonly<Record<string, number>>) {
  const [ids, sources] = [{ ...state.ids }, { ...state.idSources }];
  let changed = false;
  for (const [block, [basis, client, write, hidden, wasLost = false]] of madeBlocks(state)) {
    const reached = last[client];
    const [vouched, lost] = reached === undefined ? [false, wasLost] : [write <= reached, write > reached];
    if (!judged(client) || (vouched === !hidden && lost === wasLost)) continue;
    const real = hidden ?? ids[block]!;
    ids[block] = vouched ? real : null;
    sources[block] = vouched ? [basis, client, write] : [basis, client, write, real, lost];
    changed = true;
  }
  if (changed) [state.ids, state.idSources] = [ids, sources];
  return changed;
}

/** Keeps the latest blocks, and those that are `needed`. */
export function pruneRealIds(state: GroupState, needed: ReadonlySet<number>): void {
  const latest = new Set(Object.keys(only(state.ids, (_, ids) => !ids || hasAny(ids)) ?? {}).slice(-BLOCKS_KEPT));
  const keep = (block: string) => latest.has(block) || needed.has(Number(block));
  state.ids = only(state.ids, keep);
  state.idSources = only(state.idSources, keep);
}
