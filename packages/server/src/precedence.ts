/**
 * The parts of a mutator share a connection, so no lock keeps one from another. A transaction that has locked goes first instead.
 * What its own code asks for outside any transaction goes ahead too, since it may be awaiting that.
 */
import { isBeside, type Nested } from "./past.ts";
import type { Origin } from "./savepoints.ts";
import type { Command } from "./script.ts";
import type { Session } from "./session.ts";

/** An operation has had no effect, and must run once a transaction that goes first has ended. */
export class Held extends Error {}

/** What an operation is about to do. */
export type Intent = Pick<Command, "kind" | "locks" | "changes">;

/** Grows with each row that the connection updates or deletes, also in a trigger or a function. */
const changedRows = `SELECT sum(pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid))::text AS count
  FROM pg_catalog.pg_class WHERE relkind = 'r' AND oid::int8 >= 16384 AND relnamespace <> 'levada'::regnamespace`;

export class Precedence {
  readonly #session: Session;
  /** Each transaction is taken to lock with its first statement, since an earlier run has had an overlap. */
  readonly #inTurns: boolean;
  /** The transactions that go first, with whether their own SQL has asked for a lock. None is beside another. */
  readonly #holders = new Map<Nested, boolean>();
  #waiters: { readonly owner: object | undefined; readonly wake: () => void }[] = [];

  constructor(session: Session, inTurns: boolean) {
    this.#session = session;
    this.#inTurns = inTurns;
  }

  /** Notes a statement that a transaction is about to run. */
  note(transaction: Nested, { kind, locks }: Intent): void {
    if (locks || (this.#inTurns && kind === "other" && !this.#holders.has(transaction)))
      this.#holders.set(transaction, Boolean(locks));
  }

  /** Says whether an operation may run now, must wait, or is to be run by `tryOut`. */
  judge(origin: Origin, intents: readonly Intent[]): "run" | "wait" | "try" {
    const [{ owner }, holders] = [origin, [...this.#holders]];
    const contends = intents.some(({ locks, changes }) => locks || changes);
    if (owner && contends && holders.some(([holder, asked]) => asked && holder !== owner)) return "wait";
    if (!holders.some(([holder]) => isBeside(origin, holder))) return "run";
    const kinds = new Set(intents.map(({ kind }) => kind));
    // A savepoint would have the holder's work inside it.
    if (contends || kinds.has("savepoint") || this.#waiters.some((waiter) => waiter.owner === owner)) return "wait";
    if (!kinds.has("other")) return "run";
    return kinds.size === 1 && !(owner && this.#inTurns) ? "try" : "wait";
  }

  /** Undoes the work, and throws `Held`, if it has updated or deleted a row. */
  async tryOut<T>(work: () => Promise<T>): Promise<T> {
    const count = async (text: string) => [await this.#session.query(text)].flat().at(-1)!.rows[0]!.count;
    const before = await count(`SAVEPOINT levada_out_of_turn; ${changedRows}`);
    const result = await work();
    const changed = before !== (await count(changedRows));
    await this.#session.query(`${changed ? "ROLLBACK TO levada_out_of_turn;" : ""} RELEASE levada_out_of_turn`);
    if (changed) throw new Held();
    return result;
  }

  /** Calls `resume` once, with whether a holder has ended in time. */
  wait(owner: object | undefined, patienceMs: number, resume: (came: boolean) => void): void {
    const waiter = { owner, wake: () => (clearTimeout(timer), resume(true)) };
    const timer = setTimeout(() => {
      this.#waiters = this.#waiters.filter((other) => other !== waiter);
      resume(false);
    }, patienceMs);
    this.#waiters.push(waiter);
  }

  end(transaction: Nested): void {
    if (!this.#holders.delete(transaction)) return;
    for (const { wake } of this.#waiters.splice(0)) wake();
  }
}
