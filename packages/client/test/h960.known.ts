import { expect, test } from "vitest";
import { queuedParent } from "./queued-parent.ts";

test("a device that can only delete sends a child that is far behind its parent", async () => {
  const { disk, client, parent } = await queuedParent();
  for (let i = 0; i < 12; i++) client.write((rows) => Array.from({ length: 1000 }, () => rows.insert("note", {})));
  expect(await client.insert("note", { parent: parent.id }).queued).toBe(true);
  disk.set("only deletes");
  client.setOffline(false);
  const message = "the queue waits for room";
  await expect.poll(() => client.status.current.pendingWrites, { message, timeout: 30_000 }).toBe(0);
});
