/** Decides when a snapshot replaces the stored log: once the log is slow to read, or has kept departed rows for too long. */
import type { Change } from "../replica/layout.ts";
import type { GroupState } from "../storage/storage.ts";
import type { Held } from "./held.ts";

// The log is slow when reading it would take about half as long as reading the rows.
const LOG_ENTRY_COST = 1000;
const LEAST_LOG_COST = 256 << 10;
/** A row that leaves the replica may have been revoked. It leaves the log within this time, or when a session next starts. */
export const RESIDUE_MS = 3_600_000;

export class Compaction {
  readonly #state: GroupState;
  readonly #commit: () => void;
  #due: boolean;
  #timer: ReturnType<typeof setTimeout> | undefined;

  /** It keeps `logCost` and `residue` in the session's `state`. `commit` asks for a commit. */
  constructor(state: GroupState, commit: () => void) {
    this.#state = state;
    this.#commit = commit;
    this.#due = state.residue ??= state.logCost > 0;
  }

  demand(): void {
    this.#due = true;
    this.#commit();
  }

  /** Counts the changes of a commit, and returns the snapshot that it is to have, if any. */
  snapshotFor(changes: readonly Change[], held: Held | undefined): Change | undefined {
    const state = this.#state;
    for (const { layout, puts, deletes } of changes) {
      if (layout) this.#beginLog();
      else state.logCost += puts.length + deletes.length + LOG_ENTRY_COST;
    }
    const due = held && (this.#due || state.logCost > Math.max(held.bytes / 2, LEAST_LOG_COST));
    if (due) this.#beginLog();
    // The changes are stored beside a snapshot too, for the tabs that are up to date.
    state.residue ||= changes.some(({ deletes }) => deletes.length > 0);
    return due ? held.snapshot() : undefined;
  }

  /** Storage has the last word on `residue`, since it leaves out a snapshot for which there is no room. */
  stored({ residue }: GroupState): void {
    if (!residue) return;
    this.#state.residue = true;
    this.#timer ??= setTimeout(() => this.demand(), RESIDUE_MS);
  }

  stop(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  #beginLog(): void {
    this.stop();
    this.#state.logCost = 0;
    this.#state.residue = this.#due = false;
  }
}
