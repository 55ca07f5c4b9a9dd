/** `startWorld`, with a backend that has the same schema. */
import { once } from "node:events";
import { createServer } from "node:http";
import type { Schema, TableSchema } from "@levada/client";
import pg from "pg";
import { onTestFinished } from "vitest";
import { secret } from "../../client/test/rig.ts";
import { startWorld } from "../../client/test/world.ts";
import { freePort } from "../../testing/dev.ts";
import { createMutatorHandler, toNodeHandler, type Isolation } from "../src/index.ts";
import type { Pool } from "../src/session.ts";

export async function startWorldWithBackend(
  sql: string,
  tables: string[],
  mutators: Record<string, (tx: any, args: any) => any>,
  config: object = {},
  poolFor: (pool: pg.Pool) => Pool = (pool) => pool,
  isolation: Isolation = "read committed",
) {
  const port = await freePort();
  const world = await startWorld(sql, tables, { ...config, mutators: { url: `http://127.0.0.1:${port}`, secret } });
  const pool = new pg.Pool({ connectionString: world.rig.upstream }).on("error", () => {});
  const errors: unknown[] = [];
  const handlerFor = (schema: Schema) =>
    createMutatorHandler({
      schema,
      mutators,
      pool: poolFor(pool),
      secret,
      isolation,
      onError: (error) => errors.push(error),
    });
  let handler = handlerFor(world.schema);
  const limits = { bodyBytes: Infinity };
  /** The mutator of each request that has had its answer. */
  const answered: string[] = [];
  /** Those of the answers with the status 200. */
  const bodies: Record<string, unknown>[] = [];
  const server = createServer(
    toNodeHandler(async (request) => {
      const body = await request.clone().text();
      if (body.length > limits.bodyBytes) return new Response(null, { status: 413 });
      const { mutator } = JSON.parse(body) as { mutator: string };
      const response = await handler(request).finally(() => answered.push(mutator));
      if (response.ok) bodies.push(await response.clone().json());
      return response;
    }),
  );
  /** Stands for the backend's next release, whose schema has other columns in one table. */
  function release(table: string, columns: (old: TableSchema["columns"]) => TableSchema["columns"]) {
    const old: TableSchema = world.schema[table]!;
    handler = handlerFor({ ...world.schema, [table]: { ...old, columns: columns(old.columns) } });
  }
  await once(server.listen(port, "127.0.0.1"), "listening");
  onTestFinished(() => (server.close().closeAllConnections(), pool.end()));
  const releaseWith = (schema: Schema) => void (handler = handlerFor(schema));
  const connect = (options = {}) => world.connect({ mutators, ...options });
  return { ...world, errors, answered, bodies, limits, release, releaseWith, connect };
}
