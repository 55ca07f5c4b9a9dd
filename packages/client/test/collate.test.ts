import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { fromText } from "../src/replica/bytes.ts";
import { collationKey } from "../src/replica/collate.ts";

const keyOf = (text: string) => collationKey(fromText(text));

// The node's test sorts the same texts, and must get the same digest.
test("every character has the place that nodes give it", () => {
  const texts: string[] = [];
  for (let point = 1; point < 0x20100; point++) {
    const c = String.fromCodePoint(point);
    if (point < 0xd800 || point > 0xdfff) texts.push(c, `a${c}B`, `${c}กé`);
  }
  const keyed = texts.map((text) => [keyOf(text), text] as const).sort(([a], [b]) => (a < b ? -1 : 1));
  const digest = createHash("sha256").update(keyed.map(([, text]) => text).join("\n"));
  const golden = readFileSync(new URL("../../../testdata/collation.sha256", import.meta.url), "utf8");
  expect(digest.digest("hex") + "\n").toBe(golden);
});

/** The fewest keys that must be moved for all to ascend. */
function misplaced(keys: readonly string[]): number {
  const tails: string[] = [];
  for (const key of keys) tails[tails.findLastIndex((tail) => tail <= key) + 1] = key;
  return keys.length - tails.length;
}

test("99.9% of the names of countries, in 60 languages, are where ICU has them", async ({ annotate }) => {
  const languages =
    `am ar az be bg bn ca cs cy da de el en es et fa fi fr gu ha he hi hr hu hy id is it ja ka kk ko lt lv
    mk mn mr ms nb ne nl pl pt ro ru sk sl sq sr sv sw ta te th tr uk ur vi zh zh-Hant`.split(/\s+/);
  const letters = [..."ABCDEFGHIJKLMNOPQRSTUVWXYZ"];
  const names = languages.flatMap((language) => {
    const countries = new Intl.DisplayNames(language, { type: "region", fallback: "none" });
    return letters.flatMap((a) => letters.flatMap((b) => countries.of(a + b) ?? []));
  });
  const sorted = [...new Set(names)].sort().sort(new Intl.Collator("en").compare);
  const wrong = misplaced(sorted.map(keyOf));
  await annotate(`${wrong} of ${sorted.length} are misplaced`);
  expect(sorted.length).toBeGreaterThan(5000);
  expect(wrong / sorted.length).toBeLessThan(0.001);
});
