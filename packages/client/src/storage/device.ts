/** A tab's connection to the database on the device. It replaces a connection that fails, and notices a database that was cleared. */
import type { StorageDatabase, StorageDriver, StorageTransaction, TransactionMode } from "./driver.ts";
import { justCommit, readAndWrite, readState } from "./records.ts";
import type { News, Request } from "./storage.ts";

export const isFull = (error: unknown) => (error as Error | undefined)?.name === "QuotaExceededError";

/** The database that this tab has read is gone. One of the same name may be another group's, so the tab leaves it alone. */
export const cleared = new Error("the database has been cleared");

type Work<T> = (tx: StorageTransaction) => T | Promise<T>;

export type Device = ReturnType<typeof newDevice>;

export function newDevice(driver: StorageDriver, name: string, wiped: () => void) {
  /** The writes of a commit that threw and may stand, until the database has been read again. */
  const doubted = new Set<string>();
  const running = new Set<Promise<unknown>>();
  let db: StorageDatabase | undefined;
  let opening: Promise<StorageDatabase> | undefined;
  let mayOpen = true;
  let isCleared = false;
  /** What this tab has read. A database has a random `id` once a tab has had room to give it one. */
  let known: { id: unknown; commits: number; last: number } | undefined;

  async function isAnother(tx: StorageTransaction): Promise<boolean> {
    if (known!.id) return (await tx.get("meta", "id")) !== known!.id;
    return Number((await tx.get("meta", "last")) ?? 0) < known!.last || (await readState(tx)).commits < known!.commits;
  }

  async function connect(): Promise<StorageDatabase> {
    if (!mayOpen) throw new Error("the client has ended");
    const opened = await driver.open(name, wiped);
    try {
      if (known) isCleared = await opened.transaction("read", isAnother);
    } catch (error) {
      opened.close();
      throw error;
    }
    return (db = opened);
  }

  const open = () => (opening ??= connect().finally(() => (opening = undefined)));

  function close(): void {
    db?.close();
    db = undefined;
  }

  /** `work` may run twice, also after a commit that stands. */
  function run<T>(mode: TransactionMode, work: Work<T>): Promise<T> {
    const result = runOrReopen(mode, work);
    const forget = () => running.delete(result);
    running.add(result);
    result.then(forget, forget);
    return result;
  }

  async function runOrReopen<T>(mode: TransactionMode, work: Work<T>): Promise<T> {
    if (db && !isCleared) {
      try {
        return await db.transaction(mode, work);
      } catch (error) {
        if (isFull(error)) throw error;
        close();
      }
    }
    const opened = db ?? (await open());
    if (isCleared) throw cleared;
    return opened.transaction(mode, work);
  }

  async function exchange(request: Request): Promise<News> {
    const { seen, adds, given, commit, look } = request;
    // What concerns a write or changes a row waits for the disk, so that a power cut takes back nothing that was shown.
    const precious =
      adds.length > 0 ||
      (commit && (commit.changes.length > 0 || Math.max(commit.state.sent, seen.last) > seen.settled));
    const mode = precious ? "durable write" : commit || given ? "write" : "read";
    let id = known?.id;
    let news: News | undefined;
    // Only the database can say that a queue has ended, since another tab may have added to it.
    const endsQueue = seen.last > seen.settled && commit?.state.settled === seen.last;
    const mustRead = look || endsQueue || given || adds.length > 0 || doubted.size > 0 || isCleared || !id;
    if (commit?.state.commits === seen.commits + 1 && !mustRead)
      news = await db?.transaction(mode, (tx) => justCommit(request, commit, tx)).catch(() => undefined);
    const reachedCommit: boolean[] = []; // by attempt
    try {
      news ??= await run(mode, async (tx) => {
        const attempt = reachedCommit.push(false) - 1;
        const [storedId, news] = await Promise.all([tx.get("meta", "id"), readAndWrite(request, tx)]);
        id = storedId;
        if (!id && mode !== "read") tx.put("meta", "id", (id = `${Date.now()} ${Math.random()}`));
        reachedCommit[attempt] = true;
        return news;
      });
    } catch (error) {
      if (isFull(error)) reachedCommit.pop();
      if (!driver.sharedByTabs && reachedCommit.includes(true)) for (const json of adds) doubted.add(json);
      throw error;
    }
    doubted.clear();
    known = { id, commits: news.state.commits, last: news.last };
    return news;
  }

  return {
    doubted,
    open,
    close,
    run,
    exchange,
    isCleared: () => isCleared,

    /** After a logout, opening the database again would make it anew. */
    stop: () => void (mayOpen = false),

    /** Closes it for good, and waits for the transactions that have been asked for. */
    async end(): Promise<void> {
      mayOpen = false;
      do {
        close();
        await Promise.allSettled(running);
      } while (db); // one of them was opening it
    },

    /** Runs `work` that only deletes. At its quota, Firefox allows that just in the transaction after one that it refused. */
    delete: <T>(work: Work<T>) =>
      run("durable write", work).catch((error) => (isFull(error) ? run("durable write", work) : Promise.reject(error))),
  };
}
