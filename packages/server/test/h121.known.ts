import { expect, test } from "vitest";
import { startScripted } from "./scripted.ts";

test("a setting whose name a function computes ends with its transaction", async () => {
  const { run, audit } = await startScripted(`CREATE TABLE audit (id int, who text);
    CREATE FUNCTION enter(key text) RETURNS text LANGUAGE sql RETURN set_config('app.' || key, '7', true)`);
  const outcome = await run(
    "BEGIN; SELECT enter('who'); COMMIT",
    "INSERT INTO audit VALUES (1, current_setting('app' || '.who', true))",
  );
  expect(outcome).toBe("done");
  expect(await audit(), "the setting outlasted its transaction").toEqual(["1:"]);
});
