import { WebSocket } from "ws";
import { expect, test } from "vitest";
import { deafAfter, listOf, newPhone, startMemos } from "./memos.ts";
import { backUp, levada } from "./restores.ts";

test("a held write is marked as maybe saved once an undone restore has brought it back", async () => {
  const { rig, q, connect, names } = await startMemos();
  const phone = newPhone();
  async function run(Socket: typeof WebSocket, work: (client: any) => Promise<unknown>) {
    const client = connect({ storage: phone.storage(), WebSocket: Socket });
    await work(client);
    await client.close();
    return client;
  }
  await run(WebSocket, (client) => client.catchUp());
  const restore = await backUp(rig, "memo");
  await rig.sql("INSERT INTO memo (name) VALUES ('lost')");
  await rig.caughtUp();
  await run(deafAfter("rent"), async (client) => {
    await client.fetch(q.memo);
    client.insert("memo", { name: "rent" });
    await expect.poll(names).toEqual(["lost", "rent"]);
  });
  const undo = await backUp(rig, "memo");

  await restore();
  expect(listOf(await run(WebSocket, (client) => client.catchUp()))).toEqual(["rent held"]);
  await undo();
  await levada(rig, "resume", "--whole");
  await rig.caughtUp();
  const client = await run(WebSocket, (client) => client.catchUp());
  expect(await names()).toEqual(["lost", "rent"]);
  expect(listOf(client), "a saved write is said not to be").toEqual(["rent held?"]);
});
