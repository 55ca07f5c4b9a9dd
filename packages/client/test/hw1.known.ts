import { expect, test } from "vitest";
import { startMemos } from "./memos.ts";
import { backUp, levada } from "./restores.ts";

test("a write by a temporary id is not rejected once the restore that lost its row is undone", async () => {
  const { rig, connect } = await startMemos();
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
  const { status } = await client.update("memo", { id: memo.id, name: "edited" }).outcome;
  expect(status, "a write to a row that is there was rejected").not.toBe("rejected");
});
