import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("a pending row keeps its defaults when it is saved whole after a write that threw", async () => {
  const sql = "CREATE TABLE doc (id int PRIMARY KEY, title text, number serial)";
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  await client.fetch(q.doc);
  client.insert("doc", { id: 1 });
  const abandoned = () =>
    client.write((tx: any) => {
      tx.update("doc", { id: 1, number: 7 });
      throw new Error("changed my mind");
    });
  expect(abandoned).toThrow("changed my mind");
  await client.update("doc", { ...client.watch(q.doc).current.data[0], title: "edited" }).outcome;
  expect(await rig.saved("SELECT number FROM doc"), "the stand-in was saved").toEqual(["1"]);
});
