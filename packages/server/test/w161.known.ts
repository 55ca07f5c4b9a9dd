import { randomUUID } from "node:crypto";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

const role = `app_${randomUUID().slice(0, 8)}`;
const ddl = `CREATE TABLE ready (id int); CREATE TABLE seen (n int); CREATE TABLE item (id int); INSERT INTO item VALUES (1);
  CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen SELECT count(*) FROM ready; RETURN NULL; END';
  CREATE TRIGGER earlier AFTER DELETE ON item EXECUTE FUNCTION note();
  ALTER TABLE item ENABLE ROW LEVEL SECURITY; CREATE POLICY earlier ON item USING (true);
  CREATE ROLE ${role}; GRANT ALL ON ready, seen, item TO ${role}`;

test.for([
  ["CREATE TRIGGER note AFTER INSERT ON item EXECUTE FUNCTION note()", "INSERT INTO item VALUES (2)"],
  [
    "CREATE POLICY listed ON item AS RESTRICTIVE USING (id IN (TABLE ready))",
    `SET LOCAL ROLE ${role}; INSERT INTO seen SELECT count(*) FROM item`,
  ],
])("%s sees the row that its migration wrote", async ([migration, work]) => {
  let runs = 0;
  const { pool, post } = await startBackend(ddl, async (tx) => {
    if (runs++ === 0) await pool.query(`INSERT INTO ready VALUES (1); ${migration}`);
    await sql(tx, work!);
  });
  expect(await post()).toBe("done");
  expect((await pool.query("TABLE seen")).rows, "it saw the table as empty").toEqual([{ n: 1 }]);
});
