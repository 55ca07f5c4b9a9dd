// @ts-expect-error -- the runtime that compiled components import has no types
import * as runtime from "svelte/internal/client";

/**
 * Svelte has no public way to ask this. Compiled components walk the page with `sibling`, which starts from the node that is
 * being hydrated, and from its argument only if there is none. If that cannot be called, any root may be hydrating.
 */
export function mayBeHydrating(): boolean {
  try {
    return runtime.sibling(null, 0) !== null;
  } catch {
    return true;
  }
}
