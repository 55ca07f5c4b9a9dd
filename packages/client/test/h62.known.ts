import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("after a restore, a queued write does not reach another row that has the id of a row that someone else inserted", async () => {
  const { rig, connect } = await startWorld("CREATE TABLE memo (id serial PRIMARY KEY, name text)", ["memo"]);
  const client = connect();
  await rig.sql("INSERT INTO memo (name) VALUES ('draft')");
  await client.catchUp();
  client.setOffline(true);
  const removal = client.delete("memo", { id: 1 });
  await rig.sql(`LOCK levada.ledger; UPDATE levada.ledger SET last = 0;
    DELETE FROM memo; ALTER SEQUENCE memo_id_seq RESTART; INSERT INTO memo (name) VALUES ('another''s')`);
  await connect().catchUp();
  client.setOffline(false);
  await removal.outcome;
  expect(await rig.saved("SELECT name FROM memo"), "the row that now has its id was deleted").toEqual(["another's"]);
});
