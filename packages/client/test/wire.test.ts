import { deflateRawSync } from "node:zlib";
import { expect, test } from "vitest";
import { Wire } from "../src/sync/wire.ts";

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
  const wire = new Wire(Socket as never, "ws://a/sync", undefined, {
    opened() {},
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
