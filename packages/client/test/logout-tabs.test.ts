/** A logout in a browser, beside clients that have yet to store a write. */
import { afterAll, beforeAll, describe, expect, onTestFinished, test } from "vitest";
import { browsers, type Browser, type BrowserTab } from "../../testing/browsers.ts";
import type {} from "./logout.page.ts";
import { serveScript } from "./site.ts";

describe.each(browsers)("a logout in $name", ({ launch }) => {
  let browser: Browser<BrowserTab>, site: Awaited<ReturnType<typeof serveScript>>;
  beforeAll(async () => {
    [browser, site] = await Promise.all([launch(), serveScript(new URL("logout.page.ts", import.meta.url))]);
  });
  afterAll(() => Promise.all([browser.close(), site.close()]));

  async function twoTabs() {
    const device = await browser.newDevice();
    onTestFinished(() => device.close());
    const [own, other] = [await device.newTab(), await device.newTab()];
    for (const page of [own, other]) await page.goto(site.url);
    return { device, own, other };
  }

  /** Holds up a tab's storage at a step, and starts a client for each of `closes`. Another tab then logs out. */
  async function logOutBeside(step: "open" | "transaction", closes: boolean[], name = "") {
    const { device, own, other } = await twoTabs();
    await other.evaluate((step) => held.hold(step), step);
    for (const one of closes) await other.evaluate((closes) => held.write(closes), one);
    await other.evaluate(() => held.listen());
    await own.evaluate((name) => held.logout(name), name);
    const queued = await other.evaluate(() => held.finish());
    expect(device.errors).toEqual([]);
    const [writes, notes] = await other.evaluate(() => Promise.all([held.stored("writes"), Object.keys(localStorage)]));
    return { queued, writes, notes };
  }

  test.each([
    ["is closing", [true]],
    ["waits for a closing one", [true, false]],
    ["has closed as it waits", [true, true]],
  ])("leaves nothing of a client that %s", async (_, closes) => {
    const queued = closes.map(() => false);
    expect(await logOutBeside("transaction", closes)).toEqual({ queued, writes: [], notes: [] });
  });

  test("leaves no write of a client that is opening the database", async () => {
    expect(await logOutBeside("open", [false])).toEqual({ queued: [false], writes: [0], notes: [] });
  });

  test("does not make a lone database anew", async () => {
    const { device, own } = await twoTabs();
    expect([await own.evaluate(() => held.logoutBesideWipe()), device.errors]).toEqual([[], []]);
  });

  test("leaves nothing of another name's closing and waiting clients", async () => {
    const left = await logOutBeside("transaction", [true, false], "other");
    expect(left).toEqual({ queued: [false, false], writes: [], notes: [] });
  });

  test.each(["queue", "writeInMemory"] as const)(
    "is held up by another name's write in another tab: %s",
    async (how) => {
      const { own, other } = await twoTabs();
      await other.evaluate((how) => held[how](), how);
      expect(await own.evaluate(() => held.logout("other"))).toBe("unsaved_writes");
      for (const page of [own, other]) expect(await page.evaluate(() => held.connections())).toEqual(["connecting"]);
      expect(await own.evaluate(() => held.logout("other", true))).toBeUndefined();
      await expect.poll(() => other.evaluate(() => held.connections())).toEqual(["stopped"]);
      expect(await own.evaluate(async () => [await indexedDB.databases(), localStorage.length])).toEqual([[], 0]);
    },
  );
});
