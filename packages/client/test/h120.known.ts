import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("a pending row keeps its defaults when it is saved whole after a trip through JSON", async () => {
  const sql = "CREATE TABLE doc (id int PRIMARY KEY, title text, number serial)";
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  await client.fetch(q.doc);
  client.insert("doc", { id: 1 });
  const row = JSON.parse(JSON.stringify(client.watch(q.doc).current.data[0]));
  await client.update("doc", { ...row, title: "edited" }).outcome;
  expect(await rig.saved("SELECT number FROM doc"), "the stand-in was saved").toEqual(["1"]);
});

test("a row that was read while its insert was pending keeps its defaults when it is saved whole after the outcome", async () => {
  const sql = "CREATE TABLE doc (id int PRIMARY KEY, title text, number serial)";
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  await client.fetch(q.doc);
  const write = client.insert("doc", { id: 1 });
  const row = client.watch(q.doc).current.data[0];
  await write.outcome;
  await client.update("doc", { ...row, title: "edited" }).outcome;
  expect(await rig.saved("SELECT number FROM doc"), "the stand-in was saved").toEqual(["1"]);
});
