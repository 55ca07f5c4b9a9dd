import { createClient } from "@levada/client";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { tokenFor } from "../../client/test/rig.ts";
import { schema } from "../../client/test/tracker.ts";
import { sql } from "../src/index.ts";
import { startBackend } from "./real-backend.ts";

test("a full offline queue of mutators that run SQL and return a value is settled within 30 s", async () => {
  const { rig, stop } = await startBackend("", { add: (tx) => sql(tx, "SELECT 1 AS n") });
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
