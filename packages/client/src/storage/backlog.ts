/** What a tab knows of the writes that are queued on the device, once it cannot read them. Its own must not overtake those. */
import type { Problem } from "../api.ts";
import type { PendingWrite } from "../view/screen.ts";
import { queuedByOtherTab } from "../tabs/tabs.ts";
import { isFull, type DeviceStorage } from "./device.ts";
import type { StorageDriver } from "./driver.ts";

const POLL_MS = 500;

export const overtakes: Problem = {
  code: "storage",
  message:
    "earlier writes may wait in the device's storage, which cannot be read, and would undo this one: reload, or delete it if it is damaged",
};

export class Backlog {
  /** Whether writes may be queued that this tab does not send before its own. */
  blocks = (): boolean => false;
  readonly #name: string;
  readonly #note: StorageDriver["queueNote"];
  readonly #shared: boolean | undefined;
  /** Reads from the database which of the writes that this tab left there are still queued. */
  #stillQueued: (() => Promise<readonly number[] | undefined>) | undefined;
  /** The writes that this tab has accepted were made before those that block it, and need not wait. */
  #acceptedFirst = false;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(name: string, driver: StorageDriver | undefined) {
    this.#name = name;
    this.#note = driver?.queueNote;
    this.#shared = driver?.sharedByTabs;
  }

  noted(error?: unknown): boolean | undefined {
    return this.#note?.get(this.#name, error);
  }

  note(queued: boolean): void {
    this.#note?.set(this.#name, queued);
  }

  /** Storing these writes has failed, perhaps after the commit. Returns those that the device may have, for this tab alone. */
  doubt(writes: readonly PendingWrite[], error: unknown): readonly PendingWrite[] {
    // A barrier may go ahead of the queue, so it must not get an origin, which would count the queue as settled.
    for (const write of writes) write.inDoubt = !isFull(error) && !write.body.barrier;
    return isFull(error) || this.#shared ? [] : writes;
  }

  /** Of a write that this tab will not send. IndexedDB, which tabs share, fails by aborting. SQLite may have it all the same. */
  statusOf(write: PendingWrite): "unknown" | "rejected" {
    return write.inDoubt && !this.#shared ? "unknown" : "rejected";
  }

  /** The tab could not read its storage at the start. Only making a new database needs room. */
  neverRead(error: unknown): void {
    this.blocks = () => this.noted(error) ?? !isFull(error);
  }

  /**
   * The tab's storage has failed since, and it leaves what was queued then to the other tabs, or a reload. `seen` is the
   * last write that it has read from the device. Other tabs may have stored more, which the first look finds.
   */
  leave(queued: boolean, device: DeviceStorage, seen: number): void {
    let last: number | undefined;
    this.blocks = () => (queued &&= this.noted() ?? true);
    this.#stillQueued = async () => {
      let numbers = await device.queued(seen, last);
      if (this.#shared && this.noted() === undefined) numbers ??= await queuedByOtherTab(this.#name, seen, last);
      last ??= numbers?.at(-1);
      return numbers;
    };
  }

  /** A failed leader has sent the writes up to `seen`. Other tabs have stored more, and it has accepted none since. */
  leaveUnread(device: DeviceStorage, seen: number): void {
    this.leave(true, device, seen);
    this.#acceptedFirst = true;
  }

  /** Brings `blocks` up to date. A database that is only full can still be read, and knows better than the note. */
  async refresh(): Promise<void> {
    if (this.blocks() && (await this.#stillQueued?.())?.length === 0) this.blocks = () => false;
  }

  /** As `blocks`, for writes that were accepted earlier. Nobody tells this tab of a change, so `look` is soon called. */
  holds(look: () => void): boolean {
    clearTimeout(this.#timer);
    if (this.#acceptedFirst || !this.blocks()) return false;
    this.#timer = setTimeout(() => this.refresh().then(look), POLL_MS);
    return true;
  }
}
