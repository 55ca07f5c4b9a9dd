/**
 * The client's connection to a cluster: when to dial, how long to back off, when silence means that a node is dead, and
 * how to move to another node without a gap. What is said over the socket is the session's business.
 *
 * One present socket carries the protocol. A spare, to another node, may take its place (spare.ts).
 */
import type { Problem } from "../api.ts";
import { newTransport, type Means } from "./fallback.ts";
import type { Welcome } from "./messages.ts";
import { between, clamp, newNodes } from "./nodes.ts";
import type { Place } from "./place.ts";
import { PING, keepTurn, newSpare, type Connection } from "./spare.ts";
import { newUplink, type Uplink } from "./uplink.ts";
import {
  DEFAULT_BEAT_MS,
  FIRST_BACKOFF_MS,
  LAST_CALL_MS,
  LONGEST_BEAT_MS,
  MAX_BACKOFF_MS,
  PROVEN_MS,
  REFUSED_DIAL,
  REPLACED_AGAIN_MS,
  REPLACED_WAIT_MS,
  SLOW_DIAL_MS,
  SLOW_FIRST_DIAL_MS,
} from "./limits.ts";

// A spare races an active socket that has been silent for this share of a beat.
const SUSPECT_BEATS = 2 / 3;

const silent: Problem = { code: "unavailable", message: "the node did not answer in time" };
const broken: Problem = { code: "unavailable", message: "the connection broke" };
const unheard: Problem = { code: "unavailable", message: "the node does not get the client's messages" };
const noSockets: Problem = { code: "unavailable", message: "WebSockets do not work on this network" };

/** Whether a proxy that holds, cuts or garbles frames could be the cause. */
const mayBePath = (reason: Problem | undefined) =>
  reason === silent ||
  reason === broken ||
  reason === unheard ||
  /^(bad_patch|bad_message|slow)$/.test(`${reason?.code}`);

export interface LinkListener {
  /** False while there is no point in dialing; `dial` must be called when that ends. */
  wanted(): boolean;
  /** Whether to ask for the hello before a dial, so that it can travel in the upgrade request. */
  readonly earlyHello: boolean;
  /** Returns the hello, which starts the conversation anew. After a hand-over this comes without `ended`. */
  hello(): string;
  /** Returns the message that has the next node open the client's views. */
  prepare(): string;
  /** The token, for a spare that watches. */
  token(): string | undefined;
  /** The client still waits for what one of its messages should bring. */
  awaits?(): boolean;
  received(frame: string | ArrayBuffer): void;
  ended(reason: Problem | undefined): void;
}

export type Link = ReturnType<typeof newLink>;

export function newLink(addresses: readonly string[], means: Means, listener: LinkListener) {
  const nodes = newNodes(addresses);
  const { urls, place } = nodes;
  const transport = newTransport(means, nodes, {
    fellBack(at) {
      failures = 0;
      if (present) link.hangUp(noSockets);
      if (!present) nodes.at = at;
    },
    moveBack: () => uplink?.midway || link.move(undefined),
  });
  let present: Connection | undefined;
  /** That of the present socket, from its welcome on. */
  let uplink: Uplink | undefined;
  const spare = newSpare(nodes, () => link, {
    connect,
    opening: (watches) => (watches ? JSON.stringify({ type: "token", token: listener.token() }) : listener.prepare()),
    alarmed: startRace,
    raceAgain: (at) => (suspectAt = at),
    won: () => link.hangUp(silent, true),
    prepared() {
      const successor = spare.release()!;
      link.stop();
      handedOver = true;
      place.leave(nodes.at);
      promote(successor);
    },
  });
  /** While a spare watches and the client sends nothing, the node may be silent for so long. */
  let restMs = 0;
  /** When to start a race. */
  let suspectAt = Infinity;
  let backoffEnds = Infinity;
  /** It may be early, since every frame moves the deadlines and few are ever reached. */
  let timer: { id: ReturnType<typeof setTimeout>; due: number; lastCall: boolean } | undefined;

  let live = false;
  /** From then on, a frame shows that the present socket works, if the node has had the client's. Unset once it has. */
  let provesAt: number | undefined = Infinity;
  /** When the present socket became live, or was first amid something long. */
  let worksSince: number | undefined;
  /** The present socket took over from a live one, and has yet to have its first patch. */
  let handedOver = false;
  /** What the last frame says about the next. */
  let next = { idle: false, midway: false };
  let answered = false;
  let failures = 0;
  /** The dials that were slow and then failed, since the client was last live. */
  let slowDials = 0;
  /** A dial has failed since the client was last live. The cause may be a proxy that refuses a hello in a header. */
  let dialFailed = false;
  /** A try to connect has failed since the client was last live, or a node has ended an epoch. */
  let outage = false;
  /** A node has mistaken a row by the client's brief content since then. */
  let mistaken = false;
  /** Each socket that falls silent while loading doubles the patience of the next, since the link may be that slow. */
  let stretch = 1;
  /** When it last gave up a dial with a hello in it, which may yet reach a node and replace the next socket. */
  let strayAt = -Infinity;
  let replacedAt = -Infinity;

  function connect(at: number, query: string, hello?: string): Connection {
    const wire = transport.wire(at, nodes.dial(at, query), hello, {
      opened() {
        connection.open = true;
        if (connection !== present) return (spare.opened(), setTimer());
        endRace();
        beginHandshake();
      },
      received: (frame) => (connection === present ? heard(frame) : (spare.heard(frame), setTimer())),
      receiving: () => connection === present && heard(),
      // A node that was live may still have the group's views open, so without a spare it is tried once more.
      closed: () =>
        connection === present ? link.hangUp(broken, !live || spare.mayTakeOver) : (spare.failed(), setTimer()),
    });
    const dialedAt = performance.now();
    const deadline = dialedAt + SLOW_DIAL_MS * stretch;
    const [helloInDial, overHttp] = [hello !== undefined, transport.overHttp];
    const connection: Connection = { wire, helloInDial, at, overHttp, open: false, dialedAt, deadline };
    return connection;
  }

  function awaitDial(raceAfterMs: number): void {
    keepTurn(present!);
    // If every address has been slow, the cause is a crowd, whose dials races would double.
    if (slowDials < urls.length) suspectAt = present!.dialedAt + raceAfterMs;
    setTimer();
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
    if (next.midway) uplink?.excuse();
    if (start >= provesAt! && uplink?.clear !== false) provesAt = void transport.proven(connection);
    if (link.live) nodes.trust();
    connection.deadline = start + Math.max(link.patienceMs, 1.6 * restMs);
    suspectAt = Infinity;
    if (!next.idle && !restMs) expectFrame(start);
    setTimer();
  }

  function expectFrame(from: number): void {
    if (link.live && link.quickBeatMs && suspectAt === Infinity && !spare.racing) {
      suspectAt = from + SUSPECT_BEATS * link.beatMs;
    }
  }

  function startRace(): void {
    suspectAt = Infinity;
    spare.race(!!present?.open);
  }

  function endRace(): void {
    spare.endRace();
    suspectAt = Infinity;
  }

  function promote(successor: Connection): void {
    transport.took((present = successor));
    nodes.at = successor.at;
    backoffEnds = Infinity;
    if (successor.keptMs) {
      // It may have broken unnoticed, so its node answers a hello at once.
      suspectAt = performance.now() + SUSPECT_BEATS * link.beatMs;
      nodes.directed = true;
    }
    if (successor.open) beginHandshake();
    else awaitDial(SLOW_DIAL_MS);
  }

  function nextDeadline(): number {
    return Math.min(backoffEnds, suspectAt, present?.deadline ?? Infinity, spare.deadline);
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
    spare.wake(now);
    if (present && present.deadline <= now) {
      if (present.open && answered && !link.live) stretch = Math.min(stretch * 2, 64);
      nodes.shun();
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
    nodes,
    place,
    /** The present node, as its welcome named it. */
    node: undefined as string | undefined,
    beatMs: DEFAULT_BEAT_MS,
    /** The longest silence after any frame but an idle heartbeat. With 0, the node promises none. */
    quickBeatMs: 0,

    /** The present socket has had its first patch. */
    get live(): boolean {
      return live;
    },

    /** Whether the app should see the client as connected. A hand-over does not interrupt that. */
    get online(): boolean {
      return link.live || handedOver;
    },

    /** An idle spare would cost a tunnel of HTTP requests as much as a busy one. */
    get keepsSpare(): boolean {
      return !transport.overHttp;
    },

    /** Whether a node may send the client on to another, only to even out the load. */
    get movable(): boolean {
      return urls.length > 1 && !nodes.directed;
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
        present = connect(nodes.at, place.query(), early ? listener.hello() : undefined);
      } catch (error) {
        return link.hangUp({ code: "unavailable", message: String(error) }, true);
      }
      // Later dials come in crowds, and are patient.
      awaitDial(failures === 0 && urls.length > 1 ? SLOW_FIRST_DIAL_MS : SLOW_DIAL_MS);
    },

    welcomed({ beat_ms, quick_beat_ms = 0, node, parts }: Welcome): Uplink {
      if (beat_ms) link.beatMs = clamp(beat_ms, 10, LONGEST_BEAT_MS);
      link.quickBeatMs = clamp(quick_beat_ms, 0, link.beatMs);
      link.node = node;
      const connection = present!;
      const overdue = () => (connection === present ? uplink!.overdue : 0);
      return (uplink = newUplink(!!parts, link, {
        awaits: () => !!listener.awaits?.(),
        unheard: async () => (await transport.deaf(connection, overdue)) && link.hangUp(unheard, true),
      }));
    },

    /** The socket has been replaced. Unless that has just happened before, and not by its own hello, it dials again. */
    comeBack(reason: Problem): boolean {
      const recent = (at: number) => performance.now() - at <= REPLACED_AGAIN_MS;
      if (recent(replacedAt) && !recent(strayAt)) return false;
      replacedAt = performance.now();
      link.hangUp(reason, false, REPLACED_WAIT_MS);
      return true;
    },

    /** The frame that is being handled is a heartbeat, which says how long the next may take. */
    markBeat(idle = false, rest = 0): void {
      next.idle = idle;
      restMs = clamp(rest, 0, LONGEST_BEAT_MS);
      spare.rested(restMs);
    },

    /** The frame that is being handled came ahead of a patch. */
    markMidway(): void {
      next.midway = true;
    },

    /** The node then owes the client a frame soon, even if it was idle. */
    send(frame: string | Uint8Array<ArrayBuffer>): void {
      present?.wire.send(frame);
      if (restMs) present!.deadline = Math.min(present!.deadline, performance.now() + link.patienceMs);
      restMs = 0;
      expectFrame(performance.now());
      setTimer();
    },

    /** The user is back, so a socket that rests must show that it still works. */
    check(): void {
      if (restMs) link.send(PING);
    },

    /** The frame that is being handled is the socket's first patch. */
    markLive(): void {
      live = true;
      provesAt &&= Math.min(provesAt, performance.now() + PROVEN_MS);
      if (present) transport.took(present);
      worksSince ??= performance.now();
      stretch = 1;
      slowDials = 0;
      place.markLive();
      nodes.directed = handedOver = dialFailed = outage = mistaken = false;
    },

    /** Makes the first dial go to the place of an earlier run. */
    startIn(kept: Place | undefined): void {
      if (kept) place.take(kept);
      nodes.at = place.other(-1) ?? nodes.at;
    },

    /** A node sends a new client to its place. Nothing has failed, so the client dials at once. */
    goHome(host: string | undefined): void {
      link.stop();
      nodes.at = nodes.suggested(host) ?? nodes.after(1);
      listener.ended(undefined);
    },

    takePlace(told: Place): void {
      place.take(told);
      spare.placed();
    },

    invited(): void {
      if (live && link.keepsSpare) spare.invited();
    },

    move(host: string | undefined, anywhere?: boolean): void {
      if (live) spare.move(host, anywhere);
    },

    /**
     * Ends the socket, and plans the next dial for no sooner than `afterMs`. To go elsewhere it takes a spare that is on
     * its way, or else the suggested host, or the next address.
     */
    hangUp(reason: Problem | undefined, elsewhere = false, afterMs = 0, host?: string): void {
      afterMs = clamp(afterMs, 0, 60_000);
      if (performance.now() - (worksSince ?? Infinity) >= PROVEN_MS) failures = 0;
      if (present && !present.open) {
        dialFailed = true;
        if (performance.now() - present.dialedAt >= SLOW_DIAL_MS) slowDials++;
      }
      if (present?.open && reason === silent) transport.silent(present, link.patienceMs);
      if (present && provesAt && mayBePath(reason)) void transport.failed(present, present.open);
      if ((present && !link.live) || reason?.code === "new_epoch") outage = true;
      const backoff = Math.min(FIRST_BACKOFF_MS * 2 ** failures, MAX_BACKOFF_MS);
      failures += reason === broken && !present?.open ? REFUSED_DIAL : 1;
      // A spare that is kept must not cut short a wait that the node has asked of all its clients.
      const mayHurry = !spare.kept || reason === silent || reason === broken || reason?.code === "draining";
      const successor = elsewhere && mayHurry ? spare.release() : undefined;
      link.stop();
      if (elsewhere) {
        place.leave(nodes.at);
        nodes.at = nodes.suggested(host) ?? nodes.after(1);
      }
      backoffEnds = performance.now() + afterMs + between(0, Math.max(backoff, afterMs / 2));
      setTimer();
      listener.ended(reason);
      if (successor && !present && listener.wanted()) promote(successor);
      else successor?.wire.close();
    },

    /** Nothing that the sockets still bring is heard. */
    stop(): void {
      if (present?.helloInDial && !present.open) strayAt = performance.now();
      present?.wire.close();
      spare.stop();
      clearTimeout(timer?.id);
      uplink?.stop();
      present = uplink = link.node = worksSince = timer = undefined;
      suspectAt = backoffEnds = provesAt = Infinity;
      live = handedOver = false;
      restMs = 0;
    },

    /** A browser may run a hidden tab's timers only once a minute, while a tab in view waits for this one's socket. */
    runOverdue(): void {
      if (timer && timer.due <= performance.now()) wake();
    },
  };
  return link;
}
