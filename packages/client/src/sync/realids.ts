/**
 * What the temporary ids of settled writes stand for. A real id keeps the basis of the patch that brought it, and a write
 * that gets the id is sent with that basis. So Postgres holds the write if a restore may have given the id to another row.
 *
 * What the app reads passes no such test. So the device keeps a real id only while the ledger has the write that inserted the row.
 * Under the client's present id, a node says `ledger_behind` if that is not so. Under former ids, each hello asks.
 */
import { mapValues } from "../query/ast.ts";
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

/** The client ids that a hello asks about, newest first. */
export function formerClients({ client, ids, idSources = {} }: GroupState): string[] | undefined {
  const makers = Object.entries(idSources).flatMap(([block, [, maker]]) => (ids?.[block] ? maker : []));
  const former = [...new Set(makers.reverse())].filter((maker) => maker !== client);
  return former.length > 0 ? former.slice(0, MAX_FORMER) : undefined;
}

/** Takes a welcome's word on how far the ledger has come under former ids. Returns whether the state has changed. */
export function hearOfFormer(state: GroupState, last: Readonly<Record<string, number>> = {}): boolean {
  return forgetLostIds(state, (client, write) => client === state.client || write <= (last[client] ?? 0));
}

/** Postgres lacks the present id's writes from `lostFrom` on. If the node names no such write, the ledger vouches for nothing. */
export function hearOfLoss(state: GroupState, lostFrom: number | undefined): void {
  forgetLostIds(state, (client, write) => !!lostFrom && (client !== state.client || write < lostFrom));
}

/** Forgets the real ids of the writes that the ledger lacks, and keeps their bases. Returns whether there were any. */
function forgetLostIds(state: GroupState, inLedger: (client: string, write: number) => boolean): boolean {
  const lost = only(state.ids, (block, ids) => {
    const source = state.idSources?.[block];
    return ids && source && !inLedger(source[1], source[2]);
  });
  if (!lost) return false;
  state.ids = { ...state.ids, ...mapValues(lost, () => null) };
  return true;
}

/** Keeps the latest blocks, and those that are `needed`. */
export function pruneRealIds(state: GroupState, needed: ReadonlySet<number>): void {
  const latest = new Set(Object.keys(only(state.ids, (_, ids) => !ids || hasAny(ids)) ?? {}).slice(-BLOCKS_KEPT));
  const keep = (block: string) => latest.has(block) || needed.has(Number(block));
  state.ids = only(state.ids, keep);
  state.idSources = only(state.idSources, keep);
}
