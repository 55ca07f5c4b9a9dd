/** When a client leaves WebSockets for HTTP, and when it must not, on a clock that the test turns. */
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { newLink, type Link } from "../src/sync/link.ts";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

type Dial = "works" | "refused" | "hangs" | "mute";
type Answer = "calm" | "crowded" | "down" | "portal";

function start(network: { dial: (url: string) => Dial; answer: () => Answer }) {
  const requests: string[] = [];
  const sockets: Socket[] = [];
  class Socket {
    onopen?: () => void;
    onmessage?: (event: { data: string }) => void;
    onclose?: () => void;
    beats: ReturnType<typeof setInterval> | undefined;
    constructor(url: string) {
      const fate = network.dial(url);
      sockets.push(this);
      setTimeout(() => (fate === "refused" ? this.onclose?.() : fate === "hangs" || this.onopen?.()), 20);
      if (fate === "works") this.beats = setInterval(() => this.onmessage?.({ data: "{}" }), 100);
    }
    send() {}
    close() {
      clearInterval(this.beats);
    }
  }
  const fetch = async (_: unknown, { body }: RequestInit) => {
    const verb = /^\w+/.exec(new TextDecoder().decode(body as Uint8Array))![0];
    requests.push(verb);
    await new Promise((resolve) => verb === "poll" || setTimeout(resolve, 20));
    const answer = network.answer();
    if (answer === "down") throw new TypeError("Failed to fetch");
    return { ok: answer !== "crowded", text: async () => (answer === "calm" ? "levada 0" : "<html>") };
  };
  const link: Link = newLink(["a:1"], { Socket, fetch } as never, {
    wanted: () => true,
    earlyHello: false,
    hello: () => "hello",
    prepare: () => "prepare",
    token: () => "",
    received: () => link.markLive(),
    ended() {},
  });
  link.dial();
  return { link, requests, sockets };
}

test.each([
  ["refused", 500, 3],
  ["hangs", 7500, 3],
  ["mute", 7500, 4],
] as const)("a first visit whose socket is %s has a tunnel within %d ms", async (fate, ms, probes) => {
  const { requests } = start({ dial: () => fate, answer: () => "calm" });
  await vi.advanceTimersByTimeAsync(ms);
  expect(requests.slice(0, probes + 1)).toEqual([...Array(probes).fill("probe"), "open"]);
});

test.each(["down", "crowded", "portal"] as const)("a client stays on sockets if requests find %s", async (answer) => {
  const { requests } = start({ dial: () => "hangs", answer: () => answer });
  await vi.advanceTimersByTimeAsync(120_000);
  expect(requests).not.toContain("open");
  expect(requests.length).toBeLessThanOrEqual(12);
});

test("a client stays on sockets behind a balancer whose next node takes one", async () => {
  let dials = 0;
  const { link, requests } = start({ dial: () => (dials++ < 2 ? "refused" : "works"), answer: () => "calm" });
  await vi.advanceTimersByTimeAsync(5000);
  expect([link.live, requests.includes("open")]).toEqual([true, false]);
});

test("a client whose node has died makes no request while a crowd may last, and falls back after that", async () => {
  let fate: Dial = "works";
  const { requests, sockets } = start({ dial: () => fate, answer: () => "calm" });
  await vi.advanceTimersByTimeAsync(1000);
  fate = "hangs";
  sockets[0]!.onclose!();
  await vi.advanceTimersByTimeAsync(14_900);
  expect(requests).toEqual([]);
  await vi.advanceTimersByTimeAsync(10_000);
  expect(requests).toContain("open");
});

test("a client that has stopped leaves no timer", async () => {
  const { link, requests } = start({ dial: () => "refused", answer: () => "calm" });
  await vi.advanceTimersByTimeAsync(1000);
  expect(requests).toContain("open");
  link.stop();
  await vi.advanceTimersByTimeAsync(31_000);
  expect(vi.getTimerCount()).toBe(0);
});
