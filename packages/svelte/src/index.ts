/**
 * Svelte 5 bindings for Levada. Call them while a component is being set up. Each takes a function that returns a query,
 * and gives an object whose fields are reactive, so read `todos.data` where it is needed instead of destructuring it.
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
  expectSame,
  followLatestWrite,
  gettersFor,
  idle,
  innerScope,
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
  type ProvidedScope,
  type Scope,
  type SchemaOf,
  type Source,
  type WriteState,
} from "@levada/client/binding";
import { getContext, onMount, setContext, tick } from "svelte";
import { follow } from "./effects.ts";
import { mayBeHydrating } from "./hydrating.ts";
import { scopeKey, useScope } from "./scope.ts";
import { rootKey, state, useSource, type Root } from "./source.ts";

export type { Scope, WriteState };

/**
 * Names the app's client type once, for `useClient` and `useWrite`:
 *
 *     declare module "@levada/svelte" { interface Register { client: ReturnType<typeof createAppClient> } }
 */
export interface Register {}

type AppClient = Register extends { client: infer C } ? C : Client;

/** A reactive value, in the form that Svelte's own classes have. */
export interface Current<T> {
  readonly current: T;
}

/** Gives this component and those below it a client that never changes, a snapshot, or both. */
export function provideLevada(scope: () => Partial<Scope>): void {
  const outer = getContext<ProvidedScope | undefined>(scopeKey);
  const [first, replaced] = [scope().client, state(false)];
  follow(scope, ({ client }) => {
    replaced.current = client !== first;
    // An error would stop the update that takes the first client's rows off the page.
    if (client !== first) void tick().then(() => expectSame(first, client));
  });
  const [snapshot, isReplaced] = [() => scope().snapshot, () => replaced.current];
  setContext(scopeKey, innerScope(outer, first, snapshot, isReplaced));
  if (outer) return;
  const root = setContext<Root>(rootKey, { hydrated: !mayBeHydrating() });
  onMount(() => void (root.hydrated = true));
}

/** Gives the client of the nearest provider. It has your schema's types once you have filled in `Register`. */
export function useClient(): Current<AppClient> {
  const scope = useScope();
  return gettersFor(() => ({ current: usableClient(scope) as AppClient }), ["current"]);
}

/** Subscribes to a source that nothing reads, while the component is mounted. */
function useSubscription(getSource: () => Source<undefined>): void {
  const scope = useScope();
  const wanted = () => (scope.replaced ? undefined : getSource());
  onMount(() => {
    let stop: (() => void) | undefined;
    follow(wanted, (source) => {
      stop?.();
      stop = source?.subscribe(() => {});
    });
    return () => stop?.();
  });
}

/** Answers a query at once, and follows it. `undefined` skips it. */
export function useQuery<Data>(query: () => Query<Data>): Result<Data>;
export function useQuery<Data>(query: () => Query<Data> | undefined): Result<Data | undefined>;
export function useQuery(query: () => Query | undefined): Result<unknown> {
  const scope = useScope();
  return gettersFor(useSource(scope, reusing(querySource, scope, query)), resultFields);
}

/** An endless list, in pages of the query's `limit`. It starts again from one page when the query changes. */
export function usePages<R>(query: () => Query<readonly R[]>): PagedResult<R> & { readonly loadMore: () => void } {
  const scope = useScope();
  const pages = reusing(pagesSource<R>, scope, query);
  return Object.assign(gettersFor(useSource(scope, pages), pagedFields), { loadMore: () => pages().loadMore() });
}

/** Keeps a query's rows in the replica while the component is mounted. */
export function usePreload(query: () => Query): void {
  useSubscription(reusing(preloadSource, useScope(), query));
}

function useCurrent<T>(make: (scope: Scope) => Source<T>): Current<T> {
  const scope = useScope();
  const source = make(scope);
  const read = useSource(scope, () => source);
  return gettersFor(() => ({ current: read() }), ["current"]);
}

/** The state of the connection, of storage, and of pending writes. */
export function useStatus(): Current<Status> {
  return useCurrent(statusSource);
}

/** The held and rejected writes of all the user's tabs, oldest first, each with `retry` and `discard`. */
export function useKeptWrites(): Current<readonly KeptWrite[]> {
  return useCurrent(keptSource);
}

/** Whether a row has a write that is not yet saved, from any of the user's tabs. The key may be a whole row. */
export function useIsPending<T extends TableName<SchemaOf<AppClient>>>(
  table: T,
  key: () => Key<SchemaOf<AppClient>, T> | undefined,
): Current<boolean> {
  const scope = useScope();
  const read = useSource(scope, () => pendingSource(scope, table, key()));
  return gettersFor(() => ({ current: read() }), ["current"]);
}

/** Wraps a function that makes a write, and follows the latest write that it made. */
export function useWrite<Args extends unknown[]>(
  make: (client: AppClient, ...args: Args) => Write,
): [run: (...args: Args) => Write, state: Current<WriteState>] {
  const [scope, client, latest] = [useScope(), useClient(), state(idle)];
  const followWrite = followLatestWrite((next) => (latest.current = next));
  const shown = gettersFor(() => ({ current: scope.replaced ? idle : latest.current }), ["current"]);
  return [(...args) => followWrite(make(client.current, ...args)), shown];
}

/** Hears of every write that is not saved, also those of other tabs and from before a reload. */
export function useFailedWrites(listener: (write: FailedWrite) => void): void {
  const scope = useScope();
  useSubscription(() => failureSource(scope, listener));
}
