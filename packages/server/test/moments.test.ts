import { expect, test } from "vitest";
import { toText, writtenText } from "../src/values.ts";

const instant = { kind: "timestamp", name: "timestamptz" } as const;

test.each([
  ["2026-02-02T09:00:00.123456789Z", "2026-02-02T09:00:00.123457Z"],
  ["2026-02-02T09:00:00.1234567+01:00", "2026-02-02T08:00:00.123457Z"],
  ["2026-02-02 09:00:00+00", "2026-02-02T09:00:00.000000Z"],
  ["2026-02-02t09:00-0530", "2026-02-02T14:30:00.000000Z"],
  ["1880-02-02T09:00:00-04:56:02", "1880-02-02T13:56:02.000000Z"],
])("a mutator takes %s, as a row operation or Postgres does", (given, sent) => {
  expect(toText(instant, given)).toBe(sent);
});

test.each(["2026-02-02", "2026-02-02T09:00", "2026-02-02T09:00:00"])("%s is no instant", (given) => {
  expect(() => toText(instant, given)).toThrow("give a time with Z or an offset");
  expect(writtenText(instant, given)).toBe(given);
  expect(toText({ ...instant, name: "timestamp" }, given)).toMatch(/^2026-02-02T0[09]:00:00/);
});
