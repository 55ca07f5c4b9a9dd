/**
 * What a group keeps: its state, a log of changes to its rows, and its writes. Storage is the only truth that the
 * tabs share. Any tab adds writes, the leader alone commits, and each reads what it has not yet seen.
 */
import type { Inspection, Outcome } from "../api.ts";
import type { RealIds, SettledIds, Span } from "../write/ids.ts";
import type { TableTypes } from "../write/types.ts";
import type { Change } from "../replica/layout.ts";
import type { Json } from "../query/schema.ts";
import type { Verdict } from "../sync/patch.ts";
import type { Place } from "../sync/place.ts";
import type { Comparison } from "../sync/compare.ts";
import type { Tried } from "../sync/messages.ts";
import type { StorageTransaction } from "./driver.ts";
import type { FileEdit, FileList } from "./files.ts";
import { withKept, type Failure, type Kept, type KeptList } from "./kept.ts";

/** A tab that sleeps through more writes than this no longer learns how its own ended. */
export const OUTCOMES_KEPT = 20_000;

/** Where a block's real ids came from: the patch, and the write in the ledger. It has the ids while they are hidden (realids.ts). */
export type IdSource = readonly [basis: string, client: string, write: number, hidden?: RealIds, lost?: boolean];

/** An outcome as it is stored. `value` is what a mutator returned, as `encodeArgs` left it. */
export type Settlement = Outcome<{ readonly ids?: RealIds; readonly value?: Json }>;

export const unrecorded: Failure = {
  status: "unknown",
  code: "storage",
  message: "the device had no room for the outcome",
};

export interface GroupState {
  /** How many commits there have been. */
  commits: number;
  /** Empty until a node has issued an id. */
  client: string;
  position: Inspection["position"];
  /** Empty until the first patch. */
  schemaId: string;
  /** Names the schema of the app that had the last patch. To any other app, the rows' layout may just be old. */
  syncedBy?: number;
  digest: number;
  /** Those that the rows follow, as JSON. */
  claims: string;
  /** By handle. No handle outlives its tab, so a stored "complete" is never believed after a reload. */
  verdicts: Record<string, Verdict>;
  /** The number of the last write that has an outcome. */
  settled: number;
  /** The number of the last write that may have reached a node. */
  sent: number;
  /** A write's number, less this, is its id. */
  offset: number;
  /** What the log has that a snapshot would not, roughly in bytes. */
  logCost: number;
  /** The log has rows that have left the replica. If it is unset, any log may. */
  residue?: boolean;
  /** The checksum of the stored preview plus `commits`, so that it fails after any commit that has not kept the preview current. */
  preview?: number;
  /** Unset until a write that may have temporary ids is settled. It is replaced, and never changed. */
  ids?: SettledIds;
  /** For each block that has had real ids, oldest first. */
  idSources?: Readonly<Record<string, IdSource>>;
  /** A node's last word on which held writes have had another try. */
  tried?: Tried | undefined;
  /** The numbers of the writes that are to be held, since Postgres cannot tell whether it has saved them. */
  unsure?: readonly number[];
  /** It counts only while the rows' layout is a subset. */
  comparison?: Comparison;
  /** That of the last patch, if its node named one. */
  line?: string | undefined;
  /** For a write that was stored without a basis, the first of these that reaches its number. The first patch sets it. */
  bases?: readonly (readonly [last: number, basis: string])[];
  /** The types that the stored schema had when writes without any were found, which an earlier release had queued. */
  formerTypes?: TableTypes | undefined;
  /** The last that a node has told, if it had a piece. */
  place?: Place | undefined;
}

/** A write's `basis` in the protocol. */
export function basisOf({ line, position }: GroupState): string | undefined {
  return position.history && `${line ?? position.history}:${position.version}`;
}

export const firstState: Readonly<GroupState> = {
  commits: 0,
  client: "",
  position: { epoch: "", version: 0, step: 0 },
  schemaId: "",
  digest: 0,
  claims: "",
  verdicts: {},
  settled: 0,
  sent: 0,
  offset: 0,
  logCost: 0,
};

/** A few rows of a large replica, which a start shows while it reads the rest. */
export interface Preview extends Change {
  /** The keys of the queries that these rows answer as all rows would. */
  readonly queries: readonly string[];
}

export interface Commit {
  readonly state: GroupState;
  readonly changes: readonly Change[];
  /** All rows after the changes, to take the place of the log. */
  readonly snapshot: Change | undefined;
  /** Departed rows are first to be purged from the log. */
  purges?: boolean;
  /** Those rows after the changes that the leader shows, if they are to be stored anew. */
  readonly preview?: Preview | undefined;
  /** Of the writes that the state newly settles; the others were saved, and have nothing more to tell. */
  readonly outcomes: ReadonlyMap<number, Settlement>;
  /** Those of them that go on the list of kept writes. */
  readonly kept: readonly Kept[];
  /** The open queries, if they may have changed. */
  readonly queries: readonly string[] | undefined;
}

export interface Request {
  /** What the tab has seen: commits, outcomes, and writes. */
  readonly seen: { readonly commits: number; readonly settled: number; readonly last: number };
  /** New writes, as JSON. */
  readonly adds: readonly string[];
  /** For each of those that is a retry, the number of the kept write. It is added only if it takes that off the list. */
  readonly takes: ReadonlyMap<string, number>;
  /** The kept writes, as the tab has them. */
  readonly listed: KeptList;
  /** The temporary ids that the page has given out, if there are new ones. */
  readonly given?: readonly Span[] | undefined;
  readonly commit: Commit | undefined;
  /** False if the tab has had no hint that another has stored anything. */
  readonly look: boolean;
  /** Set by a tab that takes the lead, which also needs `queries` and `gone`. */
  readonly wantQueries: boolean;
  /** Gives a pending write. One that has failed stays with its outcome until some tab has reported it. */
  readonly jsonOf?: (number: number) => string | undefined;
  /** The files, as the tab has them. */
  readonly files?: FileList;
  /** Puts the files of the new writes on that list. */
  readonly listing?: FileEdit | undefined;
  /** Stores what the commit's failed writes have shown. */
  readonly marking?: ((tx: StorageTransaction) => Promise<void>) | undefined;
}

/** All that the tab had not seen, its own request included. */
export interface News {
  readonly state: GroupState;
  readonly changes: readonly Change[];
  readonly outcomes: ReadonlyMap<number, Settlement>;
  /** Those failed writes among the outcomes that no listener is known to have heard of. Unset if that is all of them. */
  readonly untold?: ReadonlyMap<number, readonly [json: string, logged: boolean]> | undefined;
  /** Pending writes, by number, whichever tab added them. One that is damaged has no body. */
  readonly writes: ReadonlyMap<number, string | undefined>;
  /** The number of the last write. */
  readonly last: number;
  /** The kept writes, unless they are as the tab has them. */
  readonly list?: KeptList | undefined;
  /** The retries that were not added, since their writes had left the list. */
  readonly late?: readonly string[];
  readonly queries?: readonly string[];
  /** Writes that the state has as pending, and that a drain has settled, with their outcomes if it had room for those. */
  readonly gone?: ReadonlyMap<number, Settlement | undefined>;
  /** The temporary ids that any page has given out. */
  readonly given?: readonly Span[];
  /** The files, if the queue was read. */
  readonly files?: FileList | undefined;
  /** The commit was made without a look at other tabs' writes. */
  readonly unread?: boolean;
  /** The commit was not made, since another tab has made one. */
  readonly conflict?: boolean;
  /** The stored state was unreadable, and `state` starts anew. */
  readonly damaged?: boolean;
}

/** Storage for a tab that is a group by itself. It has seen everything, so there is nothing to keep but the state. */
export function inMemory(state: GroupState) {
  return async ({ seen, adds, takes, listed, commit }: Request): Promise<News> => {
    state = commit?.state ?? state;
    const writes = new Map(adds.map((json, i) => [seen.last + 1 + i, json]));
    const taken = new Set(adds.flatMap((json) => takes.get(json) ?? []));
    const rest = () => listed.writes.filter(({ number }) => !taken.has(number));
    const list = taken.size > 0 || commit?.kept[0] ? { writes: withKept(rest(), commit?.kept ?? []) } : undefined;
    return { state, changes: [], outcomes: new Map(), ...commit, list, writes, last: seen.last + adds.length };
  };
}
