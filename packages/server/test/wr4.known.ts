import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test("the app's own SQL waits for a dropped column that was not synced", async () => {
  const { pool, post } = await startBackend("CREATE TABLE unsynced (legacy text)", async (tx) => {
    await sql(tx, "SELECT legacy FROM unsynced");
  });
  expect(await post(crypto.randomUUID())).toBe("done");
  await pool.query("ALTER TABLE unsynced DROP legacy");
  expect(await post(), "did not wait for the backend's release").toBe(503);
});
