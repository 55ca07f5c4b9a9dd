/** The corpus that the Go engine and Postgres are also held to, in Node and in React Native's engine. */
import { readFileSync, readdirSync } from "node:fs";
import { afterAll, beforeAll, describe, expect, test } from "vitest";
import { root } from "../../testing/dev.ts";
import { Hermes, bundleForHermes } from "../../testing/hermes.ts";
import { DAY, momentOf, ownOffsets } from "../src/view/zone.ts";
import type { Guest } from "./corpus.hermes.ts";
import { answersTo, type Zones } from "./corpus.ts";

const folder = `${root}testdata/corpus/`;
const files = readdirSync(folder).filter((file) => file.endsWith(".txt"));

function expectRight(answers: ReturnType<typeof answersTo>) {
  for (const { query, got, want } of answers) expect.soft(got, query).toBe(want);
  expect.hasAssertions();
}

test.each(files)("%s", (file) => expectRight(answersTo(readFileSync(folder + file, "utf8"))));

/** What a node would send of a zone. This Hermes has no `Intl`, so it can only be right by those rules. */
function rulesOf(zone: string): number[] {
  const [offsetAt, week] = [ownOffsets(zone), 7 * DAY];
  const [first, last] = [momentOf(new Date("1800-01-01")), momentOf(new Date("2129-01-01"))];
  const rules = [first, offsetAt(first)];
  for (let at = first; at < last; at += week) {
    if (offsetAt(at + week) === rules.at(-1)) continue;
    let before = at;
    for (let step = 2 ** 19; step >= 1; step /= 2) if (offsetAt(before + step) === rules.at(-1)) before += step;
    rules.push(before + 1, offsetAt(before + 1));
  }
  return rules;
}

describe("in Hermes", () => {
  const errors: unknown[] = [];
  let hermes: Hermes;
  beforeAll(async () => {
    hermes = new Hermes(await bundleForHermes(new URL("corpus.hermes.ts", import.meta.url)), {}, errors);
  });
  afterAll(() => hermes.kill());

  test.each(files)("%s", async (file) => {
    const text = readFileSync(folder + file, "utf8");
    const names = new Set(text.match(/(?<="zone": ")\w+\/\w+(?=")/g));
    const zones = Object.fromEntries([...names].map((name) => [name, rulesOf(name)]));
    const run = (given: [string, Zones]) => (globalThis as unknown as Guest).answersTo(...given);
    expectRight(await hermes.evaluate(run, [text, zones]));
    expect(errors).toEqual([]);
  });

  test("an insert keeps a column called __proto__", async () => {
    const run = (row: string) => (globalThis as unknown as Guest).insertOf(row);
    expect(await hermes.evaluate(run, '{"__proto__":"kept"}')).toBe('{"__proto__":"kept","id":7}');
  });
});
