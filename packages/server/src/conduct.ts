/**
 * Finds the mutators that may share a transaction. A run is plain if it makes a few operations with `tx`, runs no SQL of its own,
 * and waits for nothing else. It then has no way to notice other writes in its transaction or to leave them a setting, and does not
 * hold them up. Work that it leaves running cannot reach them, since its `tx` is closed before the next one begins.
 */

const mostOperations = 16;

/** A mutator counts as plain once so many runs were, until one is not. */
const runsToTrust = 16;

/** A table, by its name in SQL, and how it was written. */
export type Written = { readonly table: string; readonly deletes: boolean };

/** What one run of a mutator has done. */
export class Conduct {
  readonly written: Written[] = [];
  plain = true;
  /** It has begun an operation after its time in a shared transaction was up. */
  late = false;
  readonly #abandon: (() => void) | undefined;
  readonly #deadline: number;
  #operations = 0;

  /** A run that shares its transaction is abandoned once it proves not to be plain, or is late. */
  constructor(abandon?: () => void, deadline = Infinity) {
    this.#deadline = deadline;
    this.#abandon = abandon;
  }

  get abandoned(): boolean {
    return this.late || (!this.plain && this.#abandon !== undefined);
  }

  stray(): void {
    this.plain = false;
    this.#abandon?.();
  }

  noteOperation(): void {
    this.late ||= Date.now() > this.#deadline;
    if (++this.#operations > mostOperations) this.stray();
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
