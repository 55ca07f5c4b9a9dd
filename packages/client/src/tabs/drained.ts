/**
 * What a tab has heard from a leader that settles writes by deleting them, and may have no room to store how they ended.
 * The leader speaks before it deletes, so its death loses nothing. Hearing settles no write: it only supplies an outcome
 * that storage lacks.
 */
import type { Settlement } from "../storage/storage.ts";
import type { TabMessage } from "./tabs.ts";

/** By the write's name, since a database that was cleared gives out the same numbers again. */
export type Drained = Map<string | undefined, readonly [Settlement, version: number]>;

export function hearDrain(drained: Drained, { version, outcomes }: TabMessage & { type: "drained" }): void {
  for (const [name, outcome] of outcomes)
    if (name && outcome.status !== "unknown") drained.set(name, [outcome, version]);
}
