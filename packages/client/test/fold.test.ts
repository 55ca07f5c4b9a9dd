import { expect, test } from "vitest";
import { cell, fromText } from "../src/replica/bytes.ts";
import { Row, type Table } from "../src/replica/table.ts";
import { compileTest } from "../src/view/test.ts";
import { lowerCase } from "../src/replica/equality.ts";

test("the capitals that a database is too old to know stay as they are", () => {
  expect(lowerCase("full", "A\u1c90B")).toBe("a\u10d0b");
  expect(lowerCase("full \u1c90\u{1e900}", "A\u1c90B\u{1e900}\u{1e901}")).toBe("a\u1c90b\u{1e900}\u{1e923}");
  expect(lowerCase("simple \u1c90", "İ\u1c90Σ")).toBe("i\u1c90σ");
});

test("a pattern counts bytes if the database has no encoding", () => {
  const table = { column: () => 0, types: [{ kind: "text", name: "text", lower: "bytes" }] } as unknown as Table;
  const finds = (how: "like" | "ilike", pattern: string) =>
    compileTest(table, ["name", how, pattern], false, {} as never)(new Row(table.types, cell(fromText("Café"))));
  expect([finds("like", "Caf_"), finds("like", "Caf__"), finds("like", "caf%")]).toEqual([false, true, false]);
  expect([finds("ilike", "café"), finds("ilike", "CAFÉ")]).toEqual([true, false]);
});
