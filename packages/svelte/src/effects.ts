/** Effects for a package that is plain JavaScript, and so has no runes. */
import { untrack } from "svelte";
// @ts-expect-error -- the runtime that compiled components import has no types
import * as runtime from "svelte/internal/client";
import { run } from "svelte/legacy";

/**
 * Passes each value of `read` to `use`, for as long as the calling effect lasts. This effect is that one's child, so it
 * catches up after a transition. That of `toStore` is a root, and would stop for good.
 */
export function follow<T>(read: () => T, use: (value: T) => void): void {
  run(() => {
    const value = read();
    untrack(() => use(value));
  });
}

/**
 * Whether the caller is a cleanup, which sees the former values of state. Only there does Svelte refuse a new effect.
 * A derived value does not count as one, since earlier versions of Svelte keep what it gave in a cleanup.
 */
export function isCleanup(): boolean {
  let refusal: unknown;
  function tryEffect(): void {
    try {
      run(() => {});
    } catch (error) {
      refusal = error;
    }
  }
  if (runtime.effect_tracking?.() === false) runtime.effect_root?.(tryEffect)();
  return String(refusal).includes("effect_in_teardown");
}
