/**
 * How a group lies in a driver's three stores. `meta` has its state, `log` the changes to its rows, and `writes` each
 * queued write as a string, which its outcome later replaces. Above those lie the kept writes (kept.ts). Every function here is
 * the work of one transaction.
 */
import { attempt } from "../attempt.ts";
import { withSpan } from "../write/ids.ts";
import { hash } from "../replica/bytes.ts";
import type { StorageTransaction } from "./driver.ts";
import { upgraded } from "./earlier.ts";
import { edited, putFiles, readFiles } from "./files.ts";
import { KEPT, putKept, readKept, withKept, type KeptList } from "./kept.ts";
import { END, dropRows, putEntry, readLog } from "./log.ts";
import {
  OUTCOMES_KEPT,
  firstState,
  type Commit,
  type GroupState,
  type News,
  type Preview,
  type Request,
  type Settlement,
} from "./storage.ts";

/** Room that a device takes once it has a queue, and gives back when it is full, to store what sending that queue needs. */
const RESERVE_BYTES = 128 << 10;

/** Its key in `meta` is a number, since a driver deletes only by number. */
export const dropReserve = (tx: StorageTransaction) => tx.delete("meta", 0, 1);

export async function takeReserve(tx: StorageTransaction): Promise<void> {
  if ((await tx.range("meta", 0, 1)).length > 0) return;
  let noise = ""; // browsers compress what they store
  while (noise.length < RESERVE_BYTES) noise += Math.random().toString(36);
  tx.put("meta", 1, noise);
}

/** It does not depend on the order of fields, which a driver need not keep. */
export function checksum(value: unknown, seed = 0): number {
  if (!value || typeof value !== "object") return value === undefined ? 0 : hash(seed, JSON.stringify(value));
  return Object.entries(value).reduce((sum, [k, v]) => (k === "check" ? sum : sum ^ checksum(v, hash(seed, k))), 0);
}

export function putState(tx: StorageTransaction, state: GroupState): void {
  tx.put("meta", "state", { ...state, check: checksum(state) });
}

/** An earlier release stored no checksum, or one that holds only for the commit that it names. */
export function isState(stored: unknown): stored is GroupState {
  const sameShape = (a: unknown, b: unknown): boolean =>
    typeof a === typeof b &&
    a !== null &&
    (typeof b !== "object" || Object.entries(b!).every(([k, v]) => sameShape((a as never)[k], v)));
  if (!sameShape(stored, firstState)) return false;
  const { commits, check } = stored as GroupState & { check?: number[] };
  const sum = check?.[0] === commits ? check[1] : check;
  return typeof sum !== "number" || sum === checksum(stored);
}

export async function readState(tx: StorageTransaction): Promise<GroupState> {
  const stored = await tx.get("meta", "state");
  return isState(stored) ? upgraded(stored) : firstState;
}

export type StoredPreview = readonly [rows: Preview, claims: string];

/** Gives nothing unless the preview's rows are whole, of the stored version, and beneath no pending write. */
export async function readPreview(tx: StorageTransaction): Promise<StoredPreview | undefined> {
  const [state, last, [record]] = await Promise.all([
    readState(tx),
    tx.get("meta", "last"),
    tx.range("log", END - 1, END),
  ]);
  const { preview } = Object(record?.[1]);
  const current = state.preview === checksum(preview) + state.commits && !((last as number) > state.settled);
  return preview && current ? [preview, state.claims] : undefined;
}

const isOutcome = (record: unknown, number: number): record is [number, Settlement] =>
  Array.isArray(record) && record[0] === number;

/** The queued writes with `after < number <= upTo`. */
export async function readQueue(tx: StorageTransaction, after: number, upTo = KEPT) {
  const records = await tx.range("writes", after, upTo);
  return records.filter((record): record is [number: number, json: string] => typeof record[1] === "string");
}

/**
 * Removes the contents of failed writes that have been reported. Those that are `unheard` keep theirs for a later page's
 * listener, with a mark that they have been logged.
 */
export async function markTold(
  tx: StorageTransaction,
  numbers: readonly number[],
  unheard: ReadonlyMap<number, unknown>,
) {
  // Another tab's listener may have heard of one by now.
  const records = await Promise.all(numbers.map((number) => tx.range("writes", number - 1, number)));
  for (const [number, record] of records.flat()) {
    if (Array.isArray(record)) tx.put("writes", number, [number, record[1], unheard.has(number) && record[2], true]);
  }
}

/** The way of most patches, which leave the kept writes alone. Its writes do not wait for its one read, which aborts them if another tab has committed. */
export async function justCommit(request: Request, commit: Commit, tx: StorageTransaction): Promise<News> {
  const { seen } = request;
  const before = tx.get("meta", "state") as Promise<GroupState>;
  before.catch(() => {}); // nothing else waits for it if a write throws
  write(request, commit, seen.settled, tx);
  if ((await before).commits !== seen.commits) throw new Error("another tab has committed");
  return { ...commit, writes: new Map(), last: seen.last, unread: true };
}

/** Takes the retried writes off the list, and puts the commit's on it. A commit also gives it back a stamp that it has lost. */
function changeList(tx: StorageTransaction, list: KeptList, taken: ReadonlySet<number>, commit: Commit | undefined) {
  const { writes, stamp } = list;
  if (taken.size === 0 && !(commit && (commit.kept[0] || (writes[0] && !stamp)))) return undefined;
  const rest = writes.filter(({ number }) => !taken.has(number));
  return putKept(tx, writes, withKept(rest, commit?.kept ?? []));
}

/** It can be repeated after a commit in doubt: a write is known by its name, and a commit by its number. */
export async function readAndWrite(request: Request, tx: StorageTransaction): Promise<News> {
  const { seen, adds, takes, commit } = request;
  const [news] = await Promise.all([read(request, tx), request.marking?.(tx)]);
  const conflict = commit && commit.state.commits !== news.state.commits + 1;
  const [writes, present] = [new Map(news.writes), new Set(news.writes.values())];
  let { last } = news;
  const before = news.list ?? request.listed;
  const listed = new Set(takes.size > 0 ? before.writes.map(({ number }) => number) : []);
  const [taken, late] = [new Set<number>(), [] as string[]];
  for (const json of adds) {
    const retried = takes.get(json);
    if (present.has(json)) continue;
    if (retried && !listed.delete(retried)) {
      late.push(json);
      continue;
    }
    if (retried) taken.add(retried);
    writes.set(++last, json);
    tx.put("writes", last, json);
  }
  if (adds.length > 0) tx.put("meta", "last", last);
  const files = adds.length > 0 && request.listing ? putFiles(tx, edited(news.files!, request.listing)) : news.files;
  const given = request.given?.reduce(withSpan, news.given!);
  if (given && given !== news.given) tx.put("meta", "given", given);
  const list = changeList(tx, before, taken, conflict ? undefined : commit) ?? news.list;
  if (!commit || conflict) return { ...news, writes, last, list, late, files, conflict };
  write(request, commit, news.state.settled, tx);
  const behind = seen.commits < news.state.commits;
  const changes = commit.snapshot && behind ? [commit.snapshot] : [...news.changes, ...commit.changes];
  return {
    ...news,
    writes,
    last,
    list,
    late,
    files,
    state: commit.state,
    changes,
    outcomes: commit.outcomes,
    untold: undefined,
    damaged: false,
  };
}

async function read(request: Request, tx: StorageTransaction): Promise<News> {
  const { seen, listed, wantQueries } = request;
  const [stored, counter, changes, writes, list, given, queries, files] = await Promise.all([
    tx.get("meta", "state"),
    tx.get("meta", "last"),
    readLog(tx, seen.commits),
    tx.range("writes", seen.last, KEPT),
    readKept(tx, listed.stamp),
    tx.get("meta", "given"),
    wantQueries && tx.get("meta", "queries"),
    readFiles(tx, request.files),
  ]);
  const sound = isState(stored);
  const damaged = !sound && (stored !== undefined || changes.length > 0 || seen.commits > 0);
  const last = Math.max(Number(counter) || 0, writes.at(-1)?.[0] ?? 0, seen.last, sound ? stored.settled : 0);
  // Without the client's id, no pending write can safely be sent again.
  const state = sound ? upgraded(stored) : { ...firstState, sent: damaged ? last : 0 };
  const pending = new Map<number, string | undefined>();
  for (const [number, body] of writes) {
    if (number > state.settled && !isOutcome(body, number))
      pending.set(number, typeof body === "string" ? body : undefined);
  }
  const [outcomes, untold] = [new Map<number, Settlement>(), new Map<number, [string, boolean]>()];
  if (state.settled > seen.settled) {
    const ended = await tx.range("writes", seen.settled, state.settled);
    for (const [number, record] of ended) {
      if (!Array.isArray(record) || !record[1]) continue;
      outcomes.set(number, record[1]);
      if (record[2]) untold.set(number, [record[2], record[3]]);
    }
  }
  const gone = new Map<number, Settlement | undefined>();
  if (wantQueries) {
    const kept = new Map([...(await tx.range("writes", state.settled, seen.last)), ...writes]);
    for (let n = Math.max(state.settled, last - OUTCOMES_KEPT) + 1; n <= last; n++) {
      const record = kept.get(n);
      if (record === undefined || isOutcome(record, n)) gone.set(n, record?.[1]);
    }
  }
  return {
    state,
    gone,
    changes: sound ? changes : [],
    outcomes,
    untold,
    writes: pending,
    list,
    last,
    queries: Array.isArray(queries) ? queries.filter(isQuery) : [],
    given: Array.isArray(given) ? given.filter((span) => span?.length === 2) : [],
    damaged,
    files,
  };
}

function isQuery(body: string): boolean {
  return !!attempt(() => JSON.parse(`{${body}}`).query);
}

function write({ jsonOf }: Request, commit: Commit, settledBefore: number, tx: StorageTransaction): void {
  const { state, changes, snapshot } = commit;
  putState(tx, state);
  if (commit.queries) tx.put("meta", "queries", commit.queries);
  if (snapshot || changes[0]?.layout) dropRows(tx);
  if (snapshot || changes.length > 0) putEntry(tx, { commit: state.commits, changes, snapshot });
  if (commit.preview) tx.put("log", END, { changes: [], preview: commit.preview });
  if (state.settled <= settledBefore) return;
  // An outcome takes its write's place, so no tab and no reload can find one without the other having gone.
  tx.delete("writes", settledBefore, state.settled);
  tx.delete("writes", 0, state.settled - OUTCOMES_KEPT);
  for (const [number, outcome] of commit.outcomes) {
    tx.put("writes", number, [number, outcome, outcome.status !== "saved" && jsonOf?.(number)]);
  }
}
