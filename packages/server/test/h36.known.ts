import { randomUUID } from "node:crypto";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test("a job's TRUNCATE in every run does not hold up a role that has no right to the table", async () => {
  const role = `app_${randomUUID().slice(0, 8)}`;
  const ddl = `CREATE TABLE log (n int); CREATE ROLE ${role}; 
    CREATE FUNCTION audit() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO log VALUES (1)';
    GRANT USAGE ON SCHEMA levada TO ${role}; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA levada TO ${role}`;
  let runs = 0;
  const { pool, post } = await startBackend(ddl, async (tx) => {
    runs++;
    await pool.query("SET LOCAL ROLE NONE; SET LOCAL lock_timeout = 1; TRUNCATE log").catch(() => {}); // a real job would wait
    await sql(tx, "SELECT audit()");
  });
  pool.on("acquire", (client) => void client.query(`SET ROLE ${role}`));
  expect([await post(), runs], "the job always won").toEqual(["done", expect.any(Number)]);
});
