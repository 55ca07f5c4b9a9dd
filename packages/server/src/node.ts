/** What is needed of Node's `IncomingMessage`. Frameworks that have read it leave what they parsed in `body`. */
interface Incoming extends AsyncIterable<Uint8Array> {
  readonly headers: { readonly authorization?: string };
  readonly body?: unknown;
  readonly readableDidRead?: boolean;
}

/** What a framework has read of a request. Express 4's parsers set `body` even when they leave the stream unread. */
function parsedText({ body, readableDidRead }: Incoming): string | undefined {
  if (body === undefined || (readableDidRead === false && Object.keys(body ?? {}).length === 0)) return undefined;
  if (body instanceof Uint8Array) return new TextDecoder().decode(body);
  return typeof body === "string" ? body : JSON.stringify(body);
}

/** What is needed of Node's `ServerResponse`. */
interface Outgoing {
  writeHead(status: number, headers: Record<string, string>): unknown;
  end(text: string): unknown;
}

type Handler = (request: Request) => Promise<Response>;

export interface Reply {
  readonly status: number;
  readonly headers?: Record<string, string> | undefined;
  readonly text: string;
}

/** A handler without `Request` and `Response`, which cost Node about as much as a short mutator does. */
export type Responder = (authorization: string, read: () => Promise<string>) => Promise<Reply>;

const responders = new WeakMap<Handler, Responder>();

export function handlerOf(respond: Responder): Handler {
  const handler: Handler = async (request) => {
    const { text, ...init } = await respond(request.headers.get("authorization") ?? "", () => request.text());
    return new Response(text, init);
  };
  responders.set(handler, respond);
  return handler;
}

/**
 * Adapts a mutator handler to `node:http`, Express and their like. The body is read only once the secret is checked.
 * It passes on neither the URL nor the cookies, so route requests before it.
 */
export function toNodeHandler(handler: (request: Request) => Promise<Response>) {
  const respond = responders.get(handler);
  async function reply(incoming: Incoming): Promise<Reply> {
    const authorization = incoming.headers.authorization ?? "";
    const parsed = parsedText(incoming);
    if (respond) return respond(authorization, async () => parsed ?? textOf(incoming));
    const init = { method: "POST", headers: { authorization }, duplex: "half" };
    const response = await handler(new Request("http://backend/", { ...init, body: parsed ?? lazyStream(incoming) }));
    return { status: response.status, headers: Object.fromEntries(response.headers), text: await response.text() };
  }
  return async (incoming: Incoming, outgoing: Outgoing): Promise<void> => {
    const {
      status,
      headers = {},
      text,
    } = await reply(incoming).catch((): Reply => ({ status: 500, text: "try again" }));
    outgoing.writeHead(status, headers);
    outgoing.end(text);
  };
}

async function textOf(source: AsyncIterable<Uint8Array>): Promise<string> {
  const decoder = new TextDecoder();
  let text = "";
  for await (const chunk of source) text += decoder.decode(chunk, { stream: true });
  return text + decoder.decode();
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
