// A proxy in front of a node twice holds a connection for 4 s before it passes it on, as one with a queue does.
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { sleep, standing } from "../blackbox/app.mjs";
import { until } from "../blackbox/process.mjs";
import { device, say, scene } from "../blackbox/scene.mjs";

await scene({ alone: true, apart: false }, async (c) => {
  const open = new Set();
  let holdNext = false;
  const proxy = createServer(async (near) => {
    near.on("error", () => {});
    const pass = () => connect(c.nodes[0].port, "127.0.0.1").on("error", () => {});
    if (!holdNext) return open.add(near), near.pipe(pass()).pipe(near);
    holdNext = false;
    const [request] = await once(near, "data");
    await sleep(4000);
    const far = pass();
    far.resume().write(request);
    await sleep(100); // it learns only from the node's answer that the client has gone
    far.destroy();
  }).listen(c.port + 45, "127.0.0.1");

  const client = device(1, `127.0.0.1:${c.port + 45}`), low = client.watch(standing.low());
  low.subscribe(() => {});
  await client.fetch(standing.low());
  for (const time of ["first", "second"]) {
    await sleep(2000);
    say(`the connection breaks, and the proxy holds the next one, for the ${time} time`);
    holdNext = true;
    for (const socket of open) socket.destroy();
    await sleep(7000);
  }

  await c.sql("update vault set at = 1 where id = 1");
  const current = await until("the commit", async () => low.current.data[0].at === 1n, 30000).then(() => true, () => false);
  const { connection, error } = client.status.current;
  proxy.close();
  return [current, current ? "the client is current" : `30 s after the last fault the client lacks a commit, and is ${connection}: ${error?.code}: ${error?.message}`];
});
