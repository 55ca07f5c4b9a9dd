/** Postgres remembers the real ids for which a device has no room. */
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

test("a temporary id outlasts a reload, also if the device could only delete when its row was saved", async () => {
  const { disk, load, client, parent } = await queuedParent();
  disk.set("only deletes");
  client.setOffline(false);
  expect(await parent.outcome).toMatchObject({ status: "saved" });
  await client.close();
  const child = load().insert("note", { parent: parent.id });
  expect(await child.outcome, "the next page lacks the real id").toMatchObject({ status: "saved" });
});
