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
import { newPlace, type Place } from "./place.ts";
import { newTransport, type Means } from "./fallback.ts";
import type { Wire } from "./wire.ts";
import {
  DEFAULT_BEAT_MS,
  DIAL_MS,
  FIRST_BACKOFF_MS,
  LAST_CALL_MS,
  MAX_BACKOFF_MS,
  PROVEN_MS,
  REFUSED_DIAL,
  SHUNNED_DIALS,
  SLOW_DIAL_MS,
  SLOW_FIRST_DIAL_MS,
  SPARE_RETRY_MS,
} from "./limits.ts";

// A spare races an active socket that has been silent for this share of a beat.
const SUSPECT_BEATS = 2 / 3;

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
  readonly dialedAt: number;
  open: boolean;
  /** When it is given up, unless something comes. */
  deadline: number;
}

export type Link = ReturnType<typeof newLink>;

export function newLink(addresses: readonly string[], means: Means, listener: LinkListener) {
  const urls = dialingOrder(addresses.map(baseUrl));
  const transport = newTransport(means, () => link.move(undefined));
  const place = newPlace(urls);
  let present: Connection | undefined;
  let spare: Connection | undefined;
  let racing = false;
  let spareFailures = 0;
  /** The first host that was silent since the client last heard from its node, and how many more dials pass over it. */
  let shunned: { host: string; dials: number } | undefined;
  /** When to start a race. */
  let suspectAt = Infinity;
  let backoffEnds = Infinity;
  /** It may be early, since every frame moves the deadlines and few are ever reached. */
  let timer: { id: ReturnType<typeof setTimeout>; due: number; lastCall: boolean } | undefined;

  let live = false;
  /** When the present socket became live, or was first amid something long. */
  let worksSince: number | undefined;
  /** The present socket took over from a live one, and has yet to have its first patch. */
  let handedOver = false;
  /** What the last frame says about the next. */
  let next = { idle: false, midway: false };
  let answered = false;
  let failures = 0;
  /** A dial has failed since the client was last live. The cause may be a proxy that refuses a hello in a header. */
  let dialFailed = false;
  /** A node has named another since the client was last live. */
  let directed = false;
  /** A try to connect has failed since the client was last live, or a node has ended an epoch. */
  let outage = false;
  /** A node has mistaken a row by the client's brief content since then. */
  let mistaken = false;
  /** Each socket that falls silent while loading doubles the patience of the next, since the link may be that slow. */
  let stretch = 1;

  function connect(at: number, isSpare: boolean, hello?: string): Connection {
    if (shunned?.dials) shunned.dials--;
    const wire = transport.wire(`${urls[at]!.replace(/^http/, "ws")}/sync${place.query(isSpare)}`, hello, {
      opened: () => opened(connection),
      received: (frame) => (connection === spare ? heardOnSpare(frame) : heard(frame)),
      receiving: () => connection === present && heard(),
      // A node that was live may still have the group's views open, so it is tried once more.
      closed: () => (connection === spare ? spareFailed() : link.hangUp(broken, !link.live || !!spare)),
    });
    const dialedAt = performance.now();
    const deadline = dialedAt + SLOW_DIAL_MS * stretch;
    const connection: Connection = { wire, helloInDial: hello !== undefined, at, open: false, dialedAt, deadline };
    return connection;
  }

  /** Only the dial of a hand-over is given up early: the client is still served, and will be asked to move again. */
  function keepTurn(dial: Connection): void {
    dial.deadline = Math.max(dial.deadline, dial.dialedAt + DIAL_MS);
  }

  function awaitDial(raceAfterMs: number): void {
    keepTurn(present!);
    suspectAt = present!.dialedAt + raceAfterMs;
    setTimer();
  }

  function opened(connection: Connection): void {
    connection.open = true;
    connection.deadline = performance.now() + link.patienceMs;
    if (connection === present) {
      endRace();
      beginHandshake();
    } else if (racing) link.hangUp(silent, true);
    else connection.wire.send(listener.prepare());
  }

  function beginHandshake(): void {
    answered = false;
    present!.deadline = performance.now() + link.patienceMs;
    setTimer();
    if (!present!.helloInDial) link.send(listener.hello());
  }

  /** Without a frame, a part of one has come. */
  function heard(frame?: string | ArrayBuffer): void {
    const connection = present!;
    next = { idle: false, midway: frame === undefined };
    endRace();
    if (frame !== undefined) listener.received(frame);
    if (connection !== present) return;
    // The wait starts only now, since a large patch keeps this thread busy.
    const start = performance.now();
    answered = true;
    if (next.midway) worksSince ??= start;
    if (link.live) shunned = undefined;
    connection.deadline = start + link.patienceMs;
    suspectAt = Infinity;
    if (!next.idle) expectFrame(start);
    setTimer();
  }

  function expectFrame(from: number): void {
    if (link.live && link.quickBeatMs && suspectAt === Infinity && !racing) {
      suspectAt = from + SUSPECT_BEATS * link.beatMs;
    }
  }

  /** Returns the index of a host that a node suggests, but only if it is another of the app's own addresses. */
  function suggested(host: string | undefined): number | undefined {
    if (host) directed = true;
    const at = urls.findIndex((url) => url.split("/")[2] === host);
    return at < 0 || at === link.at ? undefined : at;
  }

  function shun(): void {
    shunned ??= { host: hostOf(urls[link.at]), dials: SHUNNED_DIALS };
  }

  /**
   * The index so many places along the list, in which the client's own two nodes come next. It passes over a silent host,
   * each of whose nodes would cost a dial's timeout.
   */
  function after(along: number): number {
    const placed = along === 1 ? place.other(link.at) : undefined;
    if (placed !== undefined) return placed;
    const at = (link.at + along) % urls.length;
    return shunned?.dials ? offHost(at, shunned.host) : at;
  }

  /** The first index from `at` on whose address is on another host, or else `at`. */
  function offHost(at: number, avoided: string): number {
    return urls.map((_, i) => (at + i) % urls.length).find((next) => hostOf(urls[next]) !== avoided) ?? at;
  }

  /** Goes to the present address only if there is no other. That one may be a load balancer's. */
  function dialSpare(host?: string): void {
    const along = 1 + (spareFailures % Math.max(urls.length - 1, 1));
    const at = suggested(host) ?? after(along);
    try {
      // Two dials must not wait for one dead machine.
      spare = connect(present?.open || shunned?.dials ? at : offHost(at, hostOf(urls[link.at])), true);
    } catch {
      spareFailed();
    }
  }

  /** The spare of a hand-over joins a race, and has won already if it is connected. */
  function startRace(): void {
    suspectAt = Infinity;
    racing = true;
    shun();
    if (!spare) dialSpare();
    if (spare?.open) link.hangUp(silent, true);
    else if (spare) keepTurn(spare);
  }

  function endRace(): void {
    if (racing) spare = void spare?.wire.close();
    racing = false;
    suspectAt = Infinity;
  }

  function heardOnSpare(frame: string | ArrayBuffer): void {
    const connection = spare!;
    connection.deadline = performance.now() + link.patienceMs;
    const type = typeOf(frame);
    if (type === "error") return spareFailed();
    if (type !== "prepared") return;
    spare = undefined;
    link.stop();
    handedOver = true;
    place.leave(link.at);
    promote(connection);
  }

  function promote(spare: Connection): void {
    present = spare;
    link.at = spare.at;
    backoffEnds = Infinity;
    if (spare.open) beginHandshake();
    else awaitDial(SLOW_DIAL_MS);
  }

  function spareFailed(): void {
    spare = void spare?.wire.close();
    spareFailures++;
    if (racing) suspectAt = performance.now() + between(0.5, 1.5) * SPARE_RETRY_MS;
    racing = false;
    setTimer();
  }

  function nextDeadline(): number {
    const deadlines = [present?.deadline, spare?.deadline].map((deadline) => deadline ?? Infinity);
    return Math.min(backoffEnds, suspectAt, ...deadlines);
  }

  function setTimer(due = nextDeadline(), lastCall = false): void {
    if (due >= (timer?.due ?? Infinity) || timer?.lastCall) return;
    clearTimeout(timer?.id);
    timer = { id: setTimeout(wake, Math.ceil(due - performance.now())), due, lastCall };
  }

  function wake(): void {
    const { id, lastCall } = timer!;
    const now = performance.now();
    clearTimeout(id);
    timer = undefined;
    if (present?.open && !lastCall && nextDeadline() <= now) return setTimer(now + LAST_CALL_MS, true);
    if (spare && spare.deadline <= now) spareFailed();
    if (present && present.deadline <= now) {
      if (present.open && answered && !link.live) stretch = Math.min(stretch * 2, 64);
      shun();
      link.hangUp(silent, true);
    }
    if (suspectAt <= now) startRace();
    if (backoffEnds <= now) {
      backoffEnds = Infinity;
      link.dial();
    }
    setTimer();
  }

  const link = {
    urls,
    place,
    /** The index of the present socket's address, or of the next dial's. */
    at: 0,
    beatMs: DEFAULT_BEAT_MS,
    /** The longest silence after any frame but an idle heartbeat. With 0, the node promises none. */
    quickBeatMs: 0,
    /** When it last gave up a dial with a hello in it, which may yet reach a node and replace the next socket. */
    strayAt: -Infinity,

    /** The index of the node to go to if the present one is lost. */
    get fallback(): number {
      return after(1);
    },

    /** The present socket has had its first patch. */
    get live(): boolean {
      return live;
    },

    /** Whether the app should see the client as connected. A hand-over does not interrupt that. */
    get online(): boolean {
      return link.live || handedOver;
    },

    /** Whether a node may send the client on to another, only to even out the load. */
    get movable(): boolean {
      return urls.length > 1 && !directed;
    },

    /**
     * Whether to describe the replica by a brief content, in a hello or when asked. That is less than half as long, but
     * takes another round trip, and now and then another connection. So it is for outages, in which all clients upload at
     * once and may have to try several times. It is not for an ordinary resume, nor for a hand-over, which must not fail.
     */
    brief(asked: boolean): boolean {
      return (asked || outage) && !mistaken && !handedOver;
    },

    /** The node has taken a row for another by a brief content. The client connects to it again. */
    mistaken(): void {
      mistaken = true;
      failures = 0;
      link.hangUp(undefined);
    },

    get patienceMs(): number {
      return link.beatMs * 1.6 * stretch;
    },

    /** Dials unless there is a socket, or a back-off that is not to be cut short. */
    dial(skipBackoff = false): void {
      if (present || (backoffEnds < Infinity && !skipBackoff) || !listener.wanted()) return;
      backoffEnds = Infinity;
      try {
        const early = listener.earlyHello && !dialFailed;
        present = connect(link.at, false, early ? listener.hello() : undefined);
      } catch (error) {
        return link.hangUp({ code: "unavailable", message: String(error) }, true);
      }
      // Later dials come in crowds, and are patient.
      awaitDial(failures === 0 && urls.length > 1 ? SLOW_FIRST_DIAL_MS : SLOW_DIAL_MS);
    },

    /** The frame that is being handled is an idle heartbeat, so the next may take the long interval. */
    markIdle(): void {
      next.idle = true;
    },

    /** The frame that is being handled came ahead of a patch. */
    markMidway(): void {
      next.midway = true;
    },

    /** The node then owes the client a frame soon, even if it was idle. */
    send(frame: string): void {
      present?.wire.send(frame);
      expectFrame(performance.now());
      setTimer();
    },

    /** The frame that is being handled is the socket's first patch. */
    markLive(): void {
      live = true;
      worksSince ??= performance.now();
      stretch = 1;
      place.markLive();
      directed = handedOver = dialFailed = outage = mistaken = false;
    },

    /** Makes the first dial go to the place of an earlier run. */
    startIn(kept: Place | undefined): void {
      if (kept) place.take(kept);
      link.at = place.other(-1) ?? link.at;
    },

    /** A node sends a new client to its place. Nothing has failed, so the client dials at once. */
    goHome(host: string | undefined): void {
      link.stop();
      link.at = suggested(host) ?? after(1);
      listener.ended(undefined);
    },

    /** Starts a hand-over, unless one is under way. If it fails, the client stays until it is asked again. */
    move(host: string | undefined): void {
      if (link.live && !spare) dialSpare(host);
    },

    /**
     * Ends the socket, and plans the next dial for no sooner than `afterMs`. To go elsewhere it takes a spare that is on
     * its way, or else the suggested host, or the next address.
     */
    hangUp(reason: Problem | undefined, elsewhere = false, afterMs = 0, host?: string): void {
      if (performance.now() - (worksSince ?? Infinity) >= PROVEN_MS) failures = 0;
      if (present && !present.open) dialFailed = true;
      if ((present && !link.live) || reason?.code === "new_epoch") outage = true;
      const backoff = Math.min(FIRST_BACKOFF_MS * 2 ** failures, MAX_BACKOFF_MS);
      failures += reason === broken && !present?.open ? REFUSED_DIAL : 1;
      const successor = elsewhere ? spare : undefined;
      if (successor) spare = undefined;
      link.stop();
      if (elsewhere) {
        place.leave(link.at);
        link.at = suggested(host) ?? after(1);
      }
      backoffEnds = performance.now() + afterMs + between(0, Math.max(backoff, afterMs / 2));
      setTimer();
      listener.ended(reason);
      if (successor && !present && listener.wanted()) promote(successor);
      else successor?.wire.close();
    },

    /** Nothing that the sockets still bring is heard. */
    stop(): void {
      if (present?.helloInDial && !present.open) link.strayAt = performance.now();
      present?.wire.close();
      spare?.wire.close();
      clearTimeout(timer?.id);
      present = spare = worksSince = timer = undefined;
      suspectAt = backoffEnds = Infinity;
      live = racing = handedOver = false;
      spareFailures = 0;
    },

    /** A browser may run a hidden tab's timers only once a minute, while a tab in view waits for this one's socket. */
    runOverdue(): void {
      if (timer && timer.due <= performance.now()) wake();
    },
  };
  return link;
}

/** Whatever is not a message counts as an error. */
function typeOf(frame: string | ArrayBuffer): unknown {
  try {
    return JSON.parse(frame as string).type;
  } catch {
    return "error";
  }
}
