// A node loses the cluster's network, so the log and the other nodes, but still reaches Postgres and its clients.
import { sleep, standing } from "../blackbox/app.mjs";
import { until } from "../blackbox/process.mjs";
import { device, say, scene } from "../blackbox/scene.mjs";

const PATIENCE_MS = 40000;

await scene({}, async (c) => {
  await sleep(6000); // the nodes have heard of each other

  /** Returns how long a client of node0, which has every node's address, waits for a commit once these links are silent. */
  async function wait(id, links) {
    await until("node0", async () => (await c.ready(c.nodes[0])).ready);
    await c.link("clients>node[12]", { mode: { cut: true } });
    const client = device(id, c.urls), low = client.watch(standing.low());
    low.subscribe(() => {});
    await client.fetch(standing.low());
    await c.link("clients>node[12]", { mode: {} });

    await c.link(links, { mode: { up: true, down: true } });
    const from = Date.now();
    await c.sql(`update vault set at = ${from} where id = 1`);
    await until("the commit", async () => low.current.data[0].at === BigInt(from), PATIENCE_MS).catch(() => {});
    const waited = Date.now() - from, nodes = await Promise.all(c.nodes.map((node) => c.ready(node)));
    say(`with ${links} silent, the client waited ${waited} ms; the nodes say ${JSON.stringify(nodes.map(({ ready, behind_ms }) => ({ ready, behind_ms })))}`);
    await c.link(links, { mode: {} });
    await client.close();
    return waited;
  }

  if ((await wait(1, "node0>log")) >= PATIENCE_MS) throw new Error("even a node that is cut off from the log alone keeps its client");
  await sleep(6000);
  const waited = await wait(2, "node0>log|peers>");
  return waited < PATIENCE_MS ? [true, `the client had the commit after ${waited} ms`] : [false, `after ${PATIENCE_MS / 1000} s the client is still on the node that is cut off, and lacks the commit, though two nodes are current`];
});
