/**
 * All of a mutator's statements share one connection, so `ROLLBACK TO` undoes whatever ran since its savepoint, also what
 * another part of the mutator did meanwhile. This follows Postgres's stack of savepoints, to refuse such a rollback.
 * Making the other parts wait instead would hang a mutator that awaits one of them inside the savepoint.
 */

/** Who asked for a statement, and when. */
export interface Origin {
  /** The library's transaction that it is in, if any. */
  readonly owner: object | undefined;
  /** How many statements had been asked for, with this one. */
  readonly number: number;
}

/** Its number is that of the last statement that was asked for before it existed. None of those can be meant to be inside it. */
interface Savepoint extends Origin {
  readonly name: string;
  /** How many ids the write had made by then. */
  readonly ids: number;
  /** Another's statement has run since. */
  shared: boolean;
}

export class Savepoints {
  readonly #stack: Savepoint[] = [];

  add(name: string, { owner, number }: Origin, ids: number): void {
    this.#stack.push({ name, owner, number, ids, shared: false });
  }

  /** Notes a statement that may change something. */
  ran({ owner, number }: Origin): void {
    for (const savepoint of this.#stack) {
      // A savepoint outside any library's transaction belongs to the whole mutator.
      const foreign = savepoint.owner !== undefined && savepoint.owner !== owner;
      savepoint.shared ||= foreign || number <= savepoint.number;
    }
  }

  release(name: string): void {
    const at = this.#find(name);
    if (at >= 0) this.#stack.length = at;
  }

  /** Notes a rollback. Returns how many ids remain, or nothing if it has undone another's work. */
  undo(name: string, { owner }: Origin): number | undefined {
    this.#stack.length = this.#find(name) + 1;
    const savepoint = this.#stack.at(-1);
    return savepoint && !savepoint.shared && savepoint.owner === owner ? savepoint.ids : undefined;
  }

  #find(name: string): number {
    return this.#stack.findLastIndex((savepoint) => savepoint.name === name);
  }
}
