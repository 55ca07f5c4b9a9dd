import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

const sql = "CREATE TABLE doc (id int PRIMARY KEY, meta jsonb); INSERT INTO doc VALUES (1, '{\"price\": 1}');";

// JSON has no such numbers, so the write must throw or be rejected.
test.each([NaN, Infinity])("%d inside the value of a JSON column is not saved as null", async (price) => {
  const { rig, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  const write = async () => client.update("doc", { id: 1, meta: { price } }).outcome;
  await write().catch(() => {});
  expect(await rig.saved("SELECT meta::text FROM doc"), "the number was saved as null").toEqual(['{"price": 1}']);
});
