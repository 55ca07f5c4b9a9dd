/**
 * The list of the files that queued and kept writes name. It is one record, which every tab reads together with the
 * queue, and a file joins it in the transaction that queues the file's first write. The bytes lie apart
 * (attach/parts.ts).
 */
import type { Problem } from "../api.ts";
import type { StorageTransaction } from "./driver.ts";

export interface FileInfo {
  /** A random UUID. It is the same in every try and every tab, so store the file under it. */
  readonly key: string;
  readonly name: string;
  /** Such as `image/jpeg`. */
  readonly type: string;
  /** In bytes. */
  readonly size: number;
}

/**
 * A file is `copying` until the device has its bytes, and `waiting` until it is `uploaded`. Its writes wait meanwhile.
 * If it has `failed`, they are rejected. A retry makes it `waiting` again, and new bytes make it `copying`.
 */
export interface StoredFile extends FileInfo {
  readonly state: "copying" | "waiting" | "uploaded" | "failed";
  /** Its parts have the numbers that follow this. It is 0 if only a page has the bytes, and unset if nothing has. */
  readonly at?: number | undefined;
  /** The tab that copies it. */
  readonly copier?: string | undefined;
  /** It rises whenever the file starts anew, so that the end of an earlier try counts for nothing. */
  readonly round?: number | undefined;
  /** It was uploaded in an earlier round, so only a retry waits for this one. */
  readonly wasUploaded?: boolean | undefined;
  /** The round in which it was last given other bytes. */
  readonly edition?: number | undefined;
  /** Why it has failed, or why its last try has. */
  readonly error?: string | undefined;
  /** The code with which its writes are rejected, unless that is `upload`. */
  readonly code?: string | undefined;
}

export interface FileList {
  /** It rises with each change, and with each new write that names a file. */
  readonly revision: number;
  /**
   * The number of the last part that any file has had. None is used twice, so a slow reader never gets another file's.
   */
  readonly lastPart: number;
  /** Oldest first. */
  readonly files: readonly StoredFile[];
}

/** Changes files, by their keys. It may run twice, also after a commit that stands. */
export type FileEdit = (files: Map<string, StoredFile>) => void;

export const FILES = "attachments";
const REVISION = `${FILES} revision`;

export const noFiles: FileList = { revision: 0, lastPart: 0, files: [] };

export const lostBytes: Problem = { code: "upload", message: "the device has lost the file: attach it again" };

export const isUnsent = ({ state }: StoredFile) => state === "copying" || state === "waiting";

/** The file once it has failed, and its bytes have gone. */
export function lost(file: StoredFile, { code, message }: Problem = lostBytes): StoredFile {
  return { ...file, state: "failed", at: undefined, copier: undefined, code, error: message };
}

/** The file as it starts anew. */
export function renewed(file: StoredFile, state: "copying" | "waiting"): StoredFile {
  const wasUploaded = file.wasUploaded || file.state === "uploaded" || undefined;
  return { ...file, state, round: (file.round ?? 0) + 1, wasUploaded, error: undefined, code: undefined };
}

export const byKey = ({ files }: FileList) => new Map(files.map((file) => [file.key, file]));

/** The time keeps the revision above that of a list that was damaged. */
export function edited(list: FileList, edit: FileEdit): FileList {
  const files = byKey(list);
  edit(files);
  return { revision: Math.max(list.revision + 1, Date.now()), lastPart: list.lastPart, files: [...files.values()] };
}

/** Gives the list that is `known` if that is still the stored one, or the stored one is damaged. */
export async function readFiles(tx: StorageTransaction, known = noFiles): Promise<FileList> {
  if (((await tx.get("meta", REVISION)) ?? 0) === known.revision) return known;
  const { revision, lastPart, files } = Object(await tx.get("meta", FILES));
  return Array.isArray(files) ? { revision, lastPart, files } : known;
}

export function putFiles(tx: StorageTransaction, list: FileList): FileList {
  tx.put("meta", FILES, list);
  tx.put("meta", REVISION, list.revision);
  return list;
}
