/**
 * Primitives for Solid 1 and 2. Each takes a function that returns a query, and gives an object whose fields are
 * reactive, so read `todos.data` where it is needed instead of destructuring it. On a server and during hydration they
 * read only the provider's snapshot, and never the client.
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
  gettersFor,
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
  type SchemaOf,
  type WriteState,
} from "@levada/client/binding";
import { createMemo, createSignal, type Accessor } from "solid-js";
import { useScope } from "./provider.ts";
import { useSource } from "./source.ts";

export { LevadaProvider } from "./provider.ts";
export type { WriteState };

/**
 * Names the app's client type once, for `useClient` and `useWrite`:
 *
 *     declare module "@levada/solid" { interface Register { client: ReturnType<typeof createAppClient> } }
 */
export interface Register {}

type AppClient = Register extends { client: infer C } ? C : Client;

/** Gives the client of the nearest provider. It has your schema's types once you have filled in `Register`. */
export function useClient(): Accessor<AppClient> {
  const { client } = useScope();
  return () => client as AppClient;
}

/** Answers a query at once, and follows it. `undefined` skips it. */
export function useQuery<Data>(query: Accessor<Query<Data>>): Result<Data>;
export function useQuery<Data>(query: Accessor<Query<Data> | undefined>): Result<Data | undefined>;
export function useQuery(query: Accessor<Query | undefined>): Result<unknown> {
  const scope = useScope();
  return gettersFor(useSource(scope, reusing(querySource, scope, query)), resultFields);
}

/** An endless list, in pages of the query's `limit`. It starts again from one page when the query changes. */
export function usePages<R>(query: Accessor<Query<readonly R[]>>): PagedResult<R> & { readonly loadMore: () => void } {
  const scope = useScope();
  // During a transition, only a memo has both the list that is shown and the next.
  const pages = createMemo(reusing(pagesSource<R>, scope, query));
  return Object.assign(gettersFor(useSource(scope, pages), pagedFields), { loadMore: () => pages().loadMore() });
}

/** Keeps a query's rows in the replica while the component is mounted. */
export function usePreload(query: Accessor<Query>): void {
  const scope = useScope();
  useSource(scope, reusing(preloadSource, scope, query));
}

/** The state of the connection, of storage, and of pending writes. */
export function useStatus(): Accessor<Status> {
  const scope = useScope();
  return useSource(scope, () => statusSource(scope));
}

/** The held and rejected writes of all the user's tabs, oldest first, each with `retry` and `discard`. */
export function useKeptWrites(): Accessor<readonly KeptWrite[]> {
  const scope = useScope();
  return useSource(scope, () => keptSource(scope));
}

/** Whether a row has a write that is not yet saved, from any of the user's tabs. The key may be a whole row. */
export function useIsPending<T extends TableName<SchemaOf<AppClient>>>(
  table: T,
  key: Accessor<Key<SchemaOf<AppClient>, T> | undefined>,
): Accessor<boolean> {
  const scope = useScope();
  return useSource(scope, () => pendingSource(scope, table, key()));
}

/** Wraps a function that makes a write, and follows the latest write that it made. */
export function useWrite<Args extends unknown[]>(
  make: (client: AppClient, ...args: Args) => Write,
): [run: (...args: Args) => Write, state: Accessor<WriteState>] {
  const client = useClient();
  const [state, setState] = createSignal(idle);
  const follow = followLatestWrite(setState);
  return [(...args) => follow(make(client(), ...args)), state];
}

/** Hears of every write that is not saved, also those of other tabs and from before a reload. */
export function useFailedWrites(listener: (write: FailedWrite) => void): void {
  const scope = useScope();
  useSource(scope, () => failureSource(scope, listener));
}
