/** An effect that runs as soon as a signal is set sees all queries, and the status, at one moment. */
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { afterAll, beforeAll, expect, test } from "vitest";
import { startChromium } from "../../testing/browsers.ts";
import { root } from "../../testing/dev.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { serveScript } from "./site.ts";
import type {} from "./together.page.ts";

let rig: Rig, browser: Awaited<ReturnType<typeof startChromium>>, site: Awaited<ReturnType<typeof serveScript>>;
beforeAll(async () => {
  const blank = serveScript(new URL("tracker.ts", import.meta.url));
  [rig, browser, site] = await Promise.all([startRig({ sql: someIssues }), startChromium(), blank]);
});
afterAll(() => Promise.all([browser.close(), rig.stop(), site.close()]));

test("in Solid 1 and in Vue, a card that moves between two columns is always in exactly one", async () => {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(new URL("together.page.ts", import.meta.url))],
    absWorkingDir: root,
    alias: { "solid-js": "solid-js" }, // version 1, which is at the root
    bundle: true,
    write: false,
  });
  const page = await (await browser.newDevice()).newTab();
  await page.goto(site.url);
  await page.addScriptTag({ content: outputFiles[0]!.text });
  const given = { url: rig.addresses, token: tokenFor(1) };
  const steps = ["10 10 0", "9 11 1", "9 11 0"];
  expect(await page.evaluate(({ url, token }) => board.moveCard(url, token), given)).toEqual({
    solid: steps,
    vue: steps,
    late: [20],
  });
});
