/** Measures the client in Chromium against a real node, and checks its answers by SQL. README.md explains the output. */
import { randomBytes } from "node:crypto";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";
import { chromium, type Page } from "playwright-core";
import { afterAll, expect, test } from "vitest";
import { startRig, tokenFor } from "../../packages/client/test/rig.ts";
import { serveScript } from "../../packages/client/test/site.ts";
import { chromiumPath } from "../../packages/testing/dev.ts";
import type { Shape } from "./page.ts";

const sizes = (process.env["ROWS"] ?? "1000,20000,100000").split(",").map(Number);
const slowdown = Number(process.env["SLOWDOWN"] ?? 1);
const SAMPLES = 30;
const long = { timeout: 1_800_000 };

const rig = await startRig({
  sql: `
    DROP TABLE issue;
    CREATE TABLE issue (id int PRIMARY KEY, uid uuid NOT NULL, project int NOT NULL, status int NOT NULL, assignee int NOT NULL,
      title text COLLATE "en-US-x-icu" NOT NULL, props jsonb NOT NULL, updated timestamptz NOT NULL);
    INSERT INTO issue SELECT g, md5(g::text)::uuid, g % 200, g % 5, g % 37,
      (ARRAY['Crash when saving', 'Slow sign-in for', 'Editor loses focus in'])[1 + g % 3] || ' ' || left(md5('t' || g), 16) || ' case ' || g,
      jsonb_build_object('team', 'web', 'estimate', g % 8), '2026-01-01'::timestamptz - g * interval '1 min'
    FROM generate_series(0, ${Math.max(...sizes) - 1}) g;
    CREATE INDEX ON issue (project, updated DESC);
    CREATE TABLE answer (id int PRIMARY KEY, body text NOT NULL);
    INSERT INTO answer VALUES (1, '')`,
  config: {
    tables: { issue: {}, answer: {} },
    budget: { user_mib: 1024 }, // a million rows are more than a user may have by default
    // The token's claim "rows" decides how many rows a device gets.
    rules: {
      issue: { read: ["id", "<", { auth: "rows" }], update: { before: true, columns: ["title"] } },
      answer: { read: true },
    },
  },
});
const site = await serveScript(new URL("page.ts", import.meta.url));
const profiles = mkdtempSync(`${tmpdir()}/levada-browser-`);
const [db, locker] = [new pg.Client(rig.upstream), new pg.Client(rig.upstream)];
await Promise.all([db.connect(), locker.connect()]);
afterAll(async () => {
  await Promise.all([db.end(), locker.end()]);
  await Promise.all([rig.stop(), site.close()]);
  rmSync(profiles, { recursive: true, maxRetries: 20 });
});

const rounded = (_: string, value: unknown) => (typeof value === "number" ? Math.round(value * 100) / 100 : value);
const report = (line: object) => process.stdout.write(`${JSON.stringify(line, rounded)}\n`);
const select = async (sql: string) => (await db.query({ text: `SELECT ${sql}`, rowMode: "array" })).rows.flat();

const inSQL: Record<Shape, (i: number) => string> = {
  project: (i) => `project = ${i} ORDER BY updated DESC`,
  sorted: (i) => `assignee != ${i} ORDER BY title`,
  substring: (i) => `title ILIKE '%77${i}%' ORDER BY updated DESC`,
};
const listOf = (rows: number, shape: Shape, i: number) =>
  select(`id || ' ' || title FROM issue WHERE id < ${rows} AND ${inSQL[shape](i)}, id LIMIT 50`);

interface Tab {
  readonly page: Page;
  readonly started: object;
  heapMB(): Promise<number>;
  /** The main thread's processor time during some work. */
  threadMs(work: () => Promise<unknown>): Promise<number>;
}

/** Starts the app in a new browser process. Its IndexedDB is that of the earlier ones with as many rows. */
async function inBrowser(rows: number, online: boolean, work: (tab: Tab) => Promise<void>) {
  const context = await chromium.launchPersistentContext(`${profiles}/${rows}`, { executablePath: chromiumPath() });
  try {
    const page = await context.newPage();
    await page.goto(site.url);
    const cdp = await context.newCDPSession(page);
    await cdp.send("Performance.enable", { timeDomain: "threadTicks" });
    await cdp.send("Emulation.setCPUThrottlingRate", { rate: slowdown });
    const busy = async () =>
      (await cdp.send("Performance.getMetrics")).metrics.find(({ name }) => name === "TaskDuration")!.value;
    const token = online ? tokenFor(1, { rows }) : undefined;
    await work({
      page,
      started: await page.evaluate((options) => measured.start(options), { url: rig.addresses, rows, token }),
      async heapMB() {
        await cdp.send("HeapProfiler.collectGarbage");
        const { usedSize, backingStorageSize } = await cdp.send("Runtime.getHeapUsage");
        return (usedSize + backingStorageSize) / 1e6;
      },
      async threadMs(part) {
        const before = await busy();
        await part();
        return 1000 * ((await busy()) - before);
      },
    });
    expect(await page.pageErrors()).toEqual([]);
  } finally {
    await context.close();
  }
}

async function measureChanges({ page, threadMs }: Tab, settle: boolean) {
  await sleep(700);
  const pending = await page.evaluate(() => measured.pending());
  const patches = await threadMs(async () => {
    for (let i = 0; i < SAMPLES; i++) {
      await db.query("UPDATE issue SET title = 'Patched ' || random() WHERE id = 0");
      await sleep(50);
    }
  });
  const [patched] = await select("'0 ' || title FROM issue WHERE id = 0");
  await expect.poll(() => page.evaluate(() => measured.list(0)[0])).toBe(patched);
  let writeShownMs = 0;
  const writes = await threadMs(async () => {
    writeShownMs = await page.evaluate((options) => measured.writes(options), { samples: SAMPLES, settle });
  });
  return { pending, patchThreadMs: patches / SAMPLES, writeShownMs, writeThreadMs: writes / SAMPLES };
}

test.for(sizes)("starts with %i rows", long, async (rows) => {
  for (const start of ["cold", "warm", "warm", "warm", "offline"]) {
    await inBrowser(rows, start !== "offline", async ({ page, started, heapMB }) => {
      await sleep(start === "cold" ? 3000 : 300); // for the tasks that follow a start
      const state = await page.evaluate(() => measured.state());
      report({ rows, start, ...started, ...state, heapMB: await heapMB() });
      expect(state.held).toBe(rows);
      expect(await page.evaluate(() => measured.list(0))).toEqual(await listOf(rows, "project", 0));
    });
  }
});

test.for(sizes)("new queries on %i rows", long, (rows) =>
  inBrowser(rows, true, async ({ page, heapMB }) => {
    const [newQueryMs, shown] = [{} as Record<Shape, object>, new Map<Shape, string[][]>()];
    for (const shape of Object.keys(inSQL) as Shape[]) {
      const { answers, ...times } = await page.evaluate((shape) => measured.newQueries(shape), shape);
      newQueryMs[shape] = times;
      shown.set(shape, answers);
    }
    report({ rows, newQueryMs, heapMB: await heapMB() });
    for (const [shape, answers] of shown)
      for (const [i, answer] of answers.entries()) expect(answer).toEqual(await listOf(rows, shape, i));
  }),
);

test.for(sizes)("writes and patches on %i rows", long, (rows) =>
  inBrowser(rows, true, async (tab) => {
    const { page } = tab;
    for (const [open, counts] of [
      [20, false],
      [200, false],
      [200, true],
    ] as const) {
      await page.evaluate((open) => measured.openLists(open), open);
      if (counts) await page.evaluate(() => measured.openCounts());
      report({ rows, open, counts, ...(await measureChanges(tab, true)) });
      // The first queued write waits for this lock, so the others stay pending while patches still arrive.
      await locker.query("BEGIN; SELECT FROM issue WHERE id = 1 FOR UPDATE");
      await page.evaluate(() => measured.queue(2000));
      report({ rows, open, counts, ...(await measureChanges(tab, false)) });
      expect(await page.evaluate(() => measured.list(1)[0])).toMatch(/^1 Queued/);
      const start = performance.now();
      const drainThreadMs = await tab.threadMs(async () => {
        await locker.query("ROLLBACK");
        await page.evaluate(() => measured.catchUp());
      });
      report({ rows, open, counts, drainMs: performance.now() - start, drainThreadMs });
      for (let i = 0; i < open; i++)
        expect(await page.evaluate((i) => measured.list(i), i)).toEqual(await listOf(rows, "project", i));
    }
    expect(await page.evaluate(() => measured.counts())).toEqual(
      await select(`status || ' ' || count(*) FROM issue WHERE id < ${rows} GROUP BY status ORDER BY status`),
    );
  }),
);

test("a text that grows by 900 appends, 30 a second", long, () =>
  inBrowser(1, true, async ({ page, threadMs }) => {
    await page.evaluate(() => measured.answerOf(0));
    const received = () => page.evaluate(() => measured.state().received);
    const [before, [lsn]] = [await received(), await select("pg_current_wal_lsn()")];
    let text = "";
    const busyMs = await threadMs(async () => {
      const start = performance.now();
      for (let i = 1; i <= 900; i++) {
        const token = `${randomBytes(2).toString("hex")} `;
        text += token;
        await db.query("UPDATE answer SET body = body || $1", [token]);
        await sleep(Math.max(0, start + (i * 1000) / 30 - performance.now()));
      }
      expect(await page.evaluate((length) => measured.answerOf(length), text.length)).toBe(text);
    });
    const walBytes = Number(await select(`pg_current_wal_lsn() - '${lsn}'`));
    report({ textBytes: text.length, wireBytes: (await received()) - before, walBytes, threadMs: busyMs });
  }),
);
