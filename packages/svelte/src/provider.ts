/**
 * Keeps what the app's function has given to a provider. That function may make and close clients, so a read must not
 * call it: a cleanup sees the former values of all state, and would ask for the client of a user who has left.
 */
import { innerScope, type Scope } from "@levada/client/binding";
import { onDestroy, untrack } from "svelte";
import { createSubscriber } from "svelte/reactivity";
import { toStore } from "svelte/store";

export interface Provider {
  /** To be called by each component that is being set up. It may be ahead of the effect that follows the function. */
  enter(): void;
  read(): Scope;
}

/** Whether a template or an effect is reading, as `$effect.tracking()` would tell. */
function isTracking(): boolean {
  let tracking = false;
  createSubscriber(() => void (tracking = true))();
  return tracking;
}

export function newProvider(outer: Provider | undefined, scope: () => Partial<Scope>): Provider {
  let given: Partial<Scope> | undefined;
  /** The function may throw while nothing reads it, as when there is no user. */
  let throws = false;
  let changed: (() => void) | undefined;
  let stop: (() => void) | undefined;
  let entered = false;
  const track = createSubscriber((update) => void (changed = update));
  const asking = toStore(() => entered && ask());
  onDestroy(() => stop?.());

  function ask() {
    try {
      const { client, snapshot } = scope();
      throws = false;
      return (given = { ...(client && { client }), snapshot });
    } catch {
      throws = true;
      return undefined;
    }
  }

  function follow(): void {
    stop?.();
    stop = undefined;
    entered = true;
    stop = asking.subscribe(() => stop && changed?.());
  }

  return {
    enter() {
      outer?.enter();
      untrack(given ? ask : follow);
    },
    read() {
      track();
      return innerScope(outer?.read(), !given || (throws && isTracking()) ? scope() : given);
    },
  };
}
