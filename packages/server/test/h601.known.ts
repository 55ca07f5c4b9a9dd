import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test("a mutator that an emptied partition has failed leaves its parent to a job", async () => {
  const held: unknown[] = [];
  const { pool, post } = await startBackend(
    `CREATE TABLE price (n int) PARTITION BY LIST (n); CREATE TABLE leaf PARTITION OF price FOR VALUES IN (1);
     INSERT INTO leaf VALUES (1)`,
    async (tx) => {
      held.push(await sql(tx, "SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'price'::regclass"));
      if (held.length === 1) await pool.query("TRUNCATE leaf; INSERT INTO leaf VALUES (1)");
      await sql(tx, "SELECT 1 / count(*) FROM leaf");
    },
  );
  expect(await post()).toBe("done");
  expect(held, "it locked a parent that it had not used").toEqual([[], []]);
});
