/** Storage in SQLite, for React Native and Node. It needs one function from your driver, so it works with any. */
import type { StorageDriver, StorageTransaction, TransactionMode } from "./storage/driver.ts";
import { formerOf, mayBeFormer, storeOf } from "./storage/place.ts";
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
const FORMAT = 3;
/**
 * Earlier formats have the same tables, and so has a file with no number. So each is whole also if there is no room to number
 * it yet. The number shuts out earlier releases. Those of format 1 would make a second queue in the place of one that has
 * moved, and those of format 2 would send a write before its file.
 */
const addFormat = [
  "CREATE TABLE IF NOT EXISTS levada_format (version INTEGER NOT NULL)",
  `INSERT INTO levada_format SELECT ${FORMAT} WHERE NOT EXISTS (SELECT 1 FROM levada_format)`,
  `UPDATE levada_format SET version = ${FORMAT} WHERE version < ${FORMAT}`,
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

  const number = () =>
    run(addFormat).then(
      () => true,
      () => false,
    );

  /** A transaction that meets a malformed page runs again once the queues are salvaged. */
  const transaction = <T>(name: string, mode: TransactionMode, work: Work<T>) =>
    inTurn(() =>
      transact(execute, name, mode, work).catch(async (error) => {
        const damaged = isMalformed(error) || (isTooLarge(error) && (await differsFromCopy(execute)));
        if (!damaged || !(await salvage(execute, createTable))) throw error;
        return transact(execute, name, mode, work);
      }),
    );

  /**
   * Gives the name under which a database's records are, and its token. With no room for a token, or to move the records of
   * a lone database, they are used as they are.
   */
  async function enter(name: string, numbered: boolean): Promise<readonly [records: string, token?: unknown]> {
    const look = () =>
      transaction(
        name,
        "read",
        async (tx, query) => [await recordsOf(query, name), await tx.get("meta", "token")] as const,
      );
    const found = await look();
    if (found[1] || !numbered) return found;
    const entered = transaction(name, "write", async (tx, query) => {
      if ((await recordsOf(query, name)) !== name)
        await query("UPDATE levada SET name = ? WHERE name = ?", name, formerOf(name));
      if (!(await tx.get("meta", "token"))) tx.put("meta", "token", `${Date.now()} ${Math.random()}`);
      return [name, await tx.get("meta", "token")] as const;
    });
    return entered.catch(look); // the commit may stand
  }

  async function beginLogout(): Promise<void> {
    execute = waitingForLocks(withoutWaiting); // a logout is worth a full wait, even just after one in vain
    await inTurn(readFormat);
    await run(setUp);
  }

  let location: Promise<string> | undefined;

  return {
    sharedByTabs: false,
    location: () => (location ??= locate(execute)),
    queueNote: {
      set: (name, value) => void queued.set(name, value),
      // No later start can read a file that was beyond salvage. One that "is not a database" may only lack its key.
      get: (name, error) => (isMalformed(error) ? false : queued.get(name)),
    },
    async open(name, wiped) {
      const format = await inTurn(readFormat).catch(rethrow);
      await keepJournal().catch(() => {});
      await run(setUp).catch(rethrow);
      let numbered = format === FORMAT || (await number());
      await inTurn(() => dropDamaged(execute)).catch(() => {});
      await inTurn(() => keepCopy(execute)).catch(() => {}); // on a full disk, the next start tries again
      await inTurn(async () => (await differsFromCopy(execute)) && salvage(execute, createTable)).catch(rethrow);
      const [records, token] = await enter(name, numbered);
      if (open.has(name)) throw new Error("another client of this user has the database open; close that one first");
      open.add(name);
      /** A logout by another process has deleted the token. One that is damaged reads as null, and says nothing. */
      async function checkToken(tx: StorageTransaction): Promise<void> {
        const stored = token && (await tx.get("meta", "token"));
        if (stored === token || stored === null) return;
        wiped();
        throw new Error("the user has logged out");
      }
      return {
        async transaction(mode, work) {
          if (!numbered && mode === "durable write") numbered = await number();
          return transaction(records, mode, (tx) => checkToken(tx).then(() => work(tx)));
        },
        close: () => void open.delete(name),
      };
    },
    async readOthers(name, work) {
      await beginLogout();
      const others = await transaction(name, "read", async (_, query) => {
        const own = await recordsOf(query, name);
        return (await storeAndLone(query, name)).filter((other) => other !== own);
      });
      for (const other of others) await transaction(other, "read", work);
    },
    async wipe(name) {
      await beginLogout();
      await transaction(name, "durable write", async (_, query) => {
        for (const other of await storeAndLone(query, name)) await query("DELETE FROM levada WHERE name = ?", other);
      });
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

/** A database in memory has no path, and is one connection's alone. */
async function locate(execute: Execute): Promise<string> {
  const databases = (await execute("PRAGMA database_list", [])) as readonly { name: string; file: string }[];
  const path = databases.find(({ name }) => name === "main")?.file;
  if (path) return path;
  await execute("CREATE TEMP TABLE IF NOT EXISTS levada_connection AS SELECT hex(randomblob(16)) AS id", []);
  return JSON.stringify(await execute("SELECT id FROM levada_connection", []));
}

/** Runs a statement in the transaction. */
type Query = <Row>(sql: string, ...params: (string | number)[]) => Promise<readonly Row[]>;
type Work<T> = (tx: StorageTransaction, query: Query) => T | Promise<T>;

/** A database that a store has taken in has a token. */
const HAS_TOKEN = "EXISTS (SELECT 1 FROM levada WHERE name = listed.name AND store = 'meta' AND key = 'token')";

/** The name that a database's records have: its own, or still that of the lone database which it takes over. */
async function recordsOf(query: Query, name: string): Promise<string> {
  const former = formerOf(name);
  if (former === name || (await query("SELECT 1 FROM levada WHERE name = ? LIMIT 1", name))[0]) return name;
  const listed = "(SELECT name FROM levada WHERE name = ? LIMIT 1) AS listed";
  return (await query(`SELECT 1 FROM ${listed} WHERE NOT ${HAS_TOKEN}`, former))[0] ? former : name;
}

/** The databases of a store, and its user's lone ones. */
async function storeAndLone(query: Query, database: string): Promise<string[]> {
  const sql = `SELECT name, ${HAS_TOKEN} AS taken FROM (SELECT DISTINCT name FROM levada) AS listed`;
  return (await query<{ name: string; taken: number }>(sql))
    .filter(({ name, taken }) => storeOf(name) === storeOf(database) || (!taken && mayBeFormer(name, database)))
    .map(({ name }) => name);
}

async function transact<T>(execute: Execute, name: string, mode: TransactionMode, work: Work<T>) {
  // Once a statement has failed, none runs: SQLite may have rolled back, and the next would then commit by itself.
  let last: Promise<readonly unknown[]> = Promise.resolve([]);
  function next<Row = { key: number; value: string }>(sql: string, ...params: (string | number)[]) {
    last = last.then(() => execute(sql, params));
    last.catch(() => {});
    return last as Promise<readonly Row[]>;
  }
  const inRange = "FROM levada WHERE name = ? AND store = ? AND key > ? AND key <= ?";
  try {
    void next(mode === "read" ? "BEGIN" : "BEGIN IMMEDIATE");
    const tx: StorageTransaction = {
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
    };
    const value = await work(tx, next);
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
