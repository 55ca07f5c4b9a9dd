/**
 * Sends the group's stored writes and settles them by the ledger. Storage numbers writes from 1, whichever tab makes
 * them, and a write's id is its number less the state's `offset`. So any tab that sends a write gives it the same id.
 */
import { attempt } from "../attempt.ts";
import type { Problem } from "../api.ts";
import { markOf } from "../write/assumed.ts";
import type { WriteBody } from "../write/guess.ts";
import {
  blockOf,
  idsIn,
  idsOf,
  blockName,
  namedBlock,
  needsOf,
  wasGiven,
  withRealIds,
  type RealIds,
  type SettledIds,
} from "../write/ids.ts";
import { tableOf, type Op } from "../write/op.ts";
import { lacksTypes, typesIn, withTypes } from "../write/types.ts";
import { sqlTable } from "../query/names.ts";
import type { Schema } from "../query/schema.ts";
import type { PendingWrite } from "../view/screen.ts";
import { basisOf, OUTCOMES_KEPT, type GroupState, type Settlement } from "../storage/storage.ts";
import { addId, namesLostRow, type Insert } from "./lost.ts";
import type { NodeError } from "./messages.ts";
import type { Ledger } from "./patch.ts";
import { authorOf, runOfName } from "./runs.ts";
import { addMakers, formerIds, inferMakers, keepRealIds, pruneMakers } from "./survivors.ts";
import { fromText } from "../replica/bytes.ts";
import { BLOCKS_KEPT, MAX_BODY_BYTES, MAX_IN_FLIGHT, MAX_MESSAGE_BYTES } from "./limits.ts";

/** A write that cannot be sent must still use up its id. The node rejects this in its place, and quotes the reason. */
const standIn = (reason: string) => `{"ops":[{"delete":"${reason}","row":{}}]}`;
const DAMAGED = "(a write that was damaged on the device)";
const LACKS_ID = "(a write that lacks an id)";
const FORMER_DEFAULT = "(a write that repeats a former default)";

const formerDefault: Problem = {
  code: "default_changed",
  message: "it saves a new row whole, with a value that the device showed as the default, and that no longer is",
};

const missingId: Problem = {
  code: "missing_id",
  message: "it uses the id of a row that was not saved, that a restore has lost, or whose real id is no longer known",
};

const damaged: Problem = { code: "storage", message: "it was damaged on the device" };

const restored: Problem = { code: "restored", message: "it was settled before the device was restored" };

const outOfDate: Problem = { code: "storage", message: "the stored state was out of date" };

const skippedInsert: Problem = {
  code: "skipped",
  message: "a trigger skipped an insert beside a row that the user may not read; the rest of the write was applied",
};

/** The ids of writes that have committed, though their outcomes are unknown. */
const idsInDoubt = new WeakMap<Settlement, RealIds>();

const ifFits = (message?: string | false) => !!message && fromText(message).length <= MAX_MESSAGE_BYTES && message;

const hasAny = (ids: RealIds | null) => Object.keys(ids ?? {}).length > 0;

/**
 * Reads the result of a saved write, and passes each id that it made to `note`. A backend may have
 * written it, and whatever it says, the write has committed.
 */
function readResult(text: string, body: WriteBody = {}, note: (table: string, id: string) => void): Settlement {
  const ids: Record<string, string> = {};
  try {
    const { ids: made = [], value, skipped } = JSON.parse(text);
    const next = idsOf(body);
    for (const [table, id, guessed = true] of made) {
      const temporary = guessed && next(table);
      if (id === null) continue;
      note(table, String(BigInt(id)));
      if (temporary) ids[temporary] = String(BigInt(id));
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
function originOf({ code, message }: Problem): unknown {
  return attempt(() => code === "saved" && JSON.parse(message).origin);
}

/** The stored writes, as this tab last read them. */
export interface StoredWrites {
  last(): number;
  /** False if they are only in memory. */
  readonly onDevice: boolean;
  /** In order. It begins with those whose outcomes are not yet stored. */
  pending(): readonly PendingWrite[];
  /** Whether, by the stored rows and layout, any of a write's assumed defaults is out of date. */
  misassumes(ops: readonly Op[]): boolean;
}

export type Outbox = ReturnType<typeof newOutbox>;

/** It changes `state`, which is the session's. */
export function newOutbox(state: GroupState, writes: StoredWrites, schema: Schema) {
  let sentHere = 0;
  /** `state.ids` as `forgetOldIds` left it. */
  let pruned = state.ids;

  /** Takes the layout of the stored rows. The first patch may replace that, and writes are sent only afterwards. */
  function noteFormerTypes(layout: string | undefined): void {
    const ops = writes.pending().flatMap(({ body }) => (lacksTypes(body.ops) ? body.ops! : []));
    if (ops.length === 0) delete state.formerTypes;
    else state.formerTypes ??= layout ? typesIn(layout, new Set(ops.map((op) => sqlTable(schema, tableOf(op))))) : {};
  }

  /** A write that has no room for its types goes without them. */
  function jsonOf(write: PendingWrite | undefined): string {
    if (!write?.json) return standIn(DAMAGED);
    const typed = state.formerTypes && lacksTypes(write.body.ops) && withTypes(write.json, state.formerTypes);
    return typed && fromText(typed).length + 4 * idsIn(typed).length <= MAX_BODY_BYTES ? typed : write.json;
  }

  const isDoubted = (number: number) => number <= (state.doubt?.[0] ?? 0);

  function writeAt(number: number): PendingWrite | undefined {
    return writes.pending().find((write) => write.number === number);
  }

  /** The stored writes after one number and up to another. It does not look at the rest of a long queue. */
  function between(after: number, upTo: number): PendingWrite[] {
    const all = writes.pending();
    const end = all.findIndex(({ number }) => number! > upTo);
    return all.slice(0, end < 0 ? all.length : end).filter(({ number }) => number! > after);
  }

  /** Whether a write uses a temporary id of an earlier one that is not yet settled. */
  function awaitsId(number: number, used: readonly number[]): boolean {
    const blocks = new Set<number | undefined>(used);
    return blocks.size > 0 && between(state.settled, number - 1).some(({ body }) => blocks.has(body.block));
  }

  /** Remembers what became of the ids of the writes after a number, which have just been settled. */
  function keepIds(after: number): void {
    const makers: Record<number, number> = {};
    const fresh = between(after, state.settled).flatMap(({ number, body }): [number, RealIds | null][] => {
      if (!body.block) return [];
      const outcome = outbox.outcomes.get(number!);
      const ids = outcome && outcome.status !== "saved" ? (idsInDoubt.get(outcome) ?? null) : (outcome?.ids ?? {});
      // A leader whose device was full has stored the ids, and the ledger may have forgotten them since.
      const stored = state.ids?.[body.block];
      if (hasAny(stored ?? ids)) makers[body.block] = number! - state.offset;
      if (stored) return [];
      // A guess may have given out ids for rows that the backend did not make.
      return [[body.block, hasAny(ids) || !wasGiven(body.block) ? ids : null]];
    });
    if (fresh.length === 0) return;
    state.ids = { ...state.ids, ...Object.fromEntries(fresh) };
    if (Object.keys(makers).length > 0) addMakers(state, makers);
  }

  /** Looks at the whole queue, so it runs once for each commit. A queue that uses temporary ids needs a patch for each id. */
  function forgetOldIds(): void {
    if (state.ids === pruned) return;
    const all = Object.entries(state.ids ?? {});
    const worthKeeping = ([, ids]: (typeof all)[number]) => !ids || hasAny(ids);
    const needed = new Set(
      all
        .filter(worthKeeping)
        .slice(-BLOCKS_KEPT)
        .map(([block]) => Number(block)),
    );
    for (const write of writes.pending())
      if (write.number! > state.settled) for (const block of needsOf(write)) needed.add(block);
    const kept = all.filter(([block]) => needed.has(Number(block)));
    pruned = state.ids = kept.length > 0 ? (Object.fromEntries(kept) as SettledIds) : undefined;
    pruneMakers(state);
  }

  function outcomeOf(number: number, entry: Problem): Settlement {
    if (entry.code === "saved") return takeResult(number, entry.message);
    if (entry.code === "restored") return { status: "unknown", ...(entry.message ? entry : restored) };
    if (entry.code === "client_expired") return { status: "unknown", ...entry };
    // A damaged write has lost its origin, so Postgres cannot say whether it was saved under another id.
    if (!writeAt(number)?.json && (!entry.message || entry.message.includes(DAMAGED)))
      return { status: "unknown", ...damaged };
    // A node that does not read a doubt rejects the write for its filler or its stand-in.
    const status = entry.code === "bad_write" && isDoubted(number) ? "unknown" : "rejected";
    if (entry.message.includes(FORMER_DEFAULT)) return { status, ...formerDefault };
    if (entry.message.includes(LACKS_ID)) return { status, ...missingId };
    return { status, ...entry };
  }

  function takeResult(number: number, text: string): Settlement {
    const made: Insert[] = [];
    const note = (table: string, id: string) => addId(made, number - state.offset, table, id);
    const outcome = readResult(text, writeAt(number)?.body, note);
    if (made.length > 0) state.inserts = [...(state.inserts ?? []), ...made].slice(-BLOCKS_KEPT);
    return outcome;
  }

  /** Gives up writes that cannot be sent again without the risk of applying them twice. */
  function abandon(upTo: number, reason: Problem): void {
    const before = state.settled;
    upTo = Math.min(upTo, writes.last()); // the mark of what was sent may count writes that storage refused
    for (let number = Math.max(state.settled, upTo - OUTCOMES_KEPT) + 1; number <= upTo; number++) {
      if (outbox.outcomes.has(number)) continue;
      outbox.outcomes.set(number, { status: "unknown", code: reason.code, message: reason.message });
    }
    state.settled = Math.max(state.settled, upTo);
    state.sent = Math.max(state.sent, upTo);
    keepIds(before);
  }

  function hasResult({ entries }: Ledger, number: number): boolean {
    const [entry, name] = [entries.get(number - state.offset), writeAt(number)?.body.name];
    return !!entry && !!name && name === originOf(entry);
  }

  /** The numbers of the last write that the ledger has, and of the last that it may have and that cannot be sent again. */
  function inLedger(ledger: Ledger): [number, number] {
    let [own, doubtful] = [state.settled, state.settled];
    /** The last that the ledger may have. */
    let possible = own;
    for (let number = own + 1; number <= Math.min(ledger.last + state.offset, writes.last()); number++) {
      const { name, traced } = writeAt(number)?.body ?? {};
      const author = authorOf(ledger, number - state.offset, name);
      if (author === "own" || hasResult(ledger, number)) own = doubtful = possible = number;
      else if (author !== "other" && possible === number - 1 && (number <= state.sent || !name)) {
        if (author === "unnamed" && own === possible) own++;
        possible++;
        if (author !== "forgotten" || !traced) doubtful = number;
      }
    }
    return [own, doubtful];
  }

  const outbox = {
    /** Not yet stored, by number. */
    outcomes: new Map<number, Settlement>(),
    abandon,
    forgetOldIds,
    noteFormerTypes,

    /** Marks as sent what is about to be, counting writes that are stored together with that mark. */
    reserve(adding: number): boolean {
      const upTo = Math.min(writes.last() + adding, state.settled + MAX_IN_FLIGHT);
      if (upTo <= state.sent) return false;
      state.sent = upTo;
      return true;
    },

    /** Whether `reserve` has something to mark. */
    get waiting(): boolean {
      return Math.min(writes.last(), state.settled + MAX_IN_FLIGHT) > state.sent;
    },

    /** How many writes are unsettled, as long as the node has some of them to work on; otherwise 0. */
    get draining(): number {
      const { settled } = state;
      return sentHere > settled ? writes.last() - settled : 0;
    },

    /** The id up to which outcomes are on the device, so that the ledger may forget them. */
    acknowledged(stored: GroupState): number {
      return stored.client === state.client ? Math.max(stored.settled - stored.offset, 0) : 0;
    },

    /** A patch of this line is about to move the state's position. */
    follow(line: string | undefined): void {
      const basis = line !== state.line && writes.last() > state.settled && basisOf(state);
      if (basis && (state.earlier?.[0] ?? 0) <= state.settled) state.earlier = [writes.last(), basis];
      state.line = line;
    },

    /** A socket has had its first patch. */
    restart(): void {
      sentHere = 0;
      state.lost &&= { upTo: writes.last(), ...state.lost };
    },

    /** The messages for a live socket. Nothing is sent before the client's id and the mark are stored. */
    flush(stored: GroupState): string[] {
      const messages: string[] = [];
      if (stored.client !== state.client) return messages;
      const upTo = Math.min(stored.sent, writes.last());
      for (let number = Math.max(sentHere, state.settled) + 1; number <= upTo; number++) {
        const write = writeAt(number);
        const { body: { uses = [], ops = [], block, name, basis, assumed, mutator } = {} } = write ?? {};
        const json = jsonOf(write);
        const numbers = idsIn(json).map(Number);
        // The page that made the write may not yet have read which ids earlier pages gave out.
        const used = [...uses.map(namedBlock), ...numbers.filter(wasGiven).map(blockOf)];
        if (awaitsId(number, [...used, ...numbers.map(blockOf)])) break;
        if (assumed && between(0, number - 1).some((earlier) => markOf(earlier) === assumed.after)) break;
        const { ids, lost } = state;
        const rowLost = number <= (lost?.upTo ?? 0) && ops.some((op) => namesLostRow(schema, op, lost!));
        const body = !rowLost && used.every((other) => other === block || ids?.[other]) && withRealIds(json, ids);
        // This storage, or a copy of it, may send the write under another id, so Postgres must know it again.
        const origin = name && writes.onDevice ? `"origin":${JSON.stringify(name)},` : "";
        const run = name ? `"run":${JSON.stringify(runOfName(name))},` : "";
        const earlier = !basis && number <= (state.earlier?.[0] ?? 0) ? `"basis":"${state.earlier![1]}",` : "";
        const doubt = isDoubted(number) ? `"doubt":${JSON.stringify(state.doubt![1])},` : "";
        const filler = doubt && (mutator ? '"ops":[{}],' : ops.length > 0 ? '"mutator":"?",' : "");
        const head = `{"type":"write","id":${number - stored.offset},"settled":${outbox.acknowledged(stored)},${origin}${run}${earlier}${doubt}`;
        const outdated = body && assumed && attempt(() => writes.misassumes(JSON.parse(body).assumed.ops));
        const tail = body && !outdated ? filler + body.slice(1) : standIn(body ? FORMER_DEFAULT : LACKS_ID).slice(1);
        // Postgres may know ids that this device had no room for. If it does not, the stand-in runs.
        const lacks = [...new Set(used.map(blockName))].filter((n) => namedBlock(n) !== block && !uses.includes(n));
        const asking =
          !body &&
          !rowLost &&
          `${head}"lacks":[${lacks}],"unresolved":{${filler}${withRealIds(json, ids, true)!.slice(1)},${tail}`;
        const message = ifFits(asking) || head + tail;
        // After a restore, the node must tell the ids that the app gave from those that have come into the write since.
        const doubted =
          body && !outdated && body !== json && (earlier || (basis && !basis.startsWith(`${state.line}:`)));
        messages.push(ifFits(doubted && `${head}"original":${json},${tail}`) || message);
        sentHere = number;
      }
      return messages;
    },

    /**
     * Returns false if a copy of the storage has written under the client's id. The writes that are still pending can
     * then go to a new id: the ledger lacks them, or else they were sent with their origins.
     */
    settle(ledger: Ledger): boolean {
      const { last, entries } = ledger;
      const [before, reached] = [state.settled, last + state.offset];
      const [own, doubtful] = inLedger(ledger);
      // The ledger drops entries once they are acknowledged, which a state that came from a backup does not remember.
      const dropped = Math.max(...[...entries].map(([id, { code }]) => (code === "restored" ? id : 0)));
      while (state.settled < Math.min(own, state.sent)) {
        const id = ++state.settled - state.offset;
        const entry = entries.get(id) ?? (id < dropped && restored);
        if (entry) outbox.outcomes.set(state.settled, outcomeOf(state.settled, entry));
      }
      keepIds(before);
      if (state.settled >= (state.lost?.upTo ?? Infinity)) state.lost = undefined;
      // A run whose storage had failed sent writes without marking them, and with their origins.
      for (let number = state.settled + 1; number <= doubtful; number++) {
        if (hasResult(ledger, number))
          outbox.outcomes.set(number, outcomeOf(number, entries.get(number - state.offset)!));
      }
      if (doubtful > state.settled) abandon(doubtful, outOfDate);
      return own >= reached;
    },

    /** The ids that the client has given up, and whose inserts it still relies on. */
    get former(): string[] | undefined {
      return formerIds(state);
    },

    /** Takes a welcome's word on how far the ledger has come under those ids. Returns whether the state has changed. */
    hear(last: Readonly<Record<string, number>> = {}): boolean {
      return keepRealIds(state, (client, write) => client === state.client || write <= (last[client] ?? 0));
    },

    /**
     * Postgres lacks this id's writes from `lostFrom` on, so their rows cannot be named, by a temporary id or by a real one.
     * If the node names no such write, the ledger vouches for nothing.
     */
    forgetIds(lostFrom?: number): void {
      keepRealIds(state, (client, write) => !!lostFrom && (client !== state.client || write < lostFrom));
      const inserts = state.inserts?.filter(([write]) => write >= (lostFrom ?? Infinity)) ?? [];
      if (inserts.length > 0) state.lost = { inserts: [...(state.lost?.inserts ?? []), ...inserts] };
    },

    /** For a group with no id. Passes over the writes that an earlier run settled on a full device, and could only delete. */
    skipDeleted(): void {
      const next = writes.pending().find(({ number }) => number! > state.settled);
      const deleted = next ? next.number! - 1 : writes.last();
      if (deleted > state.settled) state.offset = state.sent = state.settled = deleted;
    },

    /** Gives up the sent writes that a `client_expired` does not ask for again. A queue has room for only one doubt. */
    expire(error: Problem & Partial<NodeError>): void {
      const { sent, settled, offset } = state;
      const { resend_from = 0, in_doubt: doubt } = error;
      let from = offset + resend_from > settled ? resend_from : Infinity;
      if (doubt && (state.doubt?.[0] ?? 0) <= settled) {
        state.doubt = [Math.min(sent, writes.last()), doubt.name];
        from = doubt.from;
      }
      abandon(Math.min(sent, offset + from - 1), error);
    },

    /** Gives up the client's id. The writes that are still pending go to the next one. */
    renumber(): void {
      state.client = "";
      state.inserts = undefined;
      state.offset = state.sent = state.settled;
    },
  };
  inferMakers(state);
  return outbox;
}
