/** A value that Postgres has yet to make is absent from a pending row, so no copy of the row can replace that value. */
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
  expect(await rig.saved("SELECT number FROM doc")).toEqual(["1"]);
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
  expect(await rig.saved("SELECT number FROM doc")).toEqual(["1"]);
});

test.for(["an upsert of a copy", "an undone delete", "an update of a copy", "a store that copies fields"])(
  "a pending row keeps its defaults after %s",
  async (way) => {
    const sql = "CREATE TABLE doc (id int PRIMARY KEY, title text, number serial)";
    const { rig, q, connect } = await startWorld(sql, ["doc"]);
    const client = connect();
    await client.fetch(q.doc);
    client.insert("doc", { id: 1 });
    const row = { ...client.watch(q.doc).current.data[0], title: "edited" };
    const copy = { ...row, id: 2 };
    if (way === "an upsert of a copy") await client.upsert("doc", copy).outcome;
    else if (way === "an undone delete") {
      client.delete("doc", row);
      await client.insert("doc", row).outcome;
    } else if (way === "an update of a copy") {
      client.insert("doc", copy);
      await client.update("doc", copy).outcome;
    } else await client.update("doc", Object.fromEntries(Object.entries(row))).outcome; // as Solid's reconcile does
    const held = await rig.saved("SELECT count(*) FROM doc WHERE title = 'edited' AND number > 0");
    expect(held).toEqual(["1"]);
  },
);

test("a pending row keeps its defaults when it is saved whole in the tick of a mutator that changes them and throws", async () => {
  const sql = "CREATE TABLE doc (id int PRIMARY KEY, title text, number serial)";
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  async function abandon(tx: any) {
    await tx.update("doc", { id: 1, number: 7 });
    throw new Error("changed my mind");
  }
  const client = connect({ mutators: { abandon } });
  await client.fetch(q.doc);
  client.insert("doc", { id: 1 });
  const row = client.watch(q.doc).current.data[0];
  client.mutate.abandon({});
  await client.update("doc", { ...row, title: "edited" }).outcome;
  expect(await rig.saved("SELECT number FROM doc")).toEqual(["1"]);
});

test("a pending row can be saved whole with NULL for a value that it lacks", async () => {
  const sql = "CREATE TABLE doc (id int PRIMARY KEY, due date DEFAULT current_date + 7)";
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  await client.fetch(q.doc);
  client.insert("doc", { id: 1 });
  await client.update("doc", { ...client.watch(q.doc).current.data[0], due: null }).outcome;
  expect(await rig.saved("SELECT count(due) FROM doc")).toEqual(["0"]);
});
