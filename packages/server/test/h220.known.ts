import { randomUUID } from "node:crypto";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test("a mutator is saved while a job keeps replacing a view over a security_invoker view", async () => {
  const role = `backend_${randomUUID().slice(0, 8)}`;
  const { pool, post } = await startBackend(
    `CREATE ROLE ${role}; CREATE TABLE part (n int, secret int);
     CREATE VIEW invoked WITH (security_invoker) AS SELECT n FROM part; CREATE VIEW shown AS TABLE invoked;
     GRANT SELECT ON shown, invoked TO ${role}; GRANT SELECT (n) ON part TO ${role};
     GRANT USAGE ON SCHEMA levada TO ${role}; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA levada TO ${role}`,
    async (tx) => {
      await pool
        .query("SET LOCAL ROLE NONE; SET LOCAL lock_timeout = 1; CREATE OR REPLACE VIEW shown AS TABLE invoked")
        .catch(() => {}); // a real job would wait
      await sql(tx, "TABLE shown");
    },
  );
  pool.on("acquire", (client) => void client.query(`SET ROLE ${role}`));
  expect(await post(), "the job won every run").toBe("done");
});
