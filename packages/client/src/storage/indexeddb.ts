/** Storage in a browser: one IndexedDB database for each user's store. */
import { attempt } from "../attempt.ts";
import { onSleep } from "../sleep.ts";
import { adopt } from "./adopt.ts";
import type { StorageDatabase, StorageDriver, StorageTransaction, TransactionMode } from "./driver.ts";
import { FILES } from "./files.ts";
import { CLAIMED, FORMAT, STORES, abort, connect, errorOf, keyIn, listed, result, visit } from "./idb.ts";
import { databaseName, formerOf, mayBeFormer, placeOf, storeOf } from "./place.ts";
import { hasShelved } from "./shelf.ts";

/** How long a transaction waits behind a silent one. A tab that is stopped inside one, as in a debugger, holds up all others. */
const TURN_PATIENCE_S = 15;

const blockedError = new Error("another tab holds the database, and does not answer");
/** The databases in which a transaction of this page has waited in vain, until they are free. No other waits meanwhile. */
const blocked = new Set<string>();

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
    const read = (key: string) => attempt(() => localStorage.getItem(tentativeKey(key)) ?? localStorage.getItem(key));
    const note = read(name) ?? read(formerOf(name));
    if (note) return note !== "0";
    if (neverMade.has(error as object)) return false;
    // The app may have cleared the note, so a queue is assumed, unless IndexedDB is missing or forbidden.
    return error ? !/^(Reference|Type|Security|InvalidState)Error$/.test((error as Error).name) : undefined;
  },
};

/** The databases that have a note. Every one in which a write was ever queued has. */
const noted = () => attempt(() => Object.keys(localStorage).map((key) => key.replace(/ adding$/, ""))) ?? [];

/** On a full disk Chromium cannot list a site's databases, but still tells how much room they take. */
async function exists(names: readonly string[]): Promise<boolean> {
  const all = await listed();
  if (all) return all.some((name) => names.includes(name));
  const estimate = await navigator.storage?.estimate?.().catch(() => {});
  return !!(estimate as { usageDetails?: { indexedDB?: number } } | undefined)?.usageDetails?.indexedDB;
}

/**
 * The tabs of format 2 are about to be shut out, under every name. Each then writes from memory unless its note tells of a
 * queue, and that release made no note of its shelf.
 */
function noteShelves(tx: IDBTransaction, database: string): void {
  const [meta, place] = [tx.objectStore("meta"), placeOf(database)];
  async function note(name: string): Promise<void> {
    const shelved = hasShelved(await result(meta.get(keyIn(name, FILES))));
    if (shelved) queueNote.set(place ? databaseName({ ...place, name }) : database, true);
  }
  namesIn(tx)
    .then((names) => Promise.all(["", ...names].map(note)))
    .catch(() => {}); // the upgrade has failed, which its request reports
}

async function openStore(database: string, wiped: () => void): Promise<IDBDatabase> {
  const db = await connect(storeOf(database), FORMAT, (tx) => noteShelves(tx, database));
  db.onversionchange = ({ newVersion }) => {
    db.close();
    if (newVersion === null) wiped();
  };
  try {
    // The store is open first, so that a logout in another tab fails the move, and nothing comes back after it.
    if (formerOf(database) !== db.name) await adopt(db, database);
    return db;
  } catch (error) {
    db.close();
    throw error;
  }
}

/** The names that have records in a store, but for the empty one. */
async function namesIn(tx: IDBTransaction): Promise<string[]> {
  const keys = await result(tx.objectStore("meta").getAllKeys(IDBKeyRange.lowerBound([])));
  return [...new Set(keys.map((key) => (key as string[])[0]!))];
}

/** The user's lone databases, but for those that another app has claimed. */
async function loneDatabases(database: string): Promise<string[]> {
  const found = new Set([formerOf(database), ...noted().map(formerOf), ...((await listed()) ?? [])]);
  const isOurs = (db: IDBDatabase) =>
    db.version < CLAIMED || Array.from(db.objectStoreNames, storeOf).includes(storeOf(database));
  const lone = [...found].filter((other) => mayBeFormer(other, database));
  const ours = await Promise.all(lone.map((other) => visit(other, isOurs).catch(() => true)));
  return lone.filter((_, i) => ours[i]);
}

export const indexedDBStorage: StorageDriver = {
  sharedByTabs: true,
  queueNote,

  async open(database, wiped) {
    if (blocked.has(storeOf(database))) throw blockedError;
    try {
      return connection(await openStore(database, wiped), placeOf(database)?.name ?? "");
    } catch (error) {
      const absent = globalThis.indexedDB && !(await exists([storeOf(database), formerOf(database)]));
      if (absent) neverMade.add(Object(error));
      throw error;
    }
  },

  async readOthers(database, work) {
    if (!globalThis.indexedDB) return;
    const [store, own] = [storeOf(database), placeOf(database)?.name ?? ""];
    const read = (db: IDBDatabase, name: string) => transact(begin(db, "read"), name, work);
    /** A database that cannot be read holds up a logout only if the notes say that another name has used it. */
    const unless = (used: (other: string) => boolean) => (error: unknown) => {
      if (noted().some((other) => other !== database && used(other))) throw error;
    };
    // The lone databases come first, since their records may be on the move to the store.
    for (const lone of await loneDatabases(database))
      if (lone !== formerOf(database)) await visit(lone, (db) => read(db, "")).catch(unless((other) => other === lone));
    await visit(store, async (db) => {
      const tx = begin(db, "read");
      for (const name of ["", ...(await transact(tx, "", () => namesIn(tx)))]) if (name !== own) await read(db, name);
    }).catch(unless((other) => storeOf(other) === store));
  },

  async wipe(database) {
    const store = storeOf(database);
    const all = [store, ...(globalThis.indexedDB ? await loneDatabases(database) : [])];
    const notes = () => noted().filter((other) => storeOf(other) === store || all.includes(other));
    for (const other of notes()) queueNote.set(other, false);
    const remove = (name: string) => result(indexedDB.deleteDatabase(name));
    try {
      // A browser aborts the requests that it has while it clears the site's data.
      if (globalThis.indexedDB) await Promise.all(all.map((name) => remove(name).catch(() => remove(name))));
    } finally {
      // Only now has every tab stopped setting them.
      for (const key of notes().flatMap((other) => [other, tentativeKey(other)])) localStorage.removeItem(key);
    }
  },
};

/**
 * A page that sleeps gives up its connection, which would hold up the other tabs' transactions and their logout. Its own
 * transactions fail only once it wakes, when the client runs them again on a new connection.
 */
function connection(db: IDBDatabase, name: string): StorageDatabase {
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
        void transact(tx, name, work)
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
  if (blocked.has(db.name)) throw blockedError;
  const durability = mode === "durable write" ? "strict" : "relaxed";
  return db.transaction(STORES, mode === "read" ? "readonly" : "readwrite", { durability });
}

function markBlocked(db: IDBDatabase): void {
  const next = begin(db, "write");
  blocked.add(db.name);
  next.oncomplete = next.onabort = () => blocked.delete(db.name);
  next.objectStore("meta").get("last");
}

async function transact<T>(tx: IDBTransaction, name: string, work: (tx: StorageTransaction) => T | Promise<T>) {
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
    late = blockedError;
    attempt(() => markBlocked(tx.db));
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
    value = await work(operations(tx, name));
  } catch (error) {
    abort(tx);
    throw late ?? tx.error ?? error;
  }
  if (!(await committed)) throw late ?? errorOf(tx);
  return value;
}

function operations(tx: IDBTransaction, name: string): StorageTransaction {
  const between = (after: number, upTo: number) => IDBKeyRange.bound(keyIn(name, after), keyIn(name, upTo), true);
  return {
    fractionalKeys: true,
    binaryValues: true,
    get: (store, key) => result(tx.objectStore(store).get(keyIn(name, key))),
    async range(store, after, upTo) {
      if (after >= upTo) return [];
      const [records, range] = [tx.objectStore(store), between(after, upTo)];
      const [keys, values] = await Promise.all([result(records.getAllKeys(range)), result(records.getAll(range))]);
      return keys.map((key, i) => [(name ? (key as number[])[1] : key) as number, values[i]]);
    },
    put: (store, key, value) => void tx.objectStore(store).put(value, keyIn(name, key)),
    delete(store, after, upTo) {
      if (after < upTo) tx.objectStore(store).delete(between(after, upTo));
    },
  };
}
