/**
 * Whether to dial a WebSocket or a tunnel of HTTP requests.
 *
 * A socket that fails says nothing of the network: its node may be dead, or have a crowd. So the client leaves sockets only
 * when they fail while the same address answers a request with "I am calm". Those are trial sockets if no dial brings a
 * frame. Otherwise they are its real ones, since a proxy may break a socket at any later step, in either direction.
 * While it has a tunnel it keeps trying a socket, and moves to one as it would to another node.
 */
import {
  DISTRUST_MS,
  FIRST_TRIAL_GAP_MS,
  LONGEST_PROBE_GAP_MS,
  LONGEST_TRIAL_GAP_MS,
  PROBED_ADDRESSES,
  SLOW_DIAL_MS,
  SOCKETLESS_MS,
  TRIALS,
  TRIAL_MS,
} from "./limits.ts";
import { between, type Nodes } from "./nodes.ts";
import { newPath } from "./path.ts";
import { openTunnel, probe, withParam } from "./tunnel.ts";
import { newWire, type WireListener } from "./wire.ts";

export interface Means {
  readonly Socket: typeof WebSocket;
  /** Without it there are only sockets. */
  readonly fetch?: typeof fetch | undefined;
}

/** A connection, as far as the choice of a transport goes. */
export interface Route {
  /** The index of its address. */
  readonly at: number;
  readonly overHttp: boolean;
}

interface Events {
  /** Sockets do not work, and requests reach this address. */
  fellBack(at: number): void;
  /** A trial socket has worked. This may dial a spare at once, which is then a socket. */
  moveBack(): void;
}

/** Calls `ended` once the wire has closed, from either side. */
function watched(
  Socket: typeof WebSocket,
  [url, hello, listener]: Dial,
  ended: (byItself: boolean) => void,
): ReturnType<typeof newWire> {
  let open = true;
  const end = (byItself: boolean) => open && ((open = false), ended(byItself));
  const wire = newWire(Socket, url, hello, { ...listener, closed: () => (end(true), listener.closed()) });
  return { ...wire, close: () => (end(false), wire.close()) };
}

type Dial = [url: string, hello: string | undefined, listener: WireListener];

function trial(Socket: typeof WebSocket, url: string, patienceMs: number): Promise<boolean> {
  return new Promise<boolean>((resolve) => {
    const end = (works: boolean) => (clearTimeout(patience), wire.close(), resolve(works));
    const wire = newWire(Socket, withParam(url, "trial"), undefined, {
      opened() {},
      receiving() {},
      received: () => end(true),
      closed: () => end(false),
    });
    const patience = setTimeout(end, patienceMs, false);
  }).catch(() => false);
}

/** A time that is put off by ever longer pauses. */
function newDue(longestMs: number) {
  const due = {
    at: 0,
    gapMs: FIRST_TRIAL_GAP_MS,
    putOff(): void {
      due.at = performance.now() + due.gapMs * between(0.75, 1.25);
      due.gapMs = Math.min(due.gapMs * 2, longestMs);
    },
    reset: () => void ([due.at, due.gapMs] = [0, FIRST_TRIAL_GAP_MS]),
  };
  return due;
}

export function newTransport({ Socket, fetch: send }: Means, nodes: Nodes, events: Events) {
  const path = newPath();
  const TunnelSocket = function (url: string) {
    return openTunnel(send!, url, path);
  } as unknown as typeof WebSocket;

  /** Sockets that have brought a frame. */
  let [speaking, tunnels] = [0, 0];
  let socketlessSince = -Infinity;
  const [look, back] = [newDue(LONGEST_PROBE_GAP_MS), newDue(LONGEST_TRIAL_GAP_MS)];
  let examining = false;
  /** The last node that was asked about a real socket was not calm. */
  let crowded = false;
  /** The address with which the next look begins, if the last has left some out. */
  let unprobed: number | undefined;
  /** The last connection failed before it was proven. */
  let doubted = false;
  /** Whether a node was calm when a socket opened since then. */
  let witness: Promise<boolean> | undefined;
  /** Sockets were last left although they opened, so one that works for a while shows little. */
  let distrusted = false;
  let timer: ReturnType<typeof setTimeout> | undefined;

  const ask = (at: number) => probe(send!, nodes.url(at), 2 * SLOW_DIAL_MS);
  const suspicious = () => speaking === 0 && performance.now() - socketlessSince >= SOCKETLESS_MS;

  function fallBack(at: number, afterOpening: boolean): void {
    [transport.overHttp, doubted, witness, distrusted] = [true, false, undefined, afterOpening];
    if (distrusted) back.gapMs = Math.max(back.gapMs, DISTRUST_MS);
    back.putOff();
    events.fellBack(at);
  }

  /** Returns an address whose node is calm. One that is silent does not hold up the next. */
  function findCalm(first: number): Promise<number | undefined> {
    const all = nodes.urls.length;
    const count = Math.min(all, PROBED_ADDRESSES);
    const from = unprobed ?? first;
    unprobed = count < all ? (from + count) % all : undefined;
    return new Promise((resolve) => {
      let [begun, failed] = [0, 0];
      let stagger: ReturnType<typeof setTimeout> | undefined;
      async function next(): Promise<void> {
        clearTimeout(stagger);
        if (begun === count) return;
        const at = (from + begun++) % all;
        stagger = setTimeout(next, TRIAL_MS / 2);
        if ((await ask(at)) === "calm") [begun, unprobed] = [count, void resolve(at)];
        else if (++failed === count) resolve(undefined);
        void next();
      }
      void next();
    });
  }

  /** Returns an address that refuses sockets, although its node is calm. */
  async function findRefusal(first: number): Promise<number | undefined> {
    let began = performance.now();
    const at = await findCalm(first);
    for (let trials = 0; at !== undefined && suspicious(); trials++) {
      if (trials === TRIALS) return at;
      if (await trial(Socket, nodes.url(at), Math.max(TRIAL_MS, 4 * (performance.now() - began)))) break;
      began = performance.now();
      if ((await ask(at)) !== "calm") break;
    }
    return undefined;
  }

  async function suspect(first: number): Promise<void> {
    if (examining || transport.overHttp || !suspicious() || performance.now() < look.at) return;
    examining = true;
    const at = await findRefusal(first);
    examining = false;
    look.putOff();
    if (at !== undefined && !transport.overHttp) fallBack(at, false);
  }

  /** A node with a crowd is asked ever less often. */
  async function isCalm(at: number): Promise<boolean> {
    if (performance.now() < look.at && crowded) return false;
    crowded = (await ask(at)) !== "calm";
    if (crowded) look.putOff();
    return !crowded;
  }

  function planReturn(at: number): void {
    clearTimeout(timer);
    if (tunnels === 0) return;
    timer = setTimeout(async () => {
      back.putOff();
      planReturn(at);
      if (!(await trial(Socket, nodes.url(at), SLOW_DIAL_MS)) || !transport.overHttp) return;
      transport.overHttp = false;
      events.moveBack();
      // Tunnels that work are left only for a socket on which the hand-over has succeeded.
      transport.overHttp = !doubted;
      doubted = false;
    }, back.at - performance.now());
  }

  function dialTunnel(at: number, dial: Dial) {
    const wire = watched(TunnelSocket, dial, () => --tunnels === 0 && clearTimeout(timer));
    tunnels++;
    planReturn(at);
    return wire;
  }

  function dialSocket(at: number, [url, hello, listener]: Dial) {
    let spoke = false;
    function heard(): void {
      if (spoke) return;
      spoke = true;
      clearInterval(slow);
      speaking++;
      if (!crowded) look.reset();
    }
    function ended(byItself: boolean): void {
      clearInterval(slow);
      if (spoke) [speaking, socketlessSince] = [speaking - 1, performance.now()];
      else if (byItself) void suspect(at);
    }
    const hears: WireListener = {
      ...listener,
      opened: () => (doubted && (witness ??= isCalm(at)), listener.opened()),
      received: (frame) => (heard(), listener.received(frame)),
      receiving: () => (heard(), listener.receiving()),
    };
    const wire = watched(Socket, [url, hello, hears], ended);
    const slow = setInterval(suspect, SLOW_DIAL_MS, at);
    return wire;
  }

  const transport = {
    /** The next dial is a tunnel's. */
    overHttp: false,

    wire: (at: number, ...dial: Dial): ReturnType<typeof newWire> =>
      send ? (transport.overHttp ? dialTunnel : dialSocket)(at, dial) : newWire(Socket, ...dial),

    /** This connection has become the present one, or live. */
    took({ overHttp }: Route): void {
      transport.overHttp = overHttp;
      if (overHttp) doubted = false;
    },

    /** The present connection has been live for a while, and has carried messages both ways. */
    proven({ overHttp }: Route): void {
      [doubted, crowded, witness] = [false, false, undefined];
      if (!overHttp && !distrusted) back.reset();
    },

    /** A connection has ended before it was proven, and its node has not sent the client away. */
    async failed({ at, overHttp }: Route, opened: boolean): Promise<void> {
      if (overHttp) [doubted, back.at] = [true, Math.min(back.at, performance.now() + FIRST_TRIAL_GAP_MS)];
      if (overHttp || !opened || !send) return;
      const before = witness;
      [doubted, witness] = [true, undefined];
      if ((await before) && (await isCalm(at)) && doubted && !transport.overHttp) fallBack(at, true);
    },

    /** A connection has been silent for so long. */
    silent: ({ overHttp }: Route, ms: number) => void (overHttp && path.stalled(ms)),

    /** The node does not hear the client, for so many times its patience. Returns whether to leave the connection. */
    async deaf({ at, overHttp }: Route, overdue: () => number): Promise<boolean> {
      if (!send) return overdue() > 1; // it cannot ask whether the node is just slow
      const probed = await ask(at);
      if (probed === "slow" || !overdue()) return false;
      if (probed === "blocked" || overHttp) return true;
      fallBack(at, true);
      return false;
    },
  };
  return transport;
}
