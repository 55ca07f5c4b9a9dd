import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import { onTestFinished } from "vitest";

/** Gives each connection to `carry`, with one to the node. Returns the address. */
export async function startProxy(node: string, carry: (near: Socket, far: Socket) => unknown): Promise<string> {
  const server = createServer((near) => {
    const far = connect(Number(node.split(":")[1]), "127.0.0.1").on("error", () => {});
    near.on("error", () => {}).on("close", () => far.destroy());
    Promise.resolve(carry(near, far)).catch(() => near.destroy());
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  onTestFinished(() => void server.close());
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** The sockets of a network that passes none. */
export class RefusedSocket {
  onclose?: () => void;
  constructor() {
    setTimeout(() => this.onclose?.());
  }
  send() {}
  close() {}
}
