/**
 * React hooks for Levada. Rendering only reads stores that the client shares between equal queries and closes by itself,
 * so a render may be repeated or thrown away. All reads go through useSyncExternalStore, so a screen never tears.
 */
import {
  LevadaError,
  type Client,
  type FailedWrite,
  type Live,
  type Outcome,
  type PagedResult,
  type Query,
  type Result,
  type Status,
  type Write,
} from "@levada/client";
import {
  createContext,
  createElement,
  useCallback,
  useContext,
  useEffect,
  useMemo,
  useRef,
  useState,
  useSyncExternalStore,
  type ReactElement,
  type ReactNode,
} from "react";

/**
 * Names the app's client type once, for `useClient`:
 *
 *     declare module "@levada/react" { interface Register { client: typeof client } }
 */
export interface Register {}

type AppClient = Register extends { client: infer C } ? C : Client;

/** What the hooks need of a client, whatever its schema. */
type AnyClient = Pick<Client, "watch" | "pages" | "preload" | "status" | "onFailedWrite">;

const Context = createContext<AnyClient | undefined>(undefined);

/** Gives the hooks below it a client. The app makes and closes that client. */
export function LevadaProvider(props: { client: AnyClient; children?: ReactNode }): ReactElement {
  return createElement(Context.Provider, { value: props.client }, props.children);
}

function useAnyClient(): AnyClient {
  const client = useContext(Context);
  if (!client) throw new Error("Levada's hooks need a <LevadaProvider> above them");
  return client;
}

export function useClient(): AppClient {
  return useAnyClient() as AppClient;
}

function useLive<T>(live: Live<T>): T {
  const read = () => live.current;
  return useSyncExternalStore(live.subscribe, read, read);
}

const skipped: Live<Result<undefined>> = { current: { data: undefined, status: "partial" }, subscribe: () => () => {} };

/** Answers a query at once, and renders again when the answer changes. The query needs no memo. `undefined` skips it. */
export function useQuery<Data>(query: Query<Data>): Result<Data>;
export function useQuery<Data>(query: Query<Data> | undefined): Result<Data | undefined>;
export function useQuery(query: Query | undefined): Result<unknown> {
  const client = useAnyClient();
  return useLive<Result<unknown>>(query ? client.watch(query) : skipped);
}

export interface SuspenseOptions {
  /**
   * `data`, the default, suspends only while there is nothing to show: no row is held, the answer is not complete, and
   * the client is still trying its first node or is online. `complete` suspends until the answer is, however long.
   */
  readonly until?: "data" | "complete";
}

/** Like `useQuery`, but suspends until there is an answer, and throws a `LevadaError` if the query is refused. */
export function useSuspenseQuery<Data>(query: Query<Data>, { until = "data" }: SuspenseOptions = {}): Result<Data> {
  const client = useAnyClient();
  const live = client.watch(query);
  const result = useLive(live);
  if (result.reason) throw new LevadaError(result.reason);
  const ready = () =>
    live.current.status !== "partial" || (until === "data" && showable(live.current, client.status.current));
  if (!ready()) throw waitFor(live, until, client.status, ready);
  return result;
}

function showable({ data }: Result<unknown>, status: Status): boolean {
  if (Array.isArray(data) ? data.length > 0 : data !== undefined) return true;
  return status.storage !== "loading" && (status.connection === "offline" || status.error !== undefined);
}

const waits = { data: new WeakMap<object, Promise<void>>(), complete: new WeakMap<object, Promise<void>>() };

/** A suspended component has no subscription of its own, so this one keeps the query open meanwhile. */
function waitFor(live: Live<unknown>, until: keyof typeof waits, status: Live<Status>, ready: () => boolean) {
  let wait = waits[until].get(live);
  if (!wait) {
    wait = new Promise((resolve) => {
      const check = () => {
        if (!ready()) return;
        for (const stop of stops) stop();
        waits[until].delete(live);
        resolve();
      };
      const stops = [live.subscribe(check), status.subscribe(check)];
    });
    waits[until].set(live, wait);
  }
  return wait;
}

/** Keeps one object for as long as the query means the same. */
function useStable<Q extends Query>(query: Q): Q {
  const text = JSON.stringify(query.ast);
  // oxlint-disable-next-line react/exhaustive-deps -- the text stands for the query
  return useMemo(() => query, [text]);
}

/** An endless list, in pages of the query's `limit`. It starts again from one page when the query changes. */
export function usePages<R>(query: Query<readonly R[]>): PagedResult<R> & { readonly loadMore: () => void } {
  const client = useAnyClient();
  const stable = useStable(query);
  const pages = useMemo(() => client.pages(stable), [client, stable]);
  const result = useLive(pages);
  return useMemo(() => ({ ...result, loadMore: pages.loadMore }), [result, pages]);
}

/** Keeps a query's rows in the replica while the component is mounted. */
export function usePreload(query: Query): void {
  const client = useAnyClient();
  const stable = useStable(query);
  useEffect(() => client.preload(stable).release, [client, stable]);
}

/** The state of the connection, of storage, and of pending writes. */
export function useStatus(): Status {
  return useLive(useAnyClient().status);
}

/** Keeps the function of the last committed render, so that callers need no memo. */
function useLatest<F>(f: F): { readonly current: F } {
  const latest = useRef(f);
  useEffect(() => {
    latest.current = f;
  });
  return latest;
}

export type WriteState = { readonly status: "idle" | "pending" } | Outcome;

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
  const latestWrite = useRef<Write>(undefined);
  const [state, setState] = useState<WriteState>({ status: "idle" });
  const run = useCallback(
    (...args: Args) => {
      const write = (latestWrite.current = latestMake.current(client, ...args));
      setState({ status: "pending" });
      void write.outcome.then((outcome) => latestWrite.current === write && setState(outcome));
      return write;
    },
    [client, latestMake],
  );
  return [run, state];
}

/** Hears of every write that is not saved, also those of other tabs and from before a reload. */
export function useFailedWrites(listener: (write: FailedWrite) => void): void {
  const client = useAnyClient();
  const latest = useLatest(listener);
  useEffect(() => client.onFailedWrite((write) => latest.current(write)), [client, latest]);
}
