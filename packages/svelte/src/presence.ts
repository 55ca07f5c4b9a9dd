/** Presence for Svelte 5. It is a separate import so that an app without presence does not load its code. */
import { gettersFor } from "@levada/client/binding";
import { presenceFields, presenceSource, readPlace, type Place, type Presence } from "@levada/client/presence";
import { onMount } from "svelte";
import { createSubscriber } from "svelte/reactivity";
import { follow } from "./effects.ts";
import { useClient } from "./index.ts";
import { useScope } from "./scope.ts";

/** Keeps the component in a room with a state, and gives the others there. `undefined` stays out. */
export function usePresence<State extends object>(
  place: () => Place<ReturnType<typeof useClient>["current"], State> | undefined,
): Presence<State> {
  const [scope, client, source] = [useScope(), useClient(), presenceSource<State>()];
  onMount(() => {
    const wanted = () => [client.current, scope.replaced ? undefined : readPlace(place())] as const;
    follow(wanted, (both) => source.follow(...both));
    return () => source.follow();
  });
  const track = createSubscriber(source.subscribe);
  return gettersFor(() => (track(), source.current), presenceFields);
}
