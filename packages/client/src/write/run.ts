/** Names the writes of one run of the app, so that Postgres knows them again if they come from a backup. */
import type { PendingWrite } from "../view/screen.ts";
import type { GroupState } from "../storage/storage.ts";

/** How far the name of a run may be from the present. Each name takes one of its user's rows in Postgres. */
const RENAME_AFTER_MS = 86_400_000;
/** The last that has eight digits in base 36. */
const LAST_TIME = 36 ** 8 - 1;

export class Run {
  /** It has the time, since an app may seed `Math.random` alike in each run. */
  readonly tab = (Date.now().toString(36) + Math.random().toString(36).slice(2)).padEnd(16, "0").slice(0, 16);
  #writes = 0;
  #namedAt = -Infinity;

  /** The next write's name, which `date` completes. */
  name(): string {
    return `${this.tab}.${++this.#writes}`;
  }

  /**
   * Puts the nodes' time in a write's name, once the stored state has been read. Postgres forgets the least names first, and then
   * refuses all below them, so the device's own time will not do. A write that may have been stored must keep its name.
   */
  date(write: PendingWrite, { clock: [heard, ahead] = [0, 0] }: GroupState): void {
    const { name } = write.body;
    if (!name || write.dated) return;
    const now = Date.now();
    // The device's clock may have been put right since, so the earlier of the two times that are possible is taken.
    const possible = [now, now + ahead].filter((time) => time >= heard);
    // If neither is, it has been reset. Its last digits still keep runs apart.
    const at = possible.length > 0 ? Math.min(...possible) : heard + Math.abs(now % 60_000);
    if (Math.abs(at - this.#namedAt) > RENAME_AFTER_MS) this.#namedAt = at;
    const dated = Math.min(Math.round(this.#namedAt), LAST_TIME).toString(36).padStart(8, "0") + name.slice(8);
    Object.assign(write.body, { name: dated });
    write.json = write.json!.replace(`"name":"${name}"`, `"name":"${dated}"`);
    write.dated = true;
  }
}
