/** Storage on the device, through any driver. Each exchange is one transaction over three stores: `meta`, `log` and `writes`. */
import type { Status } from "../api.ts";
import { withSpan } from "../write/ids.ts";
import { hash } from "../replica/bytes.ts";
import type { Change } from "../replica/layout.ts";
import type { StorageDatabase, StorageTransaction } from "./driver.ts";
import {
  OUTCOMES_KEPT,
  firstState,
  type Commit,
  type GroupState,
  type News,
  type Request,
  type Settlement,
  type Storage,
} from "./storage.ts";

const END = Number.MAX_SAFE_INTEGER;

/** Stored under its number. One with a snapshot, or whose first change is a reset, is the first in the log. */
interface LogEntry {
  readonly commit: number;
  readonly changes: readonly Change[];
  readonly snapshot: Change | undefined;
}

/** It does not depend on the order of fields, which a driver need not keep. */
function checksum(value: unknown, seed = 0): number {
  if (!value || typeof value !== "object") return value === undefined ? 0 : hash(seed, JSON.stringify(value));
  return Object.entries(value).reduce((sum, [k, v]) => (k === "check" ? sum : sum ^ checksum(v, hash(seed, k))), 0);
}

/** The checksum names its commit, since a tab with an older client passes it on unchanged to later states. */
function putState(tx: StorageTransaction, state: GroupState): void {
  tx.put("meta", "state", { ...state, check: [state.commits, checksum(state)] });
}

function isState(stored: unknown): stored is GroupState {
  const sameShape = (a: unknown, b: unknown): boolean =>
    typeof a === typeof b &&
    a !== null &&
    (typeof b !== "object" || Object.entries(b!).every(([k, v]) => sameShape((a as never)[k], v)));
  if (!sameShape(stored, firstState)) return false;
  const { commits, check } = stored as GroupState & { check?: number[] };
  return check?.[0] !== commits || check[1] === checksum(stored!);
}

export const isFull = (error: unknown) => (error as Error | undefined)?.name === "QuotaExceededError";

/** What the app is told when the device has failed with this error. */
export function failedStatus(error: unknown): Partial<Status> {
  const message = `the device's storage failed, so what follows is kept only until this tab closes: ${error}`;
  const storageError = { code: "storage", message } as const;
  if ((error as Error | undefined)?.name !== "VersionError") return { storageError };
  return { storageError, outdated: { code: "old_storage", message: "update the app: a later version has run here" } };
}

export class DeviceStorage implements Storage {
  #db: StorageDatabase;
  readonly #reopen: (() => Promise<StorageDatabase>) | undefined;

  constructor(db: StorageDatabase, reopen?: () => Promise<StorageDatabase>) {
    this.#db = db;
    this.#reopen = reopen;
  }

  close(): void {
    this.#db.close();
  }

  async exchange(request: Request): Promise<News> {
    const { seen, adds, given, commit, look } = request;
    // What concerns a write or changes a row waits for the disk, so that a power cut takes back nothing that was shown.
    const precious =
      adds.length > 0 ||
      (commit && (commit.changes.length > 0 || Math.max(commit.state.sent, seen.last) > seen.settled));
    const mode = precious ? "durable write" : commit || given ? "write" : "read";
    if (commit?.state.commits === seen.commits + 1 && adds.length === 0 && !given && !look) {
      const news = await this.#db.transaction(mode, (tx) => justCommit(request, commit, tx)).catch(() => {});
      if (news) return news;
    }
    return this.#db.transaction(mode, (tx) => readAndWrite(request, tx));
  }

  /**
   * The numbers of the writes that are queued, up to a number. Gives `undefined` if they cannot be read, or if the
   * database has been cleared since it had the write `seen`: a leader may then still send them from memory.
   */
  async queued(seen: number, upTo = END): Promise<number[] | undefined> {
    async function read(tx: StorageTransaction) {
      const [state, last] = await Promise.all([tx.get("meta", "state"), tx.get("meta", "last")]);
      if ((Number(last) || 0) < seen) return undefined;
      const records = await tx.range("writes", isState(state) ? state.settled : 0, upTo);
      return records.flatMap(([number, body]) => (typeof body === "string" ? number : []));
    }
    return this.#db.transaction("read", read).catch(() => undefined);
  }

  /**
   * Whether any write is queued, apart from a group's writes up to a number, and the `strays`. Gives `undefined` if that
   * cannot be read.
   */
  async queuedAfter(client: string, last: number, strays: readonly unknown[]): Promise<boolean | undefined> {
    async function read(tx: StorageTransaction) {
      const stored = await tx.get("meta", "state");
      const state = isState(stored) ? stored : firstState;
      // A database that was cleared has another group's writes, numbered anew.
      const records = await tx.range("writes", Math.max(state.settled, state.client === client ? last : 0), END);
      return records.some(([, body]) => typeof body === "string" && !strays.includes(body));
    }
    return this.#db.transaction("read", read).catch(() => undefined);
  }

  /**
   * Removes the contents of failed writes that have been reported. If that fails, the next load reports them again. Those
   * that are `unheard` keep theirs for a later page's listener, with a mark that they have been logged.
   */
  async markTold(numbers: readonly number[], unheard: ReadonlyMap<number, unknown>): Promise<void> {
    async function mark(tx: StorageTransaction) {
      // Another tab's listener may have heard of one by now, and a database that was cleared has other writes.
      const records = await Promise.all(numbers.map((number) => tx.range("writes", number - 1, number)));
      for (const [number, record] of records.flat()) {
        if (!Array.isArray(record)) continue;
        tx.put("writes", number, [number, record[1], unheard.has(number) && record[2], true]);
      }
    }
    if (numbers.length > 0) await this.#db.transaction("write", mark).catch(() => {});
  }

  /** Removes the rows, which are unreadable or out of date, so that the next load fetches them again. */
  dropRows(): Promise<boolean> {
    return this.#tidy((tx) => tx.delete("log", 0, END));
  }

  /** Removes those writes after a number whose JSON is among the `strays`. It has a write's name, so no other matches. */
  dropStrays(after: number, strays: readonly unknown[]): Promise<boolean> {
    return this.#tidy(async (tx) => {
      for (const [number, body] of await tx.range("writes", after, END)) {
        if (strays.includes(body)) tx.delete("writes", number - 1, number);
      }
    });
  }

  /**
   * Removes the writes up to a number, which were settled after storage had failed in the state `failed`. Deleting often
   * works when nothing else does. If there is room then, the device also learns what the remaining writes need. Otherwise
   * the `parents` stay, whose ids those writes use, so that the next start can match them with their results.
   */
  async dropWrites(
    failed: GroupState,
    upTo: number,
    needed: Pick<GroupState, "sent" | "ids">,
    parents: readonly number[],
  ): Promise<boolean> {
    const drop = (note: boolean) => async (tx: StorageTransaction) => {
      const stored = (await tx.get("meta", "state")) ?? firstState;
      // The database may have been cleared, and have another group's writes by now. Another leader may have stored outcomes.
      if (!isState(stored) || stored.client !== failed.client) return;
      const noted = note && stored.commits === failed.commits;
      let after = stored.settled;
      for (const kept of [...(noted ? [] : parents), upTo + 1]) {
        tx.delete("writes", after, kept - 1);
        after = Math.max(after, kept);
      }
      if (noted) putState(tx, { ...stored, ...needed });
    };
    return (await this.#tidy(drop(true))) || this.#tidy(drop(false));
  }

  /** Runs a transaction after a failure, on a new connection if the old one is lost. Returns whether it committed. */
  async #tidy(work: (tx: StorageTransaction) => unknown, again = false): Promise<boolean> {
    try {
      if (again) {
        this.#db.close();
        this.#db = await this.#reopen!();
      }
      await this.#db.transaction("durable write", work);
      return true;
    } catch (error) {
      return !again && !isFull(error) && this.#tidy(work, true);
    }
  }
}

/** The way of most patches. Its writes do not wait for its one read, which aborts them if another tab has committed. */
async function justCommit(request: Request, commit: Commit, tx: StorageTransaction): Promise<News> {
  const { seen } = request;
  const before = tx.get("meta", "state") as Promise<GroupState>;
  write(request, commit, seen.settled, tx);
  if ((await before).commits !== seen.commits) throw new Error("another tab has committed");
  return { ...commit, writes: new Map(), last: seen.last };
}

async function readAndWrite(request: Request, tx: StorageTransaction): Promise<News> {
  const { seen, adds, commit } = request;
  const news = await read(request, tx);
  const conflict = commit && commit.state.commits !== news.state.commits + 1;
  adds.forEach((body, i) => tx.put("writes", news.last + 1 + i, body));
  const last = news.last + adds.length;
  if (adds.length > 0) tx.put("meta", "last", last);
  const given = request.given?.reduce(withSpan, news.given!);
  if (given && given !== news.given) tx.put("meta", "given", given);
  if (!commit || conflict) return { ...news, last, conflict };
  write(request, commit, news.state.settled, tx);
  const behind = seen.commits < news.state.commits;
  const changes = commit.snapshot && behind ? [commit.snapshot] : [...news.changes, ...commit.changes];
  return { ...news, last, state: commit.state, changes, outcomes: commit.outcomes, untold: undefined, damaged: false };
}

async function read({ seen, wantQueries }: Request, tx: StorageTransaction): Promise<News> {
  const [stored, counter, log, writes, given, queries] = await Promise.all([
    tx.get("meta", "state"),
    tx.get("meta", "last"),
    tx.range("log", seen.commits, END),
    tx.range("writes", seen.last, END),
    tx.get("meta", "given"),
    wantQueries && tx.get("meta", "queries"),
  ]);
  const entries = log.map(([, entry]) => entry as LogEntry);
  const sound = isState(stored);
  const damaged = !sound && (stored !== undefined || entries.length > 0 || seen.commits > 0);
  const last = Math.max(Number(counter) || 0, writes.at(-1)?.[0] ?? 0, seen.last, sound ? stored.settled : 0);
  // Without the client's id, no pending write can safely be sent again.
  const state = sound ? stored : { ...firstState, sent: damaged ? last : 0 };
  const pending = new Map<number, string | undefined>();
  for (const [number, body] of writes) {
    if (number > state.settled) pending.set(number, typeof body === "string" ? body : undefined);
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
  return {
    state,
    changes: sound
      ? entries.flatMap((e) => (e?.snapshot && e.commit !== seen.commits + 1 ? e.snapshot : e?.changes))
      : [],
    outcomes,
    untold,
    writes: pending,
    last,
    queries: Array.isArray(queries) ? queries.filter(isQuery) : [],
    given: Array.isArray(given) ? given.filter((span) => span?.length === 2) : [],
    damaged,
  };
}

function isQuery(body: string): boolean {
  try {
    return Boolean(JSON.parse(`{${body}}`).query);
  } catch {
    return false;
  }
}

function write({ jsonOf }: Request, commit: Commit, settledBefore: number, tx: StorageTransaction): void {
  const { state, changes, snapshot } = commit;
  putState(tx, state);
  if (commit.queries) tx.put("meta", "queries", commit.queries);
  if (snapshot || changes[0]?.layout) tx.delete("log", 0, END);
  if (snapshot || changes.length > 0) {
    tx.put("log", state.commits, { commit: state.commits, changes, snapshot } satisfies LogEntry);
  }
  if (state.settled <= settledBefore) return;
  // An outcome takes its write's place, so no tab and no reload can find one without the other having gone.
  tx.delete("writes", settledBefore, state.settled);
  tx.delete("writes", 0, state.settled - OUTCOMES_KEPT);
  for (const [number, outcome] of commit.outcomes) {
    tx.put("writes", number, [number, outcome, outcome.status !== "saved" && jsonOf?.(number)]);
  }
}
