/** What the app's upload function is given, and may throw. */
import { type FileInfo, type StoredFile } from "../storage/files.ts";
import { makeWay, partsIn, PART_BYTES, type Part } from "./parts.ts";
import type { Store } from "./store.ts";

/** One try to upload a file. */
export interface Upload extends FileInfo {
  /** Reads the file from the device. */
  blob(): Promise<Blob>;
  /** The same, for React Native, which cannot make a `Blob`. */
  bytes(): Promise<Uint8Array<ArrayBuffer>>;
  /** Aborts when the file is cancelled, the app goes offline, the client ends, or the try has been silent too long. */
  readonly signal: AbortSignal;
  /** Tell it how many bytes have been sent, if you know. */
  readonly onProgress: (sent: number) => void;
}

/**
 * Throw it from `upload` if another try would not help. The file is then `failed`, and its writes are rejected and
 * kept.
 */
export class UploadRefused extends Error {
  override readonly name = "UploadRefused";
}

async function eachPart(store: Store, file: StoredFile, take: (part: Part, index: number) => void): Promise<void> {
  for (let index = 0; index < partsIn(file.size); index++) {
    if (index > 0) await makeWay();
    const part = await store.part(file, index);
    if (!part) throw new UploadRefused("the file was damaged on the device: attach it again");
    take(part, index);
  }
}

/** A browser keeps blobs outside the page's memory, and joins them with no copy. */
export async function blobOf(store: Store, file: StoredFile): Promise<Blob> {
  const blobs: Blob[] = [];
  await eachPart(store, file, (part) => blobs.push(new Blob([part])));
  return new Blob(blobs, { type: file.type });
}

export async function bytesOf(store: Store, file: StoredFile): Promise<Part> {
  const bytes = new Uint8Array(file.size);
  await eachPart(store, file, (part, index) => bytes.set(part, index * PART_BYTES));
  return bytes;
}
