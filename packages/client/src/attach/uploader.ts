/**
 * Uploads the files that a shelf's writes wait for, oldest first, and marks each as uploaded. A kill between the two repeats
 * the upload under the same key. Of the tabs that share a store, the one with a Web Lock does this.
 */
import { isFull } from "../storage/device.ts";
import { blobOf, bytesOf, UploadRefused, type Upload } from "./upload.ts";
import { dropFiles, fileOf, wantedKeys, type StoredFile } from "./shelf.ts";
import type { Store } from "./store.ts";

const AT_ONCE = 3;
const FIRST_RETRY_MS = 1000;
const LONGEST_RETRY_MS = 60_000;
// A try is given up if it reports no progress for this long, and for the time that its other bytes take on a very slow link.
const SILENCE_MS = 60_000;
const SLOWEST_BYTES_PER_MS = 4;

/** By key: the bytes sent by a try that is under way, or why the last has failed. */
export type Progress = Readonly<Record<string, { readonly sent?: number; readonly error?: string }>>;

export interface UploaderHost {
  upload(upload: Upload): Promise<unknown>;
  progressed(progress: Progress): void;
  failed(error: string, forGood: boolean): void;
  /** The store has failed, and may work in another tab. */
  stalled(): void;
}

export type Uploader = ReturnType<typeof newUploader>;

export function newUploader(store: Store, host: UploaderHost) {
  const running = new Map<string, { abort(reason?: string): void; sent: number }>();
  const failures = new Map<string, { count: number; error: string; pause?: ReturnType<typeof setTimeout> }>();
  let mode: "starting" | "finishing" | "off" = "off";

  function tell(): void {
    const errors = Array.from(failures, ([key, { error }]) => [key, { error }]);
    host.progressed(Object.fromEntries([...errors, ...Array.from(running, ([key, { sent }]) => [key, { sent }])]));
  }

  /** Resolves to false if the try was called off. It does not wait for an app that ignores the signal. */
  function tryOnce(file: StoredFile): Promise<boolean> {
    const { key, name, type, size } = file;
    const control = new AbortController();
    let silence: ReturnType<typeof setTimeout> | undefined;
    return new Promise<boolean>((resolve, reject) => {
      function abort(reason?: string): void {
        if (reason) reject(new Error(reason));
        else resolve(false);
        control.abort();
      }
      const run = { abort, sent: -1 };
      function onProgress(bytes: number): void {
        const sent = Math.min(bytes, size);
        if (running.get(key) !== run || control.signal.aborted || !(sent > run.sent)) return;
        run.sent = sent;
        clearTimeout(silence);
        silence = setTimeout(abort, SILENCE_MS + (size - sent) / SLOWEST_BYTES_PER_MS, "the upload makes no progress");
        tell();
      }
      running.set(key, run);
      onProgress(0);
      const contents = { blob: () => blobOf(store, file), bytes: () => bytesOf(store, file) };
      Promise.resolve({ key, name, type, size, ...contents, signal: control.signal, onProgress })
        .then(host.upload)
        .then(() => resolve(true), reject);
    }).finally(() => clearTimeout(silence));
  }

  /** A full device gives up the bytes, so that the write has room. */
  async function mark(key: string, state: "uploaded" | "failed", error?: string): Promise<void> {
    try {
      await store.change((shelf) => {
        const file = fileOf(shelf, key);
        if (file?.state === "waiting") Object.assign(file, { state, error });
      });
    } catch (refusal) {
      if (state === "uploaded" && isFull(refusal)) return store.change((shelf) => dropFiles(shelf, [key]));
      host.stalled();
      throw refusal;
    }
  }

  async function send(file: StoredFile): Promise<void> {
    try {
      if (await tryOnce(file)) await mark(file.key, "uploaded");
    } catch (error) {
      const message = String((error as Error | undefined)?.message ?? error);
      const forGood = error instanceof UploadRefused;
      const count = failures.get(file.key)?.count ?? 0;
      if (count === 0 || forGood) host.failed(message, forGood);
      if (forGood) await mark(file.key, "failed", message).catch(() => {});
      const pauseMs = Math.min(FIRST_RETRY_MS * 2 ** count, LONGEST_RETRY_MS) * (1 - Math.random() / 2);
      failures.set(file.key, { count: count + 1, error: message, pause: setTimeout(retryNow, pauseMs, file.key) });
    }
    running.delete(file.key);
    update();
  }

  function endPause(key: string): void {
    const failure = failures.get(key);
    clearTimeout(failure?.pause);
    delete failure?.pause;
  }

  /** Without a key, it tries all files. */
  function retryNow(key?: string): void {
    for (const one of key ? [key] : failures.keys()) endPause(one);
    update();
  }

  function update(next = mode): void {
    mode = next;
    const wanted = wantedKeys(store.shelf);
    const files =
      mode === "off" ? [] : store.shelf.files.filter((file) => file.state === "waiting" && wanted.has(file.key));
    const keys = new Set(files.map(({ key }) => key));
    for (const [key, run] of running) if (!keys.has(key)) run.abort();
    for (const key of failures.keys()) {
      if (keys.has(key)) continue;
      endPause(key);
      failures.delete(key);
    }
    // Files that keep failing make way for the others.
    const tries = ({ key }: StoredFile) => failures.get(key)?.count ?? 0;
    const due = files.filter(({ key }) => !running.has(key) && !failures.get(key)?.pause);
    if (mode === "starting")
      for (const file of due.sort((a, b) => tries(a) - tries(b))) if (running.size < AT_ONCE) void send(file);
    tell();
  }

  /** `update` follows the shelf. One that is `finishing` begins no try, and one that is `off` calls off those under way. */
  return { update, retryNow };
}
