/**
 * Saves the queues in a SQLite file that has a malformed page. One such page fails every statement that meets it, though
 * most pages hold rows, which can be synced again. So all else that can be read moves to a new table.
 */

type Execute = (sql: string, params: (string | number)[]) => readonly unknown[] | Promise<readonly unknown[]>;
type Place = { rowid: number; name: string; store: string; key: string | number };

export const isMalformed = (error: unknown) => /disk image is malformed/.test(String(error));

/** Gives a table a name by which `dropDamaged` finds it. One that is `kept` has records that only a recovery tool can reach. */
export const setAside = (table: string, kept = false) =>
  `ALTER TABLE ${table} RENAME TO levada_damaged_${kept ? "kept_" : ""}${Date.now()}_${table}`;

/** Gives nothing if the statement meets a malformed page. */
export async function ifSound<T>(execute: Execute, sql: string, ...params: (string | number)[]) {
  try {
    return (await execute(sql, params)) as readonly T[];
  } catch (error) {
    if (isMalformed(error)) return undefined;
    throw error;
  }
}

/** Gives null for a value that is damaged. */
export function parse(json: string): unknown {
  try {
    return JSON.parse(json);
  } catch {
    return null;
  }
}

/** Selects the queues and what numbers them. The `+` keeps ordinary reads from using the copy. */
const PRECIOUS = "(+store = 'writes' OR typeof(key) = 'text')";

async function nameOfCopy(execute: Execute): Promise<string | undefined> {
  const sql = "SELECT name FROM sqlite_master WHERE tbl_name = 'levada' AND name GLOB 'levada_copy_*'";
  return ((await execute(sql, [])) as readonly { name: string }[])[0]?.name;
}

/**
 * Every read of the table passes through its root page. An index has the queues again in pages of its own, and SQLite keeps
 * it up whichever release writes. Its name is new each time, since a table that is set aside keeps its own.
 */
export async function keepCopy(execute: Execute): Promise<void> {
  if (await nameOfCopy(execute)) return;
  await execute(`CREATE INDEX levada_copy_${Date.now()} ON levada (name, store, key, value) WHERE ${PRECIOUS}`, []);
}

/** SQLite notices no damage inside a value or a key, so only the copy can tell that a record has changed or is missing. */
export async function differsFromCopy(execute: Execute): Promise<boolean> {
  const copy = await nameOfCopy(execute);
  const sql = `SELECT 1 FROM levada AS c INDEXED BY ${copy} WHERE ${PRECIOUS} AND value IS NOT (
    SELECT value FROM levada INDEXED BY sqlite_autoindex_levada_1 WHERE name = c.name AND store = c.store AND key = c.key) LIMIT 1`;
  return !!copy && !!(await ifSound(execute, sql))?.length;
}

async function readValue(execute: Execute, copy: string | undefined, { rowid, name, store, key }: Place) {
  async function read(how: string, ...params: (string | number)[]) {
    const [row] = (await ifSound<{ value: string }>(execute, `SELECT value FROM levada ${how}`, ...params)) ?? [];
    return row && parse(row.value) !== null ? row.value : undefined;
  }
  const inCopy = `INDEXED BY ${copy} WHERE ${PRECIOUS} AND name = ? AND store = ? AND key = ?`;
  return (await read("WHERE rowid = ?", rowid)) ?? (copy && read(inCopy, name, store, key));
}

async function tryVacuum(execute: Execute): Promise<boolean> {
  try {
    await execute("VACUUM", []);
    return true;
  } catch {
    return false;
  }
}

/** Returns false, and changes nothing, if it fails and no queue can be read. */
export async function salvage(execute: Execute, createTable: string): Promise<boolean> {
  const version = async () => JSON.stringify(await ifSound(execute, "PRAGMA data_version"));
  const before = await version();
  const list = (how: string) =>
    ifSound<Place>(execute, `SELECT rowid, name, store, key FROM levada ${how} WHERE ${PRECIOUS}`);
  const copy = await nameOfCopy(execute);
  const inTable = (await list("NOT INDEXED")) ?? (await list("INDEXED BY sqlite_autoindex_levada_1"));
  const inCopy = copy ? await list(`INDEXED BY ${copy}`) : undefined;
  if (!inTable && !inCopy) return false;
  const places = new Map(
    [...(inCopy ?? []), ...(inTable ?? [])].map((place) => [`${[place.name, place.store, place.key]}`, place]),
  );
  const records: (string | number)[][] = [];
  let unread = false;
  for (const place of places.values()) {
    const value = await readValue(execute, copy, place);
    unread ||= value === undefined;
    records.push([place.name, place.store, place.key, value ?? "null"]); // the client reports a write that is null
  }
  try {
    for (const sql of ["BEGIN IMMEDIATE", setAside("levada", unread), createTable]) await execute(sql, []);
    if ((await version()) !== before) throw new Error("another connection has written meanwhile");
    for (const record of records) await execute("REPLACE INTO levada VALUES (?, ?, ?, ?)", record);
    await execute("COMMIT", []);
  } catch (error) {
    await (async () => execute("ROLLBACK", []))().catch(() => {});
    // A new table takes a page from the list of free ones. If that list is what is malformed, a copy of the file mends it.
    if (isMalformed(error) && !unread && (await tryVacuum(execute))) return true;
    if (!records.some(([, store, , value]) => store === "writes" && String(value)[0] === '"')) return false;
    // Under its own name, the error would say that no queue is left to be overtaken.
    throw new Error("the SQLite file is damaged, and its queue cannot be saved yet", { cause: error });
  }
  await dropDamaged(execute).catch(() => {}); // each start and each logout tries again
  await keepCopy(execute).catch(() => {});
  return true;
}

/**
 * SQLite cannot drop a malformed table. It can forget one, and then copy all others to new pages. That erases its sound
 * pages too, so only a logout does it `evenIfKept`.
 */
export async function dropDamaged(execute: Execute, evenIfKept = false): Promise<void> {
  const damaged = `FROM sqlite_master WHERE tbl_name GLOB 'levada_damaged_${evenIfKept ? "" : "[0-9]"}*'`;
  const tables = (await execute(`SELECT name ${damaged} AND type = 'table'`, [])) as readonly { name: string }[];
  if (tables.length === 0) return;
  await execute("PRAGMA writable_schema = ON", []);
  try {
    await execute(`DELETE ${damaged}`, []);
  } catch (cause) {
    throw new Error("the SQLite file has a damaged table, which this connection cannot remove: delete the file", {
      cause,
    });
  } finally {
    await execute("PRAGMA writable_schema = RESET", []);
  }
  await execute("VACUUM", []);
}
