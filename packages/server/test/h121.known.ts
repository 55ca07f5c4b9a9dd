import { expect, test } from "vitest";
import { startScripted } from "./scripted.ts";

test("a setting whose name is computed ends with its transaction", async () => {
  const { run, audit } = await startScripted("CREATE TABLE audit (id int, who text)");
  const outcome = await run(
    "BEGIN; SELECT set_config('app' || '.who', '7', true); COMMIT",
    "INSERT INTO audit VALUES (1, current_setting('app' || '.who', true))",
  );
  expect(outcome).toBe("done");
  expect(await audit(), "the setting outlasted its transaction").toEqual(["1:"]);
});
