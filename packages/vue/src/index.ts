/**
 * Vue composables for Levada. Each takes a query, a ref or a getter, and stops when its component or effect scope does.
 * On a server and during hydration they read only the provider's snapshot, and never the client.
 */
import type {
  Client,
  FailedWrite,
  KeptWrite,
  Key,
  PagedResult,
  Query,
  Result,
  Status,
  TableName,
  Write,
} from "@levada/client";
import {
  failureSource,
  followLatestWrite,
  idle,
  keptSource,
  pagedFields,
  pagesSource,
  pendingSource,
  preloadSource,
  querySource,
  resultFields,
  reusing,
  statusSource,
  usableClient,
  type Scope,
  type SchemaOf,
  type WriteState,
} from "@levada/client/binding";
import { computed, shallowRef, toRaw, toValue, type ComputedRef, type MaybeRefOrGetter, type Ref } from "vue";
import { useScope } from "./provider.ts";
import { useSource } from "./source.ts";

export { LevadaProvider, levada, provideLevada } from "./provider.ts";
export type { Scope, WriteState };

/**
 * Names the app's client type once, for `useClient` and `useWrite`:
 *
 *     declare module "@levada/vue" { interface Register { client: ReturnType<typeof createAppClient> } }
 */
export interface Register {}

type AppClient = Register extends { client: infer C } ? C : Client;

/** Each field as a ref, so that the object can be destructured. */
export type Refs<T> = { readonly [K in keyof T]-?: ComputedRef<T[K]> };

/** Gives the client of the nearest provider. It has your schema's types once you have filled in `Register`. */
export function useClient(): ComputedRef<AppClient> {
  const scope = useScope();
  return computed(() => usableClient(scope) as AppClient);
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
  return useSource(scope, () => statusSource(scope));
}

/** The held and rejected writes of all the user's tabs, oldest first, each with `retry` and `discard`. */
export function useKeptWrites(): ComputedRef<readonly KeptWrite[]> {
  const scope = useScope();
  return useSource(scope, () => keptSource(scope));
}

/** Whether a row has a write that is not yet saved, from any of the user's tabs. The key may be a whole row. */
export function useIsPending<T extends TableName<SchemaOf<AppClient>>>(
  table: T,
  key: MaybeRefOrGetter<Key<SchemaOf<AppClient>, T> | undefined>,
): ComputedRef<boolean> {
  const scope = useScope();
  return useSource(scope, () => pendingSource(scope, table, toValue(key)));
}

/** Wraps a function that makes a write, and follows the latest write that it made. */
export function useWrite<Args extends unknown[]>(
  make: (client: AppClient, ...args: Args) => Write,
): [run: (...args: Args) => Write, state: Readonly<Ref<WriteState>>] {
  const [scope, client, state] = [useScope(), useClient(), shallowRef(idle)];
  const follow = followLatestWrite((next) => (state.value = next));
  return [(...args) => follow(make(client.value, ...args)), computed(() => (scope.replaced ? idle : state.value))];
}

/** Hears of every write that is not saved, also those of other tabs and from before a reload. */
export function useFailedWrites(listener: (write: FailedWrite) => void): void {
  const scope = useScope();
  useSource(scope, () => failureSource(scope, listener));
}
