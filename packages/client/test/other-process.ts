import { onTestFinished, vi } from "vitest";
import { WebSocket } from "ws";
import { tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

/** A world whose `pin` refers to `task` with no foreign key. `elsewhere` connects a client that knows of no id that was given out. */
export async function startPins() {
  const tables = "CREATE TABLE task (id bigserial PRIMARY KEY); CREATE TABLE pin (id int PRIMARY KEY, task_id bigint)";
  const world = await startWorld(tables, ["task", "pin"]);
  const { rig, schema } = world;
  async function elsewhere(user = 1, more: object = {}): Promise<any> {
    vi.resetModules();
    const { createClient } = await import("../src/index.ts");
    const options = { url: rig.addresses, user, token: tokenFor(user), WebSocket, connectOnServer: true, log() {} };
    const client = createClient({ ...options, schema, ...more });
    onTestFinished(() => client.close());
    return client;
  }
  const strays = () => rig.saved("SELECT count(*) FROM pin WHERE task_id NOT IN (SELECT id FROM task)");
  return { ...world, elsewhere, strays };
}
