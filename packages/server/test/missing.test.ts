/** The backend is released after the migration, so for a while its schema has columns that Postgres has not. */
import { expect, test } from "vitest";
import { startHandler } from "./handle.ts";

test("a column that is gone fails only the mutators that use it", async () => {
  const ddl = `CREATE TABLE item (id int PRIMARY KEY, legacy text, locked bool, stock int);
    CREATE TABLE line (id int PRIMARY KEY, legacy text, item_id int REFERENCES item);
    INSERT INTO item VALUES (1, 'a', true, 10); INSERT INTO line VALUES (1, 'b', 1)`;
  const { rig, q, mutate } = await startHandler(ddl, ["item", "line"]);
  await rig.sql("ALTER TABLE item DROP legacy; ALTER TABLE item RENAME locked TO frozen");

  const take = await mutate(async (tx) => {
    const item = await tx.read(q.item.one());
    await tx.update("item", { ...item, stock: item.stock - 1 });
    return tx.read(q.line.related("item"));
  });
  expect(take).toEqual({ outcome: "done", value: [{ id: 1, legacy: "b", item_id: 1, item: { id: 1, stock: 9 } }] });
  const caught = await mutate((tx) => tx.read(q.item.one()).catch(() => "failed"));
  expect(caught).toEqual({ outcome: "done", value: { id: 1, stock: 9 } });

  for (const query of [q.item.select("legacy"), q.item.where("locked", "=", true), q.item.orderBy("legacy")])
    expect((await mutate((tx) => tx.read(query))).outcome).toBe("rejected");
  expect((await mutate(async (tx) => !(await tx.read(q.item.one())).locked)).outcome).toBe("rejected");
});
