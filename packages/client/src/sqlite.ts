/** Storage in SQLite, for React Native and Node. It needs one function from your driver, so it works with any. */
import type { StorageDriver, StorageTransaction, TransactionMode } from "./storage/driver.ts";
import {
  differsFromCopy,
  dropDamaged,
  ifSound,
  isMalformed,
  isTooLarge,
  keepCopy,
  parse,
  salvage,
  setAside,
} from "./storage/salvage.ts";

/** Runs one statement, always on the same connection, and gives its rows as objects. */
export type Execute = (sql: string, params: (string | number)[]) => readonly unknown[] | Promise<readonly unknown[]>;

const JOURNAL_BYTES = 1 << 20;

/** It has a table of its own, since `PRAGMA user_version` may be the app's. */
const FORMAT = 1;
/** A file with no number has the tables of format 1. So it is whole also if there is no room to number it yet. */
const addFormat = [
  "CREATE TABLE IF NOT EXISTS levada_format (version INTEGER NOT NULL)",
  `INSERT INTO levada_format SELECT ${FORMAT} WHERE NOT EXISTS (SELECT 1 FROM levada_format)`,
];

// `key` has no type, so that numbers sort as numbers and names stay names.
const createTable =
  "CREATE TABLE IF NOT EXISTS levada (name TEXT, store TEXT, key, value TEXT, PRIMARY KEY (name, store, key))";

const setUp = [
  // With a rollback journal, anything less can leave the file malformed after a power cut.
  "PRAGMA synchronous = FULL",
  `PRAGMA journal_size_limit = ${JOURNAL_BYTES}`,
  createTable,
];

/** The journal is grown to its full size by overwriting that many bytes. The row stays, empty, so that this happens once. */
const addReserve = [
  "CREATE TABLE IF NOT EXISTS levada_reserve (room)",
  `INSERT INTO levada_reserve SELECT zeroblob(${JOURNAL_BYTES}) WHERE NOT EXISTS (SELECT 1 FROM levada_reserve)`,
];
const overwriteReserve = [
  `UPDATE levada_reserve SET room = randomblob(${JOURNAL_BYTES}) WHERE length(room) > 0`,
  "UPDATE levada_reserve SET room = '' WHERE length(room) > 0",
];
/** The disk may have room for the reserve and not for the journal too. The data then needs that room more. */
const dropReserve = ["DROP TABLE levada_reserve", "VACUUM"];

/** How long a statement waits for a lock that another connection holds. */
const LOCK_WAIT_MS = 30_000;
/** The wait soon after one that was in vain. It is probably the same lock, which must not hold the client up again. */
const SAME_LOCK_WAIT_MS = 50;

/**
 * Runs a statement again while the file is locked. SQLite's own `busy_timeout` would stop the thread of a synchronous
 * driver, and with it any other connection of this process, which may be the one that holds the lock.
 */
function waitingForLocks(execute: Execute): Execute {
  let gaveUpAt = -Infinity;
  return async (sql, params) => {
    const began = performance.now();
    const wait = began - gaveUpAt < LOCK_WAIT_MS ? SAME_LOCK_WAIT_MS : LOCK_WAIT_MS;
    for (let pause = 1; ; pause = Math.min(2 * pause, 50)) {
      const patient = performance.now() - began < wait;
      if (!patient) gaveUpAt = performance.now();
      try {
        const rows = await execute(sql, params);
        // A checkpoint tells of a lock in its row.
        if (!patient || !(rows?.[0] as { busy?: unknown } | undefined)?.busy) return rows;
      } catch (error) {
        if (!patient || !/database is locked/.test(String(error))) throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, pause));
    }
  };
}

/**
 * Keeps the data of all users in one table. Give it a connection that nothing else uses, since statements from elsewhere
 * would fall into its transactions, and open each user's data in one process at a time.
 *
 *     const storage = sqliteStorage((sql, params) => db.getAllAsync(sql, params)); // expo-sqlite
 */
export function sqliteStorage(execute: Execute): StorageDriver {
  const withoutWaiting = execute;
  execute = waitingForLocks(execute);
  const open = new Set<string>();
  const queued = new Map<string, boolean>(); // for a second client in this process, which cannot open the database
  let turn: Promise<unknown> = Promise.resolve();
  /** A connection has one transaction at a time, and the clients of several users may share it. */
  function inTurn<T>(action: () => Promise<T>): Promise<T> {
    const done = turn.then(action);
    turn = done.catch(() => {});
    return done;
  }
  const run = (statements: readonly string[]) =>
    inTurn(async () => {
      for (const statement of statements) await execute(statement, []);
    });
  /**
   * A journal that keeps its room on the disk lets the database be read, and deleted from, when the disk is full. A
   * write-ahead log needs new room for both. The client also works without it, as when the app keeps the file in WAL mode.
   */
  async function keepJournal() {
    const [before] = await inTurn(async () => execute("PRAGMA journal_mode", []));
    // A file cannot leave WAL mode for as long as another connection is open.
    const change = Object.values(before!).includes("wal") ? withoutWaiting : execute;
    const [mode] = await inTurn(async () => change("PRAGMA journal_mode = PERSIST", []));
    if (!Object.values(mode!).includes("persist")) return;
    await run(addReserve);
    await run(overwriteReserve).catch(() => run(dropReserve));
  }

  /** Gives the file's format, or 0 if it has no number that can be read. A later format is refused before anything is changed. */
  async function readFormat(): Promise<number> {
    const [table] = await execute("SELECT 1 FROM sqlite_master WHERE name = 'levada_format'", []);
    const rows = table ? await ifSound<{ version: unknown }>(execute, "SELECT version FROM levada_format") : [];
    if (!rows) await (async () => execute(setAside("levada_format"), []))().catch(() => {}); // each start tries again
    const version = Number(rows?.[0]?.version ?? 0);
    if (version <= FORMAT) return version;
    const message = `the SQLite file has format ${version}, and this client reads up to ${FORMAT}: update the app`;
    throw Object.assign(new Error(message), { name: "VersionError" });
  }

  return {
    sharedByTabs: false,
    queueNote: {
      set: (name, value) => void queued.set(name, value),
      // No later start can read a file that was beyond salvage. One that "is not a database" may only lack its key.
      get: (name, error) => (isMalformed(error) ? false : queued.get(name)),
    },
    async open(name, _wiped, visit) {
      const format = await inTurn(readFormat).catch(rethrow);
      await keepJournal().catch(() => {});
      await run(setUp).catch(rethrow);
      if (!format) await run(addFormat).catch(() => {});
      await inTurn(() => dropDamaged(execute)).catch(() => {});
      await inTurn(() => keepCopy(execute)).catch(() => {}); // on a full disk, the next start tries again
      await inTurn(async () => (await differsFromCopy(execute)) && salvage(execute, createTable)).catch(rethrow);
      if (open.has(name)) throw new Error("another client of this user has the database open; close that one first");
      if (!visit) open.add(name);
      return {
        transaction: (mode, work) =>
          inTurn(() =>
            transact(execute, name, mode, work).catch(async (error) => {
              const damaged = isMalformed(error) || (isTooLarge(error) && (await differsFromCopy(execute)));
              if (!damaged || !(await salvage(execute, createTable))) throw error;
              return transact(execute, name, mode, work);
            }),
          ),
        close: () => void (visit || open.delete(name)),
      };
    },
    async databases() {
      const rows = await inTurn(async () => execute("SELECT DISTINCT name FROM levada", []));
      return rows.map((row) => (row as { name: string }).name);
    },
    async wipe(name) {
      execute = waitingForLocks(withoutWaiting); // a logout is worth a full wait, even just after one in vain
      await inTurn(readFormat);
      await run(setUp);
      await inTurn(async () => execute("DELETE FROM levada WHERE name = ?", [name]));
      await inTurn(() => dropDamaged(execute, true));
      // Deleted rows would otherwise stay readable in free pages, and in the journal or a write-ahead log.
      await run([
        "DROP TABLE IF EXISTS levada_reserve",
        "PRAGMA journal_size_limit = 0",
        "VACUUM",
        "PRAGMA wal_checkpoint(TRUNCATE)",
        ...setUp,
      ]);
      await keepJournal().catch(() => {});
    },
  };
}

async function transact<T>(
  execute: Execute,
  name: string,
  mode: TransactionMode,
  work: (tx: StorageTransaction) => T | Promise<T>,
) {
  // Once a statement has failed, none runs: SQLite may have rolled back, and the next would then commit by itself.
  let last: Promise<readonly unknown[]> = Promise.resolve([]);
  function next(sql: string, ...params: (string | number)[]) {
    last = last.then(() => execute(sql, params));
    last.catch(() => {});
    return last as Promise<readonly { key: number; value: string }[]>;
  }
  const inRange = "FROM levada WHERE name = ? AND store = ? AND key > ? AND key <= ?";
  try {
    void next(mode === "read" ? "BEGIN" : "BEGIN IMMEDIATE");
    const value = await work({
      async get(store, key) {
        const [row] = await next("SELECT value FROM levada WHERE name = ? AND store = ? AND key = ?", name, store, key);
        return row && parse(row.value);
      },
      async range(store, after, upTo) {
        const rows = await next(`SELECT key, value ${inRange} ORDER BY key`, name, store, after, upTo);
        return rows.map((row) => [Number(row.key), parse(row.value)]);
      },
      put: (store, key, value) =>
        void next("REPLACE INTO levada VALUES (?, ?, ?, ?)", name, store, key, JSON.stringify(value)),
      delete: (store, after, upTo) => void next(`DELETE ${inRange}`, name, store, after, upTo),
    });
    await next("COMMIT");
    return value;
  } catch (error) {
    last = last.catch(() => []);
    await next("ROLLBACK").catch(() => {});
    return rethrow(error);
  }
}

/** Gives a full disk its name. Drivers differ in their codes, but all pass on SQLite's own words. */
function rethrow(error: unknown): never {
  if (!/disk is full/.test(String(error))) throw error;
  throw Object.assign(new Error(String(error)), { name: "QuotaExceededError" });
}
