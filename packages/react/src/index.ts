"use client";
/**
 * React hooks for Levada. Rendering only reads stores that the client shares between equal queries and closes by itself,
 * so a render may be repeated or thrown away. All reads go through useSyncExternalStore, so a screen never tears.
 * On a server and during hydration the hooks read only the provider's snapshot, and never the client.
 */
import {
  LevadaError,
  type Client,
  type FailedWrite,
  type KeptWrite,
  type Key,
  type Live,
  type PagedResult,
  type Query,
  type Result,
  type Status,
  type TableName,
  type Write,
} from "@levada/client";
import {
  followLatestWrite,
  idle,
  isDisconnected,
  isEmpty,
  keptSource,
  pagesSource,
  pendingSource,
  queryKey,
  querySource,
  statusSource,
  type SchemaOf,
  type Source,
  type WriteState,
} from "@levada/client/binding";
import { useCallback, useEffect, useMemo, useRef, useState } from "react";
import { useScope } from "./provider.ts";
import { useSource } from "./source.ts";

export { LevadaProvider, type ProviderProps } from "./provider.ts";
export type { WriteState };

/**
 * Names the app's client type once, for `useClient`:
 *
 *     declare module "@levada/react" { interface Register { client: ReturnType<typeof createAppClient> } }
 */
export interface Register {}

type AppClient = Register extends { client: infer C } ? C : Client;

/** Gives the client of the nearest provider. It has your schema's types once you have filled in `Register`. */
export function useClient(): AppClient {
  return useScope().client as AppClient;
}

/** Keeps one object for as long as the query means the same. */
function useStable<Q extends Query | undefined>(query: Q): Q {
  const key = query && queryKey(query.ast);
  // oxlint-disable-next-line react/exhaustive-deps -- the key stands for the query
  return useMemo(() => query, [key]);
}

/** Answers a query at once, and renders again when the answer changes. The query needs no memo. `undefined` skips it. */
export function useQuery<Data>(query: Query<Data>): Result<Data>;
export function useQuery<Data>(query: Query<Data> | undefined): Result<Data | undefined>;
export function useQuery(query: Query | undefined): Result<unknown> {
  const scope = useScope();
  const stable = useStable(query);
  return useSource(useMemo(() => querySource(scope, stable), [scope, stable]));
}

export interface SuspenseOptions {
  /**
   * `data`, the default, suspends only while there is nothing to show: no row is held, the answer is not complete, and
   * the client is still trying its first node or is online. `complete` suspends until the answer is, however long.
   */
  readonly until?: "data" | "complete";
}

const browser: Source<boolean> = { rendered: false, current: true, subscribe: () => () => {} };

/**
 * Like `useQuery`, but suspends until there is an answer, and throws a `LevadaError` if the query is refused. On a server
 * no answer will come, so there it never suspends: a query that was not prefetched is `partial` and empty.
 */
export function useSuspenseQuery<Data>(query: Query<Data>, { until = "data" }: SuspenseOptions = {}): Result<Data> {
  const scope = useScope();
  const { client } = scope;
  const result = useQuery(query);
  const inBrowser = useSource(browser);
  /** The query whose answer this component has on the page. */
  const shown = useRef<Live<unknown>>(undefined);
  useEffect(() => void (shown.current = client.watch(query)));
  /** The same, once that answer has been complete. */
  const completed = useRef<Live<unknown>>(undefined);
  useEffect(() => void (result.status === "complete" && (completed.current = shown.current)));
  if (result.status === "refused") throw new LevadaError(result.reason!);
  if (!inBrowser || result.status === "complete" || (until === "data" && !isEmpty(result))) return result;
  const live = client.watch(query);
  // A new snapshot takes no answer off the page, just as a transition would not.
  // oxlint-disable-next-line react/refs -- it says what was committed, and a change of it needs no render
  if (until !== "data" && shown.current === live && live.current.status === "complete") return live.current;
  // Nor does the user's own write, which can leave an aggregate partial until it is saved.
  // oxlint-disable-next-line react/refs -- as above
  if (completed.current === live && client.status.current.pendingWrites > 0) return result;
  // What the client calls complete is partial here, while it is older than the snapshot.
  const answer = until === "data" ? live : querySource(scope, query);
  const ready = () =>
    answer.current.status !== "partial" ||
    (until === "data" && (!isEmpty(live.current) || isDisconnected(client.status.current)));
  if (!ready()) throw waitFor(live, until, [answer, client.status], ready);
  return result;
}

const waits = { data: new WeakMap<object, Promise<void>>(), complete: new WeakMap<object, Promise<void>>() };

/** A suspended component has no subscription of its own, so this one keeps the query open meanwhile. */
function waitFor(
  live: Live<unknown>,
  until: keyof typeof waits,
  inputs: readonly Live<unknown>[],
  ready: () => boolean,
) {
  let wait = waits[until].get(live);
  if (!wait) {
    wait = new Promise((resolve) => {
      const check = () => {
        if (!ready()) return;
        for (const stop of stops) stop();
        waits[until].delete(live);
        resolve();
      };
      const stops = inputs.map((input) => input.subscribe(check));
    });
    waits[until].set(live, wait);
  }
  return wait;
}

/** An endless list, in pages of the query's `limit`. It starts again from one page when the query changes. */
export function usePages<R>(query: Query<readonly R[]>): PagedResult<R> & { readonly loadMore: () => void } {
  const { client, snapshot } = useScope();
  const stable = useStable(query);
  // oxlint-disable-next-line react/exhaustive-deps -- a new snapshot of the same page must not undo the user's scrolling
  const pages = useMemo(() => pagesSource({ client, snapshot }, stable), [client, stable]);
  const result = useSource(pages);
  return useMemo(() => ({ ...result, loadMore: pages.loadMore }), [result, pages]);
}

/** Keeps a query's rows in the replica while the component is mounted. */
export function usePreload(query: Query): void {
  const { client } = useScope();
  const stable = useStable(query);
  useEffect(() => client.preload(stable).release, [client, stable]);
}

/** The state of the connection, of storage, and of pending writes. */
export function useStatus(): Status {
  const { client } = useScope();
  return useSource(useMemo(() => statusSource({ client }), [client]));
}

/** The held and rejected writes of all the user's tabs, oldest first, each with `retry` and `discard`. */
export function useKeptWrites(): readonly KeptWrite[] {
  const { client } = useScope();
  return useSource(useMemo(() => keptSource({ client }), [client]));
}

/** Whether a row has a write that is not yet saved, from any of the user's tabs. The key may be a whole row. */
export function useIsPending<T extends TableName<SchemaOf<AppClient>>>(
  table: T,
  key: Key<SchemaOf<AppClient>, T> | undefined,
): boolean {
  const { client } = useScope();
  return useSource(useMemo(() => pendingSource({ client }, table, key), [client, table, key]));
}

/** Keeps the function of the last committed render, so that callers need no memo. */
function useLatest<F>(f: F): { readonly current: F } {
  const latest = useRef(f);
  useEffect(() => {
    latest.current = f;
  });
  return latest;
}

/**
 * Wraps a function that makes a write, and follows the latest write that it made:
 *
 *     const [rename, state] = useWrite((client, title: string) => client.update("issue", { id, title }));
 */
export function useWrite<Args extends unknown[]>(
  make: (client: AppClient, ...args: Args) => Write,
): [run: (...args: Args) => Write, state: WriteState] {
  const client = useClient();
  const latestMake = useLatest(make);
  const [state, setState] = useState(idle);
  const [follow] = useState(() => followLatestWrite(setState));
  const run = useCallback((...args: Args) => follow(latestMake.current(client, ...args)), [client, follow, latestMake]);
  return [run, state];
}

/** Hears of every write that is not saved, also those of other tabs and from before a reload. */
export function useFailedWrites(listener: (write: FailedWrite) => void): void {
  const { client } = useScope();
  const latest = useLatest(listener);
  useEffect(() => client.onFailedWrite((write) => latest.current(write)), [client, latest]);
}
