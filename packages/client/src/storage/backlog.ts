/** What a tab knows of the writes that are queued on the device, once it cannot read them. Its own must not overtake those. */
import type { Problem } from "../api.ts";
import { isFull } from "./device.ts";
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
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(name: string, driver: StorageDriver | undefined) {
    this.#name = name;
    this.#note = driver?.queueNote;
  }

  noted(error?: unknown): boolean | undefined {
    return this.#note?.get(this.#name, error);
  }

  note(queued: boolean): void {
    this.#note?.set(this.#name, queued);
  }

  /** The tab could not read its storage at the start. Only making a new database needs room. */
  neverRead(error: unknown): void {
    this.blocks = () => this.noted(error) ?? !isFull(error);
  }

  /** The tab's storage has failed since, and it leaves what was queued then to the other tabs, or a reload. */
  leave(queued: boolean): void {
    this.blocks = () => (queued &&= this.noted() ?? true);
  }

  /** As `blocks`, for writes that were accepted earlier. Nobody tells this tab of a change, so `look` is soon called. */
  holds(look: () => void): boolean {
    clearTimeout(this.#timer);
    if (!this.blocks()) return false;
    this.#timer = setTimeout(look, POLL_MS);
    return true;
  }
}
