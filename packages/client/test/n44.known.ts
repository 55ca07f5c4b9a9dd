import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test.each([2, 70])("an app with %i tables hears that one which it has not queried has lost a column", async (n) => {
  const tables = Array.from({ length: n }, (_, i) => `t${i}`);
  const sql = tables.map((table) => `CREATE TABLE ${table} (id int PRIMARY KEY, n int);`).join("");
  const { rig, q, connect } = await startWorld(sql, tables);
  const client = connect();
  await client.fetch(q.t0);
  await rig.sql("ALTER TABLE t1 DROP n");
  await client.catchUp();
  expect(client.status.current.outdated?.code, `with ${n} tables, the app was not told`).toBe("old_schema");
});
