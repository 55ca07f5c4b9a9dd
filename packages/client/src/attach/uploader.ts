/**
 * Uploads the files that the queue waits for, the earliest first, and notes how each try has ended. A kill between the
 * two repeats the upload under the same key.
 */
import { isFull } from "../storage/device.ts";
import type { StoredFile } from "../storage/files.ts";
import type { Group } from "../tabs/group.ts";
import type { Store } from "./store.ts";
import { blobOf, bytesOf, UploadRefused, type Upload } from "./upload.ts";

const AT_ONCE = 3;
const FIRST_RETRY_MS = 1000;
const LONGEST_RETRY_MS = 60_000;
// A try is given up if it reports no progress for this long, plus the time that the rest takes on a very slow link.
const SILENCE_MS = 60_000;
const SLOWEST_BYTES_PER_MS = 4;

const SILENT =
  "the upload makes no progress; it must not await a write or catchUp, since those wait until this file is uploaded";

/** By key, the bytes sent by each try that is under way. */
export type Progress = Readonly<Record<string, number>>;

export interface UploaderHost {
  upload(upload: Upload): Promise<unknown>;
  progressed(progress: Progress): void;
  /** The device has failed, and may work in another tab. */
  stalled(): void;
}

export type Uploader = ReturnType<typeof newUploader>;

export function newUploader({ screen: { files }, config, wake }: Group, store: Store, host: UploaderHost) {
  const running = new Map<string, { file: StoredFile; abort(reason?: string): void; sent: number }>();
  const failures = new Map<string, { file: StoredFile; count: number; pause?: ReturnType<typeof setTimeout> }>();

  const tell = () => host.progressed(Object.fromEntries(Array.from(running, ([key, { sent }]) => [key, sent])));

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
      const run = { file, abort, sent: -1 };
      function onProgress(bytes: number): void {
        const sent = Math.min(bytes, size);
        if (running.get(key) !== run || control.signal.aborted || !(sent > run.sent)) return;
        run.sent = sent;
        clearTimeout(silence);
        silence = setTimeout(abort, SILENCE_MS + (size - sent) / SLOWEST_BYTES_PER_MS, SILENT);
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

  /** A full device gives up the bytes of an uploaded file, so that the mark has room. */
  async function mark(file: StoredFile, state: StoredFile["state"], error?: string): Promise<void> {
    const { key, round } = file;
    const change = (at: number | undefined) =>
      store.change((all) => {
        const now = all.get(key);
        if (now?.state === "waiting" && now.round === round) all.set(key, { ...now, state, error, at });
      }, false);
    try {
      await change(file.at).catch((refusal) =>
        state === "uploaded" && isFull(refusal) ? change(undefined) : Promise.reject(refusal),
      );
    } catch {
      if (state === "waiting") return;
      files.assume({ ...file, state, error });
      wake();
      files.handler!.changed();
      host.stalled();
    }
  }

  async function send(file: StoredFile): Promise<void> {
    const { key } = file;
    try {
      if (await tryOnce(file)) await mark(file, "uploaded");
    } catch (error) {
      const message = String((error as Error | undefined)?.message ?? error);
      const forGood = error instanceof UploadRefused;
      const count = failures.get(key)?.count ?? 0;
      const what = `an upload ${forGood ? "was refused" : "failed, and later writes wait for its next try"}`;
      if (count === 0 || forGood) config.report(what, { code: "upload", message });
      const pauseMs = Math.min(FIRST_RETRY_MS * 2 ** count, LONGEST_RETRY_MS) * (1 - Math.random() / 2);
      failures.set(key, { file, count: count + 1, pause: setTimeout(retryNow, pauseMs, key) });
      if (forGood || message !== file.error) await mark(file, forGood ? "failed" : "waiting", message);
    }
    running.delete(key);
    tell();
  }

  function endPause(key: string): void {
    const failure = failures.get(key);
    clearTimeout(failure?.pause);
    delete failure?.pause;
  }

  /** Without a key, it tries all files. */
  function retryNow(key?: string): void {
    for (const one of key ? [key] : failures.keys()) endPause(one);
    files.handler!.changed();
  }

  /** Calls off the tries of files that are not `wanted`. If it `mayBegin` others, it takes them in that order. */
  function update(wanted: readonly StoredFile[], mayBegin: boolean): void {
    const rounds = new Map(wanted.map(({ key, round = 0 }) => [key, round]));
    const isWanted = ({ key, round = 0 }: StoredFile) => rounds.get(key) === round;
    for (const run of running.values()) if (!isWanted(run.file)) run.abort();
    for (const [key, { file }] of failures) {
      if (isWanted(file)) continue;
      endPause(key);
      failures.delete(key);
    }
    for (const file of mayBegin ? wanted : [])
      if (running.size < AT_ONCE && !running.has(file.key) && !failures.get(file.key)?.pause) void send(file);
  }

  return { update, retryNow };
}
