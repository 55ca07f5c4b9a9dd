/**
 * The parts of a mutator share a connection, so no lock keeps one from another. A transaction that has locked goes first instead.
 * What its own code asks for outside any transaction goes ahead too, since it may be awaiting that.
 */
import type { Command } from "./script.ts";
import type { Session } from "./session.ts";

/** An operation has had no effect, and must run once the first transaction has ended. */
export class Held extends Error {}

/** What an operation is about to do. */
export type Intent = Pick<Command, "kind" | "locks" | "changes">;

/** Grows with each row that the connection updates or deletes, also in a trigger or a function. */
const changedRows = `SELECT sum(pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid))::text AS count
  FROM pg_catalog.pg_class WHERE relkind = 'r' AND oid::int8 >= 16384 AND relnamespace <> 'levada'::regnamespace`;

export class Precedence {
  readonly #session: Session;
  /** Its `step` is the `Origin.after` of the code that has waited for its lock. */
  #first: { readonly transaction: object; readonly step: number } | undefined;
  #waiters: { readonly owner: object | undefined; readonly wake: () => void }[] = [];

  constructor(session: Session) {
    this.#session = session;
  }

  /** Notes that a transaction asks for a lock, and returns the step that its code has then reached. */
  lock(transaction: object, newStep: () => number): number {
    return (this.#first ??= { transaction, step: newStep() }).step;
  }

  isFirst(transaction: object): boolean {
    return this.#first?.transaction === transaction;
  }

  /** Says whether an operation may run now, must wait, or is to be run by `tryOut`. */
  judge(owner: object | undefined, after: number, intents: readonly Intent[]): "run" | "wait" | "try" {
    if (!this.#first || this.#first.transaction === owner) return "run";
    const contends = intents.some(({ locks, changes }) => locks || changes);
    if (after >= this.#first.step) return owner && contends ? "wait" : "run";
    const kinds = new Set(intents.map(({ kind }) => kind));
    // A savepoint would give its code a later step than the lock's.
    if (contends || kinds.has("savepoint") || this.#waiters.some((waiter) => waiter.owner === owner)) return "wait";
    if (!kinds.has("other")) return "run";
    return kinds.size === 1 ? "try" : "wait";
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

  /** Calls `resume` once, with whether the first transaction has ended in time. */
  wait(owner: object | undefined, patienceMs: number, resume: (came: boolean) => void): void {
    const waiter = { owner, wake: () => (clearTimeout(timer), resume(true)) };
    const timer = setTimeout(() => {
      this.#waiters = this.#waiters.filter((other) => other !== waiter);
      resume(false);
    }, patienceMs);
    this.#waiters.push(waiter);
  }

  end(transaction: object | undefined): void {
    if (this.#first?.transaction !== transaction) return;
    this.#first = undefined;
    for (const { wake } of this.#waiters.splice(0)) wake();
  }
}
