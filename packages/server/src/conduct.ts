/**
 * Finds the mutators that may share a transaction. A run is plain if it makes a few operations with `tx`, runs no SQL of its own,
 * and waits for nothing else. It then has no way to notice other writes in its transaction, and does not hold them up.
 */

const mostOperations = 16;

/** A mutator counts as plain once so many runs were, until one is not. */
const runsToTrust = 16;

/** A table, by its name in SQL, and how it was written. */
export type Written = { readonly table: string; readonly deletes: boolean };

/** What one run of a mutator has done. */
export class Conduct {
  readonly written: Written[] = [];
  /** Is called once a run that shares its transaction proves not to be plain. Other runs have none. */
  readonly abandon: (() => void) | undefined;
  /** The promises that it has made, and that have not settled. */
  readonly pending = new Set<object>();
  #watched = false;
  #operations = 0;
  #strayed = false;

  constructor(abandon?: () => void) {
    this.abandon = abandon;
  }

  /** Without Node's hooks nothing is noted, and so nothing known. */
  get plain(): boolean {
    return !this.#strayed && this.#watched;
  }

  get abandoned(): boolean {
    return this.#strayed && this.abandon !== undefined;
  }

  stray(): void {
    this.#strayed = true;
    this.abandon?.();
  }

  noteOperation(): void {
    if (++this.#operations > mostOperations) this.stray();
  }

  /** Takes what Node's hook is told of. Writing to the console makes a tick. */
  noteResource(type: string, resource: object): void {
    this.#watched = true;
    if (type === "PROMISE") this.pending.add(resource);
    else if (type !== "TickObject") this.stray();
  }

  /** Whether the mutator, which has returned, may have left work running. Unlike `Helpers`, this needs no stack traces. */
  hasLeftWork(): boolean {
    const left = this.pending.size > 0;
    if (left) this.stray();
    return left;
  }
}

/** What one handler has seen of its mutators, by their names. */
export class Reputations {
  /** How many runs in a row were plain. */
  readonly #runs = new Map<string, number>();

  isPlain(mutator: string): boolean {
    return (this.#runs.get(mutator) ?? 0) >= runsToTrust;
  }

  hasStrayed(mutator: string): boolean {
    return this.#runs.get(mutator) === -Infinity;
  }

  note(mutator: string, plain: boolean): void {
    this.#runs.set(mutator, plain ? (this.#runs.get(mutator) ?? 0) + 1 : -Infinity);
  }
}
