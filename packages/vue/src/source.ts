import { sharedSignal, startsLive, type ProvidedScope, type Source } from "@levada/client/binding";
import { computed, getCurrentInstance, onMounted, shallowRef, triggerRef, watchEffect, type ComputedRef } from "vue";

const changed = shallowRef();
const changes = sharedSignal(
  () => changed.value,
  () => triggerRef(changed),
);

export function useSource<T>(scope: ProvidedScope, getSource: () => Source<T>): ComputedRef<T> {
  // Outside a component, as in a store, nothing hydrates and nothing is ever mounted.
  const component = getCurrentInstance();
  const hydrating = !!component?.vnode.el; // only a component that hydrates has an element so early
  const live = shallowRef(startsLive(scope, hydrating));
  if (component) onMounted(() => (live.value = true));
  const source = computed(getSource);
  if (hydrating) source.value.hydrate?.();
  watchEffect((onCleanup) => {
    if (!live.value || scope.replaced) return;
    const followed = source.value;
    onCleanup(changes.follow(followed));
    changes.check(followed); // Vue runs this effect late, so the value may have been read and have changed since
  });
  return computed(() => {
    if (scope.replaced) return source.value.blank ?? source.value.rendered;
    return live.value ? changes.read(source.value) : source.value.rendered;
  });
}
