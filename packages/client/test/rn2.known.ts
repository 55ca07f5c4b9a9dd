import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("a connected app is never outdated by a rename that it follows", async () => {
  const ddl = "CREATE TABLE job (id int PRIMARY KEY, hours int); INSERT INTO job VALUES (1, 1)";
  const { rig, q, connect } = await startWorld(ddl, ["job"]);
  const client = connect();
  const live = client.watch(q.job);
  live.subscribe(() => {});
  await expect.poll(() => live.current.status).toBe("complete");
  const told = new Set<string>();
  client.status.subscribe(({ outdated }: any) => outdated && told.add(outdated.message));
  await rig.sql("ALTER TABLE job RENAME hours TO worked; UPDATE job SET worked = 2");
  await expect.poll(() => live.current.data).toEqual([{ id: 1, hours: 2 }]);
  expect([...told], "the app was outdated for a moment").toEqual([]);
});
