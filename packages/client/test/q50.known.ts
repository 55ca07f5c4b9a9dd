import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

const sql = `
  CREATE TABLE doc (id int PRIMARY KEY, nothing jsonb, price jsonb, bounded int[]);
  INSERT INTO doc VALUES (1, 'null', '19.90', '[0:1]={1,2}');`;

test("a copy of a cloned row has the values of that row", async () => {
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  const [row] = await client.fetch(q.doc);
  await client.insert("doc", { ...structuredClone(row), id: 2 }).outcome;
  const [first, copy] = await rig.saved("SELECT ROW(nothing, price, bounded)::text FROM doc ORDER BY id");
  expect(copy, "the copy differs from its row").toBe(first);
});
