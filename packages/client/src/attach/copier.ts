/**
 * Takes the app's files in. A file is a draft until a write names it. That write is queued at once, and the bytes are
 * copied afterwards, so a page that dies meanwhile loses only the file.
 */
import type { Problem } from "../api.ts";
import { isFull } from "../storage/device.ts";
import { isUnsent, lost, renewed, type FileInfo, type StoredFile } from "../storage/files.ts";
import type { Group } from "../tabs/group.ts";
import { loggedOut } from "../tabs/logout.ts";
import { unlisted, type Naming } from "../write/files.ts";
import { makeWay, partOf, partsIn, putPart, PART_BYTES, type Contents, type Part } from "./parts.ts";
import type { Store } from "./store.ts";

/** Each change rewrites the list. */
const MAX_UNSENT = 1000;
/** A device that is filled to the brim could no longer store rows or writes. */
const HEADROOM_BYTES = 1 << 20;

const noRoom: Problem = {
  code: "no_room",
  message: "the device has no room for the file: make room, and attach it again",
};
const tooMany: Problem = { code: "too_many_writes", message: `${MAX_UNSENT} files wait for their uploads already` };

interface Copy {
  readonly contents: Contents;
  /** That of the file on the list, which may have been given other bytes since. */
  readonly round: number | undefined;
  /** The list has had the file. */
  listed: boolean;
  /** How many parts the device has. */
  parts: number;
  ended(copied: boolean): void;
}

type Piece = readonly [key: string, copy: Copy, index: number, part: Part];

export function newCopier(group: Group, store: Store) {
  const { screen, home, lead, config } = group;
  const { files } = screen;
  const copies = new Map<string, Copy>();
  /** The other tabs whose end this one waits for, and the files that it has given up itself. */
  const watched = new Set<string>();
  let replacing = 0;
  let working: Promise<void> | undefined;

  const isFor = (copy: Copy, file: StoredFile | undefined) =>
    file?.state === "copying" && file.copier === lead.tab && file.round === copy.round;

  function begin(file: StoredFile, contents: Contents): Promise<boolean> {
    const { key, round } = file;
    copies.get(key)?.ended(false);
    store.contents.set(key, contents);
    const copied = new Promise<boolean>((ended) =>
      copies.set(key, { contents, round, listed: false, parts: 0, ended }),
    );
    files.drafts.set(key, { file, copied });
    return copied;
  }

  /** A draft that has failed stays, so that a later write with its key is rejected. */
  function end(key: string, copied: boolean, failure?: Problem): void {
    const draft = files.drafts.get(key)!;
    copies.get(key)!.ended(copied);
    copies.delete(key);
    if (failure) files.drafts.set(key, { ...draft, file: lost(draft.file, failure) });
    else files.drafts.delete(key);
  }

  /** Ends the copies that are over, and gives those that have work left. */
  function due(): [string, Copy][] {
    return [...copies].filter(([key, copy]) => {
      const file = files.all().get(key);
      copy.listed ||= !!file && (file.round ?? 0) >= (copy.round ?? 0);
      if (isFor(copy, file)) return true;
      if (copy.listed) end(key, file?.at !== undefined);
      return false;
    });
  }

  /** The next part of the oldest file, and as many small files as fit beside it. */
  async function nextPieces(waiting: readonly [string, Copy][]): Promise<Piece[]> {
    const pieces: Piece[] = [];
    let room = PART_BYTES;
    for (const [key, copy] of waiting) {
      room -= Math.min(PART_BYTES, files.all().get(key)?.size ?? 0);
      if (room < 0) break;
      const part = await partOf(copy.contents, copy.parts).catch((error) => fail(key, copy, error));
      if (part) pieces.push([key, copy, copy.parts, part]);
    }
    return pieces;
  }

  async function put(pieces: readonly Piece[]): Promise<void> {
    await store.change((all, { tx, reserve }) => {
      for (const [key, copy, index, part] of pieces) {
        let file = all.get(key);
        if (!file || !isFor(copy, file)) continue;
        if (file.at === undefined) file = { ...file, at: tx ? reserve(file.size) : 0 };
        if (tx && part.length > 0) putPart(tx, file, index, part);
        const whole = !tx || index + 1 >= partsIn(file.size);
        all.set(key, whole ? { ...file, state: "waiting", copier: undefined } : file);
      }
    });
    for (const [, copy] of pieces) copy.parts++;
  }

  async function lose(which: (file: StoredFile) => boolean, failure?: Problem): Promise<void> {
    try {
      await store.change((all) => all.forEach((file) => which(file) && all.set(file.key, lost(file, failure))));
    } catch {
      for (const file of files.list.files.filter(which)) files.assume(lost(file, failure));
      group.wake();
    }
  }

  /** A file has lost its bytes if the tab that copies it has gone, or has given it up and failed to store that. */
  function findOrphans(): void {
    for (const { key, state, copier = "", round } of files.all().values()) {
      const watch = copier === lead.tab ? `${key} ${round}` : copier;
      if (state !== "copying" || watched.has(watch)) continue;
      if (copier === lead.tab && (copies.has(key) || replacing > 0)) continue;
      watched.add(watch);
      const isOrphan = (file: StoredFile) => file.state === "copying" && (file.copier ?? "") === copier;
      if (copier === lead.tab) void lose((file) => isOrphan(file) && file.key === key && file.round === round);
      else lead.whenGone(copier, () => void lose(isOrphan));
    }
  }

  async function fail(key: string, copy: Copy, error: unknown): Promise<undefined> {
    const failure = isFull(error) ? noRoom : { code: "storage", message: `the file could not be stored: ${error}` };
    config.report("a file could not be stored", failure);
    await lose((file) => file.key === key && isFor(copy, file), failure);
  }

  async function work(): Promise<void> {
    for (let waiting = due(); waiting[0] && group.ended !== loggedOut; waiting = due()) {
      const pieces = await nextPieces(waiting);
      await put(pieces).catch(async (error) => {
        for (const [key, copy] of pieces) await fail(key, copy, error);
      });
      if (pieces[0]?.[3].length === PART_BYTES) await makeWay();
    }
    working = undefined;
    files.handler!.changed();
  }

  function update(): void {
    if (!working && group.ended !== loggedOut && due()[0]) working = work();
    if (!group.ended) findOrphans();
    for (const key of store.contents.keys())
      if (!copies.has(key) && files.all().get(key)?.at !== 0) store.contents.delete(key);
  }

  /** How many more bytes the device can take. */
  async function freeBytes(): Promise<number> {
    const estimate = home.where === "memory" ? undefined : globalThis.navigator?.storage?.estimate?.();
    const { quota = Infinity, usage = 0 } = (await estimate?.catch(() => {})) ?? {};
    const promised = due().map(([key, { parts }]) => files.all().get(key)!.size - parts * PART_BYTES);
    return promised.reduce((free, bytes) => free - bytes, quota - usage - HEADROOM_BYTES);
  }

  return {
    update,
    add: (info: FileInfo, contents: Contents) => void begin({ ...info, state: "copying", copier: lead.tab }, contents),

    /** Gives up a file that no stored write names yet. */
    cancelDraft: (key: string, failure: Problem) =>
      copies.has(key) && !files.all().has(key) && end(key, false, failure),

    /** Gives a listed file other bytes, and says whether the device has got them. */
    async replace(info: FileInfo, contents: Contents): Promise<boolean> {
      let file!: StoredFile;
      function renew(all: Map<string, StoredFile>): void {
        file = { ...renewed(all.get(info.key) ?? unlisted(info.key), "copying"), ...info };
        all.set(info.key, (file = { ...file, at: undefined, copier: lead.tab, edition: file.round }));
      }
      let copied: Promise<boolean>;
      try {
        replacing++;
        await store.change(renew);
        copied = begin(file, contents);
      } finally {
        replacing--;
      }
      update();
      return copied;
    },

    /** The app learns at once of a file that cannot fit, while its user can still do something about that. */
    async object(writes: readonly Naming[]): Promise<(Problem | undefined)[]> {
      const taken = new Set<string>();
      const isNew = (key: string) => copies.has(key) && !files.all().has(key) && !taken.has(key);
      if (!writes.some(({ body }) => body.files?.some(isNew))) return [];
      let free = await freeBytes();
      const unsent = files.list.files.filter(isUnsent).length;
      return writes.map(({ body, waits }) => {
        const keys = body.files?.filter(isNew) ?? [];
        if (waits || keys.length === 0) return undefined;
        const size = keys.reduce((sum, key) => sum + files.drafts.get(key)!.file.size, 0);
        const failure = unsent + taken.size + keys.length > MAX_UNSENT ? tooMany : size > free ? noRoom : undefined;
        for (const key of keys) {
          if (failure) end(key, false, failure);
          else taken.add(key);
        }
        if (!failure) free -= size;
        return failure;
      });
    },

    async close(): Promise<void> {
      update();
      await working;
      for (const key of copies.keys()) end(key, false);
    },
  };
}
