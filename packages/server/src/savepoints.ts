/**
 * All of a mutator's statements share one connection, so `ROLLBACK TO` undoes whatever ran since its savepoint, also what
 * another part of the mutator did meanwhile. This follows Postgres's stack of savepoints, to refuse such a rollback.
 * A library's transaction is a savepoint too.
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
  /** Counts the mutator's savepoints from 1. That of a library's transaction has 0: `owner` alone tells what is inside it. */
  readonly number: number;
  /** How many ids the write had made by then. */
  readonly ids: number;
  /** Another's statement has run since. */
  shared: boolean;
  /** The app has released it, though Postgres may still have it. */
  released?: boolean;
}

type Send = (statement: string) => Promise<unknown>;

export class Savepoints {
  readonly #stack: Savepoint[] = [];
  #made = 0;
  #transactions = 0;
  /** For each library's transaction that has yet to end, how many savepoints had been made when it began. */
  readonly #open = new Map<object, number>();
  /** The least such count among the transactions that have rolled back, and whose work is still there. */
  #abandoned = Infinity;

  /** A transaction has rolled back, and no rollback to a savepoint from before its beginning has undone its work. */
  get keepsAbandonedWork(): boolean {
    return this.#abandoned < Infinity;
  }

  /** Some library's transaction has yet to end. */
  get inTransaction(): boolean {
    return this.#open.size > 0;
  }

  /** Begins a library's transaction, and returns what stands for it. */
  async begin(ids: number, send: Send): Promise<object> {
    const [owner, name] = [{}, `levada_transaction_${++this.#transactions}`];
    await send(`SAVEPOINT ${name}`);
    this.#stack.push({ name, owner, number: 0, ids, shared: false });
    this.#open.set(owner, this.#made);
    return owner;
  }

  /** RELEASE also ends every later savepoint, so a transaction's stays until none of those is in use. */
  async commit(transaction: object, send: Send): Promise<void> {
    const inUse = ({ owner }: Savepoint) => !owner || (owner !== transaction && this.#open.has(owner));
    const last = this.#stack.findLastIndex(inUse);
    const first = this.#stack.find(({ number }, at) => at > last && number === 0);
    if (first) {
      await send(`RELEASE ${first.name}`);
      this.release(first.name);
    }
    this.#open.delete(transaction);
  }

  /** Notes a ROLLBACK, and returns the savepoint that undoes just that transaction. If there is none, it is abandoned. */
  rollBack(transaction: object | undefined): Pick<Savepoint, "name" | "ids"> | undefined {
    const own = this.#stack.find(({ owner, number }) => owner === transaction && number === 0);
    const undoable = own && !own.shared;
    if (undoable) this.release(own.name);
    else this.#abandoned = Math.min(this.#abandoned, this.#open.get(transaction!) ?? 0);
    this.#open.delete(transaction!);
    return undoable ? own : undefined;
  }

  /** Returns the new savepoint's number. Making it counts as a change, since what follows it has a later number than all. */
  add(name: string, origin: Origin, ids: number): number {
    this.ran(origin);
    this.#stack.push({ name, owner: origin.owner, number: ++this.#made, ids, shared: false });
    return this.#made;
  }

  /** Returns a number for `Origin.after` that is later than all so far, and belongs to no savepoint. */
  readonly step = (): number => ++this.#made;

  /** A RELEASE would end the later savepoints of other parts too. It is then left out, which changes no row. */
  mayRelease(name: string, { owner, after }: Origin): boolean {
    const isOwn = (savepoint: Savepoint) => savepoint.owner === owner && savepoint.number <= after;
    const at = this.#stack.findLastIndex((one) => one.name === name && !one.released && isOwn(one));
    if (at < 0) return true;
    this.#stack[at]!.released = true;
    return this.#stack
      .slice(at)
      .every((later) => later.released || isOwn(later) || (later.owner && !this.#open.has(later.owner)));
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

  /** Notes a rollback to a savepoint. Returns how many ids remain, or nothing if it has undone another's work. */
  undo(name: string, { owner, after }: Origin): number | undefined {
    this.#stack.length = this.#find(name) + 1;
    const savepoint = this.#stack.at(-1);
    if (!savepoint || savepoint.shared || savepoint.released || savepoint.owner !== owner) return undefined;
    // A transaction that began inside the savepoint would go on without its first part. In a library's, `ran` sees to that.
    if (!owner && [...this.#open.values()].some((made) => made >= savepoint.number)) return undefined;
    if (savepoint.number <= this.#abandoned) this.#abandoned = Infinity;
    const meantEarlier = after < savepoint.number && this.#stack.slice(0, -1).some((other) => other.name === name);
    return meantEarlier ? undefined : savepoint.ids;
  }

  #find(name: string): number {
    return this.#stack.findLastIndex((savepoint) => savepoint.name === name);
  }
}
