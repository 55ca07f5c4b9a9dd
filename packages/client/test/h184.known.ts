import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("a pending row can be saved whole with a chosen value that equals its stand-in", async () => {
  const sql = "CREATE TABLE doc (id int PRIMARY KEY, due date DEFAULT current_date + 7)";
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  await client.fetch(q.doc);
  client.insert("doc", { id: 1 });
  await client.update("doc", { ...client.watch(q.doc).current.data[0], due: null }).outcome;
  expect(await rig.saved("SELECT count(due) FROM doc"), "the chosen value was taken for a stand-in").toEqual(["0"]);
});
