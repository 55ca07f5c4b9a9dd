/** Dialing, silence and moving to another node, on a clock that the test turns. */
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { newLink, type Link } from "../src/sync/link.ts";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers().unstubAllGlobals());

function dial(addresses = ["a:1", "b:1"]) {
  const sockets: Socket[] = [];
  class Socket {
    onopen?: () => void;
    onmessage?: (event: { data: string | ArrayBuffer }) => void;
    onclose?: () => void;
    closed = false;
    readonly sent: string[] = [];
    readonly url: string;
    constructor(url: string) {
      this.url = url;
      sockets.push(this);
    }
    send(frame: string) {
      this.sent.push(frame);
    }
    close() {
      this.closed = true;
    }
  }
  const ends: unknown[] = [];
  const link: Link = newLink(addresses, { Socket } as never, {
    wanted: () => true,
    earlyHello: false,
    hello: () => "hello",
    prepare: () => "prepare",
    token: () => "t",
    received: (frame) =>
      frame === "idle" ? link.markBeat(true) : frame === "rest" ? link.markBeat(true, 9000) : undefined,
    ended: (reason) => ends.push(reason?.message),
  });
  link.dial();
  /** Has the latest socket open and speak. */
  const answer = () => {
    const socket = sockets.at(-1)!;
    socket.onopen!();
    socket.onmessage!({ data: "" });
    return socket;
  };
  return { link, sockets, answer, ends };
}

/** A link whose node has promised quick heartbeats, and has just sent this frame. */
function live(frame = "patch") {
  const rig = dial(["a:1", "b:1", "c:1"]);
  const first = rig.answer();
  rig.link.quickBeatMs = 1000;
  rig.link.markLive();
  first.onmessage!({ data: frame });
  return { ...rig, first };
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

test("a dial keeps its turn for 12 s, while a spare races it after 3", () => {
  const { sockets } = dial(["balancer:1"]);
  expect(timeUntil(() => sockets.length === 2)).toBeCloseTo(3000, -1);
  expect(sockets[1]!.url).toMatch(/spare$/);
  expect(timeUntil(() => sockets[0]!.closed)).toBeCloseTo(9000, -1);
  expect(sockets[1]!.closed).toBe(false);
});

test("a spare keeps its turn when the silent socket is given up", () => {
  const { sockets, first } = live();
  timeUntil(() => sockets.length === 2);
  expect(timeUntil(() => sockets.length === 3)).toBeCloseTo(3000, -1);
  expect([first.closed, sockets[1]!.closed]).toEqual([true, false]);
  expect(timeUntil(() => sockets[1]!.closed)).toBeCloseTo(9000, -1);
});

test("a first patch that takes longer than that is given twice the time on each try", () => {
  const { sockets, answer } = dial();
  for (const [tries, patience] of [4800, 9600, 19_200].entries()) {
    timeUntil(() => sockets.length > tries);
    const socket = answer();
    expect(timeUntil(() => socket.closed)).toBeCloseTo(patience + 50, -1);
  }
});

test("a broken socket and ten dials that a balancer refuses take under three seconds, and after many more the dials are rare", () => {
  const { link, sockets, answer } = dial(["balancer:1"]);
  answer();
  link.markLive();
  vi.spyOn(Math, "random").mockReturnValue(0.5);
  const refuse = (dials: number) => {
    let ms = 0;
    for (let left = dials; left > 0; left--) {
      const socket = sockets.at(-1)!;
      socket.onclose!();
      ms += timeUntil(() => sockets.at(-1) !== socket);
    }
    return ms;
  };
  expect(refuse(1 + 10)).toBeLessThan(3000);
  refuse(12);
  expect(refuse(1)).toBeCloseTo(2500, -1);
  vi.restoreAllMocks();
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
  const sendTo = (host: string) => (link.hangUp(undefined, true, 0, host), link.nodes.urls[link.nodes.at]);
  expect(link.nodes.urls).toContain(sendTo("elsewhere"));
  link.nodes.at = link.nodes.urls.indexOf("http://b:1");
  expect([sendTo("a"), sendTo("c:2")]).toEqual(["https://a", "https://c:2/levada"]);
  expect(sendTo("c:2")).not.toBe("https://c:2/levada");
});

test("a client can be steered only once on its way, and only if it has a choice", () => {
  const { link } = dial();
  expect([dial(["a:1"]).link.movable, link.movable]).toEqual([false, true]);
  link.hangUp(undefined, true, 0, "not listed");
  expect(link.movable).toBe(false);
  link.markLive();
  expect(link.movable).toBe(true);
});

test.each([0, 1])("a slow first dial races a second, and the one that opens first is kept (%i)", (winner) => {
  const { sockets } = dial();
  expect(timeUntil(() => sockets.length === 2)).toBe(500);
  sockets[winner]!.onopen!();
  expect([sockets[winner]!.sent, sockets[1 - winner]!.closed]).toEqual([["hello"], true]);
});

test("an active client leaves a silent node after 2 s, but only for one that answers", () => {
  const { sockets, first, ends } = live();
  expect(timeUntil(() => sockets.length === 2)).toBe(2050);
  first.onmessage!({ data: "patch" });
  expect([first.closed, sockets[1]!.closed, ends]).toEqual([false, true, []]);

  timeUntil(() => sockets.length === 3);
  sockets[2]!.onclose!();
  timeUntil(() => sockets.length === 4);
  expect(new Set([first, sockets[2]!, sockets[3]!].map(({ url }) => new URL(url).host)).size).toBe(3);
  sockets[3]!.onopen!();
  expect([first.closed, sockets[3]!.sent, ends.length]).toEqual([true, ["hello"], 1]);
});

test("an idle client is patient until it sends something", () => {
  const { link, sockets, first } = live("idle");
  vi.advanceTimersByTime(3000);
  first.onmessage!({ data: "idle" });
  expect(sockets.length).toBe(1);
  link.send("write");
  expect(timeUntil(() => sockets.length === 2)).toBe(2050);
});

test("parts that keep coming are waited for, and the node is told of them", () => {
  const { link, sockets, first } = live();
  for (let parts = 0; parts < 100; parts++) {
    first.onmessage!({ data: Uint8Array.of(3, 0, 1).buffer });
    link.send("write");
    vi.advanceTimersByTime(1900);
  }
  expect([sockets.length, first.closed, first.sent.at(-3)]).toEqual([1, false, '{"type":"got","parts":99}']);
});

test("a node that falls silent amid a long frame is left as soon", () => {
  const { first, sockets } = live();
  first.onmessage!({ data: Uint8Array.of(3, 0, 1).buffer });
  const raced = timeUntil(() => sockets.length === 2);
  expect(raced).toBeCloseTo(2050, -1);
  expect(raced + timeUntil(() => first.closed)).toBeCloseTo(4850, -1);
});

test("a hand-over keeps the old socket until the next node is prepared, and the app hears of no end", () => {
  const { link, sockets, first, ends } = live();
  link.move(undefined);
  sockets[1]!.onopen!();
  sockets[1]!.onmessage!({ data: '{"type":"error"}' });
  link.move(undefined);
  link.move(undefined);
  sockets[2]!.onopen!();
  expect([sockets.length, first.closed, sockets[1]!.closed, link.live]).toEqual([3, false, true, true]);
  sockets[2]!.onmessage!({ data: '{"type":"prepared"}' });
  expect([first.closed, sockets[2]!.sent, link.online, ends]).toEqual([true, ["prepare", "hello"], true, []]);
  sockets[2]!.onclose!();
  expect([link.online, ends.length]).toEqual([false, 1]);
});

test.each([1, 3])("dials are not raced once each of %i addresses has been slow", (count) => {
  const { sockets } = dial(["a:1", "b:1", "c:1"].slice(0, count));
  vi.advanceTimersByTime(600_000);
  expect(sockets.filter(({ url }) => url.includes("?spare"))).toHaveLength(count);
});

test("a slow node is not left while the next is loading", () => {
  const { link, sockets, first, ends } = live();
  link.move(undefined);
  sockets[1]!.onopen!();
  for (let beats = 0; beats < 3; beats++) {
    vi.advanceTimersByTime(4500);
    for (const socket of sockets) socket.onmessage!({ data: '{"type":"beat"}' });
  }
  expect([sockets.length, first.closed, ends]).toEqual([2, false, []]);
  sockets[1]!.onmessage!({ data: '{"type":"prepared"}' });
  expect([first.closed, link.online, ends]).toEqual([true, true, []]);
});

test("a silent node is raced once a hand-over has failed, and only the race names it", () => {
  const { link, sockets } = live();
  link.node = "mine";
  link.move(undefined);
  expect(timeUntil(() => sockets.length === 3)).toBeLessThan(3600);
  expect(sockets.slice(1).map(({ url }) => new URL(url).search)).toEqual(["?spare", "?spare=mine"]);
});

test("a silent host's other nodes are passed over for a few dials", () => {
  const { link, sockets, answer } = dial(["a:1", "a:2", "a:3", "b:1", "b:2", "b:3"]);
  const dead = new URL(answer().url).hostname;
  link.markLive();
  timeUntil(() => sockets.length === 7);
  const returned = sockets.slice(1).findIndex((socket) => new URL(socket.url).hostname === dead);
  expect(returned).toBeGreaterThanOrEqual(4);
});

test("a dial is never raced to its own host", () => {
  const { sockets } = dial(["a:1", "a:2", "a:3", "b:1", "b:2", "b:3"]);
  for (let n = 1; n <= 12; n++) {
    timeUntil(() => sockets.length > n);
    expect(new URL(sockets[n]!.url).hostname).not.toBe(new URL(sockets[0]!.url).hostname);
    sockets[n]!.onclose!();
  }
});

/** A link with a spare that watches, whose node has just let the socket rest. */
function resting() {
  const rig = live();
  rig.link.node = "mine";
  rig.link.invited();
  const spare = rig.sockets[1]!;
  const spareSays = (type: string, more?: object) => spare.onmessage!({ data: JSON.stringify({ type, ...more }) });
  spare.onopen!();
  spareSays("watching", { node: "other", beat_ms: 24_000 });
  expect(spare.url).toMatch(/\?watch=mine$/);
  expect([spare.sent.pop(), rig.first.sent.pop()]).toEqual([
    '{"type":"token","token":"t"}',
    '{"type":"watched","by":"other"}',
  ]);
  rig.first.onmessage!({ data: "rest" });
  return { ...rig, spare, spareSays };
}

const PING = '{"type":"ping"}';

test("an alarm moves a client only if its node does not answer", () => {
  const { first, spare, spareSays, sockets, ends } = resting();
  spareSays("alarm");
  expect([first.sent.at(-1), spare.sent.at(-1)]).toEqual([PING, PING]);
  first.onmessage!({ data: "rest" });
  spareSays("ready");
  expect([first.closed, spare.closed, ends]).toEqual([false, false, []]);
  spareSays("alarm");
  spareSays("ready");
  expect([first.closed, spare.sent.at(-1), sockets.length]).toEqual([true, "hello", 2]);
});

test.each(["send", "check"] as const)("a socket rests through patches until the link is used, by %s", (use) => {
  const { link, first, spare, spareSays } = resting();
  first.onmessage!({ data: "patch" });
  vi.advanceTimersByTime(14_000);
  expect([first.closed, spare.sent]).toEqual([false, []]);
  first.onmessage!({ data: "patch" });
  link[use]("write");
  expect(timeUntil(() => spare.sent.length > 0)).toBeCloseTo(2050, -1);
  spareSays("ready");
  expect(spare.sent).toEqual([PING, "hello"]);
});

test("a broken socket gives way to its spare, which is raced if it is dead too", () => {
  const { first, spare, sockets } = resting();
  first.onclose!();
  expect(spare.sent).toEqual(["hello"]);
  expect(timeUntil(() => sockets.length === 3)).toBeCloseTo(2050, -1);
});

test("a client that loses its spare says so, and still leaves a silent node in time", () => {
  const { first, spare, sockets } = resting();
  spare.onclose!();
  expect(timeUntil(() => sockets.length === 3)).toBeLessThan(4850);
  expect([first.sent.at(-1), sockets[2]!.url]).toEqual(['{"type":"watched"}', expect.stringMatching(/\?spare=mine$/)]);
});

test("a node hears of a lost spare only if it counts on it", () => {
  const { first, spare } = resting();
  spare.onclose!();
  first.onmessage!({ data: "idle" });
  vi.advanceTimersByTime(4000);
  expect(first.sent).not.toContain('{"type":"watched"}');
  first.onmessage!({ data: "rest" });
  expect(timeUntil(() => first.sent.at(-1) === '{"type":"watched"}')).toBeLessThan(100);
});

test("a hand-over uses the spare that is kept, unless another node is meant", () => {
  const { link, spare, spareSays, ends } = resting();
  link.move("elsewhere:1", true);
  spareSays("prepared");
  expect([spare.sent, ends, link.online]).toEqual([["prepare", "hello"], [], true]);
  const other = resting();
  other.link.move(other.link.nodes.urls[2]!.slice("http://".length));
  expect([other.spare.closed, other.sockets.length]).toEqual([true, 3]);
});

test("a spare does not cut short the back-off after a new epoch", () => {
  const { link, spare } = resting();
  link.hangUp({ code: "new_epoch", message: "" }, true, 1000);
  expect([spare.closed, spare.sent]).toEqual([true, []]);
});
