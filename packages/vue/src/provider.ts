/** The ways to give Vue's components a client. */
import { clientFrom, expectSame, innerScope, keyOf } from "@levada/client/binding";
import type { ProvidedScope, ProviderOptions, Scope, User } from "@levada/client/binding";
import {
  defineComponent,
  h,
  inject,
  nextTick,
  onMounted,
  onScopeDispose,
  onUnmounted,
  onUpdated,
  provide,
  shallowRef,
  toRaw,
  toValue,
  watch,
  type InjectionKey,
  type MaybeRefOrGetter,
  type Plugin,
  type VNode,
} from "vue";

const key: InjectionKey<ProvidedScope> = Symbol("levada");

export function useScope(): ProvidedScope {
  const scope = inject(key, undefined);
  if (!scope) throw new Error("Levada's composables need a <LevadaProvider> above them");
  return scope;
}

function scopeOf(outer: ProvidedScope | undefined, given: MaybeRefOrGetter<Partial<Scope>>): ProvidedScope {
  const client = () => toRaw(toValue(given).client);
  const [first, replaced] = [client(), shallowRef(false)];
  // A component that is mounted anew for the next client stops these first, so its cleanups keep their own.
  watch(client, (next) => (replaced.value = next !== first));
  watch(client, (next) => expectSame(first, next), { flush: "post" });
  return innerScope(
    outer,
    first,
    () => toRaw(toValue(given).snapshot),
    () => replaced.value,
  );
}

/** Gives the whole app a client that never changes: `app.use(levada, { client })`. */
export const levada: Plugin<[MaybeRefOrGetter<Scope>]> = {
  install: (app, scope) => void app.provide(key, scopeOf(undefined, scope)),
};

/** Gives the components below this one a client that never changes, a snapshot, or both. */
export function provideLevada(scope: MaybeRefOrGetter<Partial<Scope>>): void {
  provide(key, scopeOf(inject(key, undefined), scope));
}

const options = { props: ["user", "create", "client", "snapshot"], inheritAttrs: false };

/** One node stays one, so that a `Transition` around the provider can animate it. */
const root = (nodes: VNode[] | undefined) => (nodes?.length === 1 ? nodes[0] : nodes);

const Owner = defineComponent({
  ...options,
  setup(props, { slots }) {
    const given = () => toRaw((props as Partial<Scope>).client);
    const { client, close, isSame, expectSame } = clientFrom({ ...props, client: given() } as ProviderOptions);
    provideLevada(() => ({ client, snapshot: (props as Partial<Scope>).snapshot }));
    onUpdated(() => expectSame(given()));
    if (close) {
      // `Suspense` may put off the children's `onUnmounted` and this one with them, and runs none if it drops a pending branch.
      let mounted = false;
      onMounted(() => (mounted = true));
      onUnmounted(() => mounted && close());
      onScopeDispose(() => mounted || void nextTick(close));
    }
    return () => (isSame(given()) ? root(slots.default?.()) : undefined);
  },
});

/** Gives the components inside it their user's client, and mounts them anew when the user changes. */
export const LevadaProvider = defineComponent({
  ...options,
  name: "LevadaProvider",
  setup(props, { slots }) {
    return () => h(Owner, { ...props, key: keyOf(props) }, { default: () => slots.default?.() });
  },
}) as unknown as new <U extends User>(props: ProviderOptions<U>) => { $props: ProviderOptions<U> };
