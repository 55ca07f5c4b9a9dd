/** A proxy that understands HTTP, and does harm to sockets and to requests, in either direction. */
import { once } from "node:events";
import { createServer, request, type IncomingMessage, type ServerResponse } from "node:http";
import { connect, type AddressInfo } from "node:net";
import type { Duplex, Writable } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { onTestFinished } from "vitest";

/**
 * What happens to one direction of each socket, once `after` bytes have passed: no more pass, or only whole blocks and the
 * rest at the close, or the socket ends. A `slow` one passes `after` bytes a second.
 */
export interface SocketHarm {
  readonly way: "up" | "down";
  readonly harm: "hold" | "blocks" | "cut" | "slow";
  readonly after: number;
}

/** What happens to a body of over so many bytes. A response that is `buffered` passes only when it has ended. */
export interface BodyHarm {
  readonly way: "up" | "down";
  readonly harm: "refuse" | "hold" | "cut" | "buffered";
  readonly over: number;
}

const BLOCK = 4096;

async function carry(from: Duplex, to: Writable, { harm, after }: Partial<SocketHarm> = {}): Promise<void> {
  let [held, free] = [Buffer.alloc(0), harm && harm !== "slow" ? after! : Infinity];
  const pass = (n: number) => (to.write(held.subarray(0, n)), (free -= n), (held = held.subarray(n)));
  for await (const bytes of from as AsyncIterable<Buffer>) {
    held = Buffer.concat([held, bytes]);
    // It goes by the clock, so that a busy machine does not make it slower still.
    for (let at = performance.now(); harm === "slow" && held.length > 0;) {
      await sleep(Math.min(20, (1000 * held.length) / after!));
      const due = Math.floor(((performance.now() - at) * after!) / 1000);
      pass(due);
      at += (1000 * due) / after!;
    }
    if (free > 0) pass(Math.min(free, held.length));
    if (harm === "cut" && held.length > 0) return void to.end(() => to.destroy());
    if (harm === "blocks") pass(held.length - (held.length % BLOCK));
  }
  to.end(harm === "blocks" ? held : "");
}

export async function startMiddlebox(node: string, sockets: SocketHarm | "refused" | undefined, bodies?: BodyHarm) {
  const port = Number(node.split(":")[1]);
  const box = { address: "", sockets: 0, tunnels: 0, harm: sockets };

  function harms(way: "up" | "down", bytes: number, answer: ServerResponse): boolean {
    if (bodies?.way !== way || bytes <= bodies.over || bodies.harm === "buffered") return false;
    if (bodies.harm === "refuse") answer.writeHead(403).end();
    if (bodies.harm === "cut") answer.destroy();
    return true;
  }

  async function relay(asked: IncomingMessage, answer: ServerResponse): Promise<void> {
    const body = Buffer.concat(await asked.toArray());
    if (String(body) === "open\n") box.tunnels++;
    if (harms("up", body.length, answer)) return;
    const onward = request({ port, host: "127.0.0.1", method: asked.method, path: asked.url, headers: asked.headers });
    answer.on("close", () => onward.destroy());
    const [response] = (await once(onward.on("error", () => {}).end(body), "response")) as [IncomingMessage];
    if (bodies?.way !== "down") {
      answer.writeHead(response.statusCode!, response.headers).flushHeaders();
      return void response.on("error", () => answer.destroy()).pipe(answer);
    }
    const whole = Buffer.concat(await response.toArray());
    if (!harms("down", whole.length, answer)) answer.writeHead(response.statusCode!, response.headers).end(whole);
  }

  async function upgrade(asked: IncomingMessage, near: Duplex): Promise<void> {
    const { harm } = box;
    if (!/trial|spare/.test(asked.url!)) box.sockets++;
    if (harm === "refused") return void near.end("HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n");
    const far = connect(port, "127.0.0.1").on("error", () => {});
    near.on("close", () => far.destroy());
    const headers = Object.entries(asked.headers).map(([name, value]) => `${name}: ${value}\r\n`);
    far.write(`GET ${asked.url} HTTP/1.1\r\n${headers.join("")}\r\n`);
    await once(far, "readable");
    const first = far.read() as Buffer;
    const head = first.indexOf("\r\n\r\n") + 4;
    near.write(first.subarray(0, head));
    far.unshift(first.subarray(head));
    const of = (way: string) => (harm?.way === way ? harm : undefined);
    await Promise.all([carry(near, far, of("up")), carry(far, near, of("down"))]);
  }

  const server = createServer((asked, answer) => relay(asked, answer).catch(() => answer.destroy()))
    .on("upgrade", (asked, near) =>
      upgrade(
        asked,
        near.on("error", () => {}),
      ).catch(() => near.destroy()),
    )
    .listen(0, "127.0.0.1");
  await once(server, "listening");
  onTestFinished(() => void server.close().closeAllConnections());
  box.address = `127.0.0.1:${(server.address() as AddressInfo).port}`;
  return box;
}
