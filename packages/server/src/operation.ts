/** The promise of an operation, which knows whether the mutator would hear of its failure. */
export class Operation<T> extends Promise<T> {
  /** Shared with the promises that `then` makes of this one. */
  attention = { handled: false };

  override then<A = T, B = never>(
    fulfilled?: ((value: T) => A | PromiseLike<A>) | null,
    rejected?: ((reason: unknown) => B | PromiseLike<B>) | null,
  ): Promise<A | B> {
    if (rejected) this.attention.handled = true;
    return Object.assign(super.then(fulfilled, rejected), { attention: this.attention });
  }
}
