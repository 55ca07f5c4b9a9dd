/**
 * A file's bytes lie in `meta` in parts, each stored and read by a transaction of its own. So a file of any size holds
 * up neither the page nor other writes for longer than one part takes.
 */
import { attempt } from "../attempt.ts";
import { fromArray, toArray } from "../replica/bytes.ts";
import type { StorageTransaction } from "../storage/driver.ts";
import type { StoredFile } from "../storage/files.ts";
import { END } from "../storage/log.ts";

export type Contents = Blob | Uint8Array;
export type Part = Uint8Array<ArrayBuffer>;

/** In base64, it stays under the 1 MiB that some drivers of SQLite allow a row. */
export const PART_BYTES = 384 << 10;
/** Lower numbers are for the client's other records. */
const FIRST_PART = 1000;

export const partsIn = (size: number) => Math.ceil(size / PART_BYTES);

/** The time keeps the numbers of new parts above those of a list that was damaged. */
export const firstPartAfter = (lastPart: number) => Math.max(FIRST_PART, lastPart, Date.now());

export const dropAllParts = (tx: StorageTransaction) => tx.delete("meta", FIRST_PART, END);

export async function partOf(contents: Contents, index: number): Promise<Part> {
  const range = [index * PART_BYTES, (index + 1) * PART_BYTES] as const;
  // Node's `Buffer` does not copy in `slice`, and IndexedDB would store all that is behind a view.
  return new Uint8Array(
    "subarray" in contents ? contents.subarray(...range) : new Uint8Array(await contents.slice(...range).arrayBuffer()),
  );
}

export function putPart(tx: StorageTransaction, { at = 0 }: StoredFile, index: number, part: Part): void {
  tx.put("meta", at + index + 1, tx.binaryValues ? part : btoa(fromArray(part)));
}

/** Gives nothing for a part that is missing or damaged. */
export async function readPart(tx: StorageTransaction, { at = 0, size }: StoredFile, index: number) {
  const value = (await tx.range("meta", at + index, at + index + 1))[0]?.[1];
  const part = (typeof value === "string" ? attempt(() => toArray(atob(value))) : value) as Part | undefined;
  return part?.length === Math.min(PART_BYTES, size - index * PART_BYTES) ? part : undefined;
}

export const dropParts = (tx: StorageTransaction, { at = 0, size }: StoredFile) =>
  tx.delete("meta", at, at + partsIn(size));

/** Lets the page take input and draw. A synchronous driver of SQLite would otherwise never do so. */
export const makeWay = () =>
  new Promise<void>((resolve) => (globalThis.document?.hidden ? resolve() : setTimeout(resolve)));
