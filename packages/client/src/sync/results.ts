/** Reads the ledger's word on one write. */
import type { Problem } from "../api.ts";
import { attempt } from "../attempt.ts";
import type { WriteBody } from "../write/guess.ts";
import { idsOf, isRealId, type RealIds } from "../write/ids.ts";
import type { Settlement } from "../storage/storage.ts";

/** A write that cannot be sent must still use up its id. The node rejects a stand-in in its place, and quotes the reason. */
export const standIn = (reason: string) => ({ ops: [{ delete: reason, row: {} }] });
export const DAMAGED = "(a write that was damaged on the device)";
export const LACKS_ID = "(a write that lacks an id)";
export const LACKS_FILE = "(a write whose file was refused)";
export const TOO_LARGE = "(a write that has grown too large)";

const byStandIn: Readonly<Record<string, Problem>> = {
  [LACKS_ID]: {
    code: "missing_id",
    message: "it uses the id of a row that was not saved, or whose real id is no longer known",
  },
  [LACKS_FILE]: { code: "upload", message: "its file was not uploaded" },
  [TOO_LARGE]: { code: "too_large", message: "with the real ids that it uses, it has over 2 MiB" },
};

export const isStandIn = (table: string): boolean => Object.hasOwn(byStandIn, table);

export const restored: Problem = { code: "restored", message: "it was settled before the device was restored" };

const damaged: Problem = { code: "storage", message: "it was damaged on the device" };

const skippedInsert: Problem = {
  code: "skipped",
  message: "a trigger skipped an insert beside a row that the user may not read; the rest of the write was applied",
};

/** The ids of writes that have committed, though their outcomes are unknown. */
const idsInDoubt = new WeakMap<Settlement, RealIds>();

/** The ids that a write has made, or null if it is not known to have committed. */
export const idsMadeBy = (outcome: Settlement = { status: "saved" }): RealIds | null =>
  outcome.status === "saved" ? (outcome.ids ?? {}) : (idsInDoubt.get(outcome) ?? null);

/** A backend may have written the result, and whatever it says, the write has committed. */
function readResult(text: string, body: WriteBody = {}): Settlement {
  const ids: Record<string, string> = {};
  try {
    const { ids: made = [], value, skipped } = JSON.parse(text);
    const next = idsOf(body);
    for (const [table, id, guessed = true] of made) {
      // An earlier release's backend finds no table in a labelled row, and so matches none.
      const temporary = guessed && table !== null && next(table);
      if (temporary && isRealId(`${id}`)) ids[temporary] = `${id}`;
    }
    if (skipped !== true) return { status: "saved", ids, value };
    const outcome: Settlement = { status: "unknown", ...skippedInsert };
    idsInDoubt.set(outcome, ids);
    return outcome;
  } catch {
    return { status: "saved", ids };
  }
}

/** The origin that a result names, if its write was sent with one. */
export function originIn({ code, message }: Problem): unknown {
  return attempt(() => code === "saved" && JSON.parse(message).origin);
}

/** `body` is unset if the write is damaged. */
export function outcomeOf(entry: Problem, body: WriteBody | undefined): Settlement {
  const { code, message } = entry;
  if (code === "saved") return readResult(message, body);
  if (code === "restored") return { status: "unknown", ...(message ? entry : restored) };
  if (code === "client_expired") return { status: "unknown", ...entry };
  // A damaged write has lost its origin, so Postgres cannot say whether it was saved under another id.
  if (!body && (!message || code === "held" || message.includes(DAMAGED))) return { status: "unknown", ...damaged };
  if (code === "held") return { status: "unknown", code, message: message || "it was made on rows that have changed" };
  return { status: "rejected", ...(Object.entries(byStandIn).find(([text]) => message.includes(text))?.[1] ?? entry) };
}
