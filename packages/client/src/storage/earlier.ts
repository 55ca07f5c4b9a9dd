/** Reads a state that an earlier release has stored. The next commit stores it in today's form. */
import { hasAny } from "../sync/realids.ts";
import { END } from "./log.ts";
import { basisOf, type GroupState, type IdSource } from "./storage.ts";

interface EarlierState extends GroupState {
  /** The true `client` and `sent`, which were hidden from still earlier releases. They hold only for that commit. */
  readonly own?: readonly [commits: number, client: string, sent: number];
  /** The writes up to `last` were sent before a restore that left tables which may have them. */
  readonly doubt?: readonly [last: number, name: string];
  /** The basis of the writes up to `last` that have none. */
  readonly earlier?: readonly [last: number, basis: string];
  /** The writes up to `upTo` were made on rows that a restore has lost, and a patch has since replaced. */
  readonly lost?: { readonly upTo?: number };
  /** By client id and block, the write that made its real ids. */
  readonly makers?: Readonly<Record<string, Readonly<Record<string, number>>>>;
  readonly inserts?: unknown;
}

/** A basis that no Postgres has. */
const LOST = "lost.0.0:1";

/** A block that names no write was made no later than the last settled one, and survives if that does. */
function sourcesOf(state: GroupState, makers: EarlierState["makers"] = {}) {
  const sourceOf = (block: string): IdSource => {
    const [client = state.client, writes] = Object.entries(makers).find(([, writes]) => block in writes) ?? [];
    return [basisOf(state) ?? "", client, writes?.[block] ?? Math.max(state.settled - state.offset, 1)];
  };
  const blocks = Object.keys(state.ids ?? {}).filter((block) => hasAny(state.ids![block]));
  return blocks[0] ? Object.fromEntries(blocks.map((block) => [block, sourceOf(block)])) : undefined;
}

export function upgraded(stored: EarlierState): GroupState {
  const { own, doubt: [doubted] = [0], earlier, lost, makers, inserts: _inserts, ...rest } = stored;
  const state: GroupState = rest;
  if (own?.[0] === state.commits && !state.client) [, state.client, state.sent] = own;
  if (doubted > state.settled) state.unsure = Array.from({ length: doubted - state.settled }, (_, i) => doubted - i);
  const basis = basisOf(state);
  if (basis) state.bases ??= [...(earlier ? [earlier] : lost?.upTo ? [[lost.upTo, LOST] as const] : []), [END, basis]];
  if (state.ids) state.idSources ??= sourcesOf(state, makers);
  return state;
}
