/** The hold on a node: dialing, back-off and silence. What is said over the socket is the session's business. */
import type { Problem } from "../api.ts";

const DIAL_MS = 3000;
// After this long, a client's first dial asks whether the next node would be quicker.
const DOUBT_MS = 500;
const ASK_MS = 2000;
const DEFAULT_BEAT_MS = 3000;
const FIRST_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 5000;
// A socket that was live for this long starts the back-off anew.
const PROVEN_MS = 1000;
// After a pause of this thread, the timer comes before the frames that are waiting. They get this long.
const LAST_CALL_MS = 50;

const silent: Problem = { code: "unavailable", message: "the node did not answer in time" };

export const between = (low: number, high: number) => low + Math.random() * (high - low);

export interface LinkListener {
  /** False while there is no point in dialing; `dial` must be called when that ends. */
  wanted(): boolean;
  opened(): void;
  received(frame: string | ArrayBuffer): void;
  ended(reason: Problem | undefined): void;
}

/** `host:port`, or an http or ws URL, as an http URL without a trailing slash or `/sync`. */
function baseUrl(address: string): string {
  return (address.includes("://") ? address.replace(/^ws/, "http") : `http://${address}`).replace(/(\/sync)?\/?$/, "");
}

/**
 * Random, so that the clients of a dead node spread over the rest. Where it can, it puts another host next: a dead
 * machine would cost a dial's timeout for each of its nodes.
 */
function dialingOrder(urls: readonly string[]): string[] {
  const left = [...urls];
  const order: string[] = [];
  const host = (url = "") => url.replace(/:\d+(\/.*)?$/, "");
  while (left.length > 0) {
    const elsewhere = left.filter((url) => host(url) !== host(order.at(-1)));
    const choices = elsewhere.length > 0 ? elsewhere : left;
    order.push(...left.splice(left.indexOf(choices[Math.floor(between(0, choices.length))]!), 1));
  }
  return order;
}

export class Link {
  readonly urls: readonly string[];
  at = 0;
  beatMs = DEFAULT_BEAT_MS;
  readonly #Socket: typeof WebSocket;
  readonly #listener: LinkListener;
  #socket: WebSocket | undefined;
  /** Of the back-off, the dial, or the node's silence. */
  #timer: { id: ReturnType<typeof setTimeout>; due: number; run(): void } | undefined;
  #liveSince: number | undefined;
  #heardAt = 0;
  #answered = false;
  #failures = 0;
  /** A node has named another since the client was last live. */
  #directed = false;
  /**
   * A browser shows nothing of a frame until all has come, so a long patch on a slow network looks like silence.
   * Each socket that falls silent while loading doubles the patience of the next.
   */
  #stretch = 1;

  constructor(addresses: readonly string[], Socket: typeof WebSocket, listener: LinkListener) {
    this.urls = dialingOrder(addresses.map(baseUrl));
    this.#Socket = Socket;
    this.#listener = listener;
  }

  get live(): boolean {
    return this.#liveSince !== undefined;
  }

  /** Whether a node may send the client on to another, only to even out the load. */
  get movable(): boolean {
    return this.urls.length > 1 && !this.#directed;
  }

  get patienceMs(): number {
    return this.beatMs * 1.6 * this.#stretch;
  }

  /** Dials unless there is a socket, or a back-off that is not to be cut short. */
  dial(skipBackoff = false): void {
    if (this.#socket || (this.#timer && !skipBackoff) || !this.#listener.wanted()) return;
    let socket: WebSocket;
    try {
      socket = this.#socket = new this.#Socket(`${this.urls[this.at]!.replace(/^http/, "ws")}/sync`);
    } catch (error) {
      return this.hangUp({ code: "unavailable", message: String(error) }, true);
    }
    this.#answered = false;
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      this.#heardAt = performance.now();
      this.#watchSilence(false);
      this.#listener.opened();
    };
    socket.onmessage = ({ data }) => {
      this.#listener.received(data);
      this.#heardAt = performance.now();
      this.#answered = true;
    };
    socket.onerror = () => {}; // a close follows
    // A node that was live may still have the group's views open, so it is tried once more.
    socket.onclose = () => this.hangUp({ code: "unavailable", message: "the connection broke" }, !this.live);
    if (this.#failures === 0 && this.urls.length > 1) this.#after(DOUBT_MS, () => void this.#doubt());
    else this.#after(DIAL_MS * this.#stretch, () => this.hangUp(silent, true));
  }

  /**
   * Gives up the dial for a node that answers first. On a slow network none does, so a user who opens the app waits out
   * neither a dead machine nor a short timeout. Later dials come in crowds, and are patient.
   */
  async #doubt(): Promise<void> {
    this.#after(DIAL_MS - DOUBT_MS, () => this.hangUp(silent, true));
    const dialing = this.#timer;
    const answer = await this.ask((this.at + 1) % this.urls.length);
    if (answer && this.#timer === dialing) this.hangUp(silent, true);
  }

  /** Returns nothing if the node at that address does not answer, or is not ready. */
  async ask(at: number): Promise<{ behind_ms: number } | undefined> {
    try {
      const answer = await (await fetch(`${this.urls[at]}/ready`, { signal: AbortSignal.timeout(ASK_MS) })).json();
      return answer.ready ? answer : undefined;
    } catch {
      return undefined;
    }
  }

  #watchSilence(lastCall: boolean): void {
    const left = this.#heardAt + this.patienceMs - performance.now();
    if (left > 0 || !lastCall) return this.#after(Math.max(left, LAST_CALL_MS), () => this.#watchSilence(left <= 0));
    if (this.#answered && !this.live) this.#stretch = Math.min(this.#stretch * 2, 64);
    this.hangUp(silent, true);
  }

  /** Has the next dial go to a host that a node suggests, but only if it is another of the app's own addresses. */
  turnTo(host: string | undefined): boolean {
    if (host) this.#directed = true;
    const at = this.urls.findIndex((url) => url.split("/")[2] === host);
    if (at < 0 || at === this.at) return false;
    this.at = at;
    return true;
  }

  send(frame: string): void {
    this.#socket?.send(frame);
  }

  /** The socket has had its first patch. */
  markLive(): void {
    this.#liveSince = performance.now();
    this.#stretch = 1;
    this.#directed = false;
    this.#heardAt = this.#liveSince;
    this.#watchSilence(false);
  }

  /** Ends the socket, and plans the next dial for no sooner than `afterMs`. */
  hangUp(reason: Problem | undefined, elsewhere = false, afterMs = 0): void {
    if (performance.now() - (this.#liveSince ?? Infinity) >= PROVEN_MS) this.#failures = 0;
    const backoff = Math.min(FIRST_BACKOFF_MS * 2 ** this.#failures++, MAX_BACKOFF_MS);
    this.stop();
    if (elsewhere) this.at = (this.at + 1) % this.urls.length;
    this.#after(afterMs + between(0, Math.max(backoff, afterMs / 2)), () => this.dial());
    this.#listener.ended(reason);
  }

  /** Nothing that the socket still brings is heard. */
  stop(): void {
    const socket = this.#socket;
    this.#cancelTimer();
    this.#socket = this.#liveSince = undefined;
    if (!socket) return;
    socket.onopen = socket.onmessage = socket.onclose = null;
    socket.close();
  }

  /** A browser may run a hidden tab's timers only once a minute, while a tab in view waits for this one's socket. */
  runOverdueTimer(): void {
    if (this.#timer && this.#timer.due <= performance.now()) this.#timer.run();
  }

  #after(ms: number, action: () => void): void {
    const run = () => {
      this.#cancelTimer();
      action();
    };
    this.#cancelTimer();
    this.#timer = { id: setTimeout(run, ms), due: performance.now() + ms, run };
  }

  #cancelTimer(): void {
    clearTimeout(this.#timer?.id);
    this.#timer = undefined;
  }
}
