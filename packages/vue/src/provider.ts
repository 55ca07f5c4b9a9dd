/** The ways to give Vue's components a client. */
import {
  closeSoon,
  expectSame,
  innerScope,
  keyOf,
  makeClient,
  type ProviderOptions,
  type Scope,
  type User,
} from "@levada/client/binding";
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
  toRaw,
  toValue,
  watch,
  type InjectionKey,
  type MaybeRefOrGetter,
  type Plugin,
  type VNode,
} from "vue";

const key: InjectionKey<Scope> = Symbol("levada");

export function useScope(): Scope {
  const scope = inject(key, undefined);
  if (!scope) throw new Error("Levada's composables need a <LevadaProvider> above them");
  return scope;
}

function scopeOf(outer: Scope | undefined, given: MaybeRefOrGetter<Partial<Scope>>): Scope {
  const client = () => toRaw(toValue(given).client);
  const first = client();
  watch(client, (next) => expectSame(first, next));
  return innerScope(outer, first, () => toRaw(toValue(given).snapshot));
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
    const own = makeClient(props as ProviderOptions);
    const given = props as Partial<Scope>;
    const first = toRaw(given.client);
    provideLevada(() => ({ client: own ?? first, snapshot: given.snapshot }));
    // An error unmounts nothing, so this one waits until the first client's page is gone.
    onUpdated(() => expectSame(first, toRaw(given.client)));
    if (own) {
      // `Suspense` may put off the children's `onUnmounted` and this one with them, and runs none if it drops a pending branch.
      let mounted = false;
      onMounted(() => (mounted = true));
      onUnmounted(() => mounted && closeSoon(own));
      onScopeDispose(() => mounted || void nextTick(() => closeSoon(own)));
    }
    return () => (toRaw(given.client) === first ? root(slots.default?.()) : undefined);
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
