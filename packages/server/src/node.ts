/** What is needed of Node's `IncomingMessage`. Frameworks that have read it leave what they parsed in `body`. */
interface Incoming extends AsyncIterable<Uint8Array> {
  readonly headers: { readonly authorization?: string };
  readonly body?: unknown;
}

/** What is needed of Node's `ServerResponse`. */
interface Outgoing {
  writeHead(status: number, headers: Record<string, string>): unknown;
  end(text: string): unknown;
}

/**
 * Adapts a mutator handler to `node:http`, Express and their like. The body is read only once the secret is checked.
 * It passes on neither the URL nor the cookies, so route requests before it.
 */
export function toNodeHandler(handler: (request: Request) => Promise<Response>) {
  return async (incoming: Incoming, outgoing: Outgoing): Promise<void> => {
    let response: Response;
    try {
      const body = incoming.body === undefined ? lazyStream(incoming) : JSON.stringify(incoming.body);
      const init = { method: "POST", headers: { authorization: incoming.headers.authorization ?? "" }, duplex: "half" };
      response = await handler(new Request("http://backend/", { ...init, body }));
    } catch {
      response = new Response("try again", { status: 500 });
    }
    outgoing.writeHead(response.status, Object.fromEntries(response.headers));
    outgoing.end(await response.text());
  };
}

function lazyStream(source: AsyncIterable<Uint8Array>): ReadableStream<Uint8Array> {
  const chunks = source[Symbol.asyncIterator]();
  const pull = async (stream: ReadableStreamDefaultController<Uint8Array>) => {
    const next = await chunks.next();
    if (next.done) stream.close();
    else stream.enqueue(next.value);
  };
  return new ReadableStream({ pull }, { highWaterMark: 0 });
}
