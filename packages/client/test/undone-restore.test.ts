import { expect, test } from "vitest";
import { startMemos } from "./memos.ts";
import { backUp, levada } from "./restores.ts";

test("a write by a temporary id is saved once the restore that lost its row is undone", async () => {
  const { rig, connect, names } = await startMemos();
  const client = connect();
  await client.catchUp();
  const restore = await backUp(rig, "memo");
  const memo = client.insert("memo", { name: "mine" });
  await memo.outcome;
  const undo = await backUp(rig, "memo");
  for (const putBack of [restore, undo]) {
    client.setOffline(true);
    await putBack();
    await levada(rig, "resume", "--whole");
    await rig.caughtUp();
    client.setOffline(false);
    await client.catchUp();
  }
  expect(await client.update("memo", { id: memo.id, name: "edited" }).outcome).toMatchObject({ status: "saved" });
  expect(await names()).toEqual(["edited"]);
});
