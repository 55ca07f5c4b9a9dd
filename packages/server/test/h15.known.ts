import { createClient } from "@levada/client";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { tokenFor } from "../../client/test/rig.ts";
import { schema } from "../../client/test/tracker.ts";
import { sleep, startBackend } from "./real-backend.ts";

/** One at a time, mutators of 5 ms take 50 s on the fastest machine. */
test("a full offline queue of mutators is settled within 30 s", async () => {
  const { rig, stop } = await startBackend("", { add: () => sleep(5) });
  onTestFinished(stop);
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const client = createClient({ ...options, mutators: { add() {} }, log() {} });
  onTestFinished(() => client.close());
  client.setOffline(true);
  const writes = Array.from({ length: 10_000 }, () => client.mutate.add());
  client.setOffline(false);
  await Promise.race([writes.at(-1)!.outcome, new Promise((late) => setTimeout(late, 30_000))]);
  expect(client.status.current.pendingWrites, "writes were still queued").toBe(0);
});
