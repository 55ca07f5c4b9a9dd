/**
 * A link's second socket, to another node. It is dialed for one of three reasons.
 *
 * - To **watch**. The present node has invited that, and the spare is then *kept* idle. Its node raises an alarm if the
 *   present one falls silent, so that one needs no frequent heartbeats. A race or a hand-over then needs no dial.
 * - For a **race**, when the present socket has been silent for suspiciously long, or at an alarm. The spare takes over if it
 *   is ready before that one speaks, so a client whose own network has stalled stays where it is.
 * - For a **hand-over**, when the node has asked the client to move. The spare takes over once the next node has opened the
 *   client's views. If it fails, the client stays until it is asked again. No race cuts it short: the next node would
 *   serve the client no sooner, and the present one may only be slow.
 */
import { attempt } from "../attempt.ts";
import type { Route } from "./fallback.ts";
import { DIAL_MS, LONGEST_BEAT_MS, SLOW_DIAL_MS, SPARE_RETRY_MS } from "./limits.ts";
import type { SpareMessage } from "./messages.ts";
import { between, clamp, type Nodes } from "./nodes.ts";
import type { Wire } from "./wire.ts";

export const PING = '{"type":"ping"}';

export interface Connection extends Route {
  readonly wire: Wire;
  /** Its hello was made before the dial, and the wire sends it. */
  readonly helloInDial: boolean;
  readonly dialedAt: number;
  open: boolean;
  /** When it is given up, unless something comes. */
  deadline: number;
  /** Set once it is kept: how long it may be silent meanwhile. */
  keptMs?: number;
}

/** Only a dial that the client does not wait for is given up early. */
export function keepTurn(dial: Connection): void {
  dial.deadline = Math.max(dial.deadline, dial.dialedAt + DIAL_MS);
}

/** What a spare needs of its link. */
interface Owner {
  readonly beatMs: number;
  readonly patienceMs: number;
  /** The present node, as its welcome named it. */
  readonly node: string | undefined;
  /** On the present socket. */
  send(frame: string): void;
}

interface Events {
  connect(at: number, query: string): Connection;
  /** The message that begins a watch, or a hand-over. */
  opening(watches: boolean): string;
  alarmed(): void;
  raceAgain(at: number): void;
  won(): void;
  prepared(): void;
}

export function newSpare(nodes: Nodes, owner: () => Owner, events: Events) {
  /** It was dialed to watch, and no hand-over has taken it. */
  let watches = false;
  /** Since the present socket was dialed, so that each spare tries another address. */
  let failures = 0;
  /** When to tell the present node that nobody watches it. */
  let tellAt = Infinity;
  /** A spare that was kept is gone, and that node has not been told. */
  let lost = false;

  const isKept = () => watches && !!spare.socket?.keptMs;

  /** Goes to the present address only if there is no other. That one may be a load balancer's. */
  function dial(toWatch: boolean, apart: boolean, host?: string): void {
    drop();
    watches = toWatch;
    const at = nodes.suggested(host) ?? nodes.after(1 + (failures % Math.max(nodes.urls.length - 1, 1)));
    // In a hand-over, the next node need not wait to see how the present one is.
    const node = (watches || spare.racing) && owner().node;
    const purpose = `${watches ? "watch" : "spare"}${node ? `=${encodeURIComponent(node)}` : ""}`;
    // After a refusal, the piece would only lead to the same node again.
    const query = watches && failures ? `?${purpose}` : nodes.place.query(purpose);
    spare.socket = attempt(() => events.connect(apart ? nodes.apart(at) : at, query));
    if (!spare.socket) spare.failed();
  }

  function drop(): void {
    spare.socket = void spare.socket?.wire.close();
    watches = false;
  }

  /** A spare that was kept may have died with thousands of others, so the node is told only after a while. */
  function unwatch(): void {
    if (!watches) return;
    lost = isKept();
    tellAt = performance.now() + (lost ? between(0.5, 0.9) * owner().beatMs : 0);
  }

  function tellNothing(): void {
    tellAt = Infinity;
    lost = false;
  }

  function tell(by?: string): void {
    tellNothing();
    owner().send(JSON.stringify({ type: "watched", by }));
  }

  function keep(): void {
    if (isKept() && !spare.racing) spare.socket!.deadline = performance.now() + spare.socket!.keptMs!;
  }

  const spare = {
    socket: undefined as Connection | undefined,
    racing: false,

    /** False for one that its node still expects to stay idle. */
    get mayTakeOver(): boolean {
      return isKept() || (!!spare.socket && !watches);
    },

    get kept(): boolean {
      return isKept();
    },

    get deadline(): number {
      return Math.min(spare.socket?.deadline ?? Infinity, tellAt);
    },

    wake(now: number): void {
      if (spare.socket && spare.socket.deadline <= now) spare.failed();
      if (tellAt <= now) tell();
    },

    invited(): void {
      if (spare.socket && !watches) return;
      tellNothing();
      dial(true, true);
    },

    /** A node that gives no long rest counts on no spare, and so need not hear that it is lost. */
    rested(ms: number): void {
      if (!lost) return;
      if (ms <= owner().beatMs) tellAt = Infinity;
      else if (tellAt === Infinity) tellAt = performance.now();
    },

    /** A node has named the client's two nodes anew. */
    placed(): void {
      if (!isKept() || (nodes.place.other(nodes.at) ?? spare.socket!.at) === spare.socket!.at) return;
      unwatch();
      drop();
    },

    /** Starts a hand-over, unless one is under way. `anywhere` says that the suggested host does not matter. */
    move(host: string | undefined, anywhere?: boolean): void {
      if (spare.socket && !watches) return;
      unwatch();
      if (!isKept() || (nodes.suggested(host) !== spare.socket!.at && !anywhere)) return dial(false, false, host);
      watches = false;
      delete spare.socket!.keptMs;
      spare.opened();
    },

    /** Looks again after a hand-over that is under way. Two dials must not wait for one machine. */
    race(presentIsOpen: boolean): void {
      if (spare.socket && !watches && !spare.racing) return events.raceAgain(performance.now() + SPARE_RETRY_MS);
      nodes.shun();
      spare.racing = true;
      if (!spare.mayTakeOver) dial(false, !presentIsOpen);
      const { socket } = spare;
      if (isKept()) {
        socket!.deadline = performance.now() + SLOW_DIAL_MS;
        socket!.wire.send(PING);
        owner().send(PING);
      } else if (socket) keepTurn(socket);
    },

    endRace(): void {
      if (!spare.racing) return;
      spare.racing = false;
      if (isKept()) keep();
      else drop();
    },

    opened(): void {
      spare.socket!.deadline = performance.now() + owner().patienceMs;
      if (spare.racing) events.won();
      else spare.socket!.wire.send(events.opening(watches));
    },

    heard(frame: string | ArrayBuffer): void {
      const message = attempt<SpareMessage>(() => JSON.parse(frame as string));
      if (!message || message.type === "error") return spare.failed();
      if (!watches) {
        spare.socket!.deadline = performance.now() + owner().patienceMs;
        if (message.type === "prepared") events.prepared();
      } else if (message.type === "watching") {
        spare.socket!.keptMs = 1.6 * clamp(message.beat_ms, owner().beatMs, LONGEST_BEAT_MS);
        failures = 0;
        tell(message.node);
      } else if (message.type === "alarm" && isKept() && !spare.racing) events.alarmed();
      else if (message.type === "ready" && spare.racing) events.won();
      keep();
    },

    failed(): void {
      unwatch();
      drop();
      failures++;
      if (spare.racing) events.raceAgain(performance.now() + between(0.5, 1.5) * SPARE_RETRY_MS);
      spare.racing = false;
    },

    /** Gives up the socket, still open, if it may take the present one's place. */
    release(): Connection | undefined {
      const socket = spare.mayTakeOver ? spare.socket : undefined;
      if (socket) spare.socket = undefined;
      return socket;
    },

    stop(): void {
      drop();
      spare.racing = false;
      failures = 0;
      tellNothing();
    },
  };
  return spare;
}
