/**
 * What a tab has left on the device when its storage failed. The tab goes on in memory, and takes off the device whatever
 * its news outdates, so that a reload cannot bring that back.
 */
import type { DeviceStorage } from "./device.ts";
import type { GroupState } from "./storage.ts";

export class Leftovers {
  /** The number of the last write that the tab had read from the device. */
  readonly last: number;
  readonly #device: DeviceStorage;
  readonly #state: GroupState;
  #hasRows = true;

  constructor(device: DeviceStorage, state: GroupState, last: number) {
    this.#device = device;
    this.#state = state;
    this.last = last;
  }

  async dropRows(): Promise<void> {
    if (!this.#hasRows) return;
    this.#hasRows = false;
    await this.#device.dropRows();
  }

  /** Removes the writes that a state in memory has settled. */
  async dropWrites({ settled, sent, ids }: GroupState): Promise<void> {
    sent = Math.max(Math.min(sent, this.last), this.#state.sent);
    await this.#device.dropWrites(this.#state, Math.min(settled, this.last), { sent, ids });
  }

  /** Whether other tabs have queued writes that this one has not read. `heard` is the last that any has told of. */
  async hasUnread(heard: number): Promise<boolean> {
    return (await this.#device.queuedAfter(this.#state.client, this.last)) ?? heard > this.last;
  }
}
