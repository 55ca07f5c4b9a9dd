import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

test("a temporary id that a client in memory has from another process reaches its row, or the write fails", async () => {
  const tables = "CREATE TABLE task (id bigserial PRIMARY KEY); CREATE TABLE pin (id int PRIMARY KEY, task_id bigint)";
  const { rig, schema, connect } = await startWorld(tables, ["task", "pin"]);
  const task = connect().insert("task", {});
  await task.outcome;

  vi.resetModules(); // as in another process, nothing knows which ids were given out
  const { createClient } = await import("../src/index.ts");
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const other: any = createClient({ ...options, schema });
  onTestFinished(() => other.close());
  await other.insert("pin", { id: 1, task_id: task.id }).outcome;
  const strays = await rig.saved("SELECT count(*) FROM pin WHERE task_id NOT IN (SELECT id FROM task)");
  expect(strays, "the temporary id was saved").toEqual(["0"]);
});
