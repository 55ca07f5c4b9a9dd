import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

const memo = "CREATE TABLE memo (id int PRIMARY KEY, name text)";

test("a query of a table that was dropped for a restore is served again", async () => {
  const { rig, q, connect } = await startWorld(memo, ["memo"]);
  const client = connect();
  await client.insert("memo", { id: 1, name: "lost" }).outcome;
  let result: any;
  client.watch(q.memo).subscribe((next: unknown) => (result = next));
  const seen = () => expect.poll(() => [result?.status, result?.data.map((row: any) => row.name)]);
  await seen().toEqual(["complete", ["lost"]]);
  await rig.sql("DROP TABLE memo");
  await seen().toEqual(["refused", []]);
  await rig.sql(`SET LOCAL application_name = pg_restore; ${memo}; INSERT INTO memo VALUES (2, 'restored')`);
  await seen().toEqual(["complete", ["restored"]]);
});
