// The database is restored from a dump: first a whole one, and then one that has only the app's own schemas.
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { standing } from "../blackbox/app.mjs";
import { until } from "../blackbox/process.mjs";
import { device, say, scene } from "../blackbox/scene.mjs";

await scene({ alone: true, apart: false }, async (c) => {
  const [node] = c.nodes, { port } = c.pg.primary;
  const tool = (name, ...args) => execFileSync(name, ["-h", "127.0.0.1", "-p", port, "-U", "postgres", ...args], { stdio: "pipe" });
  const client = device(1, c.urls), low = client.watch(standing.low());
  low.subscribe(() => {});
  const shows = (at, ms) => until("the client", async () => low.current.data[0]?.at === BigInt(at), ms).then(() => true, () => false);

  /** Makes a commit that the restore takes back, and returns whether the client then leaves it. */
  async function restore(what, ...only) {
    tool("pg_dump", "-Fc", "-f", `${c.dir}/dump`, ...only, "app");
    await c.sql("update vault set at = 5 where id = 1");
    if (!(await shows(5, 30000))) throw new Error("the client does not follow Postgres");
    const admin = await c.pg.connect("postgres", port, "postgres");
    await admin.query("alter database app allow_connections false");
    await until("the database to be dropped", async () => {
      await admin.query("select pg_terminate_backend(pid, 1000) from pg_stat_activity where datname = 'app'");
      return admin.query("drop database app");
    });
    await admin.query("create database restored owner app");
    await admin.query("grant create on database restored to levada");
    if (only.length) tool("psql", "-c", "drop schema public", "restored");
    tool("pg_restore", "-d", "restored", `${c.dir}/dump`);
    await admin.query("alter database restored rename to app");
    await admin.end();
    const left = await shows(0, 20000);
    say(`after a restore of ${what}, the client ${left ? "has the restored row" : `still shows the lost commit, and the node says ${JSON.stringify(await c.ready(node))}`}`);
    return left;
  }

  if (!(await restore("the whole database"))) throw new Error("even a whole dump is not followed");
  if (await restore("the app's schemas", "-n", "public", "-n", "oracle")) return [true, "the client has the restored row"];
  await node.stop();
  node.start();
  if (await shows(0, 20000)) return [true, "the client has the restored row, once the node has been started again"];
  const reason = readFileSync(`${c.dir}/node0.log`, "utf8").match(/^levada: .*/gm)?.at(-1).replace(c.dir, "");
  return [false, `the client still shows the lost commit, and the restarted node has ended ${node.crashes.length} times: ${reason}`];
});
