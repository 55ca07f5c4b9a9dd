/**
 * One WebSocket to a node, with the two things that shorten a load on a slow network: the hello travels in the upgrade
 * request, and large patches come compressed. Both use the platform's compression streams, and neither is used where
 * there are none. Long frames come in parts, which it joins.
 */
import { attempt } from "../attempt.ts";
import { Reader, fromArray, toText } from "../replica/bytes.ts";
import { GOT_MS, MAX_EARLY_HELLO_BYTES, MAX_FRAME_BYTES, MAX_OFFER_LENGTH } from "./limits.ts";

const PROTOCOL = "levada";
const COMPRESSED_PATCH = 2;
export const PART = 3;
export const LAST_PART = 1;
export const OF_TEXT = 2;
// An earlier node sends a patch as one message, and the package `ws` would take only 100 MiB.
const WS_OPTIONS = { maxPayload: MAX_FRAME_BYTES };

export interface WireListener {
  opened(): void;
  received(frame: string | ArrayBuffer): void;
  /** A part of a frame has come, and more is on its way. */
  receiving(): void;
  closed(): void;
}

export function canDeflate(): boolean {
  return !!attempt(() => new DecompressionStream("deflate-raw"));
}

function transform(bytes: BufferSource, stream: CompressionStream): Promise<ArrayBuffer> {
  return new Response(new Response(bytes).body!.pipeThrough(stream)).arrayBuffer();
}

/**
 * Returns the subprotocols that carry a hello, or nothing if it is too long for a header.
 *
 * The text as far as the token goes in a DEFLATE block that is not compressed. Otherwise somebody who can choose a
 * query's parameter, and see the length of the request, could guess the token piece by piece, as in the attack CRIME.
 */
async function offer(hello: string): Promise<string[] | undefined> {
  const bytes = new TextEncoder().encode(hello);
  if (bytes.length > MAX_EARLY_HELLO_BYTES) return undefined;
  const secret = /^.*?"token":"[^"]*/.exec(fromArray(bytes))![0];
  const n = secret.length;
  const rest = new Uint8Array(await transform(bytes.subarray(n), new CompressionStream("deflate-raw")));
  const base64 = btoa(fromArray(Uint8Array.of(0, n, n >> 8, ~n, ~n >> 8)) + secret + fromArray(rest));
  const token = `hello.${base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")}`;
  return token.length > MAX_OFFER_LENGTH ? undefined : [PROTOCOL, token];
}

/** A frame that cannot be decompressed is passed on as it is, and is then found not to be a patch. */
async function decompress(frame: ArrayBuffer): Promise<ArrayBuffer> {
  try {
    const header = new Reader(fromArray(new Uint8Array(frame.slice(1, 9))));
    header.varint();
    return await transform(new Uint8Array(frame, 1 + header.at), new DecompressionStream("deflate-raw"));
  } catch {
    return frame;
  }
}

export function joined(parts: readonly Uint8Array[]): Uint8Array<ArrayBuffer> {
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  parts.reduce((at, part) => (whole.set(part, at), at + part.length), 0);
  return whole;
}

export type Wire = ReturnType<typeof newWire>;

/** If a hello is given, the wire sends it: in the upgrade request if it can, and otherwise as the first frame. */
export function newWire(
  Socket: typeof WebSocket,
  url: string,
  hello: string | undefined,
  listener: WireListener | undefined,
) {
  let socket: WebSocket | undefined;
  /** Set while a patch is being decompressed, since whatever follows the patch must wait for it. */
  let backlog: Promise<void> | undefined;

  const parts: Uint8Array[] = [];
  let partsGot = 0;
  let tellAt: number | undefined;

  function receive(frame: string | ArrayBuffer): void {
    const deliver = (plain: string | ArrayBuffer) => listener?.received(plain);
    const kind = typeof frame !== "string" && new Uint8Array(frame)[0];
    if (kind === PART) receivePart(new Uint8Array(frame as ArrayBuffer));
    else if (kind === COMPRESSED_PATCH) inOrder(() => decompress(frame as ArrayBuffer).then(deliver), true);
    else inOrder(() => deliver(frame));
  }

  function receivePart(part: Uint8Array): void {
    const now = performance.now();
    partsGot++;
    parts.push(part.subarray(2));
    if (part[1]! & LAST_PART) {
      const whole = joined(parts.splice(0));
      return receive(part[1]! & OF_TEXT ? toText(fromArray(whole)) : whole.buffer);
    }
    if (now >= (tellAt ??= now + GOT_MS)) {
      tellAt = now + GOT_MS;
      socket!.send(`{"type":"got","parts":${partsGot}}`);
    }
    inOrder(() => listener?.receiving());
  }

  function inOrder(step: () => void | Promise<void>, slow = false): void {
    if (!slow && !backlog) return void step();
    const last = (backlog ?? Promise.resolve()).then(step).finally(() => {
      if (backlog === last) backlog = undefined;
    });
    backlog = last;
  }

  const dial = (protocols?: string[]) => {
    if (!listener) return;
    try {
      // Only `ws` has `terminate`. React Native warns of an option that it does not know.
      const options = (Socket.prototype && "terminate" in Socket.prototype ? [WS_OPTIONS] : []) as [];
      socket = new Socket(url, protocols, ...options);
    } catch (error) {
      if (hello === undefined) throw error;
      return listener.closed(); // the next dial has no hello, and so tells the app why
    }
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      if (hello !== undefined && socket!.protocol !== PROTOCOL) socket!.send(hello);
      hello = undefined;
      listener!.opened();
    };
    socket.onmessage = ({ data }) => receive(data);
    socket.onerror = () => {}; // a close follows
    socket.onclose = () => inOrder(() => listener?.closed());
  };
  if (hello === undefined) dial();
  else offer(hello).then(dial, () => dial());

  return {
    send: (frame: string | Uint8Array<ArrayBuffer>) => socket?.send(frame),

    /** The listener hears nothing more. */
    close(): void {
      listener = undefined;
      if (!socket) return;
      socket.onopen = socket.onmessage = socket.onclose = null;
      socket.close();
    },
  };
}
