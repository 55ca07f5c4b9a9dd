/**
 * What a tab has heard from a leader that settles writes by deleting them, and may have no room to store how they ended.
 * The leader speaks before it deletes, so its death loses nothing. Hearing settles no write: it only supplies an outcome
 * that storage lacks, and the real ids for later writes.
 */
import { blockName, blockOf, type HeardIds } from "../write/ids.ts";
import { fromText } from "../replica/bytes.ts";
import type { PendingWrite } from "../view/screen.ts";
import type { Settlement } from "../storage/storage.ts";
import { MAX_BODY_BYTES } from "../sync/limits.ts";
import type { TabMessage } from "./tabs.ts";

export interface Drained {
  /** By the write's name, since a database that was cleared gives out the same numbers again. */
  readonly outcomes: Map<string | undefined, readonly [Settlement, version: number]>;
  /** By the block's name. */
  readonly ids: Map<number, HeardIds>;
}

export function hearDrain(drained: Drained, { history, version, outcomes }: TabMessage & { type: "drained" }): void {
  for (const [name, outcome] of outcomes) {
    if (name && outcome.status !== "unknown") drained.outcomes.set(name, [outcome, version]);
    if (outcome.status === "saved")
      for (const id in outcome.ids) drained.ids.set(blockName(blockOf(id)), [history, outcome.ids]);
  }
}

/** Gives a write's JSON for storage. It carries the ids that it needs, since the tab that sends it may not have heard them. */
export function withHeardIds({ ids }: Drained, write: PendingWrite): string {
  const heard = write.body.uses?.map((name) => ids.get(name));
  if (heard?.some(Boolean) && !write.json!.startsWith('{"heard":')) {
    const json = `{"heard":${JSON.stringify(heard)},${write.json!.slice(1)}`;
    if (fromText(json).length <= MAX_BODY_BYTES) write.json = json;
  }
  return write.json!;
}
