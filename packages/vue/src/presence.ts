/** Presence for Vue. It is a separate import so that an app without presence does not load its code. */
import { presenceSource, type Place, type Presence } from "@levada/client/presence";
import { computed, onMounted, onScopeDispose, shallowRef, toValue, watchEffect, type MaybeRefOrGetter } from "vue";
import { useClient, type Refs } from "./index.ts";
import { useScope } from "./provider.ts";

/** Keeps the component in a room with a state, and gives the others there. `undefined` stays out. */
export function usePresence<State extends object>(
  place: MaybeRefOrGetter<Place<ReturnType<typeof useClient>["value"], State> | undefined>,
): Refs<Presence<State>> {
  const [scope, client, source] = [useScope(), useClient(), presenceSource<State>()];
  const shown = shallowRef(source.current);
  source.subscribe((presence) => (shown.value = presence));
  onMounted(() => watchEffect(() => source.follow(client.value, scope.replaced ? undefined : toValue(place))));
  onScopeDispose(() => source.follow());
  return {
    others: computed(() => shown.value.others),
    status: computed(() => shown.value.status),
    reason: computed(() => shown.value.reason),
  };
}
