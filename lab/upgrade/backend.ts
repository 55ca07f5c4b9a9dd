// The app's backend, on one build's @levada/server.
import { createServer } from "node:http";
import pg from "pg";
import { mutatorsOf, type Library, type Schema } from "./app.ts";

export interface BackendOptions {
  root: string;
  schema: Schema;
  database: string;
  port: number;
  secret: string;
}

const { root, schema, database, port, secret }: BackendOptions = JSON.parse(process.argv[2]!);
const levada: Library = await import(`${root}/packages/client/dist/index.js`);
const server: typeof import("@levada/server") = await import(`${root}/packages/server/dist/index.js`);
const pool = new pg.Pool({ connectionString: database }).on("error", console.error);
const handler = server.createMutatorHandler({
  schema,
  mutators: mutatorsOf(levada, schema),
  pool,
  secret,
  isolation: "repeatable read",
});
createServer(server.toNodeHandler(handler)).listen(port, "127.0.0.1");
