import { createClient } from "@levada/client";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { tokenFor } from "../../client/test/rig.ts";
import { schema } from "../../client/test/tracker.ts";
import { startBackend } from "./real-backend.ts";

test("a queue that drains is replayed in step with the time that takes, and not once for each write", async () => {
  const { rig, stop } = await startBackend("", { add() {} });
  onTestFinished(stop);
  let runs = 0;
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const client = createClient({ ...options, mutators: { add: () => void runs++ }, log() {} });
  onTestFinished(() => client.close());
  client.setOffline(true);
  const writes = Array.from({ length: 1000 }, () => client.mutate.add());
  const began = performance.now();
  client.setOffline(false);
  await Promise.all(writes.map((write) => write.outcome));
  expect(runs).toBeLessThan(10 * writes.length + 2 * (performance.now() - began));
});
