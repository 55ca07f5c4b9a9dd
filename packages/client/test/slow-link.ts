/** A link that is slow towards the client, behind a balancer that buffers all it gets, and may end each socket early. */
import { once } from "node:events";
import { connect, createServer, type AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { onTestFinished } from "vitest";

const PACKET = 1460;

/** Each socket goes to the next of the nodes. `life` is how many bytes a socket brings before it is cut. */
export async function startSlowLink(nodes: readonly string[], { bytesPerSecond = Infinity, life = Infinity } = {}) {
  const link = {
    address: "",
    /** Apart from spares that only watch. */
    sockets: 0,
    bytes: 0,
    bytesUp: 0,
    bytesPerSecond,
    life,
    onCut: undefined as (() => void) | undefined,
  };
  let turn = 0;
  const server = createServer(async (near) => {
    const far = connect(Number(nodes[turn++ % nodes.length]!.split(":")[1]), "127.0.0.1");
    const chunks: Buffer[] = [];
    near.setNoDelay().pipe(far);
    near.once("data", (request: Buffer) => request.includes("/sync?watch=") || link.sockets++);
    near.on("data", ({ length }) => (link.bytesUp += length));
    near.on("error", () => {}).on("close", () => far.destroy());
    far.on("error", () => {}).on("data", (chunk: Buffer) => chunks.push(chunk));
    for (let brought = 0, owedMs = 0; !near.destroyed && brought < link.life;) {
      const chunk = chunks.shift();
      if (!chunk && far.destroyed) break;
      if (!chunk) await sleep(1);
      else {
        const packet = chunk.subarray(0, PACKET);
        if (chunk.length > PACKET) chunks.unshift(chunk.subarray(PACKET));
        near.write(packet);
        brought += packet.length;
        link.bytes += packet.length;
        if ((owedMs += (1000 * packet.length) / link.bytesPerSecond) < 10) continue;
        await sleep(owedMs);
        owedMs = 0;
      }
    }
    near.end(() => link.onCut?.());
    far.destroy();
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  onTestFinished(() => void server.close());
  link.address = `127.0.0.1:${(server.address() as AddressInfo).port}`;
  return link;
}

/** An expression for 192 characters, which compress to about half. */
export const noise = (seed: string) =>
  `(SELECT string_agg(md5(${seed} || ' ' || word), '') FROM generate_series(1, 6) word)`;
