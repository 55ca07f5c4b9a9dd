/** Storage in SQLite, for React Native and Node. It needs one function from your driver, so it works with any. */
import type { StorageDriver, StorageTransaction, TransactionMode } from "./storage/driver.ts";

/** Runs one statement, always on the same connection, and gives its rows as objects. */
export type Execute = (sql: string, params: (string | number)[]) => readonly unknown[] | Promise<readonly unknown[]>;

const setUp = [
  "PRAGMA journal_mode = WAL",
  // `key` has no type, so that numbers sort as numbers and names stay names.
  "CREATE TABLE IF NOT EXISTS levada (name TEXT, store TEXT, key, value TEXT, PRIMARY KEY (name, store, key))",
];

/**
 * Keeps the data of all users in one table. Give it a connection that nothing else uses, since statements from elsewhere
 * would fall into its transactions, and open each user's data in one process at a time.
 *
 *     const storage = sqliteStorage((sql, params) => db.getAllAsync(sql, params)); // expo-sqlite
 */
export function sqliteStorage(execute: Execute): StorageDriver {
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

  return {
    sharedByTabs: false,
    queueNote: {
      set: (name, value) => void queued.set(name, value),
      // No later start can read a malformed file either. One that "is not a database" may only lack its key.
      get: (name, error) => (/disk image is malformed/.test(String(error)) ? false : queued.get(name)),
    },
    async open(name) {
      await run(setUp).catch(rethrow);
      if (open.has(name)) throw new Error("another client of this user has the database open; close that one first");
      open.add(name);
      return {
        transaction: (mode, work) => inTurn(() => transact(execute, name, mode, work)),
        close: () => void open.delete(name),
      };
    },
    async wipe(name) {
      await run(setUp);
      await inTurn(async () => {
        await execute("PRAGMA synchronous = FULL", []);
        await execute("DELETE FROM levada WHERE name = ?", [name]);
      });
      // Deleted rows would otherwise stay readable in free pages and in the write-ahead log.
      await run(["VACUUM", "PRAGMA wal_checkpoint(TRUNCATE)"]);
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
    if (mode !== "read") void next(`PRAGMA synchronous = ${mode === "write" ? "NORMAL" : "FULL"}`);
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

function parse(json: string): unknown {
  try {
    return JSON.parse(json);
  } catch {
    return null;
  }
}
