/** How a user's store lies in IndexedDB: one database with three object stores, in which a `name` is a prefix of the keys. */
import { attempt } from "../attempt.ts";

/**
 * Format 1 has no prefixes. In format 2 no queued write waits for a file (shelf.ts), so its tabs would send one that does.
 */
export const FORMAT = 3;
/** That of a lone database once it is claimed (adopt.ts). It stays, since another app may still run a release that opens it. */
export const CLAIMED = 2;
export const STORES: readonly string[] = ["meta", "log", "writes"];
const OPEN_PATIENCE_MS = 10_000;

export const keyIn = (name: string, key: IDBValidKey): IDBValidKey => (name ? [name, key] : key);

/** All keys of a name. An array sorts after every number and string. */
export const keysOf = (name: string) =>
  name ? IDBKeyRange.bound([name], [name, []]) : IDBKeyRange.upperBound([], true);

export function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** Returns false if the transaction is ending by itself. */
export const abort = (tx: IDBTransaction) => attempt(() => (tx.abort(), true)) ?? false;

/** Chromium keeps a long value in a file, and aborts with a `DataError` if that does not fit. A bad key would throw at once. */
export function errorOf({ error }: IDBTransaction): Error {
  if (error?.name === "DataError") return new DOMException(error.message, "QuotaExceededError");
  return error ?? new Error("the transaction was aborted");
}

export function complete(tx: IDBTransaction): Promise<void> {
  return new Promise((resolve, reject) => {
    tx.oncomplete = () => resolve();
    tx.onabort = () => reject(errorOf(tx));
    // On a full disk Chromium closes the connection, and never ends a transaction that was begun while it did so.
    tx.db.addEventListener("close", () => reject(new Error("the browser has closed the database")));
  });
}

function opened(request: IDBOpenDBRequest): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    let late = false;
    const timer = setTimeout(() => {
      late = true;
      reject(new Error("IndexedDB does not answer"));
    }, OPEN_PATIENCE_MS);
    result(request)
      .then((db) => (late ? db.close() : resolve(db)), reject)
      .finally(() => clearTimeout(timer));
  });
}

/** The site's databases, if the browser tells. Chromium never answers if the site's data is cleared meanwhile. */
export async function listed(): Promise<string[] | undefined> {
  let timer: ReturnType<typeof setTimeout>;
  const all = await Promise.race([
    indexedDB.databases?.().catch(() => {}),
    new Promise<void>((resolve) => (timer = setTimeout(resolve, OPEN_PATIENCE_MS))),
  ]);
  clearTimeout(timer!);
  return all?.map((db) => db.name!);
}

/** `upgrade` runs in the transaction that makes the database, or raises its format. */
export async function connect(name: string, format: number, upgrade: (tx: IDBTransaction) => void) {
  const request = indexedDB.open(name, format);
  request.onupgradeneeded = ({ oldVersion }) => {
    if (oldVersion === 0) for (const store of STORES) request.result.createObjectStore(store);
    upgrade(request.transaction!);
  };
  return opened(request);
}

/** Runs `work` on a database in whatever format it has. Gives nothing if there is none, and makes none. */
export async function visit<T>(name: string, work: (db: IDBDatabase) => T | Promise<T>): Promise<T | undefined> {
  const request = indexedDB.open(name);
  let missing = false;
  request.onupgradeneeded = () => (missing = abort(request.transaction!));
  const db = await opened(request).catch((error) => (missing ? undefined : Promise.reject(error)));
  if (!db) return undefined;
  db.onversionchange = () => db.close();
  try {
    return await work(db);
  } finally {
    db.close();
  }
}
