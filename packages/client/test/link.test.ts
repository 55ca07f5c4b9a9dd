/** Dialing, silence and moving to a fresher node, on a clock that the test turns. */
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Freshness } from "../src/sync/freshness.ts";
import { Link } from "../src/sync/link.ts";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers().unstubAllGlobals());

function dial(addresses = ["a:1", "b:1"]) {
  const sockets: Socket[] = [];
  class Socket {
    onopen?: () => void;
    onmessage?: (event: { data: string }) => void;
    onclose?: () => void;
    closed = false;
    readonly url: string;
    constructor(url: string) {
      this.url = url;
      sockets.push(this);
    }
    close() {
      this.closed = true;
    }
  }
  const link = new Link(addresses, Socket as never, { wanted: () => true, opened() {}, received() {}, ended() {} });
  link.dial();
  /** Has the latest socket open and speak. */
  const answer = () => {
    const socket = sockets.at(-1)!;
    socket.onopen!();
    socket.onmessage!({ data: "" });
    return socket;
  };
  return { link, sockets, answer };
}

function timeUntil(condition: () => boolean): number {
  const start = performance.now();
  while (!condition()) vi.advanceTimersToNextTimer();
  return performance.now() - start;
}

test("a node that falls silent is left for another, after 1.6 beats", () => {
  const { link, sockets, answer } = dial();
  const first = answer();
  link.markLive();
  vi.advanceTimersByTime(4000);
  first.onmessage!({ data: "" });
  expect(timeUntil(() => first.closed)).toBeCloseTo(4850, -1);
  timeUntil(() => sockets.length === 2);
  expect(sockets[1]!.url).not.toBe(first.url);
});

test("a first patch that takes longer than that is given twice the time on each try", () => {
  const { sockets, answer } = dial();
  for (const [tries, patience] of [4800, 9600, 19_200].entries()) {
    timeUntil(() => sockets.length > tries);
    const socket = answer();
    expect(timeUntil(() => socket.closed)).toBeCloseTo(patience + 50, -1);
  }
});

test("a live socket that breaks is tried again on the same node, and after that on another host", () => {
  const { link, sockets, answer } = dial(["a:1", "a:2", "b:1", "b:2"]);
  answer();
  link.markLive();
  for (let n = 1; n < 6; n++) {
    sockets.at(-1)!.onclose!();
    expect(timeUntil(() => sockets.length > n)).toBeLessThanOrEqual(100 * 2 ** (n - 1));
  }
  expect(sockets[1]!.url).toBe(sockets[0]!.url);
  expect(
    sockets
      .slice(1)
      .map(({ url }) => new URL(url).hostname)
      .join(""),
  ).toMatch(/^(ababa|babab)$/);
});

test("a node can suggest only an address that the app has listed", () => {
  const { link } = dial(["wss://a/sync", "b:1", "https://c:2/levada"]);
  expect([link.turnTo("elsewhere"), link.turnTo(undefined)]).toEqual([false, false]);
  link.turnTo("a");
  expect([link.turnTo("a"), link.turnTo("c:2"), link.urls[link.at]]).toEqual([false, true, "https://c:2/levada"]);
});

test("a client can be steered only once on its way, and only if it has a choice", () => {
  const { link } = dial();
  expect([dial(["a:1"]).link.movable, link.movable]).toEqual([false, true]);
  link.turnTo("not listed");
  expect(link.movable).toBe(false);
  link.markLive();
  expect(link.movable).toBe(true);
});

test.each([
  ["moves when only its own node is behind", () => 0, true],
  ["stays when all nodes are", (stalled: number) => stalled, false],
])("a client %s", async (_, rivalBehind, moves) => {
  const { link, answer } = dial();
  const [socket, home, start] = [answer(), link.at, performance.now()];
  const stalled = () => performance.now() - start;
  vi.stubGlobal("fetch", async () => ({ json: async () => ({ ready: true, behind_ms: rivalBehind(stalled()) }) }));
  const freshness = new Freshness(link);
  for (let beats = 0; beats < 10 && !socket.closed; beats++) {
    await vi.advanceTimersByTimeAsync(3000);
    socket.onmessage!({ data: "" });
    freshness.beat(stalled());
  }
  expect([socket.closed, link.at !== home]).toEqual([moves, moves]);
});

test.each([false, true])("a first dial is given up for a node that answers sooner (opened: %s)", async (opened) => {
  let reply: ((response: unknown) => void) | undefined;
  vi.stubGlobal("fetch", () => new Promise((resolve) => (reply = resolve)));
  const { sockets, answer } = dial();
  vi.advanceTimersByTime(500);
  if (opened) answer();
  reply!({ json: () => ({ ready: true }) });
  await vi.advanceTimersByTimeAsync(100);
  expect(sockets.map((socket) => socket.closed)).toEqual(opened ? [false] : [true, false]);
});
