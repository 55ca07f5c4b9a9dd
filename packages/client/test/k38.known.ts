import { DatabaseSync } from "@photostructure/sqlite";
import { expect, test } from "vitest";
import { sqliteStorage } from "../src/sqlite.ts";
import { startWorld } from "./world.ts";

test("a load shows no earlier row than the last, though storage has refused even to delete", async () => {
  const sql = "CREATE TABLE todo (id int PRIMARY KEY, title text); INSERT INTO todo VALUES (1, 'old')";
  const { rig, q, connect } = await startWorld(sql, ["todo"]);
  const db = new DatabaseSync(":memory:");
  let broken = false;
  const storage = () =>
    sqliteStorage((text, params) => {
      if (broken && !/^\s*SELECT/i.test(text)) throw new Error("disk I/O error");
      return db.prepare(text).all(...params);
    });
  const first = connect({ storage: storage() });
  const live = first.watch(q.todo);
  live.subscribe(() => {});
  await first.fetch(q.todo);
  broken = true;
  await rig.sql("UPDATE todo SET title = 'new'");
  await expect
    .poll(() => live.current.data[0]?.title === "new" || first.status.current.error?.code === "storage")
    .toBe(true);
  const [shown] = live.current.data;
  await first.close();

  broken = false;
  const next = connect({ storage: storage() });
  next.setOffline(true);
  await next.loaded;
  expect([shown.title, undefined], "the next load shows an earlier row").toContain(
    next.watch(q.todo).current.data[0]?.title,
  );
});
