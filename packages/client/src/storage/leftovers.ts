/**
 * What a tab has left on the device when its storage failed. The tab goes on in memory, and takes off the device whatever
 * its news outdates, so that a reload cannot bring that back. A deletion that fails is tried again until the tab closes.
 */
import { blockName } from "../write/ids.ts";
import type { PendingWrite } from "../view/screen.ts";
import type { DeviceStorage } from "./device.ts";
import type { GroupState } from "./storage.ts";

const RETRY_MS = 1000;

export class Leftovers {
  /** The number of the last write that the tab had read from the device. */
  readonly last: number;
  readonly #device: DeviceStorage;
  readonly #state: GroupState;
  /** The writes that were pending on the device. */
  readonly #queue: readonly PendingWrite[];
  /** The JSON of writes that the device may have though storing them failed, and that this tab sends from memory. */
  #strays: readonly unknown[] = [];
  #rowsOutdated = false;
  /** The deletions that have yet to succeed. Each says whether it has. */
  readonly #due = new Map<"rows" | "writes" | "strays", () => Promise<boolean>>();
  #deleting = Promise.resolve();
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(device: DeviceStorage, state: GroupState, last: number, pending: readonly PendingWrite[]) {
    this.#device = device;
    this.#state = state;
    this.last = last;
    this.#queue = pending.filter(({ number }) => number);
  }

  async dropRows(): Promise<void> {
    if (this.#rowsOutdated) return;
    this.#rowsOutdated = true;
    this.#due.set("rows", () => this.#device.dropRows());
    await this.#delete();
  }

  /** Removes writes whose commit threw, in case it stood. None was reported as queued, and no other tab may have read them. */
  async dropStrays(writes: readonly PendingWrite[]): Promise<void> {
    if (writes.length === 0) return;
    this.#strays = writes.map(({ json }) => json);
    this.#due.set("strays", () => this.#device.dropStrays(this.last, this.#strays));
    await this.#delete();
  }

  /** Removes the writes that a state in memory has settled. */
  async dropWrites({ settled, sent, ids }: GroupState): Promise<void> {
    const failed = this.#state;
    // Without a stored id, a reload would give up the writes that are marked as sent. Their origins make it safe to send them.
    sent = failed.client ? Math.max(Math.min(sent, this.last), failed.sent) : failed.sent;
    const used = new Set(this.#queue.flatMap(({ number, body }) => (number! > settled && body.uses) || []));
    const parents = this.#queue.flatMap(({ number, body: { block = 0 } }) =>
      ids?.[block] && used.has(blockName(block)) ? number! : [],
    );
    this.#due.set("writes", () =>
      this.#device.dropWrites(failed, Math.min(settled, this.last), { sent, ids }, parents),
    );
    await this.#delete();
  }

  /** Whether other tabs have queued writes that this one has not read. `heard` is the last that any has told of. */
  async hasUnread(heard: number): Promise<boolean> {
    return (await this.#device.queuedAfter(this.#state.client, this.last, this.#strays)) ?? heard > this.last;
  }

  /** Tries what is due for the last time. */
  async close(): Promise<void> {
    await this.#delete();
    clearTimeout(this.#timer);
    this.#due.clear();
  }

  #delete(): Promise<void> {
    return (this.#deleting = this.#deleting.then(async () => {
      clearTimeout(this.#timer);
      for (const [what, drop] of this.#due) if ((await drop()) && this.#due.get(what) === drop) this.#due.delete(what);
      if (this.#due.size > 0) this.#timer = setTimeout(() => void this.#delete(), RETRY_MS);
    }));
  }
}
