/** Storage in a browser: one IndexedDB database for each user, with an object store for each store. */
import { attempt } from "../attempt.ts";
import { onSleep } from "../sleep.ts";
import type { StorageDatabase, StorageDriver, StorageTransaction, TransactionMode } from "./driver.ts";

const FORMAT = 1;
const STORES = ["meta", "log", "writes"];
const OPEN_PATIENCE_MS = 10_000;
/** How long a transaction waits behind a silent one. A tab that is stopped inside one, as in a debugger, holds up all others. */
const TURN_PATIENCE_S = 15;

const heldUp = new Error("another tab holds the database, and does not answer");
/** The databases in which a transaction of this page has waited in vain, until they are free. No other waits meanwhile. */
const held = new Set<string>();

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** The errors with which a database could not be made, as on a full disk. A page that starts with one has no queue before it. */
const neverMade = new WeakSet<object>();

const tentativeKey = (name: string) => `${name} adding`;

/**
 * The note is there also while nothing is queued, and keeps its length, so that it can be changed when there is no room.
 * A tab may have an old copy of it, so a tentative note has a key of its own, and taking that back undoes nothing else.
 */
const queueNote: NonNullable<StorageDriver["queueNote"]> = {
  set(name, queued, tentative) {
    if (tentative && queued && attempt(() => (localStorage.setItem(tentativeKey(name), "1"), true))) return;
    if (queued || !tentative) attempt(() => localStorage.setItem(name, queued ? "1" : "0"));
    attempt(() => localStorage.removeItem(tentativeKey(name)));
  },
  get(name, error) {
    const note = attempt(() => localStorage.getItem(tentativeKey(name)) ?? localStorage.getItem(name));
    if (note) return note !== "0";
    if (neverMade.has(error as object)) return false;
    // The app may have cleared the note, so a queue is assumed, unless IndexedDB is missing or forbidden.
    return error ? !/^(Reference|Type|Security|InvalidState)Error$/.test((error as Error).name) : undefined;
  },
};

/** On a full disk Chromium cannot list a site's databases, but still tells how much room they take. */
async function exists(name: string): Promise<boolean> {
  const all = await indexedDB.databases?.().catch(() => {});
  if (all) return all.some((db) => db.name === name);
  const estimate = await navigator.storage?.estimate?.().catch(() => {});
  return !!(estimate as { usageDetails?: { indexedDB?: number } } | undefined)?.usageDetails?.indexedDB;
}

async function connect(name: string, visit?: boolean): Promise<IDBDatabase> {
  try {
    const request = indexedDB.open(name, FORMAT);
    request.onupgradeneeded = () =>
      visit ? abort(request.transaction!) : STORES.forEach((store) => request.result.createObjectStore(store));
    return await result(request);
  } catch (error) {
    if (globalThis.indexedDB && !(await exists(name))) neverMade.add(Object(error));
    throw error;
  }
}

export const indexedDBStorage: StorageDriver = {
  sharedByTabs: true,
  queueNote,

  async open(name, wiped, visit) {
    if (held.has(name)) throw heldUp;
    let late = false;
    const db = await new Promise<IDBDatabase>((resolve, reject) => {
      const timer = setTimeout(() => {
        late = true;
        reject(new Error("IndexedDB does not answer"));
      }, OPEN_PATIENCE_MS);
      connect(name, visit)
        .then((opened) => (late ? opened.close() : resolve(opened)), reject)
        .finally(() => clearTimeout(timer));
    });
    db.onversionchange = ({ newVersion }) => {
      db.close();
      if (newVersion === null) wiped();
    };
    return connection(db);
  },

  databases: async () => (await indexedDB.databases()).map((db) => db.name!),

  async wipe(name) {
    queueNote.set(name, false);
    const remove = () => result(indexedDB.deleteDatabase(name));
    try {
      // A browser aborts the requests that it has while it clears the site's data.
      if (globalThis.indexedDB) await remove().catch(remove);
    } finally {
      // Only now has every tab stopped setting them.
      for (const key of [name, tentativeKey(name)]) attempt(() => localStorage.removeItem(key));
    }
  },
};

/**
 * A page that sleeps gives up its connection, which would hold up the other tabs' transactions and their logout. Its own
 * transactions fail only once it wakes, when the client runs them again on a new connection.
 */
function connection(db: IDBDatabase): StorageDatabase {
  const open = new Map<IDBTransaction, (error: Error) => void>();
  let sleep: Promise<void> | undefined;
  let wake = () => {};
  const stop = onSleep((asleep) => {
    if (!asleep) return wake();
    sleep = new Promise((resolve) => (wake = resolve));
    open.forEach((_, tx) => abort(tx));
    db.close();
  });
  // On a full disk Chromium closes the connection, and never ends a transaction that was begun while it did so.
  db.onclose = () => open.forEach((reject) => reject(new Error("the browser has closed the database")));
  return {
    transaction: <T>(mode: TransactionMode, work: (tx: StorageTransaction) => T | Promise<T>) =>
      new Promise<T>((resolve, reject) => {
        const tx = begin(db, mode);
        open.set(tx, reject);
        void transact(tx, work)
          .then(resolve, reject)
          .then(() => open.delete(tx));
      }).catch(async (error) => {
        await sleep;
        throw error;
      }),
    close() {
      stop();
      wake();
      db.close();
    },
  };
}

function begin(db: IDBDatabase, mode: TransactionMode): IDBTransaction {
  if (held.has(db.name)) throw heldUp;
  const durability = mode === "durable write" ? "strict" : "relaxed";
  return db.transaction(STORES, mode === "read" ? "readonly" : "readwrite", { durability });
}

/** Returns false if the transaction is ending by itself. */
const abort = (tx: IDBTransaction) => attempt(() => (tx.abort(), true)) ?? false;

function markHeld(db: IDBDatabase): void {
  const next = begin(db, "write");
  held.add(db.name);
  next.oncomplete = next.onabort = () => held.delete(db.name);
  next.objectStore("meta").get("last");
}

async function transact<T>(tx: IDBTransaction, work: (tx: StorageTransaction) => T | Promise<T>) {
  let late: Error | undefined;
  let waited = 0; // in ticks, so that the time for which this tab itself was stopped does not count
  let hasTurn = false;
  // A slow transaction says each second that its tab still runs, so that those behind it go on waiting.
  let channel: BroadcastChannel | undefined;
  const timer = setInterval(() => {
    attempt(() => ((channel ??= new BroadcastChannel(`${tx.db.name} turn`)).onmessage = () => (waited = 0)));
    if (hasTurn) return channel?.postMessage(0);
    if (++waited < TURN_PATIENCE_S) return;
    clearInterval(timer);
    if (!abort(tx)) return;
    late = heldUp;
    attempt(() => markHeld(tx.db));
  }, 1000);
  const committed = new Promise<boolean>((resolve) => {
    tx.oncomplete = () => resolve(true);
    tx.onabort = () => resolve(false);
  }).finally(() => {
    clearInterval(timer);
    channel?.close();
  });
  let value: T;
  try {
    tx.objectStore("meta").get("last").onsuccess = () => (hasTurn = true);
    value = await work(operations(tx));
  } catch (error) {
    abort(tx);
    throw late ?? tx.error ?? error;
  }
  if (!(await committed)) throw late ?? errorOf(tx) ?? new Error("the transaction was aborted");
  return value;
}

/** Chromium keeps a long value in a file, and aborts with a `DataError` if that does not fit. A bad key would throw at once. */
function errorOf({ error }: IDBTransaction) {
  return error?.name === "DataError" ? new DOMException(error.message, "QuotaExceededError") : error;
}

function operations(tx: IDBTransaction): StorageTransaction {
  return {
    fractionalKeys: true,
    get: (store, key) => result(tx.objectStore(store).get(key)),
    async range(store, after, upTo) {
      if (after >= upTo) return [];
      const [records, range] = [tx.objectStore(store), IDBKeyRange.bound(after, upTo, true)];
      const [keys, values] = await Promise.all([result(records.getAllKeys(range)), result(records.getAll(range))]);
      return keys.map((key, i) => [key as number, values[i]]);
    },
    put: (store, key, value) => void tx.objectStore(store).put(value, key),
    delete(store, after, upTo) {
      if (after < upTo) tx.objectStore(store).delete(IDBKeyRange.bound(after, upTo, true));
    },
  };
}
