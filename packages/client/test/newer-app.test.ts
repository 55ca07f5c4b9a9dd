import { DatabaseSync } from "@photostructure/sqlite";
import { expect, test } from "vitest";
import { times } from "../src/expressions.ts";
import { col } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startWorld } from "./world.ts";

test("an app that is newer than its device's rows is not told to update", async () => {
  const { q, schema, connect } = await startWorld("CREATE TABLE job (id int PRIMARY KEY)", ["job"]);
  const db = new DatabaseSync(":memory:");
  const storage = () => sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  const first = connect({ storage: storage() });
  await first.fetch(q.job);
  await first.insert("job", { id: 1 }).outcome;
  await first.close();

  const job = { ...schema.job, columns: { ...schema.job.columns, priority: { kind: "int", name: "int4" } } };
  const newer = connect({ schema: { ...schema, job }, storage: storage() });
  newer.setOffline(true);
  await newer.loaded;
  expect(newer.status.current.outdated, "the newest app is outdated").toBeUndefined();

  // The database really lacks the column, which the app then knows offline too.
  newer.setOffline(false);
  await expect.poll(() => newer.status.current.outdated?.code).toBe("old_schema");
  await newer.close();
  const again = connect({ schema: { ...schema, job }, storage: storage() });
  again.setOffline(true);
  await again.loaded;
  expect(again.status.current.outdated?.code).toBe("old_schema");
});

test.each(["ADD twice int DEFAULT 1", "RENAME m TO twice"])("a computed column outlasts %s", async (migration) => {
  const sql = "CREATE TABLE item (id int PRIMARY KEY, n int, m int); INSERT INTO item VALUES (1, 5, 0), (2, 4, 0)";
  const { rig, q, connect } = await startWorld(sql, ["item"]);
  const client = connect();
  const query = q.item
    .compute("twice", times(col("n"), 2))
    .where("m", "=", 0)
    .orderBy("twice");
  const live = client.watch(query);
  live.subscribe(() => {});
  await client.fetch(query);
  await rig.sql(`ALTER TABLE item ${migration}`);
  await rig.sql("UPDATE item SET n = 6 WHERE id = 2");
  const shown = () => [live.current.status, ...live.current.data.map(({ twice }: { twice: unknown }) => `${twice}`)];
  await expect.poll(shown).toEqual(["complete", "10", "12"]);

  expect(await client.update("item", { ...live.current.data[0], n: 7 }).outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT twice < 2 FROM item WHERE id = 1")).toEqual(["t"]);
});
