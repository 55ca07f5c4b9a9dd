import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { build } from "esbuild";
import { expect, test } from "vitest";
import { browsers } from "../../testing/browsers.ts";
import { root } from "../../testing/dev.ts";
import { fromText } from "../src/replica/bytes.ts";
import { collationKey } from "../src/replica/collate.ts";

const keyOf = (text: string) => collationKey(fromText(text));

// The node's test sorts the same texts, and must get the same digest. Each engine has its own tables of Unicode.
const sortEverything = `
  const texts = [];
  for (let point = 1; point < 0x20100; point++) {
    const c = String.fromCodePoint(point);
    if (point < 0xd800 || point > 0xdfff) texts.push(c, "a" + c + "B", c + "กé");
  }
  const keyed = texts.map((text) => [levada.collationKey(levada.fromText(text)), text]);
  return keyed.sort(([a], [b]) => (a < b ? -1 : 1)).map(([, text]) => text).join("\\n");`;

test.for([{ name: "Node", launch: undefined }, ...browsers])(
  "in $name, every character has the place that nodes give it",
  { timeout: 180_000 },
  async ({ launch }, { onTestFinished }) => {
    const contents = 'export * from "./collate.ts"; export * from "./bytes.ts";';
    const stdin = { contents, resolveDir: `${root}packages/client/src/replica` };
    const { outputFiles } = await build({ stdin, bundle: true, write: false, globalName: "levada" });
    const [run, code] = [(code: string): string => new Function(code)(), outputFiles[0]!.text + sortEverything];
    const browser = await launch?.();
    onTestFinished(() => browser?.close());
    const tab = await (await browser?.newDevice())?.newTab();
    const order = tab ? await tab.evaluate(run, code) : run(code);
    const digest = createHash("sha256").update(order).digest("hex") + "\n";
    expect(digest).toBe(readFileSync(`${root}testdata/collation.sha256`, "utf8"));
  },
);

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
