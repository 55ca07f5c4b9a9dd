/** How the parts of a mutator relate to each other, as far as their code shows. */

/** A library's transaction inside a mutator. */
export interface Nested {
  /** The transactions whose code has begun it. */
  readonly outer: readonly Nested[];
  ended: boolean;
}

/** An operation of a mutator. */
export interface Step {
  /** Grows in the order in which they were asked for. */
  readonly number: number;
  /** The latest that its code had waited for. */
  readonly previous: Step | undefined;
}

/** What some code of a mutator has waited for. */
export interface Past {
  /** The number of the latest savepoint, or 0. */
  readonly savepoint: number;
  /** The latest operation. */
  readonly step?: Step | undefined;
  /** The transactions whose BEGIN has set it off, or the code that called it. Nothing that it awaits later changes those. */
  readonly within?: readonly Nested[] | undefined;
}

/** Whether an operation belongs to another part of the mutator than a transaction does. */
export function isBeside({ owner, within }: { owner: Nested | undefined; within: readonly Nested[] }, other: Nested) {
  if (!owner) return !within.includes(other);
  return owner !== other && !owner.outer.includes(other) && !other.outer.includes(owner);
}

/** False may be wrong: after a `Promise.all`, only the part that ended last is known. */
export function hasAwaited(step: Step | undefined, earlier: Step): boolean {
  while (step && step.number > earlier.number) step = step.previous;
  return step === earlier;
}
