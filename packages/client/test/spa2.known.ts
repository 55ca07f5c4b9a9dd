import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("a version that was raised without a condition vouches for no timestamp", async () => {
  const sql =
    "CREATE TABLE doc (id int PRIMARY KEY, due timestamptz, version int); INSERT INTO doc VALUES (1, NULL, 1)";
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  await client.preload(q.doc).complete;
  client.setOffline(true);
  client.update("doc", { id: 1, version: 2 });
  const edit = client.update("doc", { id: 1, due: new Date(0), version: 3 }, { ifUnchanged: ["version"] });
  await rig.sql("UPDATE doc SET due = '2030-06-01', version = 2");
  client.setOffline(false);
  await edit.outcome;
  const years = await rig.saved("SELECT to_char(due, 'YYYY') FROM doc");
  expect(years, "the other user's edit is gone").toEqual(["2030"]);
});
