/** The client, as an app sees it. */
import type { ConditionalChanger, Mutators, RowWriter } from "./write/mutators.ts";
import type { Query } from "./query/query.ts";
import type { Id, Insert, Json, Key, Schema, TableName } from "./query/schema.ts";
import type { StorageDriver } from "./storage/driver.ts";

export interface ClientOptions<S extends Schema, M extends Mutators<S> = {}> {
  /** The nodes, or a load balancer: `https://sync.example.com`, `ws://localhost:4700`, or `host:port` without TLS. */
  readonly url: string | readonly string[];
  readonly schema: S;
  /**
   * The `sub` of the user's tokens. It names the data on this device, which can so be shown before there is a token.
   * `null` makes a signed-out client, which reads the tables that the rules make public, and cannot write.
   */
  readonly user: string | number | bigint | null;
  /** Gives a JWT. It is asked again before the token expires, and again later if it fails. Only a signed-out client has none. */
  readonly token?: string | (() => string | Promise<string>);
  readonly mutators?: M;
  /**
   * `device`, the default in a browser, is IndexedDB, shared by the user's tabs. `memory`, the default elsewhere, ends
   * with the client. In React Native and Node, pass `sqliteStorage(…)` from "@levada/client/sqlite".
   */
  readonly storage?: "device" | "memory" | StorageDriver;
  /** Is told of each refused query, failed write and stop, with its remedy. The default is `console.warn`. */
  readonly log?: (message: string, problem: Problem) => void;
  /** Keeps apart the data of several apps on one origin, or in one SQLite file. A `logout` covers one app. */
  readonly app?: string;
  /** Gives the user a further replica and queue in this app, such as one for each organisation. A `logout` covers all names. */
  readonly name?: string;
  // connectOnServer gains a live client outside a browser, and no speed. It is off because a build once put one user's rows
  // into static HTML. Turn it on only as the next comment says. See journal/0561-no-rows-on-a-server-but-this-requests.md.
  /**
   * A client that is made in Node or on any other server does nothing, so that a module which browsers and the server
   * both load cannot put one user's rows on another's page. Set this in a script, a test or a worker that acts for one user.
   */
  readonly connectOnServer?: boolean;
  /** For Node before 22, which has none of its own: the class that the `ws` package exports. */
  readonly WebSocket?: new (url: string) => unknown;
  /**
   * With this the client connects where a proxy refuses WebSockets, and with `false` it does not. The default is the
   * global one, unless you pass a `WebSocket`, which may take another way to the node.
   */
  readonly fetch?: typeof fetch | false;
}

/** Why something failed. The codes are the protocol's, and `no_token`, `storage`, `logged_out`, `closed`, `on_server`, `too_many_writes`, `missing_id`, `not_kept`, `late_operation`, `not_seen`, `cancelled`, `no_room`, `upload`. */
export interface Problem {
  readonly code: string;
  readonly message: string;
}

/** A value that changes. `current` keeps its identity until it does. */
export interface Live<T> {
  readonly current: T;
  /** Calls the listener after each change, until the returned function is called. */
  readonly subscribe: (listener: (value: T) => void) => () => void;
}

export interface Result<Data> {
  /** With pending writes on top. Rows and lists that did not change keep their identity, and must not be modified. */
  readonly data: Data;
  /**
   * `partial`: the answer on whatever rows the replica holds. `complete`: Postgres's answer at the replica's version.
   * `refused`: the node will not run the query, and there are no rows. While the query stays open, it becomes
   * `complete` by itself once the cause has passed.
   * `local`: the answer of a query that ends with `local()`, on whatever rows the replica holds.
   */
  readonly status: "partial" | "complete" | "refused" | "local";
  /** Why it is `refused`. If it is `partial`, the node is `overloaded`, and the client is trying again by itself. */
  readonly reason?: Problem;
}

export interface PagedResult<R> extends Result<readonly R[]> {
  /** The last page is full, so more rows may follow. */
  readonly hasMore: boolean;
}

export interface Pages<R> extends Live<PagedResult<R>> {
  /** Adds a page, once the last is complete. It does nothing unless that is full, so call it on every scroll. */
  readonly loadMore: () => void;
}

/** The answers that a server read for one request, with `prefetch`. The page shows them until the client has its own. */
export interface Snapshot {
  /** A client of any other user ignores the snapshot. */
  readonly user: string;
  /** Each has the position at which it was read. A client that is past that position ignores it. A write that is made on it has its `basis`. `memory` is what Postgres stores and the data does not show, such as an array's bounds. */
  readonly answers: Readonly<
    Record<
      string,
      {
        readonly data: unknown;
        readonly position?: Inspection["position"];
        readonly basis?: string | undefined;
        readonly memory?: object;
      }
    >
  >;
}

/**
 * `unknown` is rare. With the code `held`, Postgres has not run the write, and it waits in `keptWrites`. With any other, the
 * write may or may not be applied, and this client will not learn which.
 */
export type Outcome<Saved = {}> =
  ({ readonly status: "saved" } & Saved) | ({ readonly status: "rejected" | "unknown" } & Problem);

/** A write that is already shown. Neither promise ever rejects, so both may be ignored. */
export interface Write<Saved = {}> {
  /** True once the write is on the device and will survive a reload; false if it is only in memory. */
  readonly queued: Promise<boolean>;
  /** Resolves when Postgres has decided, and queries show the effect. */
  readonly outcome: Promise<Outcome<Saved>>;
}

/** The write of one new row. Its outcome has the id that the row has in Postgres. */
export interface Insertion<RowId> extends Write<{ readonly id: RowId }> {
  /** The id under which the row is shown. If Postgres is to make it, this is a temporary id, which later writes may use. */
  readonly id: RowId;
}

/** The write of a named mutator. Its outcome has what the mutator returned on the backend. */
export interface Mutation<Value> extends Write<{ readonly value: Value }> {
  /** What the mutator returned when it first ran here, with temporary ids; undefined if it threw. It needs no network. */
  readonly guess: Promise<Value | undefined>;
}

/** What a write does: row operations, or a named mutator with its arguments. */
export interface WriteContents {
  readonly ops?: readonly Json[];
  readonly mutator?: string;
  readonly args?: unknown;
}

/** A write that was not saved, with what it tried to do. */
export type FailedWrite = Exclude<Outcome, { status: "saved" }> & WriteContents;

/** A write that was held or rejected. It stays on the device, for all the user's tabs, until it is retried or discarded. */
export type KeptWrite = FailedWrite & {
  /** The same in every tab, and after a reload. */
  readonly id: string;
  /** The keys of its attachments. */
  readonly files: readonly string[];
  /** It was made on something that Postgres has lost or changed since. Its status is then `unknown`, and its code `held`. */
  readonly held: boolean;
  /** Postgres cannot tell whether it has some of the write's effects already. Have the user look before a retry. */
  readonly maybeSaved: boolean;
  /**
   * Takes it off the list and queues it, in one step. If another call has taken it, the outcome has the code `not_kept`.
   * It keeps its `ifUnchanged`, with the values that it saw at first, unless it is to be saved `anyway`.
   */
  retry(options?: { readonly anyway?: boolean }): Write;
  /** Takes it off the list. It rejects with a `LevadaError` if the device's storage fails. */
  discard(): Promise<void>;
};

export interface Status {
  /** `connecting` keeps trying by itself. `offline` was asked for. `stopped` waits for the app: see `error`. */
  readonly connection: "connecting" | "online" | "offline" | "stopped";
  /** Why the last socket ended, until the next is online. `unauthorized` stays while the client is `connecting`. */
  readonly error?: Problem;
  /** How far this client was behind Postgres, when the node last said. */
  readonly behindMs: number;
  /** How far a large load or change has come, in bytes of rows, while one is under way. `total` grows if another joins it. */
  readonly progress?: { readonly received: number; readonly total: number };
  /** Writes of all the user's tabs that are not yet settled. */
  readonly pendingWrites: number;
  /** The first file that is yet to be uploaded, and why its last try has failed. Its write and all later ones wait for it. */
  readonly waitingFor?: { readonly key: string; readonly name: string; readonly error: string | undefined };
  readonly storage: "loading" | "device" | "memory";
  /** Why the client fell back to memory, or is syncing anew. */
  readonly storageError?: Problem;
  /** The server's protocol, schema or declared queries no longer fit this code: have the user reload the app. */
  readonly outdated?: Problem;
}

/** What the client holds at one moment, for a debugging panel. */
export interface Inspection {
  readonly position: {
    readonly epoch: string;
    readonly history?: string;
    readonly version: number;
    readonly step: number;
  };
  readonly rows: number;
  /** This tab has the socket. */
  readonly leader: boolean;
  /** Those of this tab. */
  readonly queries: readonly InspectedQuery[];
  /** The rows that are held, with pending writes on top. `read` gives some of a table's, in no order. */
  readonly tables: readonly { readonly name: string; readonly rows: number; read(limit: number): object[] }[];
  /** The pending writes of all the user's tabs, in order. */
  readonly writes: readonly WriteContents[];
}

export interface InspectedQuery extends Result<unknown> {
  readonly table: string;
  /** The query and its params, as the JSON that a node is sent. */
  readonly text: string;
  readonly params: string;
  /** It only keeps rows in the replica, and its `data` is empty. */
  readonly preload: boolean;
  readonly subscribers: number;
  /** How long it took to become complete for the first time. */
  readonly waitedMs: number | undefined;
  /** The time that this tab has spent on computing its answer, in all. */
  readonly computeMs: number;
  /** How often its complete answer has changed. */
  readonly changes: number;
}

type ArgsOf<F> = F extends (tx: never, ...args: infer Args) => unknown ? Args : never;
type ValueOf<F> = F extends (...args: never) => infer Value ? Awaited<Value> : never;

/** `insert`, `update`, `upsert` and `delete` each make a write of one row, which the table's write rule must allow. */
export interface Client<S extends Schema = Schema, M = {}> extends ConditionalChanger<S, Write> {
  /** Empty if the client is signed out. */
  readonly user: string;
  /**
   * Answers a query at once from the replica, and syncs it. Equal queries share one `Live`, which closes by itself a
   * few seconds after it last had a subscriber. All queries change before any listener is called.
   */
  watch<Data>(query: Query<Data>): Live<Result<Data>>;
  /** Waits for a query's complete answer. It rejects with a `LevadaError` if the query is refused. */
  fetch<Data>(query: Query<Data>): Promise<Data>;
  /** Keeps a query's rows in the replica, without computing its answer, until `release` is called. */
  preload(query: Query): { readonly complete: Promise<boolean>; readonly release: () => void };
  /** A list that grows by cursor, in pages of the query's `limit`. As rows move, none is missed or repeated. */
  pages<R>(query: Query<readonly R[]>): Pages<R>;

  insert<T extends TableName<S>>(table: T, row: Insert<S, T>): Insertion<Id<S, T>>;
  /**
   * Makes one write of several row operations, which are saved or rejected together. The function must make them all
   * before it returns. If it is async, this throws and nothing is written. An operation that comes later throws, and
   * has the write rejected unless it waited for a timer or I/O: by then the write is stored.
   */
  write(operations: (rows: RowWriter<S>) => void): Write;
  /** Runs a named mutator here at once, and then on the app's backend. */
  readonly mutate: { readonly [N in keyof M]: (...args: ArgsOf<M[N]>) => Mutation<ValueOf<M[N]>> };
  /** Returns the real id for a temporary one whose write has been saved, and otherwise the id that it was given. */
  realId<RowId extends number | bigint>(id: RowId): RowId;
  /**
   * Resolves once queries show every commit that was made before the call, such as one of your own API. It is a write
   * that changes nothing, so it waits for a connection and for earlier writes. It rejects with a `LevadaError`.
   */
  catchUp(): Promise<void>;
  /** Hears of every write that is not saved, also those of other tabs and from before a reload. */
  onFailedWrite(listener: (write: FailedWrite) => void): () => void;
  /** Every held write and the latest 10,000 rejected ones, in the order in which they were first made. It keeps its identity until it changes. */
  readonly keptWrites: readonly KeptWrite[];
  /** Calls the listener after each change of `keptWrites`, until the returned function is called. */
  onKeptWritesChange(listener: () => void): () => void;
  /**
   * Whether a pending write of any of the user's tabs inserts, changes or deletes a row. A mutator's rows are those that it
   * writes on the device. The key may be a whole row, and may have temporary ids.
   */
  isPending<T extends TableName<S>>(table: T, key: Key<S, T>): boolean;
  /** Calls the listener whenever `isPending` may give another answer, until the returned function is called. */
  onPendingChange(listener: () => void): () => void;

  readonly status: Live<Status>;
  /** Resolves once what the device had stored is shown. */
  readonly loaded: Promise<void>;
  /** Gives the open queries, the rows and the pending writes, for a debugging panel. */
  inspect(): Inspection;
  /** Disconnects all the user's tabs, or lets them connect again. */
  setOffline(offline: boolean): void;
  /** Asks for a token now, as when the user's claims have changed. All tabs then follow this tab's token. It also starts a `stopped` client again. */
  refreshToken(): void;
  /** Ends this client. What is stored stays, pending writes included. */
  close(): Promise<void>;
  /**
   * Ends all of the user's clients in this `app`, in every tab, and deletes their rows and unsaved writes from the device. If
   * another `name` has unsaved writes, it changes nothing and rejects with the code `unsaved_writes`, unless they may be discarded.
   */
  logout(options?: { readonly discard?: boolean }): Promise<void>;
}

export class LevadaError extends Error implements Problem {
  override readonly name = "LevadaError";
  readonly code: string;

  constructor({ code, message }: Problem) {
    super(message);
    this.code = code;
  }
}
