import { expect, test, vi } from "vitest";
import { queries } from "../src/index.ts";
import { webLocks } from "./locks.ts";
import { queuedParent, schema } from "./queued-parent.ts";

test("a write that waits in memory gets an outcome, though the tab that took over the queue has closed", async () => {
  vi.stubGlobal("navigator", { locks: webLocks() });
  const { disk, load, client, parent } = await queuedParent(true);
  disk.set("only deletes");
  client.preload(queries(schema).note);
  await expect.poll(() => client.status.current.storage).toBe("memory");
  expect(await client.insert("note", {}).queued).toBe(false);
  disk.set(undefined);
  const other = load();
  other.setOffline(true);
  other.refreshToken();
  await parent.outcome;
  await other.close();
  client.setOffline(false);
  const message = "no tab sends the queue";
  await expect.poll(() => client.status.current.pendingWrites, { message, timeout: 5000 }).toBe(0);
});
