// A node is cut off from the log, and hands its clients over. The other nodes are then restarted, one at a time.
import { sleep, standing } from "../blackbox/app.mjs";
import { until } from "../blackbox/process.mjs";
import { device, say, scene } from "../blackbox/scene.mjs";

await scene({}, async (c) => {
  const [cutOff, ...others] = c.nodes, ready = async (node) => (await c.ready(node)).ready;
  await sleep(6000); // the nodes have heard of each other
  await c.link("node0>log", { mode: { cut: true } });
  await until("node0 to give up", async () => (await ready(cutOff)) === false, 20000);
  await c.sql("delete from member where user_id = 2");
  say("node0 is not ready, and user 2 has lost all its branches");
  await sleep(10000);
  if (await ready(cutOff)) throw new Error("node0 is ready again even without a restart of the others");

  for (const node of others) {
    await node.stop("SIGTERM");
    node.start();
    await until(node.name, () => ready(node));
  }
  say("node1 and node2 have been restarted, and are current");
  await sleep(10000);

  const state = await c.ready(cutOff);
  const client = device(1, cutOff.url), branches = await Promise.race([client.fetch(standing.mine()), sleep(5000)]);
  const answer = branches ? `is sent ${branches.length} branches, as complete, and may read none` : "is turned away";
  return [!state.ready && !branches?.length, `node0 is ${state.behind_ms} ms behind, and says that it is ${state.ready ? "ready" : "not ready"}; a new client of user 2 ${answer}`];
});
