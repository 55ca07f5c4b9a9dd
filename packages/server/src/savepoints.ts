/**
 * All of a mutator's statements share one connection, so `ROLLBACK TO` undoes whatever ran since its savepoint, also what
 * another part of the mutator did meanwhile. This follows Postgres's stack of savepoints, to refuse such a rollback.
 * Making the other parts wait instead would hang a mutator that awaits one of them inside the savepoint.
 */

/** Who asked for a statement. */
export interface Origin {
  /** The library's transaction that it is in, if any. */
  owner: object | undefined;
  /** The number of the latest savepoint that its code had waited for, or 0. It cannot be meant to be inside a later one. */
  after: number;
}

interface Savepoint {
  readonly name: string;
  readonly owner: object | undefined;
  /** Counts the mutator's savepoints from 1. */
  readonly number: number;
  /** How many ids the write had made by then. */
  readonly ids: number;
  /** Another's statement has run since. */
  shared: boolean;
}

export class Savepoints {
  readonly #stack: Savepoint[] = [];
  #made = 0;
  /** For each library's transaction, how many savepoints had been made when it began. */
  readonly #began = new WeakMap<object, number>();
  /** The least such count among the transactions that have rolled back, and whose work is still there. */
  #abandoned = Infinity;

  /** A transaction has rolled back, and no rollback to a savepoint from before its beginning has undone its work. */
  get keepsAbandonedWork(): boolean {
    return this.#abandoned < Infinity;
  }

  begin(transaction: object): void {
    if (!this.#began.has(transaction)) this.#began.set(transaction, this.#made);
  }

  /** Notes the ROLLBACK of a transaction, which undoes nothing by itself. */
  abandon(transaction: object | undefined): void {
    this.#abandoned = Math.min(this.#abandoned, (transaction && this.#began.get(transaction)) ?? 0);
  }

  /** Returns the new savepoint's number. Making it counts as a change, since what follows it has a later number than all. */
  add(name: string, origin: Origin, ids: number): number {
    this.ran(origin);
    this.#stack.push({ name, owner: origin.owner, number: ++this.#made, ids, shared: false });
    return this.#made;
  }

  /** Notes a statement that may change something. */
  ran({ owner, after }: Origin): void {
    for (const savepoint of this.#stack) {
      // A savepoint outside any library's transaction may have such transactions inside it.
      const foreign = savepoint.owner !== undefined && savepoint.owner !== owner;
      savepoint.shared ||= foreign || after < savepoint.number;
    }
  }

  release(name: string): void {
    const at = this.#find(name);
    if (at >= 0) this.#stack.length = at;
  }

  /**
   * Notes a rollback. Returns how many ids remain, or nothing if it has undone another's work. `open` are the libraries'
   * transactions that have yet to end.
   */
  undo(name: string, { owner, after }: Origin, open: ReadonlySet<object>): number | undefined {
    this.#stack.length = this.#find(name) + 1;
    const savepoint = this.#stack.at(-1);
    if (!savepoint || savepoint.shared || savepoint.owner !== owner) return undefined;
    // A transaction that began inside the savepoint would go on without its first part. In a library's, `ran` sees to that.
    if (!owner && [...open].some((transaction) => this.#began.get(transaction)! >= savepoint.number)) return undefined;
    if (savepoint.number <= this.#abandoned) this.#abandoned = Infinity;
    const meantEarlier = after < savepoint.number && this.#stack.slice(0, -1).some((other) => other.name === name);
    return meantEarlier ? undefined : savepoint.ids;
  }

  #find(name: string): number {
    return this.#stack.findLastIndex((savepoint) => savepoint.name === name);
  }
}
