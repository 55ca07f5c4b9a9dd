import pg from "pg";
import { expect, onTestFinished, test } from "vitest";
import { sql, transaction } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test("a transaction inside a mutator leaves the settings that a pooler has made", async () => {
  let pool!: pg.Pool;
  const { post } = await startBackend(
    "CREATE TABLE sale ()",
    (tx) => transaction(tx, () => sql(tx, "INSERT INTO sale DEFAULT VALUES").then(() => {})),
    (connectionString) => ({ pool: (pool = new pg.Pool({ connectionString, max: 1 }).on("error", () => {})) }),
  );
  onTestFinished(() => pool.end());
  await pool.query("SET app.region = 'eu'"); // as connect_query does, unseen by the pool's hooks
  expect(await post()).toBe("done");
  const { rows } = await pool.query("SELECT current_setting('app.region') AS region");
  expect(rows, "the pooler's setting is gone").toEqual([{ region: "eu" }]);
});
