import { setTimeout as sleep } from "node:timers/promises";
import { expect, test } from "vitest";
import { sql, transaction } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test("a transaction that awaits a part behind a timer is saved, or refused at once", async () => {
  function it(tx: any) {
    const outside = sleep(100).then(() => sql(tx, "SELECT"));
    return transaction(tx, async () => void (await outside));
  }
  const { post } = await startBackend("", it, { timeoutMs: 30_000 });
  expect(await Promise.race([post(), sleep(10_000, "late")]), "the mistake has not been reported").not.toBe("late");
});
