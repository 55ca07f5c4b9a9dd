/**
 * Saves the queues in a SQLite file that has a malformed page. One such page fails every statement that meets it, though
 * most pages hold rows, which can be synced again. So all else that can be read moves to a new table.
 */
import { isState } from "./records.ts";

type Execute = (sql: string, params: (string | number)[]) => readonly unknown[] | Promise<readonly unknown[]>;
type Place = { rowid: number; name: string; store: string; key: string | number };

export const isMalformed = (error: unknown) => /disk image is malformed/.test(String(error));

/** A name by which `dropDamaged` finds a table. One that is `kept` has records that only a recovery tool can reach. */
const damagedName = (table: string, kept = false) => `levada_damaged_${kept ? "kept_" : ""}${Date.now()}_${table}`;

export const setAside = (table: string, name = damagedName(table)) => `ALTER TABLE ${table} RENAME TO ${name}`;

/** Gives nothing if the statement meets a malformed page. */
export async function ifSound<T>(execute: Execute, sql: string, ...params: (string | number)[]) {
  try {
    return (await execute(sql, params)) as readonly T[];
  } catch (error) {
    if (isMalformed(error)) return undefined;
    throw error;
  }
}

/** SQLite says this of a cell whose length is damaged, but also of a sound file when memory is short. */
export const isTooLarge = (error: unknown) => /out of memory|string or blob too big/.test(String(error));

/** Also gives nothing for what may be sound, so it is only for what the file has twice. */
const ifReadable = <T>(...statement: Parameters<typeof ifSound>) =>
  ifSound<T>(...statement).catch((error) => (isTooLarge(error) ? undefined : Promise.reject(error)));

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
  return !!copy && (await ifReadable(execute, sql))?.length !== 0;
}

/** Gives each value of a record that may be the sound one: none, one, or two that differ. */
async function readValues(execute: Execute, copy: string | undefined, place: Place, read: typeof ifSound) {
  const { rowid, name, store, key } = place;
  const ways: [how: string, ...params: (string | number)[]][] = [["WHERE rowid = ?", rowid]];
  if (copy)
    ways.push([`INDEXED BY ${copy} WHERE ${PRECIOUS} AND name = ? AND store = ? AND key = ?`, name, store, key]);
  const [parsed, exact] = [new Set<string>(), new Set<string>()];
  for (const [how, ...params] of ways) {
    const [row] = (await read<{ value: string }>(execute, `SELECT value FROM levada ${how}`, ...params)) ?? [];
    if (!row || parse(row.value) === null) continue;
    parsed.add(row.value);
    // A driver replaces bytes that are not UTF-8, so its text then differs from what is stored.
    const same = await read(execute, `SELECT 1 FROM levada ${how} AND +value = ?`, ...params, row.value);
    if (same?.length !== 0) exact.add(row.value);
  }
  return [...(exact.size > 0 ? exact : parsed)];
}

/** Lists each record once. A key that is damaged in the table or the copy is outvoted by the other and the primary key. */
async function listPlaces(execute: Execute, copy: string | undefined): Promise<Place[] | undefined> {
  const list = (how: string) =>
    ifReadable<Place>(execute, `SELECT rowid, name, store, key FROM levada ${how} WHERE ${PRECIOUS}`);
  const inIndex = await list("INDEXED BY sqlite_autoindex_levada_1");
  const inTable = (await list("NOT INDEXED")) ?? inIndex;
  const inCopy = copy ? await list(`INDEXED BY ${copy}`) : undefined;
  if (!inTable && !inCopy) return undefined;
  const keyOf = ({ name, store, key }: Place) => `${[name, store, key]}`;
  const all = [...(inCopy ?? []), ...(inTable ?? [])];
  const indexed = new Map(inIndex?.map((place) => [place.rowid, keyOf(place)]));
  const agreed = new Map(all.filter((p) => indexed.get(p.rowid) === keyOf(p)).map((p) => [p.rowid, p]));
  const places = [...all.filter(({ rowid }) => !agreed.has(rowid)), ...agreed.values()];
  return [...new Map(places.map((place) => [keyOf(place), place])).values()];
}

/** The rowids of the parts of attachments that can be read. They are too large for the copy, and to hold in memory. */
async function soundParts(execute: Execute): Promise<number[]> {
  const list = (how: string) =>
    ifReadable<Place>(execute, `SELECT rowid FROM levada ${how} WHERE store = 'meta' AND NOT ${PRECIOUS}`);
  const sound: number[] = [];
  for (const { rowid } of (await list("INDEXED BY sqlite_autoindex_levada_1")) ?? (await list("NOT INDEXED")) ?? []) {
    const sql = "SELECT 1 FROM levada WHERE rowid = ? AND length(value) AND store = 'meta' AND key > 2";
    if ((await ifReadable(execute, sql, rowid))?.[0]) sound.push(rowid);
  }
  return sound;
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
  const copy = await nameOfCopy(execute);
  const places = await listPlaces(execute, copy);
  if (!places) return false;
  const records: (string | number)[][] = [];
  let [unread, queued] = [false, false];
  for (const place of places) {
    let values = await readValues(execute, copy, place, ifReadable);
    // A lack of memory must fail the salvage, and not cost the record.
    if (values.length === 0) values = await readValues(execute, copy, place, ifSound);
    const isWrite = place.store === "writes";
    // A checksum tells which of two states is sound, but nothing tells which of two writes the user made.
    const best = values.find((json) => isState(parse(json))) ?? values[0];
    const value = isWrite && values.length > 1 ? undefined : best;
    unread ||= value === undefined;
    queued ||= isWrite && values.some((json) => json[0] === '"' || json[0] === "{"); // or kept
    records.push([place.name, place.store, place.key, value ?? "null"]); // the client reports a write that is null
  }
  const [parts, old] = [await soundParts(execute), damagedName("levada", unread)];
  try {
    for (const sql of ["BEGIN IMMEDIATE", setAside("levada", old), createTable]) await execute(sql, []);
    if ((await version()) !== before) throw new Error("another connection has written meanwhile");
    for (const record of records) await execute("REPLACE INTO levada VALUES (?, ?, ?, ?)", record);
    for (const rowid of parts)
      await execute(`INSERT OR IGNORE INTO levada SELECT * FROM ${old} WHERE rowid = ?`, [rowid]);
    await execute("COMMIT", []);
  } catch (error) {
    await (async () => execute("ROLLBACK", []))().catch(() => {});
    // A new table takes a page from the list of free ones. If that list is what is malformed, a copy of the file mends it.
    if (isMalformed(error) && !unread && (await tryVacuum(execute))) return true;
    if (!queued) return false;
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
