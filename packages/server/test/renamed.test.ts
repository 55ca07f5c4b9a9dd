/** The backend is released after the migration, so for a while its schema has a column under its old name. */
import { expect, test } from "vitest";
import { startHandler } from "./handle.ts";

test("a mutator that moves a row loses no value of a column that was renamed", async () => {
  const ddl = "CREATE TABLE doc (id int PRIMARY KEY, body text); INSERT INTO doc VALUES (1, 'the only copy')";
  const { rig, q, mutate } = await startHandler(ddl, ["doc"]);
  await rig.sql("ALTER TABLE doc RENAME body TO content");
  const { outcome } = await mutate(async (tx) => {
    await tx.insert("doc", { ...(await tx.read(q.doc.one())), id: 2 });
    await tx.delete("doc", { id: 1 });
  });
  expect(outcome).toBe(503);
  expect(await mutate((tx) => tx.read(q.doc.select("id")))).toEqual({ outcome: "done", value: [{ id: 1 }] });
});
