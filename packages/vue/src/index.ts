/**
 * Vue composables for Levada. Each takes a query, a ref or a getter, and stops when its component or effect scope does.
 * On a server and during hydration they read only the provider's snapshot, and never the client.
 */
import type { Client, FailedWrite, PagedResult, Query, Result, Status, Write } from "@levada/client";
import {
  failureSource,
  followUsersWrite,
  innerScope,
  noWrite,
  pagedFields,
  pagesSource,
  preloadSource,
  querySource,
  resultFields,
  reusing,
  sharedSignal,
  startsLive,
  statusSource,
  type Scope,
  type Source,
  type WriteState,
} from "@levada/client/binding";
import {
  computed,
  effectScope,
  getCurrentInstance,
  inject,
  onBeforeUnmount,
  onMounted,
  onScopeDispose,
  onUnmounted,
  provide,
  shallowRef,
  toRaw,
  toValue,
  triggerRef,
  watchEffect,
  watchPostEffect,
  type ComputedRef,
  type InjectionKey,
  type MaybeRefOrGetter,
  type Plugin,
  type Ref,
} from "vue";

export type { Scope, WriteState };

/**
 * Names the app's client type once, for `useClient` and `useWrite`:
 *
 *     declare module "@levada/vue" { interface Register { client: typeof client } }
 */
export interface Register {}

type AppClient = Register extends { client: infer C } ? C : Client;

/** Each field as a ref, so that the object can be destructured. */
export type Refs<T> = { readonly [K in keyof T]-?: ComputedRef<T[K]> };

const key: InjectionKey<() => Scope> = Symbol("levada");

function scopeOf(outer: (() => Scope) | undefined, given: MaybeRefOrGetter<Partial<Scope>>): () => Scope {
  // A failure is kept for each reader. Vue would throw it at whatever first checks for a change, and hide it from the rest.
  const outcome = computed((): Scope | { error: unknown } => {
    try {
      const { client, snapshot } = innerScope(outer?.(), toValue(given));
      return { client: toRaw(client), snapshot: toRaw(snapshot) };
    } catch (error) {
      return { error };
    }
  });
  return () => {
    if ("error" in outcome.value) throw outcome.value.error;
    return outcome.value;
  };
}

/** Gives the whole app a client: `app.use(levada, { client })`. Pass a getter if the user can change. */
export const levada: Plugin<[MaybeRefOrGetter<Scope>]> = {
  install: (app, scope) => void app.provide(key, scopeOf(undefined, scope)),
};

/** Gives the components below this one a client, a snapshot, or both. */
export function provideLevada(scope: MaybeRefOrGetter<Partial<Scope>>): void {
  provide(key, scopeOf(inject(key, undefined), scope));
}

function useScope(): () => Scope {
  const scope = inject(key, undefined);
  if (!scope) throw new Error("Levada's composables need app.use(levada, { client }), or provideLevada above them");
  return scope;
}

/** Gives the client of the nearest provider. It has your schema's types once you have filled in `Register`. */
export function useClient(): ComputedRef<AppClient> {
  const scope = useScope();
  const leaving = useClientOfCleanups(scope);
  return computed(() => (leaving.value ?? scope().client) as AppClient);
}

/**
 * While a component's cleanups run, this is the client that it was last shown with: the provider may have the next user's
 * by then. It is unset at any other time, since a store or a handler can outlast the component.
 */
function useClientOfCleanups(scope: () => Scope): Ref<Scope["client"] | undefined> {
  const leaving = shallowRef<Scope["client"]>();
  if (!getCurrentInstance()) return leaving;
  let shown: Scope["client"] | undefined;
  function noteShown(): void {
    try {
      shown = scope().client;
    } catch {
      shown = undefined; // a provider may fail while nobody is signed in, and nothing uses the client
    }
  }
  const [begin, end] = [() => (leaving.value = shown), () => (leaving.value = undefined)];
  onBeforeUnmount(begin);
  onUnmounted(begin);
  // What is registered only now runs after all that the component's setup has registered.
  onMounted(() => {
    noteShown();
    watchPostEffect(noteShown);
    effectScope().run(() => onScopeDispose(end));
    onUnmounted(end);
  });
  return leaving;
}

const changed = shallowRef();
const changes = sharedSignal(
  () => changed.value,
  () => triggerRef(changed),
);

function useSource<T>(scope: () => Scope, getSource: () => Source<T>): ComputedRef<T> {
  // Outside a component, as in a store, nothing hydrates and nothing is ever mounted.
  const component = getCurrentInstance();
  const hydrating = !!component?.vnode.el; // only a component that hydrates has an element so early
  const live = shallowRef(startsLive(scope(), hydrating));
  if (component) onMounted(() => (live.value = true));
  const source = computed(getSource);
  if (hydrating) source.value.hydrate?.();
  watchEffect((onCleanup) => {
    if (!live.value) return;
    const followed = source.value;
    onCleanup(changes.follow(followed));
    changes.check(followed); // Vue runs this effect late, so the value may have been read and have changed since
  });
  return computed(() => (live.value ? changes.read(source.value) : source.value.rendered));
}

function refsOf<T>(value: ComputedRef<T>, fields: readonly (keyof T)[]): Refs<T> {
  return Object.fromEntries(fields.map((field) => [field, computed(() => value.value[field])])) as Refs<T>;
}

/** Answers a query at once, and follows it. `undefined` skips it. */
export function useQuery<Data>(query: MaybeRefOrGetter<Query<Data>>): Refs<Result<Data>>;
export function useQuery<Data>(query: MaybeRefOrGetter<Query<Data> | undefined>): Refs<Result<Data | undefined>>;
export function useQuery(query: MaybeRefOrGetter<Query | undefined>): Refs<Result<unknown>> {
  const scope = useScope();
  return refsOf(
    useSource(
      scope,
      reusing(querySource, scope, () => toRaw(toValue(query))),
    ),
    resultFields,
  );
}

/** An endless list, in pages of the query's `limit`. It starts again from one page when the query changes. */
export function usePages<R>(
  query: MaybeRefOrGetter<Query<readonly R[]>>,
): Refs<PagedResult<R>> & { readonly loadMore: () => void } {
  const scope = useScope();
  const pages = reusing(pagesSource<R>, scope, () => toRaw(toValue(query)));
  return { ...refsOf(useSource(scope, pages), pagedFields), loadMore: () => pages().loadMore() };
}

/** Keeps a query's rows in the replica while the component is mounted. */
export function usePreload(query: MaybeRefOrGetter<Query>): void {
  const scope = useScope();
  useSource(
    scope,
    reusing(preloadSource, scope, () => toRaw(toValue(query))),
  );
}

/** The state of the connection, of storage, and of pending writes. */
export function useStatus(): ComputedRef<Status> {
  const scope = useScope();
  return useSource(scope, () => statusSource(scope()));
}

/** Wraps a function that makes a write, and follows the latest write that it made. */
export function useWrite<Args extends unknown[]>(
  make: (client: AppClient, ...args: Args) => Write,
): [run: (...args: Args) => Write, state: Readonly<Ref<WriteState>>] {
  const client = useClient();
  const latest = shallowRef(noWrite);
  const follow = followUsersWrite((next) => (latest.value = next));
  const state = computed(() => latest.value.stateFor(client.value));
  return [(...args) => follow(client.value, make(client.value, ...args)), state];
}

/** Hears of every write that is not saved, also those of other tabs and from before a reload. */
export function useFailedWrites(listener: (write: FailedWrite) => void): void {
  const scope = useScope();
  useSource(scope, () => failureSource(scope(), listener));
}
