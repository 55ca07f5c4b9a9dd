/** A held write is unsaved, so it holds up another name's logout. A rejected one does not. */
import { expect, test } from "vitest";
import { listOf, newPhone, startMemos } from "./memos.ts";
import { restoreRows } from "./restores.ts";

test.for(["runs", "has closed"])("a held write holds up a logout, if its client %s", async (state) => {
  const { rig, offline, connect } = await startMemos();
  const phone = newPhone();
  const storage = phone.storage();
  const client = await offline(storage);
  await client.insert("memo", { name: "one" }).queued;
  await restoreRows(rig);
  client.setOffline(false);
  await client.catchUp();
  await client.insert("memo", { name: "banned" }).outcome;
  expect(listOf(client)).toEqual(["one held?", expect.stringMatching(/^banned /)]);
  if (state === "has closed") await client.close();
  const other = connect({ storage, name: "other" });
  await expect(other.logout()).rejects.toMatchObject({ code: "unsaved_writes" });
  const keeper = state === "runs" ? client : connect({ storage });
  await keeper.loaded;
  await keeper.keptWrites[0].discard();
  await other.logout();
  expect(phone.db.prepare("SELECT * FROM levada").all()).toEqual([]);
});
