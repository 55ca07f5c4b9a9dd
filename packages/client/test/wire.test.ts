import { deflateRawSync } from "node:zlib";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket, WebSocketServer } from "ws";
import { createClient } from "../src/index.ts";
import { newWire } from "../src/sync/wire.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

let rig: Rig;
beforeAll(
  async () => void (rig = await startRig({ sql: `${someIssues} UPDATE issue SET title = repeat(title, 30);` })),
);
afterAll(() => rig.stop());

function connect(Socket: unknown) {
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), connectOnServer: true };
  const client = createClient({ ...options, WebSocket: Socket as never });
  onTestFinished(() => client.close());
  return client;
}

test("the hello travels in the upgrade request, and a large first patch comes compressed", async () => {
  const seen = { sent: [] as string[], kinds: [] as number[] };
  class Watched extends WebSocket {
    override send(frame: string) {
      seen.sent.push(JSON.parse(frame).type);
      super.send(frame);
    }
    override emit(event: string, ...args: unknown[]) {
      if (event === "message" && args[1]) {
        const [kind, , firstOfPart] = new Uint8Array(args[0] as ArrayBuffer);
        seen.kinds.push(kind === 3 && !seen.kinds[0] ? firstOfPart! : kind!);
      }
      return super.emit(event, ...args);
    }
  }
  const issues = await connect(Watched).fetch(q.issue.limit(500));
  expect(issues.length).toBeGreaterThan(200);
  expect(seen.sent).not.toContain("hello");
  expect(seen.kinds).toContain(2);
});

test("behind a proxy that refuses a hello in a header, the next dial has none", async () => {
  class Refused extends WebSocket {
    constructor(url: string, protocols?: string[]) {
      super(protocols ? url.replace("/sync", "/nowhere") : url, protocols);
    }
  }
  expect(await connect(Refused).fetch(q.person.limit(1))).toHaveLength(1);
});

function open() {
  const heard: string[] = [];
  const sockets: Socket[] = [];
  class Socket {
    onmessage?: (event: { data: unknown }) => void;
    onclose?: () => void;
    constructor() {
      sockets.push(this);
    }
    close() {}
  }
  const wire = newWire(Socket as never, "ws://a/sync", undefined, {
    opened() {},
    receiving() {},
    received: (frame) => heard.push(typeof frame === "string" ? frame : Buffer.from(frame).toString()),
    closed: () => heard.push("closed"),
  });
  return { wire, socket: sockets[0]!, heard };
}

const compressed = (text: string) => Uint8Array.from([2, text.length, ...deflateRawSync(text)]).buffer;

test("whatever follows a compressed patch waits for it", async () => {
  const { socket, heard } = open();
  for (const data of ["welcome", compressed("first"), "beat", compressed("second")]) socket.onmessage!({ data });
  socket.onclose!();
  expect(heard).toEqual(["welcome"]);
  await expect.poll(() => heard).toEqual(["welcome", "first", "beat", "second", "closed"]);
});

test("a wire that is closed while it decompresses a patch tells nothing more", async () => {
  const [left, kept] = [open(), open()];
  left.socket.onmessage!({ data: compressed("first") });
  left.wire.close();
  for (const text of ["first", "second", "third"]) kept.socket.onmessage!({ data: compressed(text) });
  await expect.poll(() => kept.heard).toHaveLength(3);
  expect(left.heard).toEqual([]);
});

test("a damaged patch is passed on as it came, for the session to refuse", async () => {
  const { socket, heard } = open();
  socket.onmessage!({ data: Uint8Array.from([2, 9, 7, 7]).buffer });
  await expect.poll(() => heard).toEqual(["\x02\x09\x07\x07"]);
});

test("a message may be longer than the 100 MiB that ws allows by default", async () => {
  const bytes = 101 << 20;
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  server.on("connection", (socket) => socket.on("error", () => {}).send(Buffer.alloc(bytes)));
  await new Promise((listening) => server.on("listening", listening));
  onTestFinished(() => server.close());
  const url = `ws://127.0.0.1:${(server.address() as { port: number }).port}`;
  const received = await new Promise((done) => {
    const listener = { opened() {}, receiving() {}, received: done, closed: () => done("closed") };
    const wire = newWire(WebSocket as never, url, undefined, listener);
    onTestFinished(() => wire.close());
  });
  expect((received as ArrayBuffer).byteLength).toBe(bytes);
});
