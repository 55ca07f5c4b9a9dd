import { expect, test } from "vitest";
import { poolOf } from "../src/orm.ts";
import { startHandler } from "./handle.ts";

test("a mutator's named statement works after a migration has changed its result", async () => {
  const ddl = "CREATE TABLE post (id int PRIMARY KEY, title varchar(20)); INSERT INTO post VALUES (1, 't')";
  const { rig, mutate } = await startHandler(ddl, ["post"]);
  const query = { name: "title", text: "SELECT title FROM post WHERE id = $1", values: [1] };
  const read = () => mutate(async (tx) => (await poolOf(tx).query(query)).rows);
  expect(await read()).toEqual({ outcome: "done", value: [{ title: "t" }] });
  await rig.sql("ALTER TABLE post ALTER title TYPE varchar(200)");
  expect(await read()).toEqual({ outcome: "done", value: [{ title: "t" }] });
});
