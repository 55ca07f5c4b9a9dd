/**
 * What the temporary ids of settled writes stand for. A real id keeps the basis of the patch that brought it, and a write
 * that gets the id is sent with that basis. So Postgres holds the write if a restore may have given the id to another row.
 */
import { mapValues } from "../query/ast.ts";
import type { RealIds, SettledIds } from "../write/ids.ts";
import { basisOf, type GroupState } from "../storage/storage.ts";
import { BLOCKS_KEPT } from "./limits.ts";

export const hasAny = (ids: RealIds | null | undefined) => Object.keys(ids ?? {}).length > 0;

function only<T>(byBlock: Readonly<Record<string, T>> = {}, keep: (block: string, value: T) => unknown) {
  const kept = Object.entries(byBlock).filter(([block, value]) => keep(block, value));
  return kept.length > 0 ? Object.fromEntries(kept) : undefined;
}

/** Adds the blocks that the latest patch has settled. A retry has the block of its first try, and takes that one's place. */
export function addRealIds(state: GroupState, fresh: SettledIds): void {
  state.ids = { ...only(state.ids, (block) => !(block in fresh)), ...fresh };
  const [real, basis] = [only(fresh, (_, ids) => hasAny(ids)), basisOf(state)];
  if (real && basis) state.idBases = { ...state.idBases, ...mapValues(real, () => basis) };
}

/** Postgres may have lost any of these rows, and only a write's bases can ask which. So the app is no longer shown their ids. */
export function hideRealIds(state: GroupState): void {
  const real = only(state.ids, (_, ids) => hasAny(ids));
  if (!real) return;
  state.hiddenIds = { ...state.hiddenIds, ...real };
  state.ids = { ...state.ids, ...mapValues(real, () => null) };
}

/** Keeps the latest blocks, and those that are `needed`. */
export function pruneRealIds(state: GroupState, needed: ReadonlySet<number>): void {
  const latest = new Set(Object.keys(only(state.ids, (_, ids) => !ids || hasAny(ids)) ?? {}).slice(-BLOCKS_KEPT));
  const keep = (block: string) => latest.has(block) || needed.has(Number(block));
  state.ids = only(state.ids, keep);
  state.hiddenIds = only(state.hiddenIds, keep);
  state.idBases = only(state.idBases, keep);
}

/** What is known of some blocks, for a write that is about to be sent. */
export function realIdsOf({ ids, hiddenIds }: GroupState, blocks: readonly number[]): SettledIds {
  const known = blocks.filter((block) => ids?.[block] !== undefined);
  return Object.fromEntries(known.map((block) => [block, ids![block] ?? hiddenIds?.[block] ?? null]));
}
