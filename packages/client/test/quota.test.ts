/** A site that has used up its real quota, to the last few bytes. */
import { describe, expect, test } from "vitest";
import { startFirefox, type BrowserTab } from "../../testing/browsers.ts";
import { drained, outcomes, setOffline, setUpDevice, status } from "./device.ts";
import { chromium, type Platform } from "./platforms.ts";

const QUOTA_KB = 8192;
const firefox = {
  name: "Firefox",
  launch: () => startFirefox({ "dom.quotaManager.temporaryStorage.fixedLimit": QUOTA_KB }),
};

/** Fills another database of the site, and gives the name of the last error. */
async function fillQuota() {
  const request = indexedDB.open("the app's own");
  request.onupgradeneeded = () => request.result.createObjectStore("files", { autoIncrement: true });
  await new Promise((opened) => (request.onsuccess = opened));
  const change = (work: (store: IDBObjectStore) => unknown) =>
    new Promise<string | undefined>((done) => {
      const tx = request.result.transaction("files", "readwrite");
      tx.oncomplete = tx.onabort = () => done(tx.error?.name);
      work(tx.objectStore("files"));
    });
  let error;
  for (let words = 100_000; words >= 10; words /= 10) {
    const noise = Array.from({ length: words }, () => Math.random().toString(36)).join("");
    do error = await change((store) => store.add(noise));
    while (!error);
    await change((store) => store.delete(0)); // all that Firefox allows after a refusal
  }
  return error;
}

describe.each<Platform<BrowserTab>>([chromium, firefox])("a full quota in $name", (platform) => {
  const { load, blank, applied, limitStorage } = setUpDevice(platform);

  test("has its queue sent once, in order, and a reload brings none of it back", async () => {
    const page = await blank();
    if (platform.limitStorage) await limitStorage(page, QUOTA_KB << 10);
    await drained(await load(page));
    await setOffline(page, true);
    const ids = Array.from({ length: 300 }, (_, i) => i + 1);
    const queue = (ids: number[]) =>
      Promise.all([
        tab.comment(0, 100, "forged", 2),
        ...ids.map((id) => tab.comment(id, 100, Array.from({ length: 100 }, Math.random).join())),
      ]);
    expect(await page.evaluate(queue, ids)).not.toContain(false);
    expect(await page.evaluate(fillQuota)).toBe("QuotaExceededError");
    await setOffline(page, false);
    await drained(page);
    expect(await outcomes(page)).toEqual(["rejected", ...ids.map(() => "saved")]);
    expect((await status(await load(page, { cutOff: true }))).pendingWrites).toBe(0);
    await (await load(page)).evaluate(() => tab.client.catchUp());
    expect(await applied()).toEqual(ids.map(String));
  });

  test("has its attachments uploaded, and their rows saved once, by the next load at the latest", async () => {
    const page = await blank();
    if (platform.limitStorage) await limitStorage(page, QUOTA_KB << 10);
    await drained(await load(page, { attachments: true }));
    await setOffline(page, true);
    const attach = (id: number) => {
      const noise = Array.from({ length: 10 }, () => crypto.getRandomValues(new Uint8Array(65_536)));
      return tab.comment(id, 100, tab.files.add(new Blob(noise)));
    };
    for (const id of [1, 2]) expect(await page.evaluate(attach, id)).toBe(true);
    expect(await page.evaluate(fillQuota)).toBe("QuotaExceededError");
    await page.evaluate(() => void (tab.upload = ({ bytes }) => bytes()));
    await setOffline(page, false);
    await expect
      .poll(() => page.evaluate(() => tab.files.current.filter(({ status }) => status !== "uploaded").length))
      .toBe(0);
    await (await load(page, { attachments: true })).evaluate(() => tab.client.catchUp());
    expect((await applied()).sort()).toEqual(["1", "2"]);
  });
});
