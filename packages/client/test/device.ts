/** Sets up some tests with a rig, a platform, and for each test a device of its own. */
import type { Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, beforeEach, expect } from "vitest";
import type { Browser, Device, Tab } from "../../testing/browsers.ts";
import type { Platform } from "./platforms.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { serveScript } from "./site.ts";
import type {} from "./tab.ts";

interface TabOptions {
  project?: number;
  user?: number;
  cutOff?: boolean;
  /** The app's schema leaves the ids of comments to Postgres. */
  serial?: boolean;
  attachments?: boolean;
  /** A global, or `locks`, that the browser is to lack. */
  without?: string;
  /** IndexedDB is there, but does not open. */
  broken?: boolean;
  /** IndexedDB does not list its databases. */
  unlisted?: boolean;
  app?: string;
  name?: string;
}

/** Notes each write of a comment, so that one applied twice or out of order shows. */
const audit = `
  CREATE TABLE audit (at serial, id bigint);
  CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit (id) VALUES (NEW.id); RETURN NEW; END';
  CREATE TRIGGER audit AFTER INSERT OR UPDATE ON comment FOR EACH ROW EXECUTE FUNCTION audit();`;

export function setUpDevice<T extends Tab>(platform: Platform<T>) {
  let rig: Rig, browser: Browser<T>, site: Awaited<ReturnType<typeof serveScript>>, device: Device<T>;
  beforeAll(async () => {
    const script = new URL("tab.page.ts", import.meta.url);
    [rig, browser, site] = await Promise.all([
      startRig({ sql: someIssues + audit }),
      platform.launch(),
      serveScript(script),
    ]);
  });
  afterAll(() => Promise.all([browser.close(), rig.stop(), site.close()]));
  beforeEach(async () => {
    await rig.sql("DELETE FROM comment; DELETE FROM audit");
    await rig.caughtUp();
    device = await browser.newDevice();
  });
  afterEach(async () => {
    await device.close();
    expect(device.errors).toEqual([]);
  });

  /** Loads the app in a tab, or reloads it. */
  async function load(page: T, options: TabOptions = {}) {
    const { project = 1, user = 1, app, name, cutOff = false, serial, without, broken, unlisted } = options;
    await page.goto(site.url);
    if (without)
      await page.evaluate(
        (name) => void Object.defineProperty(name === "locks" ? navigator : globalThis, name, { value: undefined }),
        without,
      );
    if (broken) {
      await page.evaluate(() => {
        indexedDB.open = () => {
          throw new DOMException("the disk does not answer", "UnknownError");
        };
      });
    }
    if (unlisted) await page.evaluate(() => void (indexedDB.databases = () => Promise.reject(new Error("no room"))));
    const token = cutOff ? undefined : tokenFor(user);
    await page.evaluate((options) => tab.start(options), {
      url: rig.addresses,
      user,
      app,
      name,
      token,
      project,
      serial,
      attachments: options.attachments,
    });
    return page;
  }
  /** Opens a tab, and waits until it has its project. */
  async function open(options: TabOptions = {}) {
    const page = await load(await device.newTab(), options);
    await expect.poll(() => shown(page, options.project)).toMatchObject({ status: "complete" });
    return page;
  }
  const origin = () => site.url.slice(0, -1);
  return {
    load,
    open,
    origin,
    blank: () => device.newTab(),
    rig: () => rig,
    applied: () => rig.saved("SELECT id FROM audit ORDER BY at"),
    limitStorage: (page: T, bytes: number) => platform.limitStorage!(page, origin(), bytes),
    async withQueuedWrites() {
      const page = await open();
      await setOffline(page, true);
      await page.evaluate(() => Promise.all([tab.comment(1, 100, "one"), tab.comment(2, 100, "two")]));
      return page;
    },
  };
}

export const damageRows = () =>
  tab.tamper("log", (entry) => JSON.parse(JSON.stringify(entry).replace("issue 7", "ISSUE 7")));
export const drained = (page: Tab) =>
  expect.poll(() => status(page)).toMatchObject({ connection: "online", pendingWrites: 0 });
export const shown = (page: Tab, project = 1) => page.evaluate((project) => tab.shown(project), project);
export const texts = async (page: Tab, project = 1) => (await shown(page, project)).texts;
export const status = (page: Tab) => page.evaluate(() => tab.client.status.current);
export const outcomes = (page: Tab) => page.evaluate(() => tab.outcomes.map((outcome) => outcome.status));
export const leads = (page: Tab) => page.evaluate(() => tab.client.inspect().leader);

export async function setOffline(page: Tab, offline: boolean) {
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
  void cdp.send("Runtime.evaluate", { expression: "whenNoTransaction(() => { debugger; })" });
  await paused;
  return () => cdp.send("Debugger.resume");
}
