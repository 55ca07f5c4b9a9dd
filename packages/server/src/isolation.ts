/** The level of a mutator's transaction. The app chooses it, since no level is right for every mutator, and nothing changes it. */

/** From the weakest to the strongest. */
export const isolationLevels = ["read committed", "repeatable read", "serializable"] as const;
export type Isolation = (typeof isolationLevels)[number];

export interface IsolationOptions {
  /**
   * The level of each mutator's transaction. Choose `read committed`, unless your own SQL or ORM reads a row and
   * writes it back without a lock: that needs `repeatable read`.
   */
  readonly isolation: Isolation;
  /** The mutators that need another level, by their names. */
  readonly isolationFor?: Readonly<Record<string, Isolation>>;
}

const howToChoose = `Choose one of these, and give single mutators another in isolationFor:
  isolation: "read committed"   suits most apps. Locks work as usual, and tx.read followed by tx.update loses nothing.
  isolation: "repeatable read"  if your own SQL or ORM reads a row and writes it back without a lock. It allows no locks.
  isolation: "serializable"     if a decision rests on rows that the mutator neither locks nor writes.`;

/** Throws unless every mutator has a level. */
export function expectIsolation({ isolation, isolationFor = {}, mutators }: IsolationOptions & { mutators: object }) {
  if (!isolationLevels.includes(isolation))
    throw new TypeError(`mutators need the option isolation, the level of their transactions. ${howToChoose}`);
  for (const [name, level] of Object.entries(isolationFor)) {
    if (!Object.hasOwn(mutators, name)) throw new TypeError(`isolationFor names ${name}, which is no mutator`);
    if (!isolationLevels.includes(level))
      throw new TypeError(`isolationFor.${name} must be one of: ${isolationLevels.join(", ")}`);
  }
}

export const isolationOf = ({ isolation, isolationFor = {} }: IsolationOptions, mutator: string): Isolation =>
  Object.hasOwn(isolationFor, mutator) ? isolationFor[mutator]! : isolation;
