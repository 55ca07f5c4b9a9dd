/** Leaders that the browser stops. Playwright keeps every page in view, where none can be frozen, so Puppeteer drives these. */
import puppeteer, { type Page } from "puppeteer-core";
import { expect, test } from "vitest";
import { devicesOf, type Tab } from "../../testing/browsers.ts";
import { chromiumPath } from "../../testing/dev.ts";
import { drained, leads, outcomes, setUpDevice, status, texts } from "./device.ts";

const { open, rig, applied } = setUpDevice<Page & Tab>({
  name: "Chromium",
  async launch() {
    const args = ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"];
    if (process.getuid?.() === 0) args.push("--no-sandbox");
    return devicesOf(await puppeteer.launch({ executablePath: chromiumPath(), pipe: true, args }));
  },
});

/** Freezes a page as the browser does one in the background, and returns what wakes it. */
async function freeze(page: Page) {
  const frozen = new Promise((resolve) => page.on("console", (message) => message.text() === "frozen" && resolve(0)));
  await page.evaluate(() => document.addEventListener("freeze", () => console.log("frozen")));
  const cdp = await page.createCDPSession();
  await cdp.send("Page.setWebLifecycleState", { state: "frozen" });
  await frozen;
  return () => cdp.send("Page.setWebLifecycleState", { state: "active" });
}

/** Makes a write whose transaction stays open for so long. It resolves once the page is inside that transaction. */
function writeSlowly(page: Page, text: string, ms: number) {
  const write = (text: string, ms: number) =>
    new Promise<void>((inside) => {
      const { put } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.put = function (...args) {
        IDBObjectStore.prototype.put = put;
        const until = Date.now() + ms;
        const stayOpen = () => void (Date.now() < until && (this.get(0).onsuccess = stayOpen));
        stayOpen();
        inside();
        return put.apply(this, args);
      };
      void tab.comment(3, 100, text);
    });
  return page.evaluate(write, text, ms);
}

async function expectToSync(page: Tab) {
  await rig().sql("INSERT INTO comment VALUES (1, 100, 1, 'from Postgres')");
  await expect.poll(() => texts(page)).toContain("from Postgres");
  await page.evaluate(() => tab.comment(2, 100, "from the tab in view"));
  await expect.poll(() => outcomes(page)).toEqual(["saved"]);
}

test("the tab in view takes over from a frozen leader, past a frozen follower, and both follow when they wake", async () => {
  const [leader, follower, inView] = [await open(), await open(), await open()];
  const wakers = [await freeze(follower), await freeze(leader)];
  await expectToSync(inView);
  for (const wake of wakers) await wake();
  await leader.evaluate(() => tab.comment(3, 100, "awake"));
  for (const page of [leader, follower, inView]) {
    await expect.poll(() => texts(page)).toEqual(expect.arrayContaining(["from the tab in view", "awake"]));
    await drained(page);
    expect([await leads(page), (await status(page)).storageError]).toEqual([page === inView, undefined]);
  }
  expect(await applied()).toEqual(["1", "2", "3"]);
});

test("a leader that is frozen inside a transaction holds up no tab, and stores its write when it wakes", async () => {
  const [leader, inView] = [await open(), await open()];
  await writeSlowly(leader, "interrupted", Infinity);
  const wake = await freeze(leader);
  await expectToSync(inView);
  await wake();
  await expect.poll(() => outcomes(leader)).toEqual(["saved"]);
  for (const page of [leader, inView])
    expect([await leads(page), (await status(page)).storage]).toEqual([page === inView, "device"]);
  expect(await applied()).toEqual(["1", "2", "3"]);
});

test("a tab keeps its storage while a leader that still runs takes very long over a transaction", async () => {
  const [leader, inView] = [await open(), await open()];
  await writeSlowly(leader, "slow", 20_000);
  expect(await inView.evaluate(() => tab.comment(2, 100, "patient"))).toBe(true);
  for (const page of [leader, inView]) {
    await expect.poll(() => outcomes(page)).toEqual(["saved"]);
    const { storage, storageError } = await status(page);
    expect([storage, storageError]).toEqual(["device", undefined]);
  }
});

test("a logout does not wait for a frozen tab, which is logged out when it wakes", async () => {
  const [leader, inView] = [await open(), await open()];
  const wake = await freeze(leader);
  await inView.evaluate(() => tab.client.logout());
  await wake();
  await expect.poll(() => status(leader)).toMatchObject({ error: { code: "logged_out" } });
  expect(await texts(leader)).toEqual([]);
  expect(await leader.evaluate(async () => [await indexedDB.databases(), localStorage.length])).toEqual([[], 0]);
});

test("the tab in view goes on in memory while a debugger holds the leader inside a transaction", async () => {
  const [leader, inView] = [await open(), await open()];
  const cdp = await leader.createCDPSession();
  await cdp.send("Debugger.enable");
  const paused = new Promise((resolve) => cdp.once("Debugger.paused", resolve));
  const expression = `{
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (...args) {
      IDBObjectStore.prototype.put = put;
      this.get(0).onsuccess = () => { debugger; };
      return put.apply(this, args);
    };
  }`;
  await cdp.send("Runtime.evaluate", { expression });
  await rig().sql("UPDATE issue SET title = 'changed' WHERE id = 100");
  await paused;
  await expectToSync(inView);
  await cdp.send("Debugger.resume");
  await expect.poll(() => texts(leader)).toContain("from the tab in view");
  expect(await applied()).toEqual(["1", "2"]);
});

test("the tab in view takes over from a leader that enters the back/forward cache, which follows when it returns", async () => {
  const [leader, inView] = [await open(), await open()];
  // Chromium does not always cache the page, so the test sends the events itself.
  const send = (type: string) => dispatchEvent(new PageTransitionEvent(type, { persisted: true }));
  await leader.evaluate(send, "pagehide");
  await expectToSync(inView);
  await leader.evaluate(send, "pageshow");
  await expect.poll(() => texts(leader)).toContain("from the tab in view");
  expect([await leads(leader), await leads(inView)]).toEqual([false, true]);
});
