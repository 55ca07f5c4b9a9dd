import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { brief, matchRows, type GuessedRow, type MadeRow } from "../src/write/match.ts";

type Case = { name: string; guessed: GuessedRow[]; made: MadeRow["values"][]; want: number[] };
const cases: Case[] = JSON.parse(readFileSync(new URL("../../../testdata/matches.json", import.meta.url), "utf8"));

test.each(cases)("rows are matched, or not, with $name", ({ guessed, made, want }) => {
  const matches = matchRows(
    guessed,
    made.map((values, i) => ({ table: "t", id: `${i}`, values })),
  );
  expect(guessed.map((row) => Number(matches.get(row)?.id ?? -1))).toEqual(want);
});

test("a long value is as brief as the Go client makes it", () => expect(brief("é".repeat(13))).toBe("#1l4zrwx 26"));
