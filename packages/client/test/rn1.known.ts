import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("an older app that has seen two columns swap names does not write the other column", async () => {
  const ddl = "CREATE TABLE job (id int PRIMARY KEY, hours int, miles int); INSERT INTO job VALUES (1, 1, 10)";
  const { rig, q, connect } = await startWorld(ddl, ["job"]);
  const client = connect();
  await client.fetch(q.job);
  await rig.sql(["hours TO t", "miles TO hours", "t TO miles"].map((how) => `ALTER TABLE job RENAME ${how}`).join(";"));
  await expect.poll(() => rig.sql("SELECT name FROM levada.synced WHERE note @? '$.names.*.* ? (@ == 0)'")).toEqual([]);
  await rig.caughtUp();
  await client.update("job", { id: 1 }).outcome;
  await expect.poll(() => client.status.current.outdated).toBeUndefined();
  await client.update("job", { id: 1, hours: 3 }).outcome;
  expect(await rig.saved("SELECT hours FROM job"), "the write has reached the other column").toEqual(["10"]);
});
