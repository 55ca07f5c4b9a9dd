import { expect, test } from "vitest";
import { queuedParent } from "./queued-parent.ts";

test("a temporary id outlasts a reload, also if the device could only delete when its row was saved", async () => {
  const { disk, load, client, parent } = await queuedParent();
  disk.set("only deletes");
  client.setOffline(false);
  expect(await parent.outcome).toMatchObject({ status: "saved" });
  await client.close();
  const child = load().insert("note", { parent: parent.id });
  expect(await child.outcome, "the next page lacks the real id").toMatchObject({ status: "saved" });
});
