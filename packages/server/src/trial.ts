/**
 * Finds out whether a row's unknown fields came with a mutator's arguments, or whether the mutator sets them. No value can tell
 * the two apart, since a client can guess it. So the mutator has one run, which is rolled back, in which it can read those fields
 * of its arguments but no copy takes them along. A field that a row still has then is the mutator's own.
 */
export class Trial {
  #state: "unasked" | "wanted" | "running" | "over" = "unasked";
  /** The operations that the trial made without an unknown field. */
  readonly #cleared = new Set<string>();
  #failed = false;

  get wanted(): boolean {
    return this.#state === "wanted";
  }

  /** Whether the operation may do without its unknown fields. Before the trial it may not, and the trial is then wanted. */
  hasCleared(operation: string): boolean {
    if (this.#state === "unasked") this.#state = "wanted";
    this.#failed ||= this.#state === "running";
    return this.#state === "over" && !this.#failed && this.#cleared.has(operation);
  }

  note(operation: string): void {
    if (this.#state === "running") this.#cleared.add(operation);
  }

  /** A trial that throws, as for a conflict, is still wanted. */
  async hold(run: () => Promise<void>): Promise<void> {
    this.#state = "running";
    await run().finally(() => (this.#state = "wanted"));
    this.#state = "over";
  }
}

/** Makes these fields not enumerable, at any depth, until something assigns to them. */
export function conceal(args: unknown, fields: ReadonlySet<string>): void {
  const left = fields.size > 0 ? [args] : [];
  for (const object of left) {
    if (!object || typeof object !== "object" || object instanceof Uint8Array) continue;
    for (const [field, value] of Object.entries(object)) {
      const set = (value: unknown) => Object.defineProperty(object, field, { value, enumerable: true, writable: true });
      if (fields.has(field)) Object.defineProperty(object, field, { get: () => value, set, enumerable: false });
      left.push(value);
    }
  }
}
