/**
 * Whether to dial a WebSocket or a tunnel of HTTP requests.
 *
 * A dial that fails says nothing of the network: its node may be dead, or have a crowd. So the client leaves sockets only
 * on evidence, which is that trial sockets fail in between requests that the same address answers with "I am calm".
 * While it has a tunnel it keeps trying a socket, and once one works it moves as it would to another node.
 */
import {
  FIRST_TRIAL_GAP_MS,
  LONGEST_PROBE_GAP_MS,
  LONGEST_TRIAL_GAP_MS,
  SLOW_DIAL_MS,
  SOCKETLESS_MS,
  TRIALS,
  TRIAL_MS,
} from "./limits.ts";
import { openTunnel, probe } from "./tunnel.ts";
import { newWire, type Wire, type WireListener } from "./wire.ts";

export interface Transport {
  /** The next dial is a tunnel's. */
  readonly overHttp: boolean;
  wire(url: string, hello: string | undefined, listener: WireListener): Wire;
}

export interface Means {
  readonly Socket: typeof WebSocket;
  /** Without it there are only sockets. */
  readonly fetch?: typeof fetch | undefined;
}

/** Calls `ended` once the wire has closed, from either side. */
function watched(dial: (listener: WireListener) => Wire, listener: WireListener, ended: (byItself: boolean) => void) {
  let open = true;
  const end = (byItself: boolean) => open && ((open = false), ended(byItself));
  const wire = dial({ ...listener, closed: () => (end(true), listener.closed()) });
  return { ...wire, close: () => (end(false), wire.close()) };
}

/** `moveBack` is to dial a spare, which takes a tunnel's place without a gap. */
export function newTransport({ Socket, fetch: send }: Means, moveBack: () => void): Transport {
  if (!send) return { overHttp: false, wire: (...dial) => newWire(Socket, ...dial) };

  const TunnelSocket = function (url: string) {
    return openTunnel(send, url);
  } as unknown as typeof WebSocket;

  /** The sockets that have brought no frame yet, each as the way to give it up. */
  const unproven = new Set<() => void>();
  let [workingSockets, tunnels] = [0, 0];
  let socketlessSince = -Infinity;
  /** When the network may next be examined, and the pause after that. */
  let [dueAt, gapMs] = [0, FIRST_TRIAL_GAP_MS];
  let examining = false;
  let timer: ReturnType<typeof setTimeout> | undefined;

  function putOff(longestMs: number): void {
    dueAt = performance.now() + gapMs * (0.75 + Math.random() / 2);
    gapMs = Math.min(gapMs * 2, longestMs);
  }

  function trial(url: string, patienceMs: number): Promise<boolean> {
    return new Promise<boolean>((resolve) => {
      const end = (works: boolean) => (clearTimeout(patience), wire.close(), resolve(works));
      const wire = newWire(Socket, `${url}${url.includes("?") ? "&" : "?"}trial`, undefined, {
        opened() {},
        receiving() {},
        received: () => end(true),
        closed: () => end(false),
      });
      const patience = setTimeout(end, patienceMs, false);
    }).catch(() => false);
  }

  const suspicious = () => workingSockets === 0 && performance.now() - socketlessSince >= SOCKETLESS_MS;

  async function refusesSockets(url: string): Promise<boolean> {
    for (let trials = 0; ; trials++) {
      const began = performance.now();
      if (!(await probe(send!, url, 2 * SLOW_DIAL_MS)) || !suspicious()) return false;
      if (trials === TRIALS) return true;
      if (await trial(url, Math.max(TRIAL_MS, 4 * (performance.now() - began)))) return false;
    }
  }

  async function suspect(url: string): Promise<void> {
    if (examining || transport.overHttp || !suspicious() || performance.now() < dueAt) return;
    examining = true;
    transport.overHttp = await refusesSockets(url);
    examining = false;
    putOff(LONGEST_PROBE_GAP_MS);
    if (transport.overHttp) for (const giveUp of Array.from(unproven)) if (unproven.has(giveUp)) giveUp();
  }

  function planReturn(url: string): void {
    clearTimeout(timer);
    if (tunnels === 0) return;
    timer = setTimeout(async () => {
      putOff(LONGEST_TRIAL_GAP_MS);
      planReturn(url);
      transport.overHttp = !(await trial(url, SLOW_DIAL_MS)) && transport.overHttp;
      if (!transport.overHttp && tunnels > 0) moveBack();
    }, dueAt - performance.now());
  }

  function dialTunnel(url: string, hello: string | undefined, listener: WireListener): Wire {
    const ended = () => --tunnels === 0 && clearTimeout(timer);
    const wire = watched((hears) => newWire(TunnelSocket, url, hello, hears), listener, ended);
    tunnels++;
    planReturn(url);
    return wire;
  }

  function dialSocket(url: string, hello: string | undefined, listener: WireListener): Wire {
    function heard(): void {
      if (!unproven.delete(giveUp)) return;
      clearInterval(slow);
      workingSockets++;
      [dueAt, gapMs] = [0, FIRST_TRIAL_GAP_MS];
    }
    function ended(byItself: boolean): void {
      clearInterval(slow);
      if (!unproven.delete(giveUp)) [workingSockets, socketlessSince] = [workingSockets - 1, performance.now()];
      else if (byItself) void suspect(url);
    }
    const hears: WireListener = {
      ...listener,
      received: (frame) => (heard(), listener.received(frame)),
      receiving: () => (heard(), listener.receiving()),
    };
    const wire = watched((hears) => newWire(Socket, url, hello, hears), hears, ended);
    const giveUp = () => (wire.close(), listener.closed());
    const slow = setInterval(suspect, SLOW_DIAL_MS, url);
    unproven.add(giveUp);
    return wire;
  }

  const transport = {
    overHttp: false,
    wire: (...dial: Parameters<Transport["wire"]>): Wire => (transport.overHttp ? dialTunnel : dialSocket)(...dial),
  };
  return transport;
}
