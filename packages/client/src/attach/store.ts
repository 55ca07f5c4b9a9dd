/** Changes the list of files, and reads their bytes: on the device, or in a tab that has none. */
import { isFull } from "../storage/device.ts";
import type { StorageTransaction } from "../storage/driver.ts";
import { byKey, edited, putFiles, readFiles, type FileList, type StoredFile } from "../storage/files.ts";
import type { Group } from "../tabs/group.ts";
import { dropAllParts, dropParts, firstPartAfter, partOf, partsIn, readPart } from "./parts.ts";
import type { Contents, Part } from "./parts.ts";

/** What an edit may use. A tab in memory has no `tx`. */
export interface Editing {
  readonly revision: number;
  readonly tx: StorageTransaction | undefined;
  /** Gives a file of this size the numbers for its parts. */
  reserve(size: number): number;
}

/**
 * It may run twice, also after a commit that stands. A file loses its bytes when it leaves the list, or gets another
 * `at`.
 */
export type Edit = (files: Map<string, StoredFile>, editing: Editing) => void;

export type Store = ReturnType<typeof newStore>;

export function newStore({ screen: { files }, home, lead, wake }: Group) {
  /** The bytes that only this page has. */
  const contents = new Map<string, Contents>();

  /** Gives the same list if nothing has changed. */
  function apply(list: FileList, edit: Edit, tx?: StorageTransaction): FileList {
    let { lastPart } = list;
    function reserve(size: number): number {
      const at = firstPartAfter(lastPart);
      lastPart = at + partsIn(size);
      return at;
    }
    const next = edited(list, (all) => edit(all, { revision: list.revision, tx, reserve }));
    const same = next.files.length === list.files.length && next.files.every((file, i) => file === list.files[i]);
    return same ? list : { ...next, lastPart };
  }

  async function changeDevice(edit: Edit, mayLoseBytes: boolean): Promise<FileList> {
    const device = home.device()!;
    let dropped: StoredFile[] = [];
    const drop = (tx: StorageTransaction) => dropped.forEach((file) => dropParts(tx, file));
    async function work(tx: StorageTransaction) {
      const before = await readFiles(tx, files.list);
      const after = apply(before, edit, tx);
      if (after === before) return before;
      const left = byKey(after);
      dropped = before.files.filter(({ key, at }) => at && left.get(key)?.at !== at);
      if (after.files.some(({ at }) => at)) drop(tx);
      else dropAllParts(tx); // also those of a list that was damaged
      return putFiles(tx, after);
    }
    return device.run("durable write", work).catch(async (error) => {
      if (!isFull(error) || !mayLoseBytes || dropped.length === 0) throw error;
      await device.delete(drop);
      return device.run("durable write", work);
    });
  }

  return {
    contents,

    /**
     * If it `mayLoseBytes`, a full device first deletes the bytes that the edit gives up, whether or not the rest then
     * fits.
     */
    async change(edit: Edit, mayLoseBytes = true): Promise<void> {
      const onDevice = () => home.where !== "memory";
      const stored = onDevice() && (await changeDevice(edit, mayLoseBytes));
      if (stored && (stored === files.list || !onDevice())) return;
      files.take(stored || apply(files.list, edit));
      if (stored) lead.stored("writes");
      files.handler!.changed();
      wake(true);
    },

    /** Gives nothing for a part that is gone. */
    async part(file: StoredFile, index: number): Promise<Part | undefined> {
      if (file.at) return home.device()!.run("read", (tx) => readPart(tx, file, index));
      return contents.get(file.key) && partOf(contents.get(file.key)!, index);
    },
  };
}
