import { DatabaseSync } from "@photostructure/sqlite";
import { expect, test } from "vitest";
import { sqliteStorage } from "../src/sqlite.ts";
import { startWorld } from "./world.ts";

test("a logout leaves nothing of its user under another name", async () => {
  const { q, connect } = await startWorld("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)", ["t"]);
  const db = new DatabaseSync(":memory:");
  const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  const names = () => db.prepare("SELECT DISTINCT name FROM levada").all();
  for (const name of ["a", "b"]) {
    const client = connect({ storage, name });
    await client.fetch(q.t);
    await client.close();
  }
  await connect({ storage, name: "a" }).logout();
  const left = names();
  await connect({ storage, name: "b" }).logout();
  expect(names()).toEqual([]);
  expect(left, "the user's rows have outlasted a logout").toEqual([]);
});
