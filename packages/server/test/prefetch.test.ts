/** A web server renders public pages for more visitors than one address may join a node. */
import { afterAll, beforeAll, expect, test } from "vitest";
import { WebSocket } from "ws";
import { startRig, type Rig } from "../../client/test/rig.ts";
import { q, schema } from "../../client/test/tracker.ts";
import { prefetch } from "../src/index.ts";

let rig: Rig;
beforeAll(async () => {
  rig = await startRig({ sql: "", config: { rules: { person: { read: true, public: true } } } });
});
afterAll(() => rig.stop());

test("400 signed-out pages get their rows over a few sockets, which then close", async () => {
  const sockets: WebSocket[] = [];
  class Counted extends WebSocket {
    constructor(url: string, protocols?: string[]) {
      super(url, protocols);
      sockets.push(this);
    }
  }
  const options = { url: rig.addresses, schema, user: null, WebSocket: Counted, headers: new Headers() };
  const page = (_: unknown, i: number) =>
    prefetch({ ...options, queries: [q.person.limit(1 + (i % 5))], timeoutMs: 30_000 });
  const pages = await Promise.all(Array.from({ length: 400 }, page));
  expect(pages.filter(({ answers }) => Object.keys(answers).length !== 1)).toEqual([]);
  expect(sockets.length).toBeLessThan(20);
  await expect.poll(() => sockets.filter((socket) => socket.readyState !== WebSocket.CLOSED)).toEqual([]);
});
