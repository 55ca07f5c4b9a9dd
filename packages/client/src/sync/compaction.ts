/** Decides when a snapshot replaces the stored log: once the log is slow to read, or has kept departed rows for too long. It also keeps the preview of a large replica current. */
import { forEachItem } from "../replica/bytes.ts";
import type { Change } from "../replica/layout.ts";
import type { Row, Table } from "../replica/table.ts";
import { checksum } from "../storage/records.ts";
import type { GroupState, Preview } from "../storage/storage.ts";
import type { SyncedRows } from "./rows.ts";
import { LEAST_LOG_COST, LOG_ENTRY_COST, PREVIEWED_BYTES, PREVIEW_GAP_MS, RESIDUE_MS } from "./limits.ts";

export type ShownRows = readonly [
  rows: readonly (readonly [Table, Row])[],
  queries: readonly string[],
  tables: ReadonlySet<number>,
];

export type Compaction = ReturnType<typeof newCompaction>;

/** It keeps `logCost`, `residue` and `preview` in the session's `state`. `commit` asks for a commit. */
export function newCompaction(state: GroupState, commit: () => void) {
  let demanded = false;
  let overdue = (state.residue ??= state.logCost > 0);
  let timer: ReturnType<typeof setTimeout> | undefined;
  /** The tables that the preview's queries read, if this session has stored it. */
  let previewed: ReadonlySet<number> | undefined;
  /** Those of the last commit. */
  let { claims } = state;
  let previewDue = true;
  let previewTimer: typeof timer;

  function clearResidue(): void {
    compaction.stop();
    state.preview = undefined; // it may have departed rows too
    previewDue = true;
    state.residue = overdue = false;
  }

  function beginLog(): void {
    clearResidue();
    state.logCost = 0;
    demanded = false;
  }

  function outdatesPreview({ deletes, puts }: Change): boolean {
    let touched = !previewed;
    forEachItem(deletes + puts, (table) => (touched ||= previewed!.has(table)));
    return touched;
  }

  const compaction = {
    demand(): void {
      demanded = true;
      commit();
    },

    /** Whether a commit is to purge the log in place, for want of a snapshot. To be called before `snapshotFor`. */
    purges(queueAtRisk: boolean): boolean {
      if (!overdue || !queueAtRisk) return false;
      clearResidue();
      return true;
    },

    /**
     * Counts the changes of a commit, and returns the snapshot that it is to have, if any. A snapshot needs room for all the
     * rows a second time, so while filling the disk could cost a queue, there is one only if a tab cannot do without.
     */
    snapshotFor(changes: readonly Change[], synced: SyncedRows | undefined, queueAtRisk: boolean): Change | undefined {
      // A row that is still there takes no longer to read from the log than from a snapshot.
      for (const { layout, deletes } of changes) {
        if (layout) beginLog();
        else state.logCost += deletes.length + LOG_ENTRY_COST;
      }
      if (synced) [state.logCost, synced.wasted] = [state.logCost + synced.wasted, 0];
      const wanted = synced && (overdue || state.logCost > Math.max(synced.bytes / 2, LEAST_LOG_COST));
      const due = synced && (demanded || (wanted && !queueAtRisk));
      if (due) beginLog();
      // The changes are stored beside a snapshot too, for the tabs that are up to date.
      state.residue ||= changes.some(({ deletes }) => deletes.length > 0);
      return due ? synced.snapshot() : undefined;
    },

    /**
     * To be called for each commit, once that has its number. Returns the preview that it is to store, if any. A commit
     * that changes a table of the stored preview leaves that invalid, until it is stored anew a little later.
     */
    previewFor(
      changes: readonly Change[],
      synced: SyncedRows | undefined,
      shown: () => ShownRows | undefined,
    ): Preview | undefined {
      if (state.claims !== claims || !state.preview || changes.some(outdatesPreview)) state.preview = undefined;
      else state.preview++;
      ({ claims } = state);
      if (!synced || synced.bytes < PREVIEWED_BYTES) return undefined;
      // The tab does not yet show this commit's changes, so it could not name the rows that they bring into its lists.
      const lists = previewDue && !changes[0] && shown();
      if (!lists) {
        previewTimer ??= setTimeout(() => {
          previewTimer = undefined;
          previewDue = true;
          commit();
        }, PREVIEW_GAP_MS);
        return undefined;
      }
      previewDue = false;
      const [rows, queries, tables] = lists;
      previewed = tables;
      const entries = rows.flatMap(([table, row]) =>
        table.pieces(row).flatMap((one) => synced.latest(table.layout.id, one)),
      );
      const [preview, before] = [{ ...synced.snapshot(entries), queries }, state.preview];
      state.preview = checksum(preview) + state.commits;
      return state.preview === before ? undefined : preview;
    },

    /** Storage has the last word on `residue`, since it leaves out a snapshot for which there is no room. */
    stored({ residue }: GroupState): void {
      if (!residue) return;
      state.residue = true;
      timer ??= setTimeout(() => ((overdue = true), commit()), RESIDUE_MS);
    },

    stop(): void {
      clearTimeout(timer);
      clearTimeout(previewTimer);
      timer = previewTimer = undefined;
    },
  };
  return compaction;
}
