/** Runs first in Hermes. It adds what React Native 0.74 has and this older engine lacks, and no more. */
import { parse, stringify } from "devalue";

declare const print: (line: string) => void;
declare const HermesInternal: { enablePromiseRejectionTracker(options: object): void };
declare global {
  /** Calls a function of the process that runs Hermes. */
  var host: <T>(name: string, ...args: unknown[]) => Promise<T>;
}

const describe = (error: unknown) => String((error as Error)?.stack ?? error);
const fail = (error: unknown) => void host("failed", describe(error));

const calls = new Map<number, (value: never, error?: string) => void>();
let lastId = 0;
globalThis.host = (name, ...args) =>
  new Promise((resolve, reject) => {
    const id = ++lastId;
    calls.set(id, (value, error) => (calls.delete(id), error ? reject(new Error(error)) : resolve(value)));
    // Only a JSON escape can carry half of a surrogate pair.
    const text = stringify([id, name, args]).replace(/[\ud800-\udfff]/g, (c) => `\\u${c.charCodeAt(0).toString(16)}`);
    print(`\n@${encodeURIComponent(text)}`);
  });

const timers = new Set<number>();
const timer =
  (repeats: boolean) =>
  (action: (...args: unknown[]) => void, ms = 0, ...args: unknown[]) => {
    const id = ++lastId;
    const wait = (): unknown =>
      host("sleep", ms)
        .then(() => (repeats ? timers.has(id) && wait() : timers.delete(id)) && action(...args))
        .catch(fail);
    timers.add(id);
    wait();
    return id;
  };

const bytesOf = (latin1: string) => Uint8Array.from(latin1, (c) => c.charCodeAt(0));

const sockets = new Map<number, Socket>();
class Socket {
  protocol = "";
  readonly id = ++lastId;
  readonly listeners: [type: string, listener: (event: object) => void][] = [];
  constructor(url: string, protocols?: string[]) {
    sockets.set(this.id, this);
    void host("dial", this.id, url, protocols);
  }
  send(frame: string | Uint8Array) {
    void host("send", this.id, typeof frame === "string" ? frame : Array.from(frame));
  }
  close() {
    void host("hangUp", this.id);
  }
  addEventListener(type: string, listener: (event: object) => void) {
    this.listeners.push([type, listener]);
  }
  dispatch(kind: string, text: string) {
    const type = kind === "open" || kind === "close" ? kind : "message";
    const event = { data: kind === "binary" ? bytesOf(text).buffer : text };
    if (kind === "open") this.protocol = text;
    for (const [each, listener] of this.listeners) if (each === type) listener(event);
    (this as unknown as Record<string, (event: object) => void>)[`on${type}`]?.(event);
  }
}

const DIGITS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
const regroup = (numbers: number[], from: number, to: number) =>
  numbers
    .map((n) => n.toString(2).padStart(from, "0"))
    .join("")
    .match(new RegExp(`.{1,${to}}`, "g")) ?? [];

function at(this: ArrayLike<unknown>, index: number) {
  return this[index < 0 ? this.length + index : index];
}
for (const { prototype } of [Array, String, Uint8Array]) Object.defineProperty(prototype, "at", { value: at });

Object.assign(globalThis, {
  setTimeout: timer(false),
  setInterval: timer(true),
  clearTimeout: (id: number) => void timers.delete(id),
  clearInterval: (id: number) => void timers.delete(id),
  queueMicrotask: (action: () => void) => void Promise.resolve().then(action).catch(fail),
  performance: { now: Date.now },
  navigator: { product: "ReactNative" },
  console: { warn() {}, error: fail },
  WebSocket: Socket,
  TextEncoder: class {
    encode = (text: string) =>
      bytesOf(
        unescape(
          encodeURIComponent(
            text.replace(/[\ud800-\udbff][\udc00-\udfff]|[\ud800-\udfff]/g, (c) => (c.length > 1 ? c : "\ufffd")),
          ),
        ),
      );
  },
  btoa: (bytes: string) =>
    regroup([...bytesOf(bytes)], 8, 6)
      .map((bits) => DIGITS[parseInt(bits.padEnd(6, "0"), 2)])
      .join("")
      .padEnd(4 * Math.ceil(bytes.length / 3), "="),
  atob: (text: string) =>
    regroup(
      Array.from(text.replaceAll("=", ""), (c) => DIGITS.indexOf(c)),
      6,
      8,
    )
      .filter((bits) => bits.length === 8)
      .map((bits) => String.fromCharCode(parseInt(bits, 2)))
      .join(""),
  AbortController: class {
    readonly listeners: (() => void)[] = [];
    readonly signal = { aborted: false, addEventListener: (_: string, hear: () => void) => this.listeners.push(hear) };
    abort() {
      this.signal.aborted = true;
      for (const hear of this.listeners.splice(0)) hear();
    }
  },

  hear(text: string) {
    const [kind, id, first, second] = parse(text);
    if (kind === "socket") sockets.get(id)!.dispatch(first, second);
    if (kind === "answered") calls.get(id)!(first as never, second);
    if (kind === "evaluate")
      new Promise((resolve) => resolve(new Function(`${first}; return action`)()(second)))
        .then((value) => host("returned", id, value))
        .catch((error) => host("returned", id, undefined, describe(error)));
  },
});
HermesInternal.enablePromiseRejectionTracker({ allRejections: true, onUnhandled: (_: number, e: unknown) => fail(e) });
