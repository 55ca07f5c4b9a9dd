/** A real node and Postgres, with a backend made by createMutatorHandler, and clients that call it through the node. */
import { once } from "node:events";
import { createServer } from "node:http";
import { createClient, type Mutators } from "@levada/client";
import pg from "pg";
import { WebSocket } from "ws";
import { secret, startRig, tokenFor } from "../../client/test/rig.ts";
import { schema } from "../../client/test/tracker.ts";
import { freePort } from "../../testing/dev.ts";
import { createMutatorHandler, toNodeHandler, type HandlerOptions } from "../src/index.ts";

export type Tracker = typeof schema;

export async function startBackend(sql: string, mutators: Mutators<Tracker>, poolUrl = async (url: string) => url) {
  const port = await freePort();
  const rig = await startRig({ sql, config: { mutators: { url: `http://127.0.0.1:${port}`, secret } } });
  const pool = new pg.Pool({ connectionString: await poolUrl(rig.upstream) }).on("error", () => {});
  const errors: unknown[] = [];
  const options: HandlerOptions<Tracker> = {
    schema,
    mutators,
    pool,
    secret,
    isolation: "read committed",
    onError: (error) => errors.push(error),
  };
  const server = createServer(toNodeHandler(createMutatorHandler(options))).listen(port, "127.0.0.1");
  await once(server, "listening");
  const clients: { close(): Promise<unknown> }[] = [];
  const guesses = Object.fromEntries(Object.keys(mutators).map((name) => [name, (_tx: unknown, _args: unknown) => {}]));
  return {
    rig,
    errors,
    connect(user: number | string, token = tokenFor(user as number)) {
      const common = { url: rig.addresses, schema, user, token, WebSocket, connectOnServer: true };
      const client = createClient({ ...common, mutators: guesses, log() {} });
      clients.push(client);
      return client;
    },
    async stop() {
      await Promise.all(clients.map((client) => client.close()));
      server.close().closeAllConnections();
      await rig.stop();
    },
  };
}

export const sleep = (ms: number) =>
  new Promise<"still pending">((done) => setTimeout(done, ms, "still pending").unref());
