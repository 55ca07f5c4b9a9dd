/**
 * A tab's copy of the list of files, and what that means for its writes. Every tab has one, whether or not it has
 * started attachments, since any tab may lead, retry a write or name a file.
 */
import type { Problem, Status } from "../api.ts";
import { byKey, edited, isUnsent, lost, lostBytes, noFiles, renewed } from "../storage/files.ts";
import type { FileEdit, FileList, StoredFile } from "../storage/files.ts";
import type { WriteBody } from "./guess.ts";

const UUIDS = /[\da-f]{8}-[\da-f]{4}-4[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}/g;

/** A file's key is a random UUID, so a write names the file if the key is anywhere in its text. */
export const keysIn = (json = ""): readonly string[] => json.match(UUIDS) ?? [];

/** As much of a pending write as its files need (view/screen.ts). */
export interface Naming {
  readonly body: WriteBody;
  readonly number?: number;
  readonly takes?: number;
  readonly waits?: boolean;
}

/** A file that the app has added, and whose bytes only this page has. */
export interface Draft {
  /** What the list gets with the first write that names it. */
  readonly file: StoredFile;
  /** Whether the device has got the bytes. */
  readonly copied: Promise<boolean>;
}

/** The part of a tab that has the files' bytes (attach/desk.ts). */
export interface FileHandler {
  /** For each of some new writes, why its drafts cannot be taken on. */
  object(writes: readonly Naming[]): Promise<readonly (Problem | undefined)[]>;
  /** The files or the writes may have changed. */
  changed(): void;
  /** Resolves once the files of the stored writes are copied. */
  close(): Promise<void>;
}

/** A file that the list has lost altogether. */
export const unlisted = (key: string) => lost({ key, name: "", type: "", size: 0, state: "failed" });

/** A file that only the app's server has. */
function uploaded(file: StoredFile): StoredFile {
  return { ...file, state: "uploaded", at: undefined, error: undefined, code: undefined };
}

function forRetry(file: StoredFile): StoredFile {
  if (file.at !== undefined) return renewed(file, "waiting");
  return file.wasUploaded ? uploaded(file) : file;
}

const isCancelled = (file: StoredFile | undefined) => file?.code === "cancelled";

const awaitsEnd = (stored: StoredFile | undefined, end: StoredFile) =>
  !!stored && isUnsent(stored) && stored.round === end.round;

export function newFiles() {
  let cancelsChanged = false;
  let known = byKey(noFiles);
  /** How files have ended, where the device has refused to store that. */
  const assumed = new Map<string, StoredFile>();
  const drafts = new Map<string, Draft>();
  /** A new write's files, as they were when it was given their keys. */
  const seen = new WeakMap<Naming, readonly (StoredFile | undefined)[]>();

  function index(): void {
    const before = known;
    known = byKey(files.list);
    for (const [key, end] of assumed) {
      if (awaitsEnd(known.get(key), end)) known.set(key, end);
      else assumed.delete(key);
    }
    cancelsChanged ||= [...known].some(([key, file]) => isCancelled(file) !== isCancelled(before.get(key)));
  }

  /** The file has left the list since the write was made. One that has not failed leaves only once it is uploaded. */
  function relisted(write: Naming, key: string): StoredFile {
    const file = seen.get(write)?.find((one) => one?.key === key) ?? unlisted(key);
    return file.state === "failed" && !file.wasUploaded ? { ...file, at: undefined } : uploaded(file);
  }

  /** The files that decide whether a write is sent. One that the list lacks is undefined. */
  const filesOf = ({ files = [], place }: WriteBody) =>
    files.map((key) => known.get(key)).filter((file) => place || !file?.wasUploaded);

  const files = {
    /** The latest that this tab has read or written. */
    list: noFiles,
    /** The revision that was read together with the queue. No write that this tab has yet to see is older. */
    revisionWithQueue: 0,
    drafts,
    handler: undefined as FileHandler | undefined,
    all: (): ReadonlyMap<string, StoredFile> => known,

    take(list: FileList): void {
      if (list.revision <= files.list.revision) return;
      files.list = list;
      index();
    },

    /** For a tab in memory, which has the only list. */
    edit: (edit: FileEdit) => files.take(edited(files.list, edit)),

    /** Lets the queue go on, though the device has refused to store how a file has ended. */
    assume(file: StoredFile): void {
      assumed.set(file.key, file);
      index();
    },

    /** Stores what this tab has assumed, which the leader may be waiting for. */
    assumptions(): FileEdit | undefined {
      if (assumed.size === 0) return undefined;
      return (all) => assumed.forEach((end, key) => awaitsEnd(all.get(key), end) && all.set(key, end));
    },

    /** The database has been cleared under a queue that this tab goes on sending. */
    loseBytes(): void {
      for (const file of known.values()) if (isUnsent(file)) files.assume(lost(file));
    },

    /**
     * The tab can no longer reach the device's bytes. The files that wait there stay the device's, as their writes do.
     */
    leaveDevice(): void {
      files.edit((all) => {
        for (const [key, file] of known)
          if (isUnsent(file)) all.delete(key);
          else all.set(key, { ...file, at: undefined });
      });
    },

    /**
     * The keys of the files that a new write is to wait for. A condition stores no key. A retry keeps its first try's.
     */
    keysFor(write: Naming): string[] {
      const { ops, args, files: earlier = [] } = write.body;
      const text = known.size + drafts.size > 0 ? JSON.stringify(ops?.filter((op) => !op.expect) ?? args) : "";
      const keys = [...new Set([...earlier, ...keysIn(text).filter((key) => known.has(key) || drafts.has(key))])];
      if (keys.length > 0)
        seen.set(
          write,
          keys.map((key) => known.get(key)),
        );
      return keys;
    },

    /**
     * Puts new writes' files on the list. A retry uploads them again, since a backend may delete those that no row
     * names.
     */
    listing(writes: readonly Naming[]): FileEdit | undefined {
      const named = writes.flatMap((write) => write.body.files?.map((key) => [key, write] as const) ?? []);
      if (named.length === 0) return undefined;
      return (all) => {
        for (const [key, write] of named) {
          const file = all.get(key) ?? drafts.get(key)?.file ?? relisted(write, key);
          all.set(key, write.takes && file.state !== "copying" ? forRetry(file) : file);
        }
      };
    },

    /** Whether the device gets the bytes that this page has for a write. */
    copied(body: WriteBody): boolean | Promise<boolean> {
      const copies = body.files?.flatMap((key) => drafts.get(key)?.copied ?? []) ?? [];
      return copies.length === 0 || Promise.all(copies).then((all) => all.every(Boolean));
    },

    /** Why a stored write is to be rejected. */
    failureOf(body: WriteBody): Problem | undefined {
      for (const file of filesOf(body)) {
        if (!file) return lostBytes;
        if (file.state === "failed") return { code: file.code ?? "upload", message: file.error ?? "" };
      }
      return undefined;
    },

    /** The files that a stored write waits for, unless it is to be rejected. */
    awaitedBy: (body: WriteBody) => (files.failureOf(body) ? [] : (filesOf(body) as StoredFile[]).filter(isUnsent)),

    /** Such a write is not shown, although it stays pending until the ledger has rejected it. */
    isCancelled: (body: WriteBody) => filesOf(body).some(isCancelled),

    /** Whether `isCancelled` may give other answers than at the last call. */
    cancelsChanged(): boolean {
      const changed = cancelsChanged;
      cancelsChanged = false;
      return changed;
    },

    waitingFor(pending: readonly Naming[]): Status["waitingFor"] {
      const first = known.size > 0 && pending.find(({ number, body }) => number && files.awaitedBy(body)[0]);
      if (!first) return undefined;
      const { key, name, error } = files.awaitedBy(first.body)[0]!;
      return { key, name, error };
    },
  };
  return files;
}

export type Files = ReturnType<typeof newFiles>;
