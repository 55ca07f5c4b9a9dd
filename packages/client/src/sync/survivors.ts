/**
 * A temporary id stands for its real one for as long as the ledger has the write that inserted the row, since the two were
 * committed together. Under the client's present id, a node says `ledger_behind` if that is not so. Under the ids that
 * the client has given up, each hello asks and each welcome answers.
 */
import { mapValues } from "../query/ast.ts";
import type { SettledIds } from "../write/ids.ts";
import type { Insert } from "./lost.ts";

/** A node answers for so many former ids. */
const MAX_FORMER = 16;

/** The id of the write that made each block's real ids, by that write's client id, oldest first. */
export type Makers = Readonly<Record<string, Readonly<Record<string, number>>>>;

/** The part of a group's state that says what its temporary ids stand for. Its values are replaced, and never changed. */
interface IdState {
  readonly client: string;
  readonly settled: number;
  readonly offset: number;
  readonly inserts?: readonly Insert[];
  ids?: SettledIds;
  makers?: Makers;
}

const realIdsOf = ({ ids }: IdState, block: string): string[] => Object.values(ids?.[block] ?? {});

/** Notes which writes of the present id have made some blocks. */
export function addMakers(state: IdState, fresh: Makers[string]): void {
  state.makers = { ...state.makers, [state.client]: { ...state.makers?.[state.client], ...fresh } };
}

/** Forgets the makers of blocks that have no real ids. */
export function pruneMakers(state: IdState): void {
  const kept = Object.entries(state.makers ?? {}).flatMap(([client, writes]) => {
    const needed = Object.entries(writes).filter(([block]) => realIdsOf(state, block).length > 0);
    return needed.length > 0 ? [[client, Object.fromEntries(needed)] as const] : [];
  });
  state.makers = kept.length > 0 ? Object.fromEntries(kept) : undefined;
}

/** The ids that a hello asks about, newest first. */
export function formerIds({ client, makers = {} }: IdState): string[] | undefined {
  const former = Object.keys(makers).filter((maker) => maker !== client);
  return former.length > 0 ? former.reverse().slice(0, MAX_FORMER) : undefined;
}

/** Forgets the real ids of the writes that the ledger lacks, which may now be other rows'. Returns whether there were any. */
export function keepRealIds(state: IdState, inLedger: (client: string, write: number) => boolean): boolean {
  const lost = new Set<string>();
  for (const [client, writes] of Object.entries(state.makers ?? {}))
    for (const [block, write] of Object.entries(writes)) if (!inLedger(client, write)) lost.add(block);
  if (lost.size === 0) return false;
  state.ids &&= mapValues(state.ids, (ids, block) => (lost.has(block) ? null : ids));
  pruneMakers(state);
  return true;
}

/**
 * Completes a state that was stored without makers. Its blocks and its inserts list the same writes in the same order, so
 * they are paired from the end. A block that finds no pair was made no later than the next, and survives if that does.
 */
export function inferMakers(state: IdState): void {
  const known: Makers[string] = Object.assign({}, ...Object.values(state.makers ?? {}));
  const blocks = Object.keys(state.ids ?? {}).filter((block) => realIdsOf(state, block).length > 0);
  if (blocks.every((block) => block in known)) return;
  const [inferred, inserts] = [{} as Record<string, number>, [...(state.inserts ?? [])]];
  let write = Math.max(state.settled - state.offset, 1);
  for (const block of blocks.reverse()) {
    const last = inserts.at(-1);
    if (last && realIdsOf(state, block).includes(last[2])) {
      [write] = last;
      while (inserts.at(-1)?.[0] === write) inserts.pop();
    }
    if (!(block in known)) inferred[block] = write;
  }
  addMakers(state, inferred);
}
