import { expect, test } from "vitest";
import { readCall } from "../src/call.ts";
import { toText } from "../src/values.ts";

test.each([
  ["1.234567890123456789", { $number: "1.234567890123456789" }],
  ["1e400", { $number: "1e400" }],
  ["0.30000000000000004", 0.30000000000000004],
  ['"1.234567890123456789"', "1.234567890123456789"],
])("the argument %s keeps its value", (sent, read) => {
  const exact = `{"args":[${sent}],"claims":{}}`;
  expect(readCall(JSON.stringify({ ...JSON.parse(exact), mutator: "it", ticket: "t", exact }))!.args).toEqual([read]);
});

test("a numeric takes an argument that no double holds", () => {
  const numeric = { kind: "numeric", name: "numeric" } as const;
  expect(toText(numeric, { $number: "3.33333333333333331" })).toBe("3.33333333333333331");
  expect(() => toText(numeric, { $number: "1'" })).toThrow("not a valid");
});
