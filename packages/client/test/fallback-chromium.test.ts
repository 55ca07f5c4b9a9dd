/** Chromium behind an nginx that refuses WebSockets, and that sends each request to another of three nodes. */
import type { Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { PASS_UPGRADES, startNginx } from "../../testing/nginx.ts";
import { drained, outcomes, shown, texts } from "./device.ts";
import { chromium } from "./platforms.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { serveScript } from "./site.ts";
import { noise } from "./slow-link.ts";

const BUFFER = "proxy_ignore_headers X-Accel-Buffering;";

let rig: Rig, browser: Awaited<ReturnType<typeof chromium.launch>>, site: Awaited<ReturnType<typeof serveScript>>;
beforeAll(async () => {
  const rows = `INSERT INTO comment SELECT 1000000 + n, 200, 1, ${noise("n")} FROM generate_series(1, 6000) n`;
  [rig, browser, site] = await Promise.all([
    startRig({ sql: someIssues + rows, nodes: 3, equal: true }),
    chromium.launch(),
    serveScript(new URL("tab.page.ts", import.meta.url)),
  ]);
});
afterAll(() => Promise.all([browser.close(), rig.stop(), site.close()]));

async function openBehind(location: string, project: number) {
  const [nginx, device] = await Promise.all([startNginx(rig.addresses, location), browser.newDevice()]);
  onTestFinished(async () => {
    await device.close();
    await nginx.stop();
    expect(device.errors).toEqual([]);
  });
  const page = await device.newTab();
  const bodies: string[] = [];
  page.on("request", (request) => bodies.push(request.postDataBuffer()?.toString("latin1") ?? ""));
  await page.goto(site.url);
  const options = { url: [nginx.address], user: 1, token: tokenFor(1), project, fallback: true };
  await page.evaluate((options) => tab.start(options), options);
  await expect.poll(() => shown(page, project)).toMatchObject({ status: "complete" });
  return { page, nginx, bodies };
}

async function expectBothWays(page: Page, project: number, id: number) {
  await page.evaluate(([id, issue]) => tab.comment(id!, issue!, `ü ${"long ".repeat(60_000)}`), [id, project * 100]);
  await drained(page);
  expect(await rig.saved(`SELECT length(body) FROM comment WHERE id = ${id}`)).toEqual(["300002"]);
  await rig.sql(`UPDATE issue SET title = 'changed ${id}' WHERE id = ${project * 100 + 1}`);
  await expect.poll(() => texts(page, project)).toContain(`changed ${id}`);
}

test.each([
  ["passes responses on", "", true],
  ["buffers them", BUFFER, false],
])("a client loads, writes and follows through a proxy that %s", async (_, location, streams) => {
  const { page, nginx, bodies } = await openBehind(location, 2);
  expect((await texts(page, 2)).length).toBeGreaterThanOrEqual(6030);
  await expectBothWays(page, 2, streams ? 1 : 2);

  // An idle client hears a heartbeat now and then, which shows whether its response had come ahead of that.
  const polls = () => bodies.filter((body) => body.startsWith("poll")).length;
  const before = polls();
  await expect
    .poll(() => (streams ? bodies.some((body) => body.startsWith("stream")) : polls() > before + 1))
    .toBe(true);
  expect(bodies.some((body) => body.startsWith("stream"))).toBe(streams);
  expect(bodies.filter((body) => body === "open\n")).toHaveLength(1);

  const [, id] = bodies.find((body) => body.startsWith("poll"))!.split(" ");
  expect(await nginx.log()).not.toContain(id!.split(".")[1]);
  expect(await nginx.log()).not.toContain("OPTIONS");
});

test("a client goes back to a socket, and its app notices nothing", async () => {
  const { page, nginx, bodies } = await openBehind(BUFFER, 3);
  await page.evaluate(() => {
    tab.client.status.subscribe(({ connection }) => connection === "online" || tab.everShown.add("a gap"));
  });
  await nginx.reload(PASS_UPGRADES);
  await expect.poll(() => bodies.at(-1), { timeout: 40_000 }).toMatch(/^close /);
  const requests = bodies.length;
  await expectBothWays(page, 3, 3);
  expect(bodies).toHaveLength(requests);
  expect(await page.evaluate(() => tab.everShown.has("a gap"))).toBe(false);
});

test("a client follows and writes through the death of each node", async () => {
  const { page } = await openBehind(`${BUFFER} proxy_next_upstream error non_idempotent;`, 4);
  for (const node of [0, 1, 2]) {
    await rig.ask({ do: "kill", node });
    await expectBothWays(page, 4, 10 + node);
    await rig.ask({ do: "restart", node });
  }
  expect(await outcomes(page)).toEqual(["saved", "saved", "saved"]);
});
