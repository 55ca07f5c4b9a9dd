/**
 * Tells a group's writes from those of a copy of its storage, which shares its id. A launch of the app lives in one copy, and
 * the ledger names the launches of its latest writes. It takes a write only after the one that was sent before it. So if one
 * write is its own launch's, the ledger has all the earlier ones too, and if one is another launch's, it has none of the later.
 */
import type { Ledger } from "./patch.ts";

const MAX_LAUNCHES = 8;

export const launchOf = (name: string | undefined) => name?.split(".")[0];

/** Who used a write id. It is `unnamed` if the write or the ledger has no launch to compare. */
export function authorOf({ last, entries }: Ledger, id: number, name: string | undefined) {
  const launches = (entries.get(0)?.message ?? "-").split(" ").map((text) => text.split(":"));
  const reached = (launch?: string) => launches.some(([other, upTo = last]) => other === launch && id <= Number(upTo));
  if (reached(launchOf(name))) return "own";
  if (!name || reached("-")) return "unnamed";
  return id < Number(launches[MAX_LAUNCHES - 1]?.[1]) ? "forgotten" : "other";
}
