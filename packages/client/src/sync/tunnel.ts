/**
 * What looks like a WebSocket, and is made of POSTs: see "Without WebSockets" in protocol/README.md. Each request names
 * the offset of its bytes, so one that fails is simply made again.
 */
import { fromArray, toText } from "../replica/bytes.ts";
import {
  BUFFERED_MS,
  FAILED_REQUESTS,
  FIRST_BACKOFF_MS,
  FIRST_SENT_BYTES,
  LEAST_BODY_BYTES,
  MOST_RECEIVED_BYTES,
  MOST_SENT_BYTES,
  REQUEST_MS,
  SEND_MS,
  STREAMING_GAP_MS,
  UNTRIED_SENDS,
} from "./limits.ts";
import { meetNeighbours } from "./neighbours.ts";
import { newPath, type BodySize } from "./path.ts";
import { joined } from "./wire.ts";

const PREAMBLE = 1;
const [GONE, BUSY] = [410, 503];
const [TEXT, BINARY, CLOSE] = [0x81, 0x82, 0x88];

const encoder = new TextEncoder();

/** Android sends no body without a type, and for this one a browser sends no preflight. Cookies go as with a socket. */
function post(send: typeof fetch, url: string, line: string, more: RequestInit, bytes: readonly Uint8Array[] = []) {
  const body = joined([encoder.encode(`${line}\n`), ...bytes]);
  const headers = { "Content-Type": "text/plain" };
  return send(url.replace(/^ws/, "http"), { method: "POST", credentials: "include", headers, body, ...more });
}

/** Returns what follows the word that shows the answer to be a node's, and not a captive portal's. */
async function wordsOf(response: Response): Promise<string> {
  const text = await response.text();
  if (!response.ok || !text.startsWith("levada")) throw new Error(text);
  return text.slice("levada ".length);
}

export const withParam = (url: string, param: string) => `${url}${url.includes("?") ? "&" : "?"}${param}`;

/** `calm` if a request reaches a node that would answer a socket at once, and `slow` if the node or the link may need time. */
export type Probed = "calm" | "slow" | "blocked";

export function probe(send: typeof fetch, url: string, patienceMs: number): Promise<Probed> {
  const request = new AbortController();
  const timer = setTimeout(() => request.abort(), patienceMs);
  return post(send, url, "probe", { signal: request.signal })
    .then(async (response): Promise<Probed> => (response.status === BUSY ? "slow" : (await wordsOf(response), "calm")))
    .catch(() => (request.signal.aborted ? "slow" : "blocked"))
    .finally(() => clearTimeout(timer));
}

/** A client's frame must be masked, which a mask of zeroes does. */
function framed(frame: string | Uint8Array): Uint8Array {
  const [kind, payload] = typeof frame === "string" ? [TEXT, encoder.encode(frame)] : [BINARY, frame];
  const n = payload.length;
  const length = n < 126 ? [128 + n] : n < 65_536 ? [254, n >> 8, n] : [255, 0, 0, 0, 0, n >> 24, n >> 16, n >> 8, n];
  return joined([Uint8Array.of(kind, ...length, 0, 0, 0, 0), payload]);
}

/** Returns a function that takes a node's bytes as they come, and yields each frame that they complete. */
function unframer() {
  let chunks: Uint8Array[] = [];
  let [has, needs] = [0, 2];
  return function* (chunk: Uint8Array): Generator<[kind: number, payload: Uint8Array]> {
    chunks.push(chunk);
    if ((has += chunk.length) < needs) return;
    for (let bytes = joined(chunks); ; bytes = bytes.subarray(needs)) {
      const start = bytes[1] === 127 ? 10 : bytes[1] === 126 ? 4 : 2;
      needs = start;
      if (bytes.length >= start)
        needs += start === 2 ? bytes[1]! : bytes.subarray(2, start).reduce((n, byte) => n * 256 + byte, 0);
      [chunks, has] = [[bytes], bytes.length];
      if (has < needs) return;
      yield [bytes[0]!, bytes.slice(start, needs)];
    }
  };
}

/** React Native's `fetch` gives a body only whole, as a proxy that buffers does. */
async function readChunks(response: Response, take: (chunk: Uint8Array) => void): Promise<void> {
  const reader = response.body?.getReader?.();
  if (!reader) return take(new Uint8Array(await response.arrayBuffer()));
  for (let next; !(next = await reader.read()).done;) take(next.value);
}

type Request = (signal: AbortSignal, allow: (ms: number) => void) => Promise<Response>;

interface Direction {
  readonly request: Request;
  readonly size: BodySize;
  /** How long the body of the latest request may have been. */
  length(): number;
  progress(): number;
}

export type Tunnel = ReturnType<typeof openTunnel>;

export function openTunnel(send: typeof fetch, url: string, path = newPath()) {
  const requests = new Set<AbortController>();
  /** The request that waits for the node's bytes. */
  let waiting: AbortController | undefined;
  const neighbours = meetNeighbours(url, () => waiting?.abort());
  const unframe = unframer();
  let id: string | undefined;
  let ended = false;
  let openingMs = 0;

  let received = 0;
  /** Responses are known to be passed on as they come. Until then the node ends each as soon as it has any bytes. */
  let streaming = false;

  /** The bytes that the node may not have, which follow `taken` others. */
  const unsent: Uint8Array[] = [];
  let taken = 0;
  /** The length of the latest body that was sent. */
  let sentBytes = 0;

  /** Returns the status of a request that is given up after some time, or 0 if it fails. */
  async function attempt(request: Request): Promise<number> {
    const control = new AbortController();
    let timer: ReturnType<typeof setTimeout> | undefined;
    const allow = (ms: number) => (clearTimeout(timer), (timer = setTimeout(() => control.abort(), ms)));
    requests.add(control);
    if (request === receive) waiting = control;
    allow(REQUEST_MS);
    const { ok, status } = await request(control.signal, allow).catch(() => ({ ok: false, status: 0 }));
    clearTimeout(timer);
    requests.delete(control);
    if (!ok) control.abort();
    return status;
  }

  /** Makes a request for as long as it is wanted. Returns false if it keeps failing with no progress, however short it is. */
  async function repeat({ request, size, length, progress }: Direction, wanted: () => boolean): Promise<boolean> {
    for (let failures = 0; wanted();) {
      const [before, began] = [progress(), performance.now()];
      const status = await attempt(request);
      if (status === GONE) return false;
      if (status === 200 || progress() > before || ended) failures = 0;
      else if (failures === 0 || !size.shrink(length(), performance.now() - began)) failures++;
      if (failures >= FAILED_REQUESTS) return false;
      if (failures > 1) await new Promise((resolve) => setTimeout(resolve, FIRST_BACKOFF_MS * (failures - 1)));
    }
    return true;
  }

  const receive: Request = async (signal, allow) => {
    const waitMs = neighbours.waitMs();
    const verb = streaming && waitMs === undefined && performance.now() >= path.streamsAt ? "stream" : "poll";
    if (verb === "stream") allow(openingMs + BUFFERED_MS);
    streaming = false;
    let asked = waitMs === undefined ? url : withParam(url, `wait=${waitMs}`);
    if (path.down.bytes < MOST_RECEIVED_BYTES) asked = withParam(asked, `most=${path.down.bytes}`);
    const from = received;
    const response = await post(send, asked, `${verb} ${id} ${from}`, { signal });
    if (!response.ok) return response;
    let firstAt: number | undefined;
    let alone = false;
    await readChunks(response, (chunk) => {
      allow(REQUEST_MS);
      if (chunk.length === 0) return;
      if (firstAt === undefined) {
        if (chunk[0] !== PREAMBLE) throw new Error("the answer is not a node's");
        [firstAt, alone, streaming] = [performance.now(), chunk.length === 1, verb === "stream"];
        chunk = chunk.subarray(1);
      } else if (alone) {
        streaming ||= performance.now() - firstAt >= STREAMING_GAP_MS;
        alone = false;
      }
      deliver(chunk);
    });
    if (firstAt === undefined) throw new Error("the answer is empty");
    path.down.worked(received - from, MOST_RECEIVED_BYTES);
    return response;
  };

  function deliver(chunk: Uint8Array): void {
    received += chunk.length;
    for (const [kind, payload] of unframe(chunk)) {
      if (ended) return;
      if (kind === CLOSE) return fail();
      try {
        if (kind === TEXT) tunnel.onmessage?.({ data: toText(fromArray(payload)) });
        if (kind === BINARY) tunnel.onmessage?.({ data: payload.buffer as ArrayBuffer });
      } catch (error) {
        // As with a socket, a listener's bug is reported, and costs no other frame.
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }

  const upload: Request = async (signal, allow) => {
    const bytes: Uint8Array[] = [];
    let room = path.up.bytes;
    for (let i = 0; i < unsent.length && room > 0; room -= bytes[i++]!.length) bytes.push(unsent[i]!.subarray(0, room));
    sentBytes = path.up.bytes - room;
    if (sentBytes > Math.max(path.up.passed, LEAST_BODY_BYTES)) allow(UNTRIED_SENDS * (SEND_MS + openingMs));
    const began = performance.now();
    const response = await post(send, url, `send ${id} ${taken}`, { signal }, bytes);
    if (!response.ok) return response;
    const reached = Number(await wordsOf(response));
    while (taken < reached) {
      const n = Math.min(reached - taken, unsent[0]!.length);
      taken += n;
      if ((unsent[0] = unsent[0]!.subarray(n)).length === 0) unsent.shift();
    }
    const fitting = (sentBytes * (SEND_MS + openingMs)) / (performance.now() - began + 1);
    path.up.worked(sentBytes, Math.floor(Math.min(Math.max(fitting, FIRST_SENT_BYTES), MOST_SENT_BYTES)));
    return response;
  };

  let uploading = false;
  async function uploadAll(): Promise<void> {
    uploading = true;
    await undefined; // so that the messages of one turn share a request
    const wanted = () => (uploading = !ended && unsent.length > 0);
    // The node's last frames, which say why it has closed, get a moment to come.
    const direction = { request: upload, size: path.up, length: () => sentBytes, progress: () => taken };
    if (!(await repeat(direction, wanted)) && !ended) setTimeout(fail, openingMs + FIRST_BACKOFF_MS);
  }

  async function run(): Promise<void> {
    const began = performance.now();
    await attempt(async (signal) => {
      const response = await post(send, url, "open", { signal });
      id = await wordsOf(response);
      return response;
    });
    openingMs = performance.now() - began;
    if (id && !ended) {
      tunnel.onopen?.();
      const direction = { request: receive, size: path.down, length: () => path.down.bytes, progress: () => received };
      await repeat(direction, () => !ended);
    }
    fail();
  }

  function fail(): void {
    if (ended) return;
    tunnel.close();
    tunnel.onclose?.();
  }

  const tunnel = {
    protocol: "",
    onopen: null as (() => void) | null,
    onmessage: null as ((event: { data: string | ArrayBuffer }) => void) | null,
    onclose: null as (() => void) | null,

    send(frame: string | Uint8Array): void {
      unsent.push(framed(frame));
      if (!uploading) void uploadAll();
    },

    close(): void {
      if (ended) return;
      ended = true;
      neighbours.leave();
      for (const request of requests) request.abort();
      // If this is lost, the node ends the tunnel by itself.
      if (id) void attempt((signal, allow) => (allow(SEND_MS), post(send, url, `close ${id} 0`, { signal })));
    },
  };
  void run();
  return tunnel;
}
