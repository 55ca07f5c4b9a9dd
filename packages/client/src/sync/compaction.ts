/** Decides when a snapshot replaces the stored log: once the log is slow to read, or has kept departed rows for too long. It also keeps the preview of a large replica current. */
import type { Change } from "../replica/layout.ts";
import type { Row, Table } from "../replica/table.ts";
import { checksum } from "../storage/records.ts";
import type { GroupState, Preview } from "../storage/storage.ts";
import type { Entry, Held } from "./held.ts";
import { LEAST_LOG_COST, LOG_ENTRY_COST, PREVIEWED_BYTES, PREVIEW_GAP_MS, RESIDUE_MS } from "./limits.ts";

export type ShownRows = readonly [rows: readonly (readonly [Table, Row])[], queries: readonly string[]];

export type Compaction = ReturnType<typeof newCompaction>;

/** It keeps `logCost`, `residue` and `preview` in the session's `state`. `commit` asks for a commit. */
export function newCompaction(state: GroupState, commit: () => void) {
  let demanded = (state.residue ??= state.logCost > 0);
  let timer: ReturnType<typeof setTimeout> | undefined;
  /** The rows of the preview that this session last stored. */
  let previewed: readonly Entry[] | undefined;
  let previewDue = true;
  let previewTimer: typeof timer;

  function beginLog(): void {
    compaction.stop();
    state.preview = undefined; // it goes with the log
    previewDue = true;
    state.logCost = 0;
    state.residue = demanded = false;
  }

  const compaction = {
    demand(): void {
      demanded = true;
      commit();
    },

    /** Counts the changes of a commit, and returns the snapshot that it is to have, if any. */
    snapshotFor(changes: readonly Change[], held: Held | undefined): Change | undefined {
      // A row that is still held takes no longer to read from the log than from a snapshot.
      for (const { layout, deletes } of changes) {
        if (layout) beginLog();
        else state.logCost += deletes.length + LOG_ENTRY_COST;
      }
      if (held) [state.logCost, held.wasted] = [state.logCost + held.wasted, 0];
      const due = held && (demanded || state.logCost > Math.max(held.bytes / 2, LEAST_LOG_COST));
      if (due) beginLog();
      // The changes are stored beside a snapshot too, for the tabs that are up to date.
      state.residue ||= changes.some(({ deletes }) => deletes.length > 0);
      return due ? held.snapshot() : undefined;
    },

    /**
     * To be called for each commit, once that has its number. Returns the preview that it is to store, if any. A commit
     * that changes a row of the stored preview leaves that invalid, until it is stored anew a little later.
     */
    previewFor(changed: boolean, held: Held | undefined, shown: () => ShownRows): Preview | undefined {
      if (state.preview && (!changed || (previewed && held?.holds(previewed)))) state.preview++;
      if (!held || held.bytes < PREVIEWED_BYTES) return undefined;
      // The tab does not yet show this commit's changes, so it could not name the rows that they bring into its lists.
      if (!previewDue || changed) {
        previewTimer ??= setTimeout(() => {
          previewTimer = undefined;
          previewDue = true;
          commit();
        }, PREVIEW_GAP_MS);
        return undefined;
      }
      previewDue = false;
      const [rows, queries] = shown();
      previewed = rows.flatMap(([table, row]) => table.pieces(row).flatMap((one) => held.latest(table.layout.id, one)));
      const [preview, before] = [{ ...held.snapshot(previewed), queries }, state.preview];
      state.preview = checksum(preview) + state.commits;
      return state.preview === before ? undefined : preview;
    },

    /** Storage has the last word on `residue`, since it leaves out a snapshot for which there is no room. */
    stored({ residue }: GroupState): void {
      if (!residue) return;
      state.residue = true;
      timer ??= setTimeout(() => compaction.demand(), RESIDUE_MS);
    },

    stop(): void {
      clearTimeout(timer);
      clearTimeout(previewTimer);
      timer = previewTimer = undefined;
    },
  };
  return compaction;
}
