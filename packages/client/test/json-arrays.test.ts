import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

const sql = `
  CREATE TABLE doc (id int PRIMARY KEY, parts jsonb[], raws json[]);
  INSERT INTO doc VALUES (1, ARRAY['null', '19.90']::jsonb[], ARRAY['{"a":1,"b":2}']::json[]);`;

test("a change of an array of JSON stores what was given, and keeps the other elements", async () => {
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  const [{ parts }] = await client.fetch(q.doc);
  await client.update("doc", { id: 1, parts: [...parts, 3], raws: [{ b: 2, a: 1 }] }).outcome;
  expect(
    await rig.saved("SELECT parts || ' ' || raws[1] FROM (SELECT parts::text, raws FROM doc) doc"),
    "the arrays are not as written",
  ).toEqual([`{"null",19.90,3} {"b":2,"a":1}`]);
});
