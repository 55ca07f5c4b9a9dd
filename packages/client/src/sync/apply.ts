/** Checks a patch against the session's position, and takes its rows through it. */
import type { Change } from "../replica/layout.ts";
import { atOnce } from "../slices.ts";
import type { GroupState } from "../storage/storage.ts";
import { DWARFING_BYTES, DWARFING_FACTOR } from "./limits.ts";
import type { Welcome } from "./messages.ts";
import type { Patch } from "./patch.ts";
import { SyncedRows } from "./rows.ts";

/** Gives the rows after a patch, and the change that is to be stored. It throws unless the patch fits, and `synced` is then spoiled. */
export function applyRows(patch: Patch, welcome: Welcome, state: GroupState, synced: SyncedRows | undefined) {
  const { first, reset, fromVersion, fromStep, version, digest, kept, brief, deletes, puts } = patch;
  const { position: at, schemaId } = state;
  if (fromVersion !== at.version || fromStep !== at.step) throw new Error("a patch from another position");
  if (welcome.epoch === at.epoch && version < at.version && !(first && welcome.rewound))
    throw new Error("a patch that goes back");
  const trusted = kept !== undefined ? first : welcome.epoch === at.epoch && welcome.history === at.history;
  if (!reset && (!synced || !trusted)) throw new Error("a patch that keeps another history's rows");
  if (!reset) atOnce(synced!.keying());
  if (!reset && welcome.schema_id !== schemaId) {
    // What is stored and shown is all the rows, as after a reset, so that no tab needs the old layout to read them.
    const [old, layout, step] = [synced!, JSON.stringify(welcome.schema), fromStep + 1];
    synced = kept === undefined ? old.migrate(layout, step) : old.carryOver(kept, brief, layout, step);
    synced.apply({ deletes, puts }, step, digest);
    return { rows: synced, change: synced.snapshot() };
  }
  let layout = !reset ? undefined : welcome.schema ? JSON.stringify(welcome.schema) : synced!.layout;
  let all = patch.edits ? puts + synced!.expand(patch.edits) : puts;
  // The rows then need no copies, and no list of the keys that have moved.
  if (!reset && !deletes && kept === undefined && puts.length > DWARFING_BYTES + DWARFING_FACTOR * synced!.bytes)
    [layout, all] = [synced!.layout, synced!.snapshot().puts + all];
  if (layout) synced = new SyncedRows(layout, fromStep + 1);
  const change: Change = {
    layout,
    deletes: kept === undefined ? deletes : synced!.deletes(kept, brief, puts),
    puts: all,
  };
  synced!.apply(change, fromStep + 1, digest);
  return { rows: synced!, change };
}
