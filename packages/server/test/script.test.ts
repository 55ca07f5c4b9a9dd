import { expect, test } from "vitest";
import { split } from "../src/script.ts";

test.each([
  ["", ""],
  [" ;; -- commit", ""],
  ["BEGIN; SELECT 1;COMMIT", "begin other commit"],
  ["/* a /* nested; */ comment */ End -- really\n;", "commit"],
  ["commit and chain; rollback/**/and chain; abort work", "commit rollback rollback"],
  ["savepoint a; rollback work to savepoint a; rollback to a; release a", "savepoint undo undo release"],
  ["prepare transaction 'x'; prepare p as select; commit prepared 'x'", "prepare other other"],
  ["start transaction read only; set transaction isolation level serializable", "begin configure"],
  [`SELECT ';commit', 'a''; commit', "x;""commit"`, "other"],
  [String.raw`SELECT E'\'; commit', 'a\'; commit`, "other commit"],
  ["DO $a$ BEGIN PERFORM $$;$$; END $a$; SELECT $1, a$b$; end", "other other commit"],
  ["CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2); end", "other commit"],
  ["CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END; END", "other commit"],
  ["SELECT 'never closed; commit", "other"],
])("%j has the statements: %s", (script, kinds) => {
  const found = split(script).map(({ kind }) => kind);
  expect(found.join(" ")).toBe(kinds);
});
