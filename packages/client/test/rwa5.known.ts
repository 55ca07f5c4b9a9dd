import { expect, test } from "vitest";
import { newPhone } from "./memos.ts";
import { startWorld } from "./world.ts";

test("a copy of a rejected mutator's guess replaces no other user's edit after a restart", async () => {
  const sql = "CREATE TABLE doc (id int PRIMARY KEY, body text, version int); INSERT INTO doc VALUES (1, '', 1)";
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  const phone = newPhone();
  const mutators = { edit: (tx: any) => tx.update("doc", { id: 1, body: "mine", version: 2 }) };
  const first = connect({ storage: phone.storage(), mutators });
  await first.preload(q.doc).complete;
  first.setOffline(true);
  const write = first.mutate.edit();
  await write.queued;
  const seen = { ...(await first.fetch(q.doc))[0] };
  await rig.sql("UPDATE doc SET body = 'theirs', version = 2");
  first.setOffline(false);
  await write.outcome; // the node has no backend
  await first.close();

  const client = connect({ storage: phone.storage(), mutators });
  await client.preload(q.doc).complete;
  await client.update("doc", { id: 1, body: "more", version: 3 }, { ifUnchanged: ["version"], seen }).outcome;
  expect(await rig.saved("SELECT body FROM doc"), "the other user's edit is gone").toEqual(["theirs"]);
});
