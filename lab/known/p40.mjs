// Two nodes are restarted in turn, each as soon as the other answers /ready with 200, as an orchestrator does. No client may be disconnected.
import { sleep, standing } from "../blackbox/app.mjs";
import { until } from "../blackbox/process.mjs";
import { device, scene } from "../blackbox/scene.mjs";

await scene({}, async (c) => {
  await c.nodes[2].stop("SIGTERM");
  await sleep(5000); // the two have heard of each other
  const clients = [1, 2, 3, 4, 5, 6].map((id) => device(id, c.urls.slice(0, 2))), dropped = new Set();
  for (const client of clients) {
    client.watch(standing.low()).subscribe(() => {});
    await client.fetch(standing.low());
    client.status.subscribe(({ error }) => error?.code === "draining" && dropped.add(client));
  }
  for (let turn = 0; turn < 6 && dropped.size === 0; turn++) {
    const node = c.nodes[turn % 2];
    await node.stop("SIGTERM");
    node.start();
    await until(node.name, async () => (await c.ready(node)).ready);
  }
  return [dropped.size === 0, `a drain disconnected ${dropped.size} of ${clients.length} clients, though the other node was ready`];
});
