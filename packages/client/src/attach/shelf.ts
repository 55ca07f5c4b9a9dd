/**
 * The shelf is one record with the files that a device has, and the writes that wait for them. A write leaves it for the
 * queue in one transaction, so it is always in exactly one of the two.
 */
import type { StorageTransaction } from "../storage/driver.ts";
import { SHELF } from "../storage/unsaved.ts";

export interface FileInfo {
  /** A random UUID. It is the same in every try and every tab, so store the file under it. */
  readonly key: string;
  readonly name: string;
  /** Such as `image/jpeg`. */
  readonly type: string;
  /** In bytes. */
  readonly size: number;
}

export interface StoredFile extends FileInfo {
  /** Its parts have the numbers that follow this. */
  readonly at: number;
  /** While it is `copying`, parts are missing, and no stored write names it. */
  state: "copying" | "waiting" | "failed" | "uploaded";
  /** Why it has `failed`. */
  error?: string | undefined;
}

export interface WaitingWrite {
  /** The origin by which Postgres will know it. */
  readonly id: string;
  readonly json: string;
  /** The keys of the files that it waits for. One that the shelf lacks has been uploaded. */
  readonly files: readonly string[];
  /** The ids of the writes that it must follow. */
  readonly after: readonly string[];
  /** The one among those whose new rows it edits, if it does nothing else. */
  readonly within?: string | undefined;
  /** The files of those that it replaces, or whose rows it deletes. */
  readonly removes?: readonly string[] | undefined;
}

/**
 * What became of a write that has left: its number in the queue, or `queued` or `refused` if that is a tab's own. A delete is
 * `needless` if its row was never sent. The key of a file is `cancelled` too.
 */
export type Fate = number | "queued" | "refused" | "cancelled" | "needless";

export interface Shelf {
  /** It rises with each change. */
  revision: number;
  /** The number of the last part that any file has had. None is used twice, so a slow reader never gets another file's. */
  lastPart: number;
  files: StoredFile[];
  /** In the order in which they were made. */
  writes: WaitingWrite[];
  /** The latest, oldest first. */
  left: [id: string, fate: Fate][];
}

/** A tab that sleeps through more no longer learns how its own writes ended. */
const FATES_KEPT = 2000;
const REVISION = `${SHELF} revision`;

export const emptyShelf = (): Shelf => ({ revision: 0, lastPart: 0, files: [], writes: [], left: [] });

/** `damaged` is called if the record is there, and is no shelf. */
export async function readShelf(tx: StorageTransaction, damaged: () => void): Promise<Shelf> {
  const stored = await tx.get("meta", SHELF);
  const { files, writes, left } = Object(stored);
  if ([files, writes, left].every(Array.isArray)) return stored as Shelf;
  if (stored !== undefined) damaged();
  return emptyShelf();
}

/** It spares a tab from reading a shelf that it has. */
export const readRevision = async (tx: StorageTransaction) => (await tx.get("meta", REVISION)) ?? 0;

/** Ends a change. */
export function advance(shelf: Shelf): void {
  shelf.revision = Math.max(shelf.revision + 1, Date.now()); // also above that of a shelf that was damaged
  shelf.left = shelf.left.slice(-FATES_KEPT);
}

export function putShelf(tx: StorageTransaction, shelf: Shelf): void {
  advance(shelf);
  tx.put("meta", SHELF, shelf);
  tx.put("meta", REVISION, shelf.revision);
}

export const fileOf = ({ files }: Shelf, key: string) => files.find((file) => file.key === key);

export const fateOf = ({ left }: Shelf, id: string) => left.find(([other]) => other === id)?.[1];

export const wantedKeys = ({ writes }: Shelf) => new Set(writes.flatMap(({ files }) => files));

export function dropFiles(shelf: Shelf, keys: readonly string[]): void {
  shelf.files = shelf.files.filter(({ key }) => !keys.includes(key));
}

/** Without keys, it is for when no tab is copying. */
export function dropCopying(shelf: Shelf, keys?: readonly string[]): void {
  shelf.files = shelf.files.filter(({ key, state }) => state !== "copying" || (keys && !keys.includes(key)));
}

export function leave(shelf: Shelf, id: string, fate: Fate): void {
  shelf.writes = shelf.writes.filter((write) => write.id !== id);
  shelf.left.push([id, fate]);
}

/**
 * The writes that no longer wait for anything, in order. A failed file waits for a person, but nobody sees one that a later
 * write has removed. Its writes leave as `refused`, to be rejected and kept.
 */
export function readyWrites({ files, writes }: Shelf): (WaitingWrite & { refused: true | undefined })[] {
  const removed = new Set(writes.flatMap(({ removes = [] }) => removes));
  const forsaken = new Set(files.flatMap(({ key, state }) => (state === "failed" && removed.has(key) ? key : [])));
  const unsent = new Set(files.flatMap(({ key, state }) => (state === "uploaded" ? [] : key)));
  const staying = new Set<string>();
  return writes.flatMap((write) => {
    const refused = write.files.some((key) => forsaken.has(key)) || undefined;
    const uploading = !refused && write.files.some((key) => unsent.has(key));
    if (!uploading && !write.after.some((other) => staying.has(other))) return { ...write, refused };
    staying.add(write.id);
    return [];
  });
}

/** Takes writes off, with the edits of their new rows, and the files that nothing else waits for. */
export function cancelWrites(shelf: Shelf, ids: readonly string[]): void {
  const doomed = new Set(ids);
  const writes = shelf.writes.filter(({ id, within }) => (doomed.has(id) || doomed.has(within!)) && doomed.add(id));
  for (const { id } of writes) leave(shelf, id, "cancelled");
  const wanted = wantedKeys(shelf);
  for (const key of new Set(writes.flatMap(({ files }) => files))) {
    if (wanted.has(key) || (fileOf(shelf, key)?.state ?? "uploaded") === "uploaded") continue;
    dropFiles(shelf, [key]);
    shelf.left.push([key, "cancelled"]);
  }
}

/** Puts a write on the shelf, unless it has been there. One that `undoes` the insert which it is `within` takes that off instead. */
export function addWrite(shelf: Shelf, write: WaitingWrite, undoes: boolean): void {
  const { id, files, within } = write;
  const followers = shelf.writes.filter(({ after }) => after.includes(within!));
  if (undoes && shelf.writes.some(({ id }) => id === within) && followers.every((other) => other.within === within)) {
    cancelWrites(shelf, [within!]);
    return leave(shelf, id, "needless");
  }
  shelf.writes.push(write);
  for (const file of shelf.files) if (files.includes(file.key) && file.state === "copying") file.state = "waiting";
  if (![...files, within!].some((other) => fateOf(shelf, other) === "cancelled")) return;
  if (undoes) leave(shelf, id, "needless");
  else cancelWrites(shelf, [id]);
}
