/** Presence for Solid 1 and 2. It is a separate import so that an app without presence does not load its code. */
import { gettersFor } from "@levada/client/binding";
import { presenceFields, presenceSource, readPlace, type Place, type Presence } from "@levada/client/presence";
import { createMemo, createSignal, onCleanup, type Accessor } from "solid-js";
import { useClient } from "./index.ts";
import { onMount } from "./versions.ts";

/** Keeps the component in a room with a state, and gives the others there. `undefined` stays out. */
export function usePresence<State extends object>(
  place: Accessor<Place<ReturnType<ReturnType<typeof useClient>>, State> | undefined>,
): Presence<State> {
  const [client, source] = [useClient(), presenceSource<State>()];
  const [shown, setShown] = createSignal(source.current);
  const [mounted, setMounted] = createSignal(false);
  source.subscribe(setShown);
  onMount(() => void setMounted(true));
  // A memo is the one computation that both versions have, and Solid 2 allows no signal to be set inside one.
  const followSoon = (...wanted: Parameters<typeof source.follow>) => queueMicrotask(() => source.follow(...wanted));
  createMemo(() => mounted() && followSoon(client(), readPlace(place())));
  onCleanup(() => followSoon());
  return gettersFor(shown, presenceFields);
}
