import { createClient } from "@levada/client";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { tokenFor } from "../../client/test/rig.ts";
import { schema } from "../../client/test/tracker.ts";
import { startBackend } from "./real-backend.ts";

test("the work of draining an offline queue grows only with its length", async () => {
  const { rig, stop } = await startBackend("", { add() {} });
  onTestFinished(stop);
  let runs = 0;
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const client = createClient({ ...options, mutators: { add: () => void runs++ }, log() {} });
  onTestFinished(() => client.close());
  client.setOffline(true);
  const writes = Array.from({ length: 1000 }, () => client.mutate.add());
  client.setOffline(false);
  await Promise.all(writes.map((write) => write.outcome));
  expect(runs / writes.length, "each queued write was replayed too often").toBeLessThan(10);
});
