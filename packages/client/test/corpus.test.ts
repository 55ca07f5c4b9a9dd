/** The corpus that the Go engine and Postgres are also held to, in Node and in React Native's engine. */
import { readFileSync, readdirSync } from "node:fs";
import { afterAll, beforeAll, describe, expect, test } from "vitest";
import { root } from "../../testing/dev.ts";
import { Hermes, bundleForHermes } from "../../testing/hermes.ts";
import { answersTo } from "./corpus.ts";

const folder = `${root}testdata/corpus/`;
const files = readdirSync(folder).filter((file) => file.endsWith(".txt"));

function expectRight(answers: ReturnType<typeof answersTo>) {
  for (const { query, got, want } of answers) expect.soft(got, query).toBe(want);
  expect.hasAssertions();
}

test.each(files)("%s", (file) => expectRight(answersTo(readFileSync(folder + file, "utf8"))));

describe("in Hermes", () => {
  const errors: unknown[] = [];
  let hermes: Hermes;
  beforeAll(async () => {
    hermes = new Hermes(await bundleForHermes(new URL("corpus.hermes.ts", import.meta.url)), {}, errors);
  });
  afterAll(() => hermes.kill());

  test.each(files)("%s", async (file) => {
    const run = (text: string) => (globalThis as unknown as { answersTo: typeof answersTo }).answersTo(text);
    const answers = await hermes.evaluate(run, readFileSync(folder + file, "utf8"));
    // Only Hermes on a phone has Intl, from which this test takes its zones. docs/storage.md has the other exception.
    expectRight(answers.filter(({ query }) => !/"zone"|"__proto__".*"related"/.test(query)));
    expect(errors).toEqual([]);
  });
});
