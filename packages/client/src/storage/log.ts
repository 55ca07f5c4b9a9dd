/**
 * The records of the `log` store. A browser may delete a database that fills the disk, so rows are kept in short records,
 * from which departed rows can be purged one record at a time.
 */
import { attempt } from "../attempt.ts";
import { forEachItem, item, type Bytes } from "../replica/bytes.ts";
import { keyCells, parseLayout, type Change } from "../replica/layout.ts";
import type { StorageDatabase, StorageTransaction } from "./driver.ts";

/** The log's record under this key is the preview. So whatever deletes the rows deletes that too, also in earlier releases. */
export const END = Number.MAX_SAFE_INTEGER;
/** A record ends with the row that brings it to this length. */
export const RECORD_BYTES = 256 << 10;

/**
 * A commit's changes, under its number, or a part of them, under a fraction between that number and the one before. A commit
 * with a snapshot, or whose first change is a reset, is the first in the log.
 */
export interface LogEntry {
  readonly commit: number;
  readonly changes: readonly Change[];
  /** Stands for the changes, unless the reader has the rows of the commit before. */
  readonly snapshot: Change | undefined;
  /** It lacks deletes, or has lost rows to later changes, so the log must be read from its start. */
  readonly purged?: boolean;
}

export const dropRows = (tx: StorageTransaction) => tx.delete("log", 0, END);

const noChange: Change = { deletes: "", puts: "" };

/** Cuts a list of changes into lists that each fill a record. */
function cut(changes: readonly Change[]): Change[][] {
  const parts: Change[][] = [[]];
  let room = RECORD_BYTES;
  for (const change of changes) {
    const length = change.deletes.length + change.puts.length;
    const fits = length <= room;
    let piece = { ...change, ...(!fits && noChange) };
    parts.at(-1)!.push(piece);
    if (fits) room -= length;
    for (const field of fits ? [] : (["deletes", "puts"] as const))
      forEachItem(change[field], (table, bytes) => {
        if (room <= 0) {
          parts.push([(piece = { ...noChange })]);
          room = RECORD_BYTES;
        }
        piece[field] += item(table, bytes);
        room -= item(table, bytes).length;
      });
  }
  return parts;
}

function partsOf(entry: LogEntry): LogEntry[] {
  const { changes, snapshot } = entry;
  const parts = cut(changes).map((changes) => ({ ...entry, changes, snapshot: snapshot && noChange }));
  return [...(snapshot ? cut([snapshot]).map(([snapshot]) => ({ ...entry, changes: [], snapshot })) : []), ...parts];
}

export function putEntry(tx: StorageTransaction, entry: LogEntry): void {
  const parts = tx.fractionalKeys ? partsOf(entry) : [entry];
  parts.forEach((part, i) => tx.put("log", entry.commit - 1 + (i + 1) / parts.length, part));
}

/** The changes for a tab that has the rows of so many commits. */
export async function readLog(tx: StorageTransaction, commits: number): Promise<Change[]> {
  const entries = (await tx.range("log", commits, END - 1)).map(([, entry]) => entry as LogEntry);
  if (commits > 0 && entries.some((e) => e?.purged)) return readLog(tx, 0);
  return entries.flatMap((e) => (e?.snapshot && e.commit !== commits + 1 ? e.snapshot : e?.changes));
}

const changesOf = ({ snapshot, changes }: LogEntry) => (snapshot ? [snapshot] : changes);

/** The items of the rows that a whole log leaves. */
function survivingRows(changes: readonly Change[]): Set<Bytes> {
  const tables = new Map(parseLayout(changes[0]!.layout!).map((table) => [table.id, table]));
  const rows = new Map<Bytes, Bytes>();
  for (const { deletes, puts } of changes) {
    forEachItem(deletes, (table, key) => rows.delete(item(table, key)));
    forEachItem(puts, (table, row) => rows.set(item(table, keyCells(tables.get(table)!, row)), item(table, row)));
  }
  return new Set(rows.values());
}

/**
 * Removes departed rows and their keys from the log. It needs room for one record. The oldest comes first, so that a delete
 * goes only after its row, and the log gives the same rows after every transaction.
 */
export async function purge(run: StorageDatabase["transaction"]): Promise<void> {
  const records = (await run("durable write", (tx) => {
    tx.delete("log", END - 1, END);
    return tx.range("log", 0, END);
  })) as [number, LogEntry][];
  const surviving = attempt(() => survivingRows(records.flatMap(([, entry]) => changesOf(entry))));
  if (!surviving) return run("durable write", dropRows); // no tab could read them either
  for (const [i, [key, entry]] of records.entries()) {
    let changed = !!entry.snapshot && entry.changes.length > 0;
    const changes = changesOf(entry).map((change) => {
      let puts = "";
      forEachItem(change.puts, (table, row) => surviving.has(item(table, row)) && (puts += item(table, row)));
      changed ||= puts.length < change.deletes.length + change.puts.length;
      return { ...change, deletes: "", puts };
    });
    if (!changed) continue;
    const purged = { commit: entry.commit, changes, snapshot: undefined, purged: true };
    // A long record, as an earlier release stored, must give up its room before its parts take any.
    const uncut = await run("durable write", async (tx) => {
      const long = cut(changes).length > 1;
      const before = records[i - 1]?.[0] ?? 0;
      // A tab that goes on in memory deletes the rows, and none may come back.
      if ((await tx.range("log", before, key)).length === 0) return false;
      if (long) tx.delete("log", before, key);
      else tx.put("log", key, purged);
      return long;
    });
    if (uncut) await run("durable write", (tx) => putEntry(tx, purged));
  }
}
