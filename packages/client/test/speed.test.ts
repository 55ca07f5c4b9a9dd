/**
 * Speed in Chromium with 50,000 rows, and size. It prints what it measures. It asserts each target times LEVADA_SLACK,
 * which by default lets a busy machine with two cores pass; 1 holds a quiet machine to the targets themselves.
 */
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";
import { chromium, type Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { chromiumPath, root } from "../../testing/dev.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";
import { serveScript } from "./site.ts";
import type {} from "./speed.page.ts";

const slack = Number(process.env["LEVADA_SLACK"] ?? 10);

// A third of the 30,000 issues are in project 1, and their key order is the worst for a list of the latest.
const rows = `
  INSERT INTO issue SELECT n, CASE WHEN n <= 10000 THEN 1 ELSE 2 + n % 10 END, 1 + n % 100, n / 10 % 3,
    timestamptz '2026-01-01Z' + n * interval '61.000001 s', 'fix the größe of ' || md5(n::text) FROM generate_series(1, 30000) n;
  INSERT INTO comment SELECT n, 30000 - n * 7919 % 30000, 1 + n % 100, repeat(md5(n::text) || ' ', 3) FROM generate_series(1, 19900) n;`;

function summary(times: number[]) {
  const at = (share: number) =>
    Number(times.toSorted((a, b) => a - b)[Math.floor((times.length - 1) * share)]!.toFixed(2));
  return { median: at(0.5), p95: at(0.95), max: at(1) };
}

/** Moves one issue to the top of two lists, again and again. The thread's time includes IndexedDB and the socket. */
async function measurePatches(page: Page, rig: Rig, patches: number, gapMs: number) {
  const cdp = await page.context().newCDPSession(page);
  await cdp.send("Performance.enable", { timeDomain: "threadTicks" });
  const busy = async () =>
    (await cdp.send("Performance.getMetrics")).metrics.find((m) => m.name === "TaskDuration")!.value;
  const before = await busy();
  await rig.sql(`DO $$ BEGIN FOR i IN 1..${patches} LOOP
    UPDATE issue SET updated_at = now() WHERE id = i * 37 % 10000; COMMIT; PERFORM pg_sleep(${gapMs / 1000}); END LOOP; END $$`);
  await rig.caughtUp();
  await expect.poll(() => page.evaluate(() => bench.delays.length)).toBeGreaterThan(0);
  const busyMs = ((await busy()) - before) * 1000;
  // On a busy machine a node merges some commits, which makes each patch dearer.
  const [delays, work] = await page.evaluate(() => [bench.delays.splice(0), bench.work.splice(0)] as const);
  return {
    patches: delays.length,
    work: summary(work),
    threadMs: Number((busyMs / delays.length).toFixed(2)),
    frameToListener: summary(delays),
  };
}

test("with 50,000 rows: opening, patching and reloading", async ({ annotate }) => {
  const [rig, site] = await Promise.all([
    startRig({ sql: rows, env: { LEVADA_HOLD: "1ms" } }),
    serveScript(new URL("speed.page.ts", import.meta.url)),
  ]);
  // A profile on disk, since a private window keeps IndexedDB in memory.
  const profile = await mkdtemp(`${tmpdir()}/levada-profile-`);
  const browser = await chromium.launchPersistentContext(profile, { executablePath: chromiumPath() });
  onTestFinished(async () => {
    await Promise.all([browser.close(), rig.stop(), site.close()]);
    // Chromium's helpers can outlive it, and write there for a moment more.
    await rm(profile, { recursive: true, maxRetries: 20 });
  });
  const page = await browser.newPage();
  await page.goto(`${site.url}script.js`);
  async function load(token?: string) {
    await page.evaluate(
      (json) => sessionStorage.setItem("options", json),
      JSON.stringify({ url: rig.addresses, token }),
    );
    await page.goto(site.url);
    const { ms, rows } = await page.evaluate(() => bench.started);
    expect(rows).toBe(50_000);
    return ms;
  }
  const open = (project: number, status?: number) =>
    page.evaluate((list) => bench.open(list), [project, status] as const);

  await load(tokenFor(1));
  const firstOpen = Number((await open(1)).toFixed(2));
  const opens: number[] = [];
  for (let project = 1; project <= 11; project++)
    for (const status of [0, 1, 2]) opens.push(await open(project, status));
  await page.evaluate(() => bench.keepTwenty());
  await expect.poll(() => page.evaluate(() => bench.openQueries())).toBe(20 + 3);
  const patch = await measurePatches(page, rig, 500, 4);
  // Between these the processor's caches go cold.
  const sparsePatch = await measurePatches(page, rig, 50, 40);
  const reloads: number[] = [];
  for (let i = 0; i < 5; i++) reloads.push(await load());

  const measured = { firstOpen, open: summary(opens), patch, sparsePatch, reload: summary(reloads) };
  await annotate(JSON.stringify(measured));
  expect(measured.open.median).toBeLessThan(5 * slack);
  expect(measured.patch.work.median).toBeLessThan(1 * slack);
  expect(measured.reload.median).toBeLessThan(300 * slack);
});

test("a bundle of the client and the React bindings has none of the optional parts", async ({ annotate }) => {
  const { outputFiles, metafile } = await build({
    stdin: { contents: 'export * from "@levada/client"; export * from "@levada/react";', resolveDir: root },
    bundle: true,
    minify: true,
    write: false,
    format: "esm",
    target: "es2022",
    external: ["react"],
    metafile: true,
  });
  const { length } = gzipSync(outputFiles[0]!.contents);
  await annotate(`${length} bytes gzipped, ${outputFiles[0]!.contents.length} minified`);
  const modules = Object.keys(metafile.inputs);
  expect(modules).toContainEqual(expect.stringMatching(/dist\/client\.js$/));
  expect(
    modules.filter((path) =>
      /dist\/(aggregates|attachments|attach\/\w+|expressions|view\/computed|inspector|presence|sqlite)\.js$/.test(path),
    ),
  ).toEqual([]);
});
