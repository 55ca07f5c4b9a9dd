import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("an older app is given a widened id exactly", async () => {
  const { rig, connect } = await startWorld("CREATE TABLE t (id serial PRIMARY KEY, n int)", ["t"]);
  const client = connect();
  expect((await client.insert("t", { n: 1 }).outcome).id).toBe(1);
  await rig.sql("ALTER TABLE t ALTER id TYPE bigint; ALTER SEQUENCE t_id_seq AS bigint RESTART 100000000000000001");
  await rig.caughtUp();
  const write = client.insert("t", { n: 2 });
  expect([(await write.outcome).id, client.realId(write.id)]).toEqual([100000000000000001n, 100000000000000001n]);
});
