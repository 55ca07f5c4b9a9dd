import { setTimeout } from "node:timers/promises";
import { drizzle } from "drizzle-orm/node-postgres";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { poolOf } from "../src/orm.ts";
import { startBackend } from "./backend.ts";

test("a transaction that awaits its lock together with a timer can then await an update outside itself", async () => {
  const { post } = await startBackend("CREATE TABLE stock AS SELECT 100 AS n", async (tx) => {
    await drizzle(poolOf(tx)).transaction(async (own) => {
      await Promise.all([own.execute("SELECT FROM stock FOR UPDATE"), setTimeout(1000)]);
      await sql(tx, "UPDATE stock SET n = 95");
    });
  });
  expect(await post(), "the transaction waited for itself").toBe("done");
});
