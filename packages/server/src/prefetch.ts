/** Reads one user's answers from a node, for a page that a server is rendering for that user's request. */
import { createClient, type ClientOptions, type Query, type Schema, type Snapshot } from "@levada/client";
import { queryKey } from "@levada/client/binding";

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

/**
 * Returns a snapshot for the provider of any framework. The node applies the user's read rules. A query
 * that is refused or late is left out with a warning, and the browser then loads it. Nothing outlives the call.
 */
export async function prefetch<S extends Schema>(options: PrefetchOptions<S>): Promise<Snapshot> {
  const { url, schema, user, token, WebSocket, headers, queries, timeoutMs = 2000 } = options;
  const answers: Record<string, Snapshot["answers"][string]> = {};
  const snapshot = { user: String(user ?? ""), answers };
  if (user !== null && !headers.get("cookie") && !headers.get("authorization")) return snapshot;

  const client = createClient({
    url,
    schema,
    user,
    token,
    WebSocket,
    connectOnServer: true,
    storage: "memory",
    log() {},
  });
  let trouble = `no node answered within ${timeoutMs} ms`;
  const stop = client.status.subscribe(({ connection, error }) => {
    if (error) trouble = error.message;
    if (connection === "stopped") void end();
  });
  const end = () => (stop(), client.close());
  const timer = setTimeout(end, timeoutMs);
  await Promise.all(
    queries.map((query) =>
      client.fetch(query).then(
        (data) => (answers[queryKey(query.ast)] = { data, position: client.inspect().position }),
        ({ code, message }) =>
          console.warn(
            `levada: a query of ${query.ast.from} was not prefetched: ${code === "closed" ? trouble : message}`,
          ),
      ),
    ),
  );
  clearTimeout(timer);
  await end();
  return snapshot;
}
