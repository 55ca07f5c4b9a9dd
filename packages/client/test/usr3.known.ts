import { DatabaseSync } from "@photostructure/sqlite";
import { expect, test } from "vitest";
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
});
