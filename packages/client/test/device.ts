/** Sets up a test file with a rig, Chromium, and for each test a device of its own. */
import type { Browser, BrowserContext, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, beforeEach, expect } from "vitest";
import { launchChromium } from "../../testing/dev.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { serveScript } from "./site.ts";
import type {} from "./tab.page.ts";

interface TabOptions {
  project?: number;
  user?: number;
  cutOff?: boolean;
}

/** Notes each write of a comment, so that one applied twice or out of order shows. */
const audit = `
  CREATE TABLE audit (at serial, id bigint);
  CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit (id) VALUES (NEW.id); RETURN NEW; END';
  CREATE TRIGGER audit AFTER INSERT OR UPDATE ON comment FOR EACH ROW EXECUTE FUNCTION audit();`;

export function setUpDevice() {
  let rig: Rig, browser: Browser, site: Awaited<ReturnType<typeof serveScript>>, device: BrowserContext;
  let errors: Error[];
  beforeAll(async () => {
    const script = new URL("tab.page.ts", import.meta.url);
    [rig, browser, site] = await Promise.all([
      startRig({ sql: someIssues + audit }),
      launchChromium(),
      serveScript(script),
    ]);
  });
  afterAll(() => Promise.all([browser.close(), rig.stop(), site.close()]));
  beforeEach(async () => {
    await rig.sql("DELETE FROM comment; DELETE FROM audit");
    await rig.caughtUp();
    errors = [];
    device = await browser.newContext();
    device.on("weberror", (error) => errors.push(error.error()));
  });
  afterEach(async () => {
    await device.close();
    expect(errors).toEqual([]);
  });

  /** Loads the app in a tab, or reloads it. */
  async function load(page: Page, { project = 1, user = 1, cutOff = false }: TabOptions = {}) {
    await page.goto(site.url);
    const token = cutOff ? undefined : tokenFor(user);
    await page.evaluate((options) => tab.start(options), { url: rig.addresses, user, token, project });
    return page;
  }
  return {
    load,
    blank: () => device.newPage(),
    origin: () => site.url.slice(0, -1),
    rig: () => rig,
    applied: () => rig.saved("SELECT id FROM audit ORDER BY at"),
    /** Opens a tab, and waits until it has its project. */
    async open(options: TabOptions = {}) {
      const page = await load(await device.newPage(), options);
      await expect.poll(() => shown(page, options.project)).toMatchObject({ status: "complete" });
      return page;
    },
  };
}

export const shown = (page: Page, project = 1) => page.evaluate((project) => tab.shown(project), project);
export const texts = async (page: Page, project = 1) => (await shown(page, project)).texts;
export const status = (page: Page) => page.evaluate(() => tab.client.status.current);
export const outcomes = (page: Page) => page.evaluate(() => tab.outcomes.map((outcome) => outcome.status));
export const leads = (page: Page) => page.evaluate(() => tab.client.inspect().leader);

export async function setOffline(page: Page, offline: boolean) {
  await page.evaluate((offline) => tab.client.setOffline(offline), offline);
  await expect.poll(() => status(page)).toMatchObject({ connection: offline ? "offline" : "online" });
}

/**
 * Stops all of a tab's scripts, and returns what lets them go on. It stops them outside any transaction, since an open
 * one holds up every other tab's until the browser ends it.
 */
export async function hang(page: Page) {
  const cdp = await page.context().newCDPSession(page);
  await cdp.send("Debugger.enable");
  const paused = new Promise((resolve) => cdp.once("Debugger.paused", resolve));
  void cdp.send("Runtime.evaluate", { expression: "tab.whenNoTransaction(() => { debugger; })" });
  await paused;
  return () => cdp.send("Debugger.resume");
}
