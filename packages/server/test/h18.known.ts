import { expect, test } from "vitest";
import { startHandler } from "./handle.ts";

test("a dropped column does not fail a mutator that has no use for it", async () => {
  const ddl = "CREATE TABLE item (id int PRIMARY KEY, legacy text, stock int); INSERT INTO item VALUES (1, 'a', 10)";
  const { rig, q, mutate } = await startHandler(ddl, ["item"]);
  await rig.sql("ALTER TABLE item DROP legacy");
  const { outcome } = await mutate(async (tx) => {
    const { id, stock } = await tx.read(q.item.one());
    await tx.update("item", { id, stock: stock - 1 });
  });
  expect(outcome, "a read was rejected for a column that is not used").toBe("done");
});
