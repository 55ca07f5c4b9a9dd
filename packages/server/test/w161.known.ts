import { randomUUID } from "node:crypto";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

const role = `app_${randomUUID().slice(0, 8)}`;
const ddl = `CREATE TABLE ready (id int); CREATE TABLE seen (n int); CREATE TABLE item (id int); INSERT INTO item VALUES (1);
  ALTER TABLE item ENABLE ROW LEVEL SECURITY; CREATE POLICY earlier ON item USING (true);
  CREATE ROLE ${role}; GRANT ALL ON ready, seen, item TO ${role}`;
const migration =
  "INSERT INTO ready VALUES (1); CREATE POLICY listed ON item AS RESTRICTIVE USING (id IN (TABLE ready))";

test("a new policy sees the row that its migration wrote, in a savepoint that is rolled back", async () => {
  let runs = 0;
  const { pool, post } = await startBackend(ddl, async (tx) => {
    if (runs++ === 0) await pool.query(migration);
    const rows = await sql(tx, `SET LOCAL ROLE ${role}; SAVEPOINT s; TABLE item`);
    await sql(tx, `ROLLBACK TO s; INSERT INTO seen VALUES (${rows.length})`);
  });
  expect(await post()).toBe("done");
  expect((await pool.query("TABLE seen")).rows, "it saw the table as empty").toEqual([{ n: 1 }]);
});
