import { expect, test } from "vitest";
import { poolOf } from "../src/orm.ts";
import { startBackend } from "./backend.ts";

test.each([true, false])("branches that each make a savepoint are all saved (in transactions: %s)", async (nested) => {
  const { pool, post } = await startBackend("CREATE TABLE part (id int)", async (tx) => {
    async function branch(id: number) {
      const db = await poolOf(tx).connect();
      const texts = [`SAVEPOINT s${id}`, `INSERT INTO part VALUES (${id})`, `RELEASE s${id}`];
      for (const text of nested ? ["BEGIN", ...texts, ...texts, "COMMIT"] : [...texts, ...texts]) await db.query(text);
    }
    await Promise.all([1, 2, 3].map(branch));
  });
  expect([await post(), (await pool.query("TABLE part")).rowCount]).toEqual(["done", 6]);
});

test("a savepoint whose release has failed can be rolled back to", async () => {
  const { post } = await startBackend("SELECT", async (tx) => {
    for (const text of ["SAVEPOINT s", "SELECT 1 / 0", "RELEASE s", "ROLLBACK TO s"])
      await poolOf(tx)
        .query(text)
        .catch(() => {});
  });
  expect(await post()).toBe("done");
});
