/** Presence for Svelte 5. It is a separate import so that an app without presence does not load its code. */
import { gettersFor } from "@levada/client/binding";
import { presenceFields, presenceSource, readPlace, type Place, type Presence } from "@levada/client/presence";
import { createSubscriber } from "svelte/reactivity";
import { useEach } from "./effects.ts";
import { useClient } from "./index.ts";

/** Keeps the component in a room with a state, and gives the others there. `undefined` stays out. */
export function usePresence<State extends object>(
  place: () => Place<ReturnType<typeof useClient>["current"], State> | undefined,
): Presence<State> {
  const [client, source] = [useClient(), presenceSource<State>()];
  useEach(
    () => [client.current, readPlace(place())] as const,
    (both) => source.follow(...both),
    () => source.follow(),
  );
  const track = createSubscriber(source.subscribe);
  return gettersFor(() => (track(), source.current), presenceFields);
}
