/**
 * Tells a group's writes from those of a copy of its storage, which shares its id. A run of the app lives in one copy, and
 * the ledger names the runs of its latest writes. It takes a write only after the one that was sent before it. So if one
 * write is its own run's, the ledger has all the earlier ones too, and if one is another run's, it has none of the later.
 */
import type { Ledger } from "./patch.ts";

const MAX_RUNS = 8;

export const runOfName = (name: string | undefined) => name?.split(".")[0];

/** Who used a write id. It is `unnamed` if the write or the ledger has no run to compare. */
export function authorOf({ last, entries }: Ledger, id: number, name: string | undefined) {
  const runs = (entries.get(0)?.message ?? "-").split(" ").map((text) => text.split(":"));
  const reached = (run?: string) => runs.some(([other, upTo = last]) => other === run && id <= Number(upTo));
  if (reached(runOfName(name))) return "own";
  if (!name || reached("-")) return "unnamed";
  return id < Number(runs[MAX_RUNS - 1]?.[1]) ? "forgotten" : "other";
}
