/** Attachments in real browsers and processes: through kills, among tabs, at 50 MB, and on a full quota. */
import { describe, expect, test } from "vitest";
import type { BrowserTab, Tab } from "../../testing/browsers.ts";
import { PART_BYTES } from "../src/attach/parts.ts";
import { drained, hang, leads, outcomes, setOffline, setUpDevice, status, texts } from "./device.ts";
import { chromium, firefox, hermes, sqlite, type Platform } from "./platforms.ts";

const attachments = true;

/** Gives the key, once it is known whether the write is queued. */
const attach = (page: Tab, id: number, size: number) =>
  page.evaluate(
    ({ id, size }) => {
      const bytes = new Uint8Array(size);
      for (let i = 0; i < size; i += 997) bytes[i] = (i % 255) + 1;
      const key = tab.files.add(bytes, { type: "image/png" });
      return tab.comment(id, 100, key).then(() => key);
    },
    { id, size },
  );

/** From now on, the tab's uploads succeed if the bytes are those of `attach`. */
const serve = (page: Tab) =>
  page.evaluate(() => {
    tab.upload = ({ bytes, size }) =>
      bytes().then((all) => {
        for (let i = 0; i < size; i++)
          if (all[i] !== (i % 997 ? 0 : (i % 255) + 1)) throw new tab.UploadRefused(`byte ${i} is wrong`);
      });
  });

const files = (page: Tab) =>
  expect.poll(() => page.evaluate(() => tab.files.current.map(({ status, sent }) => `${status} ${sent}`)));

describe.each<Platform>([chromium, firefox, sqlite, hermes])("in $name", (platform) => {
  const { open, load, applied } = setUpDevice(platform);

  test("a file outlives a kill while offline, and one during its upload, and its row is saved once", async () => {
    const page = await open({ attachments });
    await setOffline(page, true);
    const key = await attach(page, 1, platform === hermes ? 5000 : 3_000_000);
    await page.evaluate(() => tab.comment(2, 100, "later"));

    await load(page, { attachments, cutOff: true });
    expect(await texts(page)).toEqual(expect.arrayContaining([key, "later"]));
    await expect.poll(() => page.evaluate((key) => tab.files.get(key)!.url, key)).toMatch(/^(blob:|data:image\/png)/);
    await load(page, { attachments });
    await files(page).toEqual(["uploading 0"]);
    expect(await applied()).toEqual([]);

    await load(page, { attachments });
    await files(page).toEqual(["uploading 0"]);
    await setOffline(page, true);
    await serve(page);
    await setOffline(page, false);
    await drained(page);
    await files(page).toEqual([]);
    expect(await applied()).toEqual(["1", "2"]);
  });
});

describe.each<Platform<BrowserTab>>([chromium, firefox])("among the tabs of $name", (platform) => {
  const { open, applied } = setUpDevice(platform);

  test("one uploads, all see its progress, and another takes over when it dies", async () => {
    const first = await open({ attachments });
    await first.evaluate(() => {
      tab.upload = ({ onProgress }) => new Promise(() => onProgress(7));
    });
    const [second, third] = [await open({ attachments }), await open({ attachments })];
    for (const page of [second, third]) await serve(page);
    await attach(third, 1, 1000);
    for (const page of [first, second, third]) await files(page).toEqual(["uploading 7"]);
    await second.evaluate(() => tab.follow(tab.client.update("comment", { id: 1, issue_id: 101 })));
    await first.close();
    for (const page of [second, third]) await expect.poll(() => outcomes(page)).toEqual(["saved"]);
    expect(await applied()).toEqual(["1", "1"]);
    for (const page of [second, third]) await files(page).toEqual([]);
  });

  test("a cancel in one calls off another's upload, and tells the tab that made the write", async () => {
    const [first, second] = [await open({ attachments }), await open({ attachments })];
    await first.evaluate(() => {
      tab.upload = ({ signal }) => new Promise(() => (signal.onabort = () => (document.title = "aborted")));
    });
    const key = await attach(first, 1, 1000);
    await files(second).toEqual(["uploading 0"]);
    await second.evaluate((key) => tab.files.get(key)!.cancel(), key);
    await expect
      .poll(() => first.evaluate(() => [document.title, tab.outcomes]))
      .toMatchObject(["aborted", [{ code: "cancelled" }]]);
    for (const page of [first, second]) await expect.poll(() => texts(page)).not.toContain(key);
  });

  test("the tab that leads need not have attachments", async () => {
    const [leader, page] = [await open(), await open({ attachments })];
    await serve(page);
    await attach(page, 1, 1000);
    await expect.poll(() => outcomes(page)).toEqual(["saved"]);
    expect([await leads(leader), await applied()]).toEqual([true, ["1"]]);
  });
});

describe("in Chromium", () => {
  const { open, load, blank, applied, limitStorage } = setUpDevice(chromium);

  test("a tab that has stopped does not hold up an upload, and does not repeat the write when it goes on", async () => {
    const [first, second] = [await open({ attachments }), await open({ attachments })];
    await first.evaluate(() => void (tab.upload = () => new Promise((end) => Object.assign(globalThis, { end }))));
    await serve(second);
    await attach(first, 1, 1000);
    await files(second).toEqual(["uploading 0"]);
    const resume = await hang(first);
    await expect.poll(applied).toEqual(["1"]);
    await resume();
    await first.evaluate("end()");
    await expect.poll(() => outcomes(first)).toEqual(["saved"]);
    await first.evaluate(() => tab.client.catchUp());
    expect(await applied()).toEqual(["1"]);
  });

  test("50 MB are stored in small parts, between which other writes are stored", async ({ annotate }) => {
    const page = await open({ attachments });
    const seen = await page.evaluate(async () => {
      const file = new Blob(Array.from({ length: 800 }, () => crypto.getRandomValues(new Uint8Array(65_536))));
      const digest = async (blob: Blob) =>
        new Uint8Array(await crypto.subtle.digest("SHA-1", await blob.arrayBuffer())).join();
      const seen = { largestPut: 0, passed: false, same: false, longestPauseMs: 0, storeMs: 0 };
      const { put } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.put = function (value, key) {
        seen.largestPut = Math.max(seen.largestPut, value?.buffer?.byteLength ?? value?.size ?? 0);
        return put.call(this, value, key);
      };
      const uploaded = new Promise<Blob>((resolve) => (tab.upload = ({ blob }) => blob().then(resolve)));
      const began = performance.now();
      let last = began;
      const timer = setInterval(
        () => (seen.longestPauseMs = Math.max(seen.longestPauseMs, -last + (last = performance.now()))),
      );
      const key = tab.files.add(file);
      const photo = tab.client.insert("comment", { id: 1, issue_id: 100, author_id: 1, body: key });
      void photo.queued.then(() => (seen.storeMs = performance.now() - began));
      await tab.comment(2, 100, "other");
      seen.passed = seen.storeMs === 0;
      await tab.client.catchUp();
      clearInterval(timer);
      return { ...seen, same: (await digest(await uploaded)) === (await digest(file)) };
    });
    await annotate(JSON.stringify(seen));
    expect(seen).toMatchObject({ largestPut: PART_BYTES, passed: true, same: true });
    expect(await applied()).toEqual(["1", "2"]);
  });

  test("a write whose tab died while it copied the file is kept, and another tab goes on", async () => {
    const [page, other] = [await open({ attachments }), await open({ attachments })];
    await page.evaluate(() => {
      const file = new Blob([new Uint8Array(2_000_000)]);
      let parts = 0;
      const stuck = { arrayBuffer: () => new Promise(() => {}) } as Blob;
      file.slice = (...range) => (++parts > 3 ? stuck : Blob.prototype.slice.apply(file, range));
      void tab.comment(1, 100, tab.files.add(file));
    });
    const parts = () => other.evaluate(() => tab.records("meta", 1000));
    await expect.poll(parts).toBe(3);
    await other.evaluate(() => tab.comment(2, 100, "later"));
    await page.close();
    await drained(other);
    const kept = await other.evaluate(() => tab.client.keptWrites.map(({ code }) => code));
    expect([kept, await parts(), await applied()]).toEqual([["upload"], 0, ["2"]]);
  });

  test("a file beyond the quota is refused, and the device goes on working", async () => {
    const page = await blank();
    await limitStorage(page, 8 << 20);
    await drained(await load(page, { attachments }));
    await serve(page);
    await page.evaluate(() => {
      const noise = Array.from({ length: 200 }, () => crypto.getRandomValues(new Uint8Array(65_536)));
      return tab.comment(1, 100, tab.files.add(new Blob(noise)));
    });
    await attach(page, 2, 1_000_000);
    await expect
      .poll(() => page.evaluate(() => tab.outcomes))
      .toMatchObject([{ code: "no_room" }, { status: "saved" }]);
    expect(await status(page)).toMatchObject({ storage: "device" });
  });
});
