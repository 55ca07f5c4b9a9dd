/** Storage in a browser: one IndexedDB database for each user, with an object store for each store. */
import type { StorageDriver, StorageTransaction, TransactionMode } from "./driver.ts";

const FORMAT = 1;
const STORES = ["meta", "log", "writes"];
const OPEN_PATIENCE_MS = 10_000;

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

function tryLocalStorage<T>(action: () => T): T | undefined {
  try {
    return action();
  } catch {
    return undefined; // it is missing, full or forbidden
  }
}

/** The note is there also while nothing is queued, and keeps its length, so that it can be changed when there is no room. */
const queueNote: NonNullable<StorageDriver["queueNote"]> = {
  set: (name, queued) => tryLocalStorage(() => localStorage.setItem(name, queued ? "1" : "0")),
  get(name, error) {
    const note = tryLocalStorage(() => localStorage.getItem(name));
    if (note) return note !== "0";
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

async function connect(name: string): Promise<IDBDatabase> {
  try {
    const request = indexedDB.open(name, FORMAT);
    request.onupgradeneeded = () => STORES.forEach((store) => request.result.createObjectStore(store));
    return await result(request);
  } catch (error) {
    // A database that could not be made, as on a full disk, has no queue.
    if (globalThis.indexedDB && !(await exists(name)) && !queueNote.get(name, undefined)) queueNote.set(name, false);
    throw error;
  }
}

export const indexedDBStorage: StorageDriver = {
  sharedByTabs: true,
  queueNote,

  async open(name, wiped) {
    let late = false;
    const db = await new Promise<IDBDatabase>((resolve, reject) => {
      const timer = setTimeout(() => {
        late = true;
        reject(new Error("IndexedDB does not answer"));
      }, OPEN_PATIENCE_MS);
      connect(name)
        .then((opened) => (late ? opened.close() : resolve(opened)), reject)
        .finally(() => clearTimeout(timer));
    });
    db.onversionchange = ({ newVersion }) => {
      db.close();
      if (newVersion === null) wiped();
    };
    return { transaction: (mode, work) => whileOpen(db, transact(db, mode, work)), close: () => db.close() };
  },

  async wipe(name) {
    queueNote.set(name, false);
    const remove = () => result(indexedDB.deleteDatabase(name));
    try {
      // A browser aborts the requests that it has while it clears the site's data.
      if (globalThis.indexedDB) await remove().catch(remove);
    } finally {
      tryLocalStorage(() => localStorage.removeItem(name)); // only now has every tab stopped setting it
    }
  },
};

/** On a full disk Chromium closes the connection, and never ends a transaction that was begun while it did so. */
function whileOpen<T>(db: IDBDatabase, transaction: Promise<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    const closed = () => reject(new Error("the browser has closed the database"));
    db.addEventListener("close", closed);
    transaction.then(resolve, reject).finally(() => db.removeEventListener("close", closed));
  });
}

async function transact<T>(db: IDBDatabase, mode: TransactionMode, work: (tx: StorageTransaction) => T | Promise<T>) {
  const durability = mode === "durable write" ? "strict" : "relaxed";
  const tx = db.transaction(STORES, mode === "read" ? "readonly" : "readwrite", { durability });
  const committed = new Promise<boolean>((resolve) => {
    tx.oncomplete = () => resolve(true);
    tx.onabort = () => resolve(false);
  });
  let value: T;
  try {
    value = await work(operations(tx));
  } catch (error) {
    if (!tx.error) tx.abort();
    throw tx.error ?? error;
  }
  if (!(await committed)) throw tx.error ?? new Error("the transaction was aborted");
  return value;
}

function operations(tx: IDBTransaction): StorageTransaction {
  return {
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
