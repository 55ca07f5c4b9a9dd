/** A real database with a generated schema, and a backend that is called as a node would call it. */
import { randomUUID } from "node:crypto";
import pg from "pg";
import { onTestFinished } from "vitest";
import { startWorld } from "../../client/test/world.ts";
import { createMutatorHandler, type Isolation } from "../src/index.ts";

export async function startHandler(sql: string, tables: string[], config?: object) {
  const world = await startWorld(sql, tables, config);
  const pool = new pg.Pool({ connectionString: world.rig.upstream }).on("error", () => {});
  onTestFinished(() => pool.end());
  /** Runs a mutator as a new client's first write. Returns its outcome or the status, and what its last run returned. */
  async function mutate(mutator: (tx: any) => unknown, isolation: Isolation = "read committed") {
    let value: unknown;
    const mutators = { it: async (tx: unknown) => (value = await mutator(tx)) };
    const handler = createMutatorHandler({
      schema: world.schema,
      mutators,
      pool,
      secret: "s",
      isolation,
      onError() {},
    });
    const client = randomUUID();
    const ticket = `1:0:${Math.floor(Date.now() / 1000)}:${client}`;
    const body = JSON.stringify({ mutator: "it", client, id: 1, ticket, claims: { sub: 1 } });
    const init = { method: "POST", headers: { authorization: "Bearer s" }, body };
    const response = await handler(new Request("http://backend/", init));
    return { outcome: response.ok ? (await response.json()).outcome : response.status, value };
  }
  return { ...world, mutate, pool };
}
