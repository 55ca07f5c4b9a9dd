import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("a device that was offline while a default changed does not save the old one with a whole row", async () => {
  const sql = "CREATE TABLE doc (id int PRIMARY KEY, title text, audience text NOT NULL DEFAULT 'public')";
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  await client.fetch(q.doc);
  client.setOffline(true);
  await rig.sql("ALTER TABLE doc ALTER audience SET DEFAULT 'private'");
  client.insert("doc", { id: 1 });
  const { outcome } = client.update("doc", { ...client.watch(q.doc).current.data[0], title: "final" });
  client.setOffline(false);
  await outcome;
  expect(await rig.saved("SELECT audience FROM doc"), "the former default was saved").toEqual(["private"]);
});
