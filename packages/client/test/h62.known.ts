import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("after a restore, a queued write does not reach another row that has its row's real id", async () => {
  const { rig, connect } = await startWorld("CREATE TABLE memo (id serial PRIMARY KEY, name text)", ["memo"]);
  const client = connect();
  const draft = client.insert("memo", { name: "draft" });
  expect(await draft.outcome).toMatchObject({ status: "saved" });
  client.setOffline(true);
  const removal = client.delete("memo", { id: client.realId(draft.id) });
  await rig.sql(`LOCK levada.ledger; UPDATE levada.ledger SET last = 0;
    DELETE FROM memo; ALTER SEQUENCE memo_id_seq RESTART; INSERT INTO memo (name) VALUES ('another''s')`);
  await connect().catchUp();
  client.setOffline(false);
  await removal.outcome;
  expect(await rig.saved("SELECT name FROM memo"), "the row that now has its id was deleted").toEqual(["another's"]);
});
