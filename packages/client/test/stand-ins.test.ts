import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("each of many writes that use the id of a rejected insert is rejected as missing_id", async () => {
  const tables =
    "CREATE TABLE list (id serial PRIMARY KEY, CHECK (false)); CREATE TABLE item (id int PRIMARY KEY, list int)";
  const client = (await startWorld(tables, ["list", "item"])).connect();
  const { id: list } = client.insert("list", {});
  const writes = Array.from({ length: 400 }, (_, id) => client.insert("item", { id, list }).outcome);
  const codes = new Set((await Promise.all(writes)).map(({ code }) => code));
  expect([...codes], "some have another code").toEqual(["missing_id"]);
});
