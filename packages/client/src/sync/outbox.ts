/**
 * Sends the group's stored writes and settles them by the ledger. Storage numbers writes from 1, whichever tab makes
 * them, and a write's id is its number less the state's `offset`. So any tab that sends a write gives it the same id.
 */
import { attempt } from "../attempt.ts";
import type { Problem } from "../api.ts";
import type { WriteBody } from "../write/guess.ts";
import { blockOf, idsIn, needsOf, wasGiven, withRealIds, type RealIds } from "../write/ids.ts";
import { readIds, withReadIds } from "../write/labels.ts";
import type { Files } from "../write/files.ts";
import { tableOf, type Op } from "../write/op.ts";
import { lacksTypes, typesIn, withTypes } from "../write/types.ts";
import { sqlTable } from "../query/names.ts";
import type { Schema } from "../query/schema.ts";
import type { Listed } from "../view/kept.ts";
import type { PendingWrite } from "../view/screen.ts";
import type { Kept } from "../storage/kept.ts";
import { END } from "../storage/log.ts";
import { basisOf, OUTCOMES_KEPT, type GroupState, type Settlement } from "../storage/storage.ts";
import type { Tried } from "./messages.ts";
import { blocksIn, messageOf, plainMessage, type Head } from "./envelope.ts";
import type { Ledger } from "./patch.ts";
import { addRealIds, hasAny, pruneRealIds } from "./realids.ts";
import { DAMAGED, LACKS_FILE, idsMadeBy, isStandIn, originIn, outcomeOf, restored, standIn } from "./results.ts";
import { authorOf, launchOf } from "./launches.ts";
import { fromText } from "../replica/bytes.ts";
import { MAX_WRITE_BYTES, MAX_GATHERED_LENGTH, MAX_IN_FLIGHT } from "./limits.ts";

const outOfDate: Problem = { code: "storage", message: "the stored state was out of date" };

const idLost: Problem = {
  code: "storage",
  message: "storage failed while this write was pending; it may have been sent, or may be after a reload",
};

/** A node answers for so many. */
const MAX_HELD_RUNS = 256;

const NEEDS_HELD = "it uses the id of a row that a held write was to insert";
const FORMER_DEFAULT = "it repeats a default that has changed";
const MAYBE_SAVED = "it was sent before, and Postgres can no longer tell whether it was saved";

/** The stored writes, as this tab last read them. */
export interface StoredWrites {
  last(): number;
  /** The number of the last write that was stored when this tab started. */
  readonly inherited: number;
  /** False if they are only in memory. */
  readonly onDevice: boolean;
  /** In order. It begins with those whose outcomes are not yet stored. */
  pending(): readonly PendingWrite[];
  /** The held and the rejected writes. */
  kept(): readonly Pick<Listed, "held" | "body" | "origin">[];
  /** The number of the first held write that a full device could not put on its list, or Infinity. */
  firstUnkept(): number;
  /** Whether a full device has settled a write by deleting it. */
  isGone(number: number): boolean;
  /** Whether, by the stored rows and layout, any of a write's assumed defaults is out of date. */
  misassumes(ops: readonly Op[]): boolean;
  readonly files: Pick<Files, "failureOf" | "awaitedBy">;
}

export type Outbox = ReturnType<typeof newOutbox>;

/** It changes `state`, which is the session's. */
export function newOutbox(state: GroupState, writes: StoredWrites, schema: Schema) {
  let sentHere = 0;
  /** The last id with an entry in the ledger, and the last that this socket has acknowledged. */
  let [listed, told] = [0, 0];
  /** The length of the entries that the ledger last had. */
  let ledgerLength = 0;
  /** `state.ids` as `forgetOldIds` left it. */
  let pruned = state.ids;
  /** A held write is still pending until its outcome is stored, and only then on the list. */
  const justHeld = new WeakSet<PendingWrite>();

  /** What a former id's ledger said of writes that are sent again, and that Postgres will only call `restored`. */
  const foreknown = new Map<number, Settlement>();

  /** The ledger must go on listing a held write until the device does. */
  const forgettable = (stored: GroupState): number =>
    Math.max(Math.min(outbox.acknowledged(stored), writes.firstUnkept() - 1 - stored.offset), 0);

  /** Takes the layout of the stored rows. The first patch may replace that, and writes are sent only afterwards. */
  function noteFormerTypes(layout: string | undefined): void {
    const ops = writes.pending().flatMap(({ body }) => (lacksTypes(body.ops) ? body.ops! : []));
    if (ops.length === 0) delete state.formerTypes;
    else state.formerTypes ??= layout ? typesIn(layout, new Set(ops.map((op) => sqlTable(schema, tableOf(op))))) : {};
  }

  /** A write that has no room for its types goes without them. */
  function jsonOf({ json, body }: PendingWrite): string {
    const typed = state.formerTypes && lacksTypes(body.ops) && withTypes(json!, state.formerTypes);
    return typed && fromText(typed).length + 4 * idsIn(typed).length <= MAX_WRITE_BYTES ? typed : json!;
  }

  /** Gives nothing for a write that is damaged. */
  function writeAt(number: number): PendingWrite | undefined {
    const write = writes.pending().find((write) => write.number === number);
    return write?.json ? write : undefined;
  }

  /** The stored writes after one number and up to another. It does not look at the rest of a long queue. */
  function between(after: number, upTo: number): PendingWrite[] {
    const all = writes.pending();
    const end = all.findIndex(({ number }) => number! > upTo);
    return all.slice(0, end < 0 ? all.length : end).filter(({ number }) => number! > after);
  }

  /** This storage, or a copy of it, may send a write under another id, so Postgres must know it again. */
  const originOf = ({ name, again }: WriteBody) => again?.origin ?? (writes.onDevice ? name : undefined);

  const isTraced = ({ body }: PendingWrite) => !!(body.traced && originOf(body));

  /** A barrier changes nothing, so it is never held. */
  function basisFor(number: number, body: WriteBody): string | undefined {
    if (body.barrier) return undefined;
    const first = state.bases?.find(([last]) => number <= last)?.[1];
    return body.basis ?? (first || undefined);
  }

  /** Whether a write uses a temporary id of an earlier one that is not yet settled. */
  function awaitsId(number: number, blocks: readonly number[]): boolean {
    return blocks.length > 0 && between(state.settled, number - 1).some(({ body }) => blocks.includes(body.block!));
  }

  /** Whether a block's ids wait for a retry: its write is held, or has been retried behind this one. */
  function awaitsRetry(number: number, block: number): boolean {
    return (
      !state.ids?.[block] &&
      (writes.kept().some(({ held, body }) => held && body.block === block) ||
        writes.pending().some((one) => one.body.block === block && (justHeld.has(one) || one.number! > number)))
    );
  }

  /** Gives nothing while the write must wait for an earlier one, or for an upload. */
  function messageFor(number: number, stored: GroupState): string | undefined {
    const write = writeAt(number);
    const body = write?.body ?? {};
    const head: Head = {
      id: number - stored.offset,
      settled: forgettable(stored),
      run: launchOf(body.name),
      origin: originOf(body),
      retry: body.again?.origin ? true : undefined,
      basis: write && basisFor(number, body),
    };
    if (!write) return plainMessage(head, standIn(DAMAGED));
    if (state.unsure?.includes(number)) return plainMessage(head, { hold: MAYBE_SAVED });
    if (body.refused || writes.files.failureOf(body)) return plainMessage(head, standIn(LACKS_FILE));
    if (writes.files.awaitedBy(body)[0]) return undefined;
    if (awaitsId(number, readIds(body.guessed).map(blockOf))) return undefined;
    const json = withReadIds(jsonOf(write), body.guessed, state.ids);
    const blocks = blocksIn(json, body, state);
    if (awaitsId(number, blocks.possible)) return undefined;
    if (blocks.used.some((block) => awaitsRetry(number, block))) return plainMessage(head, { hold: NEEDS_HELD });
    const { assumed } = body;
    if (assumed && between(0, number - 1).length > 0) return undefined;
    if (assumed && attempt(() => writes.misassumes(JSON.parse(withRealIds(json, state.ids)!).assumed.ops)))
      return plainMessage(head, { hold: FORMER_DEFAULT });
    return messageOf(head, json, blocks, state);
  }

  /** The ledger says only that a stand-in was rejected, and after many rejections not even which. The file says why. */
  function outcomeAt(number: number, entry: Problem): Settlement {
    const body = writeAt(number)?.body;
    const isMute = entry.code === "bad_write" && !entry.message && body;
    const reason = isMute && attempt((): string => JSON.parse(messageFor(number, state)!).ops[0].delete);
    const outcome = outcomeOf(reason && isStandIn(reason) ? { ...entry, message: reason } : entry, body);
    const forFile = outcome.status === "rejected" && (outcome.code === "upload" || !entry.message);
    return { ...outcome, ...(forFile && body && writes.files.failureOf(body)) };
  }

  /** Notes a write's outcome, and puts the write on the list if it needs a person. */
  function conclude(number: number, outcome: Settlement): void {
    outbox.outcomes.set(number, outcome);
    const write = writeAt(number);
    if (outcome.status === "saved" || outcome.code === "skipped" || !write || write.body.barrier) return;
    const { body } = write;
    // A retry stays on the list until it is known to be saved or rejected. A tab in memory leaves the device's to the device.
    const undecided = outcome.status === "unknown" && outcome.code !== "held";
    if (undecided && (!body.again || (outcome.code === "storage" && !writes.onDevice))) return;
    if (outcome.status === "unknown") justHeld.add(write);
    outbox.kept.push({
      number,
      json: jsonOf(write),
      failure: undecided ? { status: "unknown", code: "held", message: MAYBE_SAVED } : outcome,
      basis: basisFor(number, body),
      origin: originOf(body),
      unsure: undecided || body.again?.unsure || state.unsure?.includes(number) || undefined,
    });
  }

  /** Remembers what became of the ids of the writes after a number, which have just been settled. */
  function keepIds(after: number): void {
    const fresh: [number, RealIds | null, number][] = [];
    for (const { number, body } of between(after, state.settled)) {
      const { block } = body;
      // A leader whose device was full has stored the ids, and the ledger may have forgotten them since.
      if (!block || state.ids?.[block]) continue;
      const ids = idsMadeBy(outbox.outcomes.get(number!));
      // A guess may have given out ids for rows that the backend did not make.
      fresh.push([block, hasAny(ids) || !wasGiven(block) ? ids : null, number! - state.offset]);
    }
    if (fresh.length > 0) addRealIds(state, fresh);
  }

  /** Looks at the whole queue, so it runs once for each commit. A queue that uses temporary ids needs a patch for each id. */
  function forgetOldIds(): void {
    if (state.ids === pruned) return;
    const leaving = new Set(outbox.kept.map(({ number }) => number));
    const unsaved = writes.pending().filter(({ number }) => number! > state.settled || leaving.has(number!));
    const wanted = [...unsaved, ...writes.kept()].flatMap((write) => [
      ...needsOf(write),
      ...readIds(write.body.guessed).map(blockOf),
    ]);
    pruneRealIds(state, new Set(wanted));
    pruned = state.ids;
  }

  /** Gives up writes that cannot be sent again without the risk of applying them twice. */
  function abandon(upTo: number, reason: Problem): void {
    const before = state.settled;
    upTo = Math.min(upTo, writes.last()); // the mark of what was sent may count writes that storage refused
    for (let number = Math.max(state.settled, upTo - OUTCOMES_KEPT) + 1; number <= upTo; number++)
      if (!outbox.outcomes.has(number)) conclude(number, { status: "unknown", ...reason });
    state.settled = Math.max(state.settled, upTo);
    state.sent = Math.max(state.sent, upTo);
    keepIds(before);
  }

  /** A retry's result names an origin that a copy of the storage may have retried too, so only a first try is known by it. */
  function hasResult({ entries }: Ledger, number: number): boolean {
    const [entry, name] = [entries.get(number - state.offset), writeAt(number)?.body.name];
    return !!entry && !!name && name === originIn(entry);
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

  /**
   * A copy of the storage has acknowledged entries that this one never saw. If one said `held`, this may be the last copy of
   * that write. So the writes go to a new id, under which Postgres tells by their origins. Returns whether they can.
   */
  function asksAgain({ entries }: Ledger, dropped: number, upTo: number): boolean {
    const unsettled = between(state.settled, upTo).filter(({ number }) => !writes.isGone(number!));
    if (!unsettled[0] || unsettled[0].number! - state.offset > dropped || !unsettled.every(isTraced)) return false;
    for (const { number, body } of unsettled) {
      const [id, entry] = [number! - state.offset, entries.get(number! - state.offset)];
      if (id > dropped) foreknown.set(number!, entry ? outcomeOf(entry, body) : { status: "saved" });
    }
    return true;
  }

  const outbox = {
    /** Not yet stored, by number. */
    outcomes: new Map<number, Settlement>(),
    /** Those of them that go on the list. */
    kept: [] as Kept[],
    forgetOldIds,
    noteFormerTypes,

    /** The launches about which a hello asks. */
    heldRuns(): string[] | undefined {
      const runs = new Set(writes.kept().flatMap(({ held, origin }) => (held && launchOf(origin)) || []));
      return runs.size > 0 ? [...runs].slice(0, MAX_HELD_RUNS) : undefined;
    },

    /** Takes the welcome's answer, if it has one. Returns whether the state has changed. */
    hearOfTries(tried: Tried | undefined): boolean {
      const before = JSON.stringify(state.tried);
      if (tried) state.tried = tried;
      else if (!outbox.heldRuns()) delete state.tried;
      return JSON.stringify(state.tried) !== before;
    },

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

    /** How many writes are unsettled, as long as the node has some of them to work on, and room for their outcomes; otherwise 0. */
    get draining(): number {
      const { settled } = state;
      return sentHere > settled && ledgerLength < MAX_GATHERED_LENGTH ? writes.last() - settled : 0;
    },

    /** The id up to which outcomes are on the device, so that the ledger may forget them. */
    acknowledged(stored: GroupState): number {
      return stored.client === state.client ? Math.max(stored.settled - stored.offset, 0) : 0;
    },

    /**
     * A socket has had its first patch. If that is the device's first, it is the basis of the writes that have none. But one
     * from before this tab started may have come from a backup, and have been saved in an earlier generation.
     */
    restart(): void {
      sentHere = listed = told = 0;
      state.bases ??= [
        [writes.inherited, ""],
        [END, basisOf(state) ?? ""],
      ];
    },

    /** Takes the ledger that the first patch will have. Returns whether writes can go on from it: it has none but the group's own. */
    foresee(ledger: Ledger): boolean {
      const reached = ledger.last + state.offset;
      if (!state.bases || reached < state.settled || reached > state.sent || inLedger(ledger)[0] < reached)
        return false;
      sentHere = reached;
      return true;
    },

    /**
     * The messages for the socket. Nothing is sent before the client's id, the mark and the bases are stored. If it is `early`,
     * the first patch has yet to tell whether a default has changed.
     */
    flush(stored: GroupState, early: boolean): string[] {
      const messages: string[] = [];
      if (stored.client !== state.client || !stored.bases) return messages;
      const upTo = Math.min(stored.sent, writes.last());
      for (let number = Math.max(sentHere, state.settled) + 1; number <= upTo; number++) {
        const message = !(early && writeAt(number)?.body.assumed) && messageFor(number, stored);
        if (!message) break;
        messages.push(message);
        sentHere = number;
      }
      // The writes that have been sent may be waiting for room in the ledger.
      const settled = messages[0] || (told < listed && sentHere > state.settled) ? forgettable(stored) : told;
      if (settled > told && !messages[0]) messages.push(JSON.stringify({ type: "got", settled }));
      told = settled;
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
      const take = (number: number, entry: Problem) => {
        const known = entry.code === "restored" && foreknown.get(number);
        conclude(number, known && known.status !== "unknown" ? known : outcomeAt(number, entry));
      };
      // The ledger drops entries once they are acknowledged, and then begins with the last one's id and no message.
      const first = Math.min(...[...entries.keys()].filter(Boolean));
      const dropped = entries.get(first)?.code === "restored" && !entries.get(first)!.message ? first : 0;
      if (own === doubtful && asksAgain(ledger, dropped, own)) return false;
      while (state.settled < Math.min(own, state.sent)) {
        const id = ++state.settled - state.offset;
        const entry = entries.get(id) ?? (id < dropped && restored);
        if (!entry) continue;
        take(state.settled, entry);
        listed = id;
      }
      ledgerLength = [...entries.values()].reduce((sum, { message }) => sum + (message?.length ?? 0), 0);
      keepIds(before);
      // A run whose storage had failed sent writes without marking them, and with their origins.
      for (let number = state.settled + 1; number <= doubtful; number++) {
        const entry = entries.get(number - state.offset);
        if (hasResult(ledger, number) || (number <= own && entry?.code === "held")) take(number, entry!);
      }
      if (doubtful > state.settled) abandon(doubtful, outOfDate);
      if (state.unsure?.every((number) => number <= state.settled)) state.unsure = undefined;
      return own >= reached;
    },

    /**
     * Gives up the writes that were sent under an id which storage has lost, and returns whether there were any. It also passes
     * over those that an earlier run settled on a full device, and could only delete.
     */
    startWithoutId(): boolean {
      const lost = state.sent > state.settled;
      if (lost) abandon(state.sent, idLost);
      const next = writes.pending().find(({ number }) => number! > state.settled);
      const deleted = next ? next.number! - 1 : writes.last();
      if (deleted > state.settled) state.offset = state.sent = state.settled = deleted;
      return lost;
    },

    /**
     * The ledger has forgotten the client's id. Postgres still knows each write that always had its origin, and holds the rest.
     * A new installation knows no origin, and only a basis shows that a write is from before it.
     */
    expire(): void {
      const unsure = between(state.settled, state.sent).filter(
        (write) => !write.body.barrier && !(isTraced(write) && basisFor(write.number!, write.body)),
      );
      if (unsure[0]) state.unsure = [...new Set([...(state.unsure ?? []), ...unsure.map(({ number }) => number!)])];
    },

    /** Gives up the client's id. The writes that are still pending go to the next one. */
    renumber(): void {
      state.client = "";
      state.offset = state.sent = state.settled;
    },
  };
  return outbox;
}
