/** A tab's connection to the database on the device. It replaces a connection that fails, and notices a database that was cleared. */
import type { StorageDatabase, StorageDriver, StorageTransaction, TransactionMode } from "./driver.ts";
import { justCommit, readAndWrite, readState } from "./records.ts";
import type { News, Request, Storage } from "./storage.ts";

export const isFull = (error: unknown) => (error as Error | undefined)?.name === "QuotaExceededError";

/** The database that this tab has read is gone. One of the same name may be another group's, so the tab leaves it alone. */
export const cleared = new Error("the database has been cleared");

export class DeviceStorage implements Storage {
  /** The writes of a commit that threw and may stand, until the database has been read again. */
  readonly doubted = new Set<string>();
  readonly #open: () => Promise<StorageDatabase>;
  readonly #shared: boolean;
  #db: StorageDatabase | undefined;
  #opening: Promise<StorageDatabase> | undefined;
  #mayOpen = true;
  #cleared = false;
  /** What this tab has read. A database has a random `id` once a tab has had room to give it one. */
  #known: { id: unknown; commits: number; last: number } | undefined;

  constructor(driver: StorageDriver, name: string, wiped: () => void) {
    this.#open = () => driver.open(name, wiped);
    this.#shared = driver.sharedByTabs;
  }

  open(): Promise<StorageDatabase> {
    return (this.#opening ??= this.#connect().finally(() => (this.#opening = undefined)));
  }

  /** After a logout, opening the database again would make it anew. */
  neverReopen(): void {
    this.#mayOpen = false;
  }

  close(): void {
    this.#db?.close();
    this.#db = undefined;
  }

  /** `work` may run twice, also after a commit that stands. */
  async run<T>(mode: TransactionMode, work: (tx: StorageTransaction) => T | Promise<T>): Promise<T> {
    if (this.#db && !this.#cleared) {
      try {
        return await this.#db.transaction(mode, work);
      } catch (error) {
        if (isFull(error)) throw error;
        this.close();
      }
    }
    const db = this.#db ?? (await this.open());
    if (this.#cleared) throw cleared;
    return db.transaction(mode, work);
  }

  /** Runs `work` that only deletes. At its quota, Firefox allows that just in the transaction after one that it refused. */
  delete<T>(work: (tx: StorageTransaction) => T | Promise<T>): Promise<T> {
    const run = () => this.run("durable write", work);
    return run().catch((error) => (isFull(error) ? run() : Promise.reject(error)));
  }

  async exchange(request: Request): Promise<News> {
    const { seen, adds, given, commit, look } = request;
    // What concerns a write or changes a row waits for the disk, so that a power cut takes back nothing that was shown.
    const precious =
      adds.length > 0 ||
      (commit && (commit.changes.length > 0 || Math.max(commit.state.sent, seen.last) > seen.settled));
    const mode = precious ? "durable write" : commit || given ? "write" : "read";
    let id = this.#known?.id;
    let news: News | undefined;
    const mustRead = look || given || adds.length > 0 || this.doubted.size > 0 || this.#cleared || !id;
    if (commit?.state.commits === seen.commits + 1 && !mustRead)
      news = await this.#db?.transaction(mode, (tx) => justCommit(request, commit, tx)).catch(() => undefined);
    const reachedCommit: boolean[] = []; // by attempt
    try {
      news ??= await this.run(mode, async (tx) => {
        const attempt = reachedCommit.push(false) - 1;
        const [storedId, news] = await Promise.all([tx.get("meta", "id"), readAndWrite(request, tx)]);
        id = storedId;
        if (!id && mode !== "read") tx.put("meta", "id", (id = `${Date.now()} ${Math.random()}`));
        reachedCommit[attempt] = true;
        return news;
      });
    } catch (error) {
      if (isFull(error)) reachedCommit.pop();
      if (!this.#shared && reachedCommit.includes(true)) for (const json of adds) this.doubted.add(json);
      throw error;
    }
    this.doubted.clear();
    this.#known = { id, commits: news.state.commits, last: news.last };
    return news;
  }

  async #connect(): Promise<StorageDatabase> {
    if (!this.#mayOpen) throw new Error("the client has ended");
    const [db, known] = [await this.#open(), this.#known];
    try {
      if (known) {
        const read = (tx: StorageTransaction) =>
          Promise.all([tx.get("meta", "id"), tx.get("meta", "last"), readState(tx)]);
        const [id, last = 0, { commits }] = await db.transaction("read", read);
        this.#cleared = known.id ? id !== known.id : Number(last) < known.last || commits < known.commits;
      }
    } catch (error) {
      db.close();
      throw error;
    }
    return (this.#db = db);
  }
}
