/** Only the app's verdict rejects a write. Whatever fails in Levada's own statements makes it wait. */
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

const raising = (name: string, returns: string, code: string) =>
  `CREATE OR REPLACE FUNCTION levada.${name} RETURNS ${returns} LANGUAGE plpgsql AS $$ BEGIN RAISE SQLSTATE '${code}'; END $$`;

test.each([
  ["its report is missing", "DROP FUNCTION levada.report"],
  ["its report meets a constraint", raising("report(ticket text, result text)", "void", "23505")],
  ["its report has an internal error", raising("report(ticket text, result text)", "void", "XX000")],
  ["the ledger's trigger fails in its commit", raising("check_mutator()", "trigger", "42P01")],
])("a write waits if %s", async (_, fault) => {
  const { post } = await startBackend(fault, () => "a result");
  expect(await post()).toBe(503);
});

test("the app's deferred constraint rejects a write", async () => {
  const ddl = "CREATE TABLE seat (n int UNIQUE INITIALLY DEFERRED)";
  const { post } = await startBackend(ddl, (tx) => sql(tx, "INSERT INTO seat VALUES (1), (1)"));
  expect(await post()).toBe("rejected");
});
