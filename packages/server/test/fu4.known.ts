import { expect, test } from "vitest";
import { startScripted } from "./scripted.ts";

test("a mutator that writes after it has made its transaction read-only is rejected", async () => {
  const { run } = await startScripted("CREATE TABLE note (n int)");
  const outcome = await run("SET LOCAL transaction_read_only = on", "INSERT INTO note VALUES (1)");
  expect(outcome, "the write waits").toBe("rejected");
});
