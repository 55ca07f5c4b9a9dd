/** Effects for a package that is plain JavaScript, and so has no runes. */
import { untrack } from "svelte";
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
