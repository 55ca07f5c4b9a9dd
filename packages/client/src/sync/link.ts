/**
 * The client's connection to a cluster: when to dial, how long to back off, when silence means that a node is dead, and
 * how to move to another node without a gap. What is said over the socket is the session's business.
 *
 * One present socket carries the protocol. At times there is also a spare, to another node, for one of two reasons.
 * In a race, the present socket has been silent for suspiciously long, and the spare takes over if it connects before
 * that one speaks; so a client whose own network has stalled stays where it is. In a hand-over, the node has asked the
 * client to move, and the spare takes over once the next node has opened the client's views.
 */
import type { Problem } from "../api.ts";
import { Wire } from "./wire.ts";

// A dial that times out doubles the time of the next, or all the dials of a crowd would be in vain.
const DIAL_MS = 3000;
const MAX_DIAL_MS = 12_000;
// After this long, a spare races a client's first dial. On a slow network the first still wins.
const SLOW_DIAL_MS = 500;
// A spare races an active socket that has been silent for this share of a beat, and another follows one that fails.
const SUSPECT_BEATS = 2 / 3;
const SPARE_RETRY_MS = 400;
// The slowest link on which a frame that the node has announced as large is waited for: 256 kbit/s.
const LEAST_BYTES_PER_MS = 32;
const DEFAULT_BEAT_MS = 3000;
const FIRST_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 5000;
// A socket that was live for this long starts the back-off anew.
const PROVEN_MS = 1000;
// So many dials pass over a silent host. It may be the only one that works, if the client's network was at fault.
const SHUNNED_DIALS = 4;
// After a pause of this thread, the timer comes before the frames that are waiting. They get this long.
const LAST_CALL_MS = 50;

const silent: Problem = { code: "unavailable", message: "the node did not answer in time" };
const broken: Problem = { code: "unavailable", message: "the connection broke" };

export const between = (low: number, high: number) => low + Math.random() * (high - low);

export interface LinkListener {
  /** False while there is no point in dialing; `dial` must be called when that ends. */
  wanted(): boolean;
  /** Whether to ask for the hello before a dial, so that it can travel in the upgrade request. */
  readonly earlyHello: boolean;
  /** Returns the hello, which starts the conversation anew. After a hand-over this comes without `ended`. */
  hello(): string;
  /** Returns the message that has the next node open the client's views. */
  prepare(): string;
  received(frame: string | ArrayBuffer): void;
  ended(reason: Problem | undefined): void;
}

/** `host:port`, or an http or ws URL, as an http URL without a trailing slash or `/sync`. */
function baseUrl(address: string): string {
  return (address.includes("://") ? address.replace(/^ws/, "http") : `http://${address}`).replace(/(\/sync)?\/?$/, "");
}

const hostOf = (url = "") => url.replace(/:\d+(\/.*)?$/, "");

/**
 * Random, so that the clients of a dead node spread over the rest. Where it can, it puts another host next: a dead
 * machine would cost a dial's timeout for each of its nodes.
 */
function dialingOrder(urls: readonly string[]): string[] {
  const left = [...urls];
  const order: string[] = [];
  while (left.length > 0) {
    const elsewhere = left.filter((url) => hostOf(url) !== hostOf(order.at(-1)));
    const choices = elsewhere.length > 0 ? elsewhere : left;
    order.push(...left.splice(left.indexOf(choices[Math.floor(between(0, choices.length))]!), 1));
  }
  return order;
}

interface Connection {
  readonly wire: Wire;
  /** Its hello was made before the dial, and the wire sends it. */
  readonly helloInDial: boolean;
  /** The index of its address. */
  readonly at: number;
  open: boolean;
  /** When it is given up, unless something comes. */
  deadline: number;
}

export class Link {
  readonly urls: readonly string[];
  /** The index of the present socket's address, or of the next dial's. */
  at = 0;
  beatMs = DEFAULT_BEAT_MS;
  /** The longest silence after any frame but an idle heartbeat. With 0, the node promises none. */
  quickBeatMs = 0;
  readonly #Socket: typeof WebSocket;
  readonly #listener: LinkListener;

  #present: Connection | undefined;
  #spare: Connection | undefined;
  #racing = false;
  #spareFailures = 0;
  /** The first host that was silent since the client last heard from its node, and how many more dials pass over it. */
  #shunned: { host: string; dials: number } | undefined;
  /** When to start a race. */
  #suspectAt = Infinity;
  #backoffEnds = Infinity;
  /** It may be early, since every frame moves the deadlines and few are ever reached. */
  #timer: { id: ReturnType<typeof setTimeout>; due: number; lastCall: boolean } | undefined;

  #liveSince: number | undefined;
  /** The present socket took over from a live one, and has yet to have its first patch. */
  #handedOver = false;
  /** What the frame that is being handled says about the next. */
  #next = { idle: false, extraMs: 0 };
  #answered = false;
  #failures = 0;
  #dialMs = DIAL_MS;
  /** A dial has failed since the client was last live. The cause may be a proxy that refuses a hello in a header. */
  #dialFailed = false;
  /** When it last gave up a dial with a hello in it, which may yet reach a node and replace the next socket. */
  strayAt = -Infinity;
  /** A node has named another since the client was last live. */
  #directed = false;
  /** A try to connect has failed since the client was last live, or a node has ended an epoch. */
  #outage = false;
  /** A node has mistaken a row by the client's brief content since then. */
  #mistaken = false;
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

  /** The present socket has had its first patch. */
  get live(): boolean {
    return this.#liveSince !== undefined;
  }

  /** Whether the app should see the client as connected. A hand-over does not interrupt that. */
  get online(): boolean {
    return this.live || this.#handedOver;
  }

  /** Whether a node may send the client on to another, only to even out the load. */
  get movable(): boolean {
    return this.urls.length > 1 && !this.#directed;
  }

  /**
   * Whether to describe the replica by a brief content, in a hello or when asked. That is less than half as long, but
   * takes another round trip, and now and then another connection. So it is for outages, in which all clients upload at
   * once and may have to try several times. It is not for an ordinary resume, nor for a hand-over, which must not fail.
   */
  brief(asked: boolean): boolean {
    return (asked || this.#outage) && !this.#mistaken && !this.#handedOver;
  }

  /** The node has taken a row for another by a brief content. The client connects to it again. */
  mistaken(): void {
    this.#mistaken = true;
    this.#failures = 0;
    this.hangUp(undefined);
  }

  get patienceMs(): number {
    return this.beatMs * 1.6 * this.#stretch;
  }

  /** Dials unless there is a socket, or a back-off that is not to be cut short. */
  dial(skipBackoff = false): void {
    if (this.#present || (this.#backoffEnds < Infinity && !skipBackoff) || !this.#listener.wanted()) return;
    this.#backoffEnds = Infinity;
    try {
      const early = this.#listener.earlyHello && !this.#dialFailed;
      this.#present = this.#connect(this.at, "", early ? this.#listener.hello() : undefined);
    } catch (error) {
      return this.hangUp({ code: "unavailable", message: String(error) }, true);
    }
    // Later dials come in crowds, and are patient.
    if (this.#failures === 0 && this.urls.length > 1) this.#suspectAt = performance.now() + SLOW_DIAL_MS;
    this.#setTimer();
  }

  #connect(at: number, query: string, hello?: string): Connection {
    if (this.#shunned) this.#shunned.dials--;
    const wire = new Wire(this.#Socket, `${this.urls[at]!.replace(/^http/, "ws")}/sync${query}`, hello, {
      opened: () => this.#opened(connection),
      received: (frame) => (connection === this.#spare ? this.#heardOnSpare(frame) : this.#heard(frame)),
      // A node that was live may still have the group's views open, so it is tried once more.
      closed: () =>
        connection === this.#spare ? this.#spareFailed() : this.hangUp(broken, !this.live || !!this.#spare),
    });
    const deadline = performance.now() + Math.max(query ? 0 : this.#dialMs, DIAL_MS * this.#stretch);
    const connection: Connection = { wire, helloInDial: hello !== undefined, at, open: false, deadline };
    return connection;
  }

  #opened(connection: Connection): void {
    connection.open = true;
    connection.deadline = performance.now() + this.patienceMs;
    if (connection === this.#present) {
      this.#endRace();
      this.#beginHandshake();
    } else if (this.#racing) this.hangUp(silent, true);
    else connection.wire.send(this.#listener.prepare());
  }

  #beginHandshake(): void {
    this.#answered = false;
    this.#dialMs = DIAL_MS;
    this.#present!.deadline = performance.now() + this.patienceMs;
    this.#setTimer();
    if (!this.#present!.helloInDial) this.send(this.#listener.hello());
  }

  #heard(frame: string | ArrayBuffer): void {
    const present = this.#present!;
    this.#next = { idle: false, extraMs: 0 };
    this.#endRace();
    this.#listener.received(frame);
    if (present !== this.#present) return;
    // The wait starts only now, since a large patch keeps this thread busy.
    const start = performance.now() + this.#next.extraMs;
    this.#answered = true;
    if (this.live) this.#shunned = undefined;
    present.deadline = start + this.patienceMs;
    this.#suspectAt = Infinity;
    if (!this.#next.idle) this.#expectFrame(start);
    this.#setTimer();
  }

  /** The frame that is being handled is an idle heartbeat, so the next may take the long interval. */
  markIdle(): void {
    this.#next.idle = true;
  }

  /** The frame that is being handled announces a large one. */
  markLarge(bytes: number): void {
    this.#next.extraMs = Math.min(bytes / LEAST_BYTES_PER_MS || 0, 600_000);
  }

  #expectFrame(from: number): void {
    if (this.live && this.quickBeatMs && this.#suspectAt === Infinity && !this.#racing) {
      this.#suspectAt = from + SUSPECT_BEATS * this.beatMs;
    }
  }

  /** The node then owes the client a frame soon, even if it was idle. */
  send(frame: string): void {
    this.#present?.wire.send(frame);
    this.#expectFrame(performance.now());
    this.#setTimer();
  }

  /** The frame that is being handled is the socket's first patch. */
  markLive(): void {
    this.#liveSince = performance.now();
    this.#stretch = 1;
    this.#directed = this.#handedOver = this.#dialFailed = this.#outage = this.#mistaken = false;
  }

  /** Returns the index of a host that a node suggests, but only if it is another of the app's own addresses. */
  #suggested(host: string | undefined): number | undefined {
    if (host) this.#directed = true;
    const at = this.urls.findIndex((url) => url.split("/")[2] === host);
    return at < 0 || at === this.at ? undefined : at;
  }

  #shun(): void {
    this.#shunned ??= { host: hostOf(this.urls[this.at]), dials: SHUNNED_DIALS };
  }

  /** The index so many places along the list, but past a silent host, each of whose nodes would cost a dial's timeout. */
  #after(along: number): number {
    const [shunned, next] = [this.#shunned, this.urls.map((_, i) => (this.at + along + i) % this.urls.length)];
    return next.find((at) => !shunned || shunned.dials <= 0 || hostOf(this.urls[at]) !== shunned.host) ?? next[0]!;
  }

  /** Starts a hand-over, unless one is under way. If it fails, the client stays until it is asked again. */
  move(host: string | undefined): void {
    if (this.live && !this.#spare) this.#dialSpare(host);
  }

  /** Goes to the present address only if there is no other. That one may be a load balancer's. */
  #dialSpare(host?: string): void {
    const along = 1 + (this.#spareFailures % Math.max(this.urls.length - 1, 1));
    try {
      this.#spare = this.#connect(this.#suggested(host) ?? this.#after(along), "?spare");
    } catch {
      this.#spareFailed();
    }
  }

  /** The spare of a hand-over joins a race, and has won already if it is connected. */
  #startRace(): void {
    this.#suspectAt = Infinity;
    this.#racing = true;
    this.#shun();
    if (!this.#spare) this.#dialSpare();
    else if (this.#spare.open) this.hangUp(silent, true);
  }

  #endRace(): void {
    if (this.#racing) this.#spare = void this.#spare?.wire.close();
    this.#racing = false;
    this.#suspectAt = Infinity;
  }

  #heardOnSpare(frame: string | ArrayBuffer): void {
    const spare = this.#spare!;
    spare.deadline = performance.now() + this.patienceMs;
    const type = typeOf(frame);
    if (type === "error") return this.#spareFailed();
    if (type !== "prepared") return;
    this.#spare = undefined;
    this.stop();
    this.#handedOver = true;
    this.#promote(spare);
  }

  #promote(spare: Connection): void {
    this.#present = spare;
    this.at = spare.at;
    this.#backoffEnds = Infinity;
    if (spare.open) this.#beginHandshake();
    else this.#setTimer();
  }

  #spareFailed(): void {
    this.#spare = void this.#spare?.wire.close();
    this.#spareFailures++;
    if (this.#racing) this.#suspectAt = performance.now() + between(0.5, 1.5) * SPARE_RETRY_MS;
    this.#racing = false;
    this.#setTimer();
  }

  /**
   * Ends the socket, and plans the next dial for no sooner than `afterMs`. To go elsewhere it takes a spare that is on
   * its way, or else the suggested host, or the next address.
   */
  hangUp(reason: Problem | undefined, elsewhere = false, afterMs = 0, suggested?: string): void {
    if (performance.now() - (this.#liveSince ?? Infinity) >= PROVEN_MS) this.#failures = 0;
    if (this.#present && !this.#present.open) this.#dialFailed = true;
    if ((this.#present && !this.live) || reason?.code === "new_epoch") this.#outage = true;
    const backoff = Math.min(FIRST_BACKOFF_MS * 2 ** this.#failures++, MAX_BACKOFF_MS);
    const spare = elsewhere ? this.#spare : undefined;
    if (spare) this.#spare = undefined;
    this.stop();
    if (elsewhere) this.at = this.#suggested(suggested) ?? this.#after(1);
    this.#backoffEnds = performance.now() + afterMs + between(0, Math.max(backoff, afterMs / 2));
    this.#setTimer();
    this.#listener.ended(reason);
    if (spare && !this.#present && this.#listener.wanted()) this.#promote(spare);
    else spare?.wire.close();
  }

  /** Nothing that the sockets still bring is heard. */
  stop(): void {
    if (this.#present?.helloInDial && !this.#present.open) this.strayAt = performance.now();
    this.#present?.wire.close();
    this.#spare?.wire.close();
    clearTimeout(this.#timer?.id);
    this.#present = this.#spare = this.#liveSince = this.#timer = undefined;
    this.#suspectAt = this.#backoffEnds = Infinity;
    this.#racing = this.#handedOver = false;
    this.#spareFailures = 0;
  }

  /** A browser may run a hidden tab's timers only once a minute, while a tab in view waits for this one's socket. */
  runOverdueTimer(): void {
    if (this.#timer && this.#timer.due <= performance.now()) this.#wake();
  }

  #nextDeadline(): number {
    const deadlines = [this.#present?.deadline, this.#spare?.deadline].map((deadline) => deadline ?? Infinity);
    return Math.min(this.#backoffEnds, this.#suspectAt, ...deadlines);
  }

  #setTimer(due = this.#nextDeadline(), lastCall = false): void {
    if (due >= (this.#timer?.due ?? Infinity) || this.#timer?.lastCall) return;
    clearTimeout(this.#timer?.id);
    this.#timer = { id: setTimeout(() => this.#wake(), Math.ceil(due - performance.now())), due, lastCall };
  }

  #wake(): void {
    const { id, lastCall } = this.#timer!;
    const now = performance.now();
    clearTimeout(id);
    this.#timer = undefined;
    if (this.#present?.open && !lastCall && this.#nextDeadline() <= now)
      return this.#setTimer(now + LAST_CALL_MS, true);
    if (this.#spare && this.#spare.deadline <= now) this.#spareFailed();
    if (this.#present && this.#present.deadline <= now) {
      if (!this.#present.open) this.#dialMs = Math.min(this.#dialMs * 2, MAX_DIAL_MS);
      else if (this.#answered && !this.live) this.#stretch = Math.min(this.#stretch * 2, 64);
      this.#shun();
      this.hangUp(silent, true);
    }
    if (this.#suspectAt <= now) this.#startRace();
    if (this.#backoffEnds <= now) {
      this.#backoffEnds = Infinity;
      this.dial();
    }
    this.#setTimer();
  }
}

/** Whatever is not a message counts as an error. */
function typeOf(frame: string | ArrayBuffer): unknown {
  try {
    return JSON.parse(frame as string).type;
  } catch {
    return "error";
  }
}
