import { expect, test } from "vitest";
import { codesOf, newPhone, startMemos } from "./memos.ts";
import { backUp, levada } from "./restores.ts";

test("a temporary id is good again once the restore that lost its row is undone", async () => {
  const { rig, connect, names } = await startMemos();
  const phone = newPhone();
  let client = connect({ storage: phone.storage() });
  await client.catchUp();
  const restore = await backUp(rig, "memo");
  const memo = client.insert("memo", { name: "mine" });
  await memo.outcome;
  const undo = await backUp(rig, "memo");
  async function editAfter(putBack: () => Promise<void>) {
    await client.close();
    await putBack();
    await levada(rig, "resume", "--whole");
    await rig.caughtUp();
    client = connect({ storage: phone.storage() });
    await client.catchUp();
    const codes = await codesOf([client.update("memo", { id: memo.id, name: "edited" })]);
    return [client.realId(memo.id), codes, await names()];
  }
  const theirs = () => restore("INSERT INTO memo (name) VALUES ('theirs')");
  expect(await editAfter(theirs)).toEqual([memo.id, ["held"], ["theirs"]]);
  expect(await editAfter(undo)).toEqual([1, ["saved"], ["edited"]]);
  expect(await editAfter(theirs)).toEqual([memo.id, ["held"], ["theirs"]]);
});

test("a queued write gets its real id by the basis, though the ledger has forgotten the client", async () => {
  const { rig, connect, names } = await startMemos();
  const client = connect({ storage: newPhone().storage() });
  const memo = client.insert("memo", { name: "mine" });
  await memo.outcome;
  client.setOffline(true);
  const edit = client.update("memo", { id: memo.id, name: "edited" });
  await rig.sql("SELECT levada.evict(owner, 1, '') FROM levada.ledger");
  await rig.caughtUp();
  client.setOffline(false);
  expect([await codesOf([edit]), await names()]).toEqual([["saved"], ["edited"]]);
});
