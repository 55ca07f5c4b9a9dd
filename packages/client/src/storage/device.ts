/** Storage in IndexedDB. Each exchange is one transaction over three stores: `meta`, `log` and `writes`. */
import type { Change } from "../replica/layout.ts";
import {
  OUTCOMES_KEPT,
  firstState,
  type Commit,
  type Failure,
  type GroupState,
  type News,
  type Request,
  type Storage,
} from "./storage.ts";

const FORMAT = 1;
const STORES = ["meta", "log", "writes"];
const OPEN_PATIENCE_MS = 10_000;

type Stores = Readonly<Record<"meta" | "log" | "writes", IDBObjectStore>>;

/** Stored under its number. One with a snapshot, or whose first change is a reset, is the first in the log. */
interface LogEntry {
  readonly commit: number;
  readonly changes: readonly Change[];
  readonly snapshot: Change | undefined;
}

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

const above = (key: number) => IDBKeyRange.lowerBound(key, true);

function isState(stored: unknown): stored is GroupState {
  const sameShape = (a: unknown, b: unknown): boolean =>
    typeof a === typeof b &&
    a !== null &&
    (typeof b !== "object" || Object.entries(b!).every(([k, v]) => sameShape((a as never)[k], v)));
  return sameShape(stored, firstState);
}

export class DeviceStorage implements Storage {
  readonly #db: IDBDatabase;

  private constructor(db: IDBDatabase) {
    this.#db = db;
  }

  /** `wiped` is called when any tab wipes this storage. */
  static async open(name: string, wiped: () => void): Promise<DeviceStorage> {
    const request = indexedDB.open(name, FORMAT);
    request.onupgradeneeded = () => STORES.forEach((store) => request.result.createObjectStore(store));
    let late = false;
    const db = await new Promise<IDBDatabase>((resolve, reject) => {
      const timer = setTimeout(() => {
        late = true;
        reject(new Error("IndexedDB does not answer"));
      }, OPEN_PATIENCE_MS);
      result(request)
        .then((opened) => (late ? opened.close() : resolve(opened)), reject)
        .finally(() => clearTimeout(timer));
    });
    db.onversionchange = ({ newVersion }) => {
      db.close();
      if (newVersion === null) wiped();
    };
    return new DeviceStorage(db);
  }

  static async wipe(name: string): Promise<void> {
    await result(indexedDB.deleteDatabase(name));
  }

  close(): void {
    this.#db.close();
  }

  async exchange(request: Request): Promise<News> {
    const { seen, adds, commit, look } = request;
    // Rows can be fetched again, so only what concerns a write waits for the disk.
    const precious = adds.length > 0 || (commit !== undefined && Math.max(commit.state.sent, seen.last) > seen.settled);
    if (commit?.state.commits === seen.commits + 1 && adds.length === 0 && !look) {
      const news = await this.#transact("readwrite", precious, (stores) => justCommit(request, commit, stores)).catch(
        () => {},
      );
      if (news) return news;
    }
    const mode = commit || adds.length > 0 ? "readwrite" : "readonly";
    return this.#transact(mode, precious, (stores) => readAndWrite(request, stores));
  }

  /** Removes the rows, which could not be read, so that the next load fetches them again. */
  async dropRows(): Promise<void> {
    await this.#transact("readwrite", false, ({ log }) => log.clear()).catch(() => {});
  }

  /** Removes writes that were settled after storage had failed. Deleting often works when nothing else does. */
  async dropWrites(after: number, upTo: number): Promise<void> {
    const drop = ({ writes }: Stores) => writes.delete(IDBKeyRange.bound(after, upTo, true));
    await this.#transact("readwrite", true, drop).catch(() => {});
  }

  async #transact<T>(
    mode: IDBTransactionMode,
    precious: boolean,
    work: (stores: Stores) => T | Promise<T>,
  ): Promise<T> {
    const tx = this.#db.transaction(STORES, mode, { durability: precious ? "strict" : "relaxed" });
    const committed = new Promise<boolean>((resolve) => {
      tx.oncomplete = () => resolve(true);
      tx.onabort = () => resolve(false);
    });
    let value: T;
    try {
      value = await work({
        meta: tx.objectStore("meta"),
        log: tx.objectStore("log"),
        writes: tx.objectStore("writes"),
      });
    } catch (error) {
      if (!tx.error) tx.abort();
      throw tx.error ?? error;
    }
    if (!(await committed)) throw tx.error ?? new Error("the transaction was aborted");
    return value;
  }
}

/** The way of most patches. Its writes do not wait for its one read, which aborts them if another tab has committed. */
async function justCommit({ seen }: Request, commit: Commit, stores: Stores): Promise<News> {
  const before = result<GroupState>(stores.meta.get("state"));
  write(commit, seen.settled, stores);
  if ((await before).commits !== seen.commits) throw new Error("another tab has committed");
  return { ...commit, writes: new Map(), last: seen.last };
}

async function readAndWrite(request: Request, stores: Stores): Promise<News> {
  const { seen, adds, commit } = request;
  const news = await read(request, stores);
  const conflict = commit && commit.state.commits !== news.state.commits + 1;
  adds.forEach((body, i) => stores.writes.put(body, news.last + 1 + i));
  const last = news.last + adds.length;
  if (adds.length > 0) stores.meta.put(last, "last");
  if (!commit || conflict) return { ...news, last, conflict };
  write(commit, news.state.settled, stores);
  const behind = seen.commits < news.state.commits;
  const changes = commit.snapshot && behind ? [commit.snapshot] : [...news.changes, ...commit.changes];
  return { ...news, last, state: commit.state, changes, failures: commit.failures, damaged: false };
}

async function read(request: Request, { meta, log, writes }: Stores): Promise<News> {
  const { seen, wantQueries } = request;
  const [stored, counter, entries, numbers, bodies, queries] = await Promise.all([
    result(meta.get("state")),
    result(meta.get("last")),
    result<LogEntry[]>(log.getAll(above(seen.commits))),
    result(writes.getAllKeys(above(seen.last))) as Promise<number[]>,
    result(writes.getAll(above(seen.last))),
    wantQueries && result(meta.get("queries")),
  ]);
  const sound = isState(stored);
  const damaged = !sound && (stored !== undefined || entries.length > 0 || seen.commits > 0);
  const last = Math.max(Number(counter) || 0, numbers.at(-1) ?? 0, seen.last, sound ? stored.settled : 0);
  // Without the client's id, no pending write can safely be sent again.
  const state = sound ? stored : { ...firstState, sent: damaged ? last : 0 };
  const pending = new Map<number, string | undefined>();
  numbers.forEach(
    (number, i) => number > state.settled && pending.set(number, typeof bodies[i] === "string" ? bodies[i] : undefined),
  );
  const failures = new Map<number, Failure>();
  if (state.settled > seen.settled) {
    const ended = await result(writes.getAll(IDBKeyRange.bound(seen.settled, state.settled, true)));
    for (const record of ended) if (Array.isArray(record)) failures.set(record[0], record[1]);
  }
  return {
    state,
    changes: sound
      ? entries.flatMap((e) => (e?.snapshot && e.commit !== seen.commits + 1 ? e.snapshot : e?.changes))
      : [],
    failures,
    writes: pending,
    last,
    queries: Array.isArray(queries) ? queries.filter(isQuery) : [],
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

function write(commit: Commit, settledBefore: number, { meta, log, writes }: Stores): void {
  const { state, changes, snapshot } = commit;
  meta.put(state, "state");
  if (commit.queries) meta.put(commit.queries, "queries");
  if (snapshot || changes[0]?.layout) log.clear();
  if (snapshot || changes.length > 0)
    log.put({ commit: state.commits, changes, snapshot } satisfies LogEntry, state.commits);
  if (state.settled <= settledBefore) return;
  // A failure takes its write's place, so no tab and no reload can find one without the other having gone.
  writes.delete(IDBKeyRange.bound(settledBefore, state.settled, true));
  writes.delete(IDBKeyRange.upperBound(state.settled - OUTCOMES_KEPT));
  for (const failure of commit.failures) writes.put(failure, failure[0]);
}
