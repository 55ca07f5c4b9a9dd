import { randomUUID } from "node:crypto";
import type { Mutator } from "@levada/client";
import pg from "pg";
import { onTestFinished } from "vitest";
import { createMutatorHandler, type HandlerOptions } from "../src/index.ts";
import { startDev } from "../../testing/dev.ts";

type Options = Partial<HandlerOptions<{}>>;

export const readCommitted = { isolation: "read committed" } as const;

/** Starts a database for one test. `post` sends one client's first write, and returns its outcome or the status. */
export async function startBackend(
  ddl: string,
  it: Mutator<{}, never>,
  options: Options | ((databaseUrl: string) => Options) = {},
) {
  const dev = await startDev();
  const pool = new pg.Pool({ connectionString: dev.upstream }).on("error", () => {});
  onTestFinished(() => pool.end().finally(() => dev.stop()));
  await pool.query(ddl);
  const errors: unknown[] = [];
  const handler = createMutatorHandler({
    schema: {},
    mutators: { it },
    pool,
    secret: "s",
    isolation: "repeatable read",
    onError: (error) => errors.push(error),
    ...(typeof options === "function" ? options(dev.upstream) : options),
  });
  const [usual, issued] = [randomUUID(), Math.floor(Date.now() / 1000)];
  async function post(client: string = usual, fields = {}): Promise<string | number> {
    const body = JSON.stringify({
      mutator: "it",
      args: client,
      client,
      id: 1,
      ticket: `1:0:${issued}:${client}`,
      claims: { sub: 1 },
      ...fields,
    });
    const init = { method: "POST", headers: { authorization: "Bearer s" }, body };
    const response = await handler(new Request("http://backend/", init));
    return response.ok ? (await response.json()).outcome : response.status;
  }
  return { pool, post, errors };
}
