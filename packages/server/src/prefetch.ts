/** Reads one user's answers from a node, for a page that a server is rendering for that user's request. */
import {
  createClient,
  type Client,
  type ClientOptions,
  type Query,
  type Schema,
  type Snapshot,
  type Status,
} from "@levada/client";
import { queryKey } from "@levada/client/binding";
import { memoryOf, shownBasis } from "@levada/client/internal";

export interface PrefetchOptions<S extends Schema> extends Pick<
  ClientOptions<S>,
  "url" | "schema" | "user" | "token" | "WebSocket"
> {
  /**
   * The headers of the request that is being answered. Unless they have a cookie or an `Authorization` header, nothing is
   * read. A static build has no request, and a page that is rendered without credentials may be served to anybody.
   * A signed-out client's rows are public, so they are read either way.
   */
  readonly headers: Pick<Headers, "get">;
  readonly queries: readonly Query[];
  /** After this long, the page is rendered with the answers that have come. By default 2 s. */
  readonly timeoutMs?: number;
}

/** A node lets one address join about twice a second, so the signed-out requests of this long share one client. */
const SHARED_MS = 2000;
/** A node refuses a client's queries beyond this number, so further requests then get a new client. */
const MAX_QUERIES = 1000;
/** An answer that is nested more deeply might overflow the stack of the app's serializer. */
const MAX_DEPTH = 100;

/** A client, which is closed when the last of those who hold it lets go. */
interface Lease {
  readonly client: Client;
  holders: number;
}

/** The signed-out clients that further requests may use, by schema and address. Their rows are public. */
const shared = new WeakMap<Schema, Map<string, Lease>>();

const release = async (lease: Lease) => void (--lease.holders === 0 && (await lease.client.close()));

function leaseClient({ url, schema, user, token, WebSocket, queries }: PrefetchOptions<Schema>): Lease {
  // With `once`, a node keeps no record of the client, and does not count it against the user's joins.
  const options = { url, schema, user, token, WebSocket, once: true };
  const connect = () => createClient({ ...options, connectOnServer: true, storage: "memory", log() {} });
  if (user !== null) return { client: connect(), holders: 1 };
  const [leases, key] = [shared.get(schema) ?? new Map<string, Lease>(), String(url)];
  if ((leases.get(key)?.client.inspect().queries.length ?? Infinity) + queries.length > MAX_QUERIES) {
    const lease = { client: connect(), holders: 1 };
    shared.set(schema, leases.set(key, lease));
    setTimeout(() => {
      if (leases.get(key) === lease) leases.delete(key);
      void release(lease);
    }, SHARED_MS);
  }
  const lease = leases.get(key)!;
  lease.holders++;
  return lease;
}

/**
 * Returns a snapshot for the provider of any framework. The node applies the user's read rules. A query
 * that is refused or late is left out with a warning, and the browser then loads it. Nothing of a signed-in user
 * outlives the call. Signed-out calls share one connection for two seconds.
 */
export async function prefetch<S extends Schema>(options: PrefetchOptions<S>): Promise<Snapshot> {
  const { user, headers, queries, timeoutMs = 2000 } = options;
  const snapshot = { user: String(user ?? ""), answers: {} };
  if (user !== null && !headers.get("cookie") && !headers.get("authorization")) return snapshot;

  const lease = leaseClient(options);
  try {
    return { ...snapshot, answers: await readAnswers(lease.client, queries, timeoutMs) };
  } finally {
    await release(lease);
  }
}

/** Any user may have written a JSON value. Serializers recurse, and `devalue` refuses a field `__proto__`. */
function canTravel(value: unknown, depth = 0): boolean {
  if (typeof value !== "object" || value === null || value instanceof Uint8Array) return true;
  if (depth > MAX_DEPTH || Object.hasOwn(value, "__proto__")) return false;
  return Object.values(value).every((part) => canTravel(part, depth + 1));
}

async function readAnswers(client: Client, queries: readonly Query[], timeoutMs: number) {
  const answers: Record<string, Snapshot["answers"][string]> = {};
  let trouble = `no node answered within ${timeoutMs} ms`;
  let giveUp!: () => void;
  const givenUp = new Promise<never>((_, reject) => (giveUp = () => reject(new Error(trouble))));
  givenUp.catch(() => {}); // there may be no query that waits for it
  const follow = ({ connection, error }: Status) => {
    if (error) trouble = error.message;
    if (connection === "stopped" || error?.code === "unauthorized") giveUp();
  };
  follow(client.status.current);
  const watched = queries.map((query) => client.watch(query));
  const stops = [client.status.subscribe(follow), ...watched.map((live) => live.subscribe(() => {}))];
  const timer = setTimeout(giveUp, timeoutMs);
  await Promise.allSettled(queries.map((query) => Promise.race([client.fetch(query), givenUp])));
  clearTimeout(timer);
  // The answers may have come at different versions, so all are read now.
  const { position } = client.inspect();
  queries.forEach(({ ast }, i) => {
    const { data, status, reason } = watched[i]!.current;
    const leaveOut = (why: string) => console.warn(`levada: a query of ${ast.from} was not prefetched: ${why}`);
    if (status !== "complete" && status !== "local") return leaveOut(reason?.message ?? trouble);
    if (!canTravel(data)) return leaveOut(`its answer has a field __proto__, or more than ${MAX_DEPTH} levels`);
    const memory = memoryOf(data);
    answers[queryKey(ast)] = { data, position, basis: shownBasis(client), ...(memory && { memory }) };
  });
  for (const stop of stops) stop();
  return structuredClone(answers); // without the symbols by which rows remember, which serializers refuse
}
