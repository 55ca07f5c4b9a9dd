import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

const memo = "CREATE TABLE memo (id serial PRIMARY KEY, name text)";

test("after a restore that has no ledger, a queued write does not reach the row that has the id of its own lost row", async () => {
  const { rig, connect } = await startWorld(memo, ["memo"]);
  const client = connect();
  const { id } = await client.insert("memo", { name: "draft" }).outcome;
  await client.catchUp();
  client.setOffline(true);
  const removal = client.delete("memo", { id });
  await rig.sql(`SET LOCAL application_name = pg_restore; DROP TABLE memo; ${memo};
    INSERT INTO memo (name) VALUES ('another''s')`);
  await expect.poll(() => rig.saved("SELECT restoring IS NULL FROM levada.meta")).toEqual(["t"]);
  await rig.caughtUp();
  const told: string[] = [];
  client.status.subscribe(({ error }: any) => told.push(error?.code));
  client.setOffline(false);
  await removal.outcome;
  expect(told).toContain("client_expired");
  expect(await rig.saved("SELECT name FROM memo"), "the row that now has its id was deleted").toEqual(["another's"]);
});
