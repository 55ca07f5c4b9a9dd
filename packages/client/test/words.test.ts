import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { build } from "esbuild";
import { expect, test } from "vitest";
import { browsers } from "../../testing/browsers.ts";
import { root } from "../../testing/dev.ts";

// The node's test splits the same texts, and must get the same digest. Each engine has its own tables of Unicode.
const splitEverything = `
  const all = [];
  for (let point = 1; point < 0x31000; point++) {
    const c = String.fromCodePoint(point);
    if (point < 0xd800 || point > 0xdfff) all.push(levada.words(c + " A" + c + c + "b Σ" + c));
  }
  return all.join("");`;

test.for([{ name: "Node", launch: undefined }, ...browsers])(
  "in $name, every character is split into words as nodes split it",
  { timeout: 180_000 },
  async ({ launch }, { onTestFinished }) => {
    const entryPoints = [`${root}packages/client/src/view/words.ts`];
    const { outputFiles } = await build({ entryPoints, bundle: true, write: false, globalName: "levada" });
    const [run, code] = [(code: string): string => new Function(code)(), outputFiles[0]!.text + splitEverything];
    const browser = await launch?.();
    onTestFinished(() => browser?.close());
    const tab = await (await browser?.newDevice())?.newTab();
    const digest = createHash("sha256").update(tab ? await tab.evaluate(run, code) : run(code));
    expect(digest.digest("hex") + "\n").toBe(readFileSync(`${root}testdata/words.sha256`, "utf8"));
  },
);
