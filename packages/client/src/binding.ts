/**
 * What the bindings for React, Vue, Svelte and Solid share, and what a binding for another framework would build on.
 *
 * Everything that a component can read is a `Source`, which has two values. `rendered` is for the server's HTML and for
 * hydration, and depends only on the request's snapshot. `current` is live. A binding must read nothing but `rendered`
 * on a server: a client there may be shared by all requests, so its rows must never reach a page.
 */
import type {
  Client,
  FailedWrite,
  KeptWrite,
  Live,
  Outcome,
  PagedResult,
  Result,
  Snapshot,
  Status,
  Write,
} from "./api.ts";
import { own, queryKey } from "./query/ast.ts";
import { floors } from "./view/floor.ts";
import { firstToHear, listen } from "./live.ts";
import { isServer } from "./platform.ts";
import type { Scope } from "./provider.ts";
import type { Query } from "./query/query.ts";
import type { Schema } from "./query/schema.ts";
import { withMemory } from "./replica/stored.ts";
import type { PagedList } from "./view/pages.ts";
import { noAnswer } from "./view/view.ts";

export { queryKey };
export * from "./provider.ts";

/** Making a source has no effect. The client is first used when `current` is read or `subscribe` is called. */
export interface Source<T> extends Live<T> {
  readonly rendered: T;
  /** Has nothing of any user's. It is left out if that holds for `rendered`. */
  readonly blank?: T;
  /** To be called by a component that hydrates. Its rows are on the page already, so they stay until there are better ones. */
  hydrate?(): void;
}

/**
 * Whether a new component may show live values before it is mounted. One that may be `hydrating` must first repeat the
 * server's HTML.
 */
export const startsLive = (scope: Scope, hydrating = true): boolean => !(hydrating && scope.snapshot) && !isServer();

/** An aggregate of no rows is 0 or null. */
export function isEmpty({ data }: Result<unknown>): boolean {
  return Array.isArray(data) ? data.length === 0 : !data;
}

/** The client has read the device, and either was told to stay offline or has failed to connect. */
export function isDisconnected({ storage, connection, error }: Status): boolean {
  return storage !== "loading" && (connection === "offline" || error !== undefined);
}

const skipped: Result<undefined> = { data: undefined, status: "partial" };
const nothing: Source<Result<undefined>> = { rendered: skipped, current: skipped, subscribe: () => () => {} };

/** The answer to a query. `undefined` skips the query. */
export function querySource(scope: Scope, query: Query | undefined): Source<Result<unknown>> {
  if (!query) return nothing;
  const open = () => scope.client.watch(query);
  return handOver(scope, query, open, (result) => result);
}

export interface PagesSource<R> extends Source<PagedResult<R>> {
  readonly loadMore: () => void;
}

/** An endless list, in pages of the query's `limit`. A snapshot can hold its first page. */
export function pagesSource<R>(scope: Scope, query: Query<readonly R[]>): PagesSource<R> {
  let pages: ReturnType<typeof scope.client.pages<R>> | undefined;
  const open = () => (pages ??= scope.client.pages(query));
  const source = handOver(scope, query, open, (result) => {
    const data = result.data as readonly R[];
    return { ...result, data, hasMore: data.length === query.ast.limit };
  });
  const loadMore = () => {
    if (open().current.status === "complete") source.leaveSnapshot(); // which has only the first page
    (open() as PagedList<R>).grow(source.current.hasMore);
  };
  return Object.assign(source, { loadMore });
}

/** A source with no value, whose subscription keeps a query's rows in the replica. */
export function preloadSource({ client }: Scope, query: Query): Source<undefined> {
  return { rendered: undefined, current: undefined, subscribe: () => client.preload(query).release };
}

/** A source with no value, whose subscription passes failed writes to the listener. */
export function failureSource({ client }: Scope, listener: (write: FailedWrite) => void): Source<undefined> {
  return { rendered: undefined, current: undefined, subscribe: () => client.onFailedWrite(listener) };
}

/**
 * For frameworks that run a function again whenever its inputs change. The returned function gives the same source until
 * the meaning of the query changes, so that a list which the user has scrolled keeps its pages.
 */
export function reusing<Q extends Query | undefined, S>(
  make: (scope: Scope, query: Q) => S,
  scope: Scope,
  getQuery: () => Q,
): () => S {
  let kept: { key: string | undefined; source: S } | undefined;
  return () => {
    const query = getQuery();
    const key = query && queryKey(query.ast);
    if (!kept || kept.key !== key) kept = { key, source: make(scope, query) };
    return kept.source;
  };
}

/**
 * For frameworks that may run an effect as soon as a signal is set. The client changes all its values before it calls
 * any listener, so with a signal for each source, an effect would see a new value beside a cached old one. Here all
 * sources share one signal, which `track` reads and `fire` sets, and the first listener that is called sets it for all.
 */
export function sharedSignal(track: () => void, fire: () => void) {
  let readSinceFired = new WeakMap<Source<unknown>, unknown>();
  /** To be called when a source may have changed. */
  function check(source: Source<unknown>): void {
    if (!readSinceFired.has(source) || readSinceFired.get(source) === source.current) return;
    readSinceFired = new WeakMap();
    fire();
  }
  return {
    check,
    read<T>(source: Source<T>): T {
      track();
      const value = source.current;
      readSinceFired.set(source, value);
      return value;
    },
    /** Subscribes to a source, and checks it ahead of the app's own listeners. Returns what ends that. */
    follow(source: Source<unknown>): () => void {
      const changed = () => check(source);
      const stops = [listen(firstToHear, changed), source.subscribe(changed)];
      return () => stops.forEach((stop) => stop());
    },
  };
}

/** An object whose fields read from the latest value, so that a framework can track each access. */
export function gettersFor<T extends object>(read: () => T, fields: readonly (keyof T)[]): T {
  const getters = fields.map((field) => [field, { get: () => read()[field], enumerable: true }]);
  return Object.defineProperties({}, Object.fromEntries(getters)) as T;
}

export const resultFields = ["data", "status", "reason"] as const;
export const pagedFields = ["data", "status", "reason", "hasMore"] as const;

const starting: Status = { connection: "connecting", behindMs: 0, pendingWrites: 0, storage: "loading" };

export function statusSource({ client }: Scope): Source<Status> {
  return {
    rendered: starting,
    subscribe: (listener) => client.status.subscribe(listener),
    get current() {
      return client.status.current;
    },
  };
}

const noneKept: readonly KeptWrite[] = [];

/** The held and rejected writes. They are the device's, so a server's HTML has none. */
export function keptSource({ client }: Scope): Source<readonly KeptWrite[]> {
  return {
    rendered: noneKept,
    subscribe: (listener) => client.onKeptWritesChange(() => listener(client.keptWrites)),
    get current() {
      return client.keptWrites;
    },
  };
}

/** The tables of a client's type. */
export type SchemaOf<C> = C extends Client<infer S, infer _> ? S : Schema;

/** Whether a row has a pending write. Those are the device's, so in a server's HTML none has. `undefined` is no row. */
export function pendingSource({ client }: Scope, table: string, key: object | undefined): Source<boolean> {
  const source = {
    rendered: false,
    get current() {
      return !!key && client.isPending(table as never, key as never);
    },
    subscribe(listener: (pending: boolean) => void) {
      let told = source.current;
      return client.onPendingChange(() => void (told !== source.current && listener((told = !told))));
    },
  };
  return source;
}

/** For each snapshot, the queries that have gone live. They never go back to it, even in a new component, unless that hydrates. */
const superseded = new WeakMap<Snapshot, Set<string>>();

/**
 * Shows the snapshot's answer until the client has a better one, or is past it. An earlier visit's rows of an earlier
 * version are never better, whatever becomes of the connection. Nor is a complete answer of an earlier version, and if
 * that must be shown, as for the sake of a pending write, it is partial.
 */
function handOver<T extends Result<unknown>>(
  { client, snapshot }: Scope,
  query: Query,
  open: () => Live<T>,
  shape: (result: Result<unknown>) => T,
) {
  const key = queryKey(query.ast);
  const answers = snapshot?.user === client.user ? snapshot.answers : {};
  const answer = own(answers, key);
  /** Of the snapshot, all of whose answers were read at once. */
  const position = (answer ?? Object.values(answers)[0])?.position;
  const blank = shape({ data: noAnswer(query.ast), status: query.ast.local ? "local" : "partial" });
  const rendered = answer
    ? shape({ data: withMemory(answer.data, answer.memory), status: query.ast.local ? "local" : "complete" })
    : blank;
  /** The snapshot's entry in `superseded`. Unset if the snapshot has no answer to this query. */
  const goneLive = answer && (superseded.get(snapshot!) ?? new Set<string>());
  if (goneLive) superseded.set(snapshot!, goneLive);
  const floor = () => floors.get(client.status);
  let opened: Live<T> | undefined;
  /**
   * Set while this component has the snapshot's rows on the page, whatever others show. It has them as partial, for a client
   * that is past them and has no answer yet.
   */
  let outdated: T | undefined;
  const enterPage = () =>
    answer && floor()?.page.show(answer, { ast: query.ast, data: rendered.data, basis: answer.basis });
  let early: { readonly complete: T; readonly partial: T } | undefined;

  /** Returns the snapshot's answer, unless the client's is better. */
  function inPlaceOf(live: T): T | undefined {
    const status = client.status.current;
    const { epoch, version } = client.inspect().position;
    const wasOnline = status.connection === "online" || goneLive!.size > 0;
    // Versions of two epochs cannot be compared, but what a node has sent this page is the later.
    const ahead = epoch === position?.epoch ? version - position.version : wasOnline ? 1 : -1;
    const pending = status.pendingWrites > 0;
    const hasItsOwn =
      (pending && (wasOnline || floor()?.answered())) ||
      (ahead >= 0 && isDisconnected(status) && (pending || !isEmpty(live)));
    const shutOut = status.connection === "stopped" || status.error?.code === "unauthorized";
    if (live.status !== "partial" || hasItsOwn || (shutOut && (ahead >= 0 || isEmpty(live)))) return undefined;
    return ahead <= 0 ? rendered : live.reason ? undefined : outdated;
  }

  const source = {
    rendered,
    blank,

    get current(): T {
      if (!opened && position) floor()?.raise(position);
      let live = (opened ??= open()).current;
      if (!goneLive) return live;
      if (live.status === "complete" && floor()?.isBehind(position)) {
        if (early?.complete !== live) early = { complete: live, partial: { ...live, status: "partial" } };
        live = early.partial;
      }
      const kept = outdated || !goneLive.has(key) ? inPlaceOf(live) : undefined;
      if (kept) enterPage();
      else source.leaveSnapshot();
      return kept ?? live;
    },

    hydrate(): void {
      outdated ??= { ...rendered, status: "partial" };
      if (!isServer()) enterPage();
    },

    leaveSnapshot(): void {
      goneLive?.add(key);
      outdated = undefined;
    },

    subscribe(listener: (value: T) => void) {
      let told = source.current;
      const entry = enterPage();
      const holders = entry && (entry.holders ??= new Set());
      const hold = () => (told.data === rendered.data ? holders?.add(tell) : holders?.delete(tell));
      function tell(): void {
        if (told === source.current) return;
        told = source.current;
        hold();
        listener(told);
      }
      hold();
      const stops = [opened!.subscribe(tell), () => void holders?.delete(tell)];
      // The replica can pass the snapshot with no change to this answer, and must not show later rows elsewhere before then.
      if (goneLive) stops.push(listen(firstToHear, tell), client.status.subscribe(tell));
      return () => stops.forEach((stop) => stop());
    },
  };
  return source;
}

export type WriteState = { readonly status: "idle" | "pending" } | Outcome;

export const idle: WriteState = { status: "idle" };

/** Returns a function that follows the writes that it is given, and reports the state of the latest one. */
export function followLatestWrite(report: (state: WriteState) => void): (write: Write) => Write {
  let latest: Write | undefined;
  return (write) => {
    latest = write;
    report({ status: "pending" });
    void write.outcome.then((outcome) => latest === write && report(outcome));
    return write;
  };
}
