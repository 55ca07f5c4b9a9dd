import { expect, test } from "vitest";
import { lowerCase } from "../src/replica/equality.ts";

test("the capitals that a database is too old to know stay as they are", () => {
  expect(lowerCase("full", "A\u1c90B")).toBe("a\u10d0b");
  expect(lowerCase("full \u1c90\u{1e900}", "A\u1c90B\u{1e900}\u{1e901}")).toBe("a\u1c90b\u{1e900}\u{1e923}");
  expect(lowerCase("simple \u1c90", "İ\u1c90Σ")).toBe("i\u1c90σ");
});
