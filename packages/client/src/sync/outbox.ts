/**
 * Sends the group's stored writes and settles them by the ledger. Storage numbers writes from 1, whichever tab makes
 * them, and a write's id is its number less the state's `offset`. So any tab that sends a write gives it the same id.
 */
import type { Problem } from "../api.ts";
import { OUTCOMES_KEPT, type Failure, type GroupState } from "../storage/storage.ts";
import type { Ledger } from "./patch.ts";

const MAX_IN_FLIGHT = 256;
/** Stands in for a write whose stored form is lost. It must still use up its id, and the node rejects this. */
const LOST_WRITE = '{"ops":[{"delete":"(a write that was damaged on the device)","row":{}}]}';

/** The stored writes, as this tab last read them. */
export interface StoredWrites {
  last(): number;
  body(number: number): string | undefined;
}

export class Outbox {
  /** Not yet stored, by number. */
  failures = new Map<number, Failure>();
  /** Set once storage has failed: the last write that it has, and the last outcome. See `Session.retire`. */
  retiring: { readonly last: number; readonly settled: number } | undefined;
  readonly #state: GroupState;
  readonly #writes: StoredWrites;
  #sentHere = 0;

  /** It changes `state`, which is the session's. */
  constructor(state: GroupState, writes: StoredWrites) {
    this.#state = state;
    this.#writes = writes;
  }

  /** Marks as sent what is about to be, counting writes that are stored together with that mark. */
  reserve(adding: number): boolean {
    const state = this.#state;
    const upTo = Math.min(this.retiring?.last ?? this.#writes.last() + adding, state.settled + MAX_IN_FLIGHT);
    if (upTo <= state.sent) return false;
    state.sent = upTo;
    return true;
  }

  /** Whether `reserve` has something to mark. */
  get waiting(): boolean {
    const state = this.#state;
    return Math.min(this.retiring?.last ?? this.#writes.last(), state.settled + MAX_IN_FLIGHT) > state.sent;
  }

  /** The id up to which outcomes are on the device, so that the ledger may forget them. */
  acknowledged(stored: GroupState): number {
    return stored.client === this.#state.client ? (this.retiring ?? stored).settled - stored.offset : 0;
  }

  restart(): void {
    this.#sentHere = 0;
  }

  /** The messages for a live socket. Nothing is sent before the client's id and the mark are stored. */
  flush(stored: GroupState): string[] {
    const messages: string[] = [];
    if (stored.client !== this.#state.client) return messages;
    const upTo = Math.min(stored.sent, this.retiring?.last ?? this.#writes.last());
    for (let number = Math.max(this.#sentHere, this.#state.settled) + 1; number <= upTo; number++) {
      const body = this.#writes.body(number) ?? LOST_WRITE;
      messages.push(
        `{"type":"write","id":${number - stored.offset},"settled":${this.acknowledged(stored)},${body.slice(1)}`,
      );
      this.#sentHere = number;
    }
    return messages;
  }

  settle({ last, rejected }: Ledger): void {
    const state = this.#state;
    const reached = last + state.offset;
    for (; state.settled < Math.min(reached, state.sent); state.settled++) {
      const reason = rejected.get(state.settled + 1 - state.offset);
      if (reason) this.failures.set(state.settled + 1, { status: "rejected", ...reason });
    }
    if (reached <= state.settled) return;
    // The ledger has ids that this state never sent. They may have gone to these writes, or to others.
    this.abandon(Math.min(reached, this.#writes.last()), {
      code: "storage",
      message: "the stored state was out of date",
    });
    state.offset = state.settled - last;
  }

  /** Gives up writes that cannot be sent again without the risk of applying them twice. */
  abandon(upTo: number, reason: Problem): void {
    const state = this.#state;
    for (let number = Math.max(state.settled, upTo - OUTCOMES_KEPT) + 1; number <= upTo; number++) {
      this.failures.set(number, { status: "unknown", code: reason.code, message: reason.message });
    }
    state.settled = Math.max(state.settled, upTo);
    state.sent = Math.max(state.sent, upTo);
  }

  /** Gives up the client's id. The writes that are still pending go to the next one. */
  renumber(): void {
    const state = this.#state;
    state.client = "";
    state.offset = state.sent = state.settled;
    this.retiring = undefined;
  }
}
