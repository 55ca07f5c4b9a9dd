/** `startWorld`, with a backend that has the same schema. */
import { once } from "node:events";
import { createServer } from "node:http";
import pg from "pg";
import { onTestFinished } from "vitest";
import { secret } from "../../client/test/rig.ts";
import { startWorld } from "../../client/test/world.ts";
import { freePort } from "../../testing/dev.ts";
import { createMutatorHandler, toNodeHandler } from "../src/index.ts";

export async function startWorldWithBackend(
  sql: string,
  tables: string[],
  mutators: Record<string, (tx: any, args: any) => any>,
) {
  const port = await freePort();
  const world = await startWorld(sql, tables, { mutators: { url: `http://127.0.0.1:${port}`, secret } });
  const pool = new pg.Pool({ connectionString: world.rig.upstream }).on("error", () => {});
  const handler = createMutatorHandler({ schema: world.schema, mutators, pool, secret, onError() {} });
  const server = createServer(toNodeHandler(handler));
  await once(server.listen(port, "127.0.0.1"), "listening");
  onTestFinished(() => (server.close().closeAllConnections(), pool.end()));
  return { ...world, connect: (options = {}) => world.connect({ mutators, ...options }) };
}
