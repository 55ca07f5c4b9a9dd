import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("after a restore that has no ledger, a queued write does not reach the row that has the id of its own lost row", async () => {
  const { rig, connect } = await startWorld("CREATE TABLE memo (id serial PRIMARY KEY, name text)", ["memo"]);
  const client = connect();
  const { id } = await client.insert("memo", { name: "draft" }).outcome;
  await client.catchUp();
  client.setOffline(true);
  const removal = client.delete("memo", { id });
  await rig.sql(`DELETE FROM levada.ledger;
    DELETE FROM memo; ALTER SEQUENCE memo_id_seq RESTART; INSERT INTO memo (name) VALUES ('another''s')`);
  await connect().catchUp();
  client.setOffline(false);
  await removal.outcome;
  expect(await rig.saved("SELECT name FROM memo"), "the row that now has its id was deleted").toEqual(["another's"]);
});
