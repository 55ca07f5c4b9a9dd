/** Where a shelf and its files are: on the device, for all the user's tabs, or in the memory of a tab that has no device. */
import { isFull, type Device } from "../storage/device.ts";
import type { StorageTransaction } from "../storage/driver.ts";
import { KEPT, dropKept, readKept } from "../storage/kept.ts";
import { readState } from "../storage/records.ts";
import type { WriteBody } from "../write/guess.ts";
import { newLaunch } from "../write/launch.ts";
import { dropAllParts, dropParts, makeWay, partOf, partsIn, putPart, readPart, reserveParts } from "./parts.ts";
import type { Contents, Part } from "./parts.ts";
import { advance, emptyShelf, fileOf, leave, putShelf, readRevision, readShelf, readyWrites } from "./shelf.ts";
import type { FileInfo, Shelf, StoredFile } from "./shelf.ts";

/** It may run twice, also after a commit that stands. `takeKept` takes a write off that list, and says if it was there. */
type Edit<T> = (shelf: Shelf, takeKept: (number: number) => Promise<boolean>) => T | Promise<T>;

export interface Store {
  readonly durable: boolean;
  /** The latest that this tab has read or written. */
  readonly shelf: Shelf;
  /** Edits the shelf, and in the same step moves the writes that are then ready to the queue. */
  change<T>(edit: Edit<T>): Promise<T>;
  /** Stores a file as `copying`. It gives up if `check` throws. */
  copy(file: FileInfo, contents: Contents, check: () => void): Promise<void>;
  /** Gives nothing for a part that is gone. */
  part(file: StoredFile, index: number): Promise<Part | undefined>;
}

export interface StoreHost {
  /** The store's `shelf` is another. */
  changed(byThisTab: boolean): void;
  willQueue(): void;
  damaged(): void;
}

/** A device that is filled to the brim could no longer store rows or writes. */
const HEADROOM_BYTES = 1 << 20;

async function checkRoom(size: number): Promise<void> {
  const { quota = Infinity, usage = 0 } = (await globalThis.navigator?.storage?.estimate?.().catch(() => {})) ?? {};
  if (usage + size + HEADROOM_BYTES > quota) throw Object.assign(new Error("no room"), { name: "QuotaExceededError" });
}

export type DeviceStore = ReturnType<typeof deviceStore>;

export function deviceStore(device: Device, host: StoreHost) {
  const launch = newLaunch();
  let latest = emptyShelf();

  function note(shelf: Shelf, byThisTab: boolean): void {
    if (shelf.revision <= latest.revision) return;
    latest = shelf;
    host.changed(byThisTab);
  }

  /**
   * A write is named by the launch that queues it, since the ledger tells copies of a device apart by that. Its origin is
   * the same in all copies, and goes as a retry's does, which Postgres runs once also if later ones have passed it.
   */
  async function queueReady(tx: StorageTransaction, shelf: Shelf): Promise<void> {
    const ready = readyWrites(shelf);
    if (ready.length === 0) return;
    host.willQueue();
    let last = Math.max(Number(await tx.get("meta", "last")) || 0, (await readState(tx)).settled);
    last = (await tx.range("writes", last, KEPT)).at(-1)?.[0] ?? last;
    for (const { id, json, refused } of ready) {
      const body: WriteBody = JSON.parse(json);
      const queued = { ...body, name: launch.name(), traced: true, again: body.again ?? { origin: id }, refused };
      tx.put("writes", ++last, JSON.stringify(queued));
      leave(shelf, id, last);
    }
    tx.put("meta", "last", last);
  }

  async function change<T>(edit: Edit<T>): Promise<T> {
    let dropped: StoredFile[] = [];
    const drop = (tx: StorageTransaction) => dropped.forEach((file) => dropParts(tx, file));
    async function work(tx: StorageTransaction) {
      const shelf = await readShelf(tx, host.damaged);
      const [before, text] = [[...shelf.files], JSON.stringify(shelf)];
      const value = await edit(shelf, (number) => takeKept(tx, number));
      if (JSON.stringify(shelf) === text) return [value, shelf] as const;
      dropped = before.filter(({ key }) => !fileOf(shelf, key));
      if (shelf.files.length === 0) dropAllParts(tx);
      else drop(tx);
      await queueReady(tx, shelf);
      putShelf(tx, shelf);
      return [value, shelf] as const;
    }
    const [value, shelf] = await device.run("durable write", work).catch(async (error) => {
      if (!isFull(error) || dropped.length === 0) throw error;
      await device.delete(drop);
      return device.run("durable write", work);
    });
    note(shelf, true);
    return value;
  }

  async function copy(info: FileInfo, contents: Contents, check: () => void): Promise<void> {
    await checkRoom(info.size);
    const file = await change((shelf) => {
      if (!fileOf(shelf, info.key)) shelf.files.push({ ...info, at: reserveParts(shelf, info.size), state: "copying" });
      return fileOf(shelf, info.key)!;
    });
    for (let index = 0; index < partsIn(info.size); index++) {
      await makeWay();
      const part = await partOf(contents, index);
      check();
      await device.run("durable write", (tx) => putPart(tx, file, index, part));
    }
  }

  /** Gives the shelf as a transaction has it. */
  async function read(tx: StorageTransaction): Promise<Shelf> {
    const known = latest;
    return (await readRevision(tx)) === known.revision ? known : readShelf(tx, host.damaged);
  }

  return {
    durable: true,
    get shelf() {
      return latest;
    },
    change,
    copy,
    part: (file, index) => device.run("read", (tx) => readPart(tx, file, index)),
    read,
    /** Takes what `read` gave, once its transaction has committed. */
    take: (shelf: Shelf) => note(shelf, false),
    refresh: async () => note(await device.run("read", read), false),
  } satisfies Store & Record<string, unknown>;
}

async function takeKept(tx: StorageTransaction, number: number): Promise<boolean> {
  const listed = (await readKept(tx))!.writes.some((kept) => kept.number === number);
  if (listed) dropKept(tx, number);
  return listed;
}

export function memoryStore(changed: () => void): Store {
  const files = new Map<string, Contents>();
  const shelf = emptyShelf();

  async function change<T>(edit: Edit<T>): Promise<T> {
    const value = await edit(shelf, async () => true);
    for (const { id, refused } of readyWrites(shelf)) leave(shelf, id, refused ? "refused" : "queued");
    for (const key of files.keys()) if (!fileOf(shelf, key)) files.delete(key);
    advance(shelf);
    changed();
    return value;
  }

  return {
    durable: false,
    shelf,
    change,
    copy: (info, contents) =>
      change(() => {
        shelf.files.push({ ...info, at: 0, state: "copying" });
        files.set(info.key, contents);
      }),
    part: async ({ key }, index) => files.get(key) && partOf(files.get(key)!, index),
  };
}
