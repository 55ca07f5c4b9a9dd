/**
 * Saves the queues in a SQLite file that has a malformed page. One such page fails every statement that meets it, though
 * most pages hold rows, which can be synced again. So all else that can be read moves to a new table.
 */

type Execute = (sql: string, params: (string | number)[]) => readonly unknown[] | Promise<readonly unknown[]>;
type Place = { rowid: number; name: string; store: string; key: string | number };

export const isMalformed = (error: unknown) => /disk image is malformed/.test(String(error));

/** Gives nothing if the statement meets a malformed page. */
async function ifSound<T>(execute: Execute, sql: string, ...params: (string | number)[]) {
  try {
    return (await execute(sql, params)) as readonly T[];
  } catch (error) {
    if (isMalformed(error)) return undefined;
    throw error;
  }
}

/** Returns false, and changes nothing, if it fails and no queue can be read. */
export async function salvage(execute: Execute, createTable: string): Promise<boolean> {
  const version = async () => JSON.stringify(await ifSound(execute, "PRAGMA data_version"));
  const before = await version();
  const list = (how: string) =>
    ifSound<Place>(execute, `SELECT rowid, name, store, key FROM levada ${how} WHERE store <> 'log'`);
  const places = (await list("NOT INDEXED")) ?? (await list("INDEXED BY sqlite_autoindex_levada_1"));
  if (!places) return false;
  const records: (string | number)[][] = [];
  for (const { rowid, name, store, key } of places) {
    const [row] = (await ifSound<{ value: string }>(execute, "SELECT value FROM levada WHERE rowid = ?", rowid)) ?? [];
    records.push([name, store, key, row?.value ?? "null"]); // the client reports a write that is null
  }
  try {
    for (const sql of ["BEGIN IMMEDIATE", `ALTER TABLE levada RENAME TO levada_damaged_${Date.now()}`, createTable])
      await execute(sql, []);
    if ((await version()) !== before) throw new Error("another connection has written meanwhile");
    for (const record of records) await execute("REPLACE INTO levada VALUES (?, ?, ?, ?)", record);
    await execute("COMMIT", []);
  } catch (error) {
    await (async () => execute("ROLLBACK", []))().catch(() => {});
    if (!records.some(([, store, , value]) => store === "writes" && String(value)[0] === '"')) return false;
    // Under its own name, the error would say that no queue is left to be overtaken.
    throw new Error("the SQLite file is damaged, and its queue cannot be saved yet", { cause: error });
  }
  await dropDamaged(execute).catch(() => {}); // each start and each logout tries again
  return true;
}

/** SQLite cannot drop a malformed table. It can forget one, and then copy all others to new pages. */
export async function dropDamaged(execute: Execute): Promise<void> {
  const damaged = "FROM sqlite_master WHERE tbl_name GLOB 'levada_damaged_[0-9]*'";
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
