/** Several tabs of one browser, and browsers that lack something, in Chromium and in Firefox against a real node. */
import { describe, expect, test } from "vitest";
import type { BrowserTab, Tab } from "../../testing/browsers.ts";
import { damageRows, drained, leads, outcomes, setOffline, setUpDevice, shown, status, texts } from "./device.ts";
import { seeded } from "./engine.ts";
import { chromium, firefox, type Platform } from "./platforms.ts";

describe.each<Platform<BrowserTab>>([chromium, firefox])("tabs in $name", (platform) => {
  const { open, load, blank, rig, applied, withQueuedWrites } = setUpDevice(platform);

  test("bring stored rows up to a migration that they missed, and follow one that they see", async () => {
    const added = (page: Tab) =>
      page.evaluate(() => (tab.client.watch(tab.view(1)).current.data[0] as { added?: number } | undefined)?.added);
    const page = await open();
    await load(page, { cutOff: true });
    await rig().sql("ALTER TABLE issue ADD added int DEFAULT 5");
    await load(page);
    await expect.poll(() => added(page)).toBe(5);
    const second = await open();
    await rig().sql("ALTER TABLE issue ALTER added TYPE int USING added + 1");
    await expect.poll(() => Promise.all([added(page), added(second)])).toEqual([6, 6]);
    await second.close();
    await load(page, { cutOff: true });
    expect([await added(page), (await status(page)).storageError]).toEqual([6, undefined]);
    await rig().sql("ALTER TABLE issue DROP added");
  });

  test("send the hello with the upgrade request, and read a compressed patch", async () => {
    const page = await open({ project: 7 });
    expect(await page.evaluate(() => tab.subprotocol)).toBe("levada");
    await rig().sql("UPDATE issue SET title = repeat('x', 200000) WHERE id = 700");
    await expect.poll(async () => (await texts(page, 7)).some((text) => text.length === 200_000)).toBe(true);
    expect(await page.evaluate(() => tab.patchBytes)).toBeLessThan(50_000);
  });

  test("share one socket, their rows, their pending writes and their rejections", async () => {
    const [a, b] = [await open(), await open({ project: 2 })];
    expect([await a.evaluate(() => tab.openSockets), await b.evaluate(() => tab.openSockets)]).toEqual([1, 0]);
    expect((await shown(a, 2)).issues).toBe(30);
    await setOffline(b, true);
    await expect.poll(() => status(a)).toMatchObject({ connection: "offline" });
    await b.evaluate(() => Promise.all([tab.comment(1, 100, "from b"), tab.comment(2, 100, "forged", 2)]));
    await expect.poll(() => texts(a)).toContain("forged");
    await setOffline(b, false);
    await expect.poll(() => outcomes(b)).toEqual(["saved", "rejected"]);
    for (const page of [a, b]) {
      await expect.poll(() => page.evaluate(() => tab.failed)).toMatchObject([{ code: "forbidden" }]);
      expect(await texts(page)).toContain("from b");
      expect(await texts(page)).not.toContain("forged");
    }
  });

  test("have their queries synced by a leader that did not hear of them at first", async () => {
    const [a, b] = [await open(), await open()];
    // A browser drops what is posted to a tab while that is paused.
    await b.evaluate(() => {
      const { postMessage } = BroadcastChannel.prototype;
      BroadcastChannel.prototype.postMessage = () => {};
      tab.watch(2);
      queueMicrotask(() => (BroadcastChannel.prototype.postMessage = postMessage));
    });
    await expect.poll(() => shown(b, 2)).toMatchObject({ status: "complete", issues: 30 });
    expect(await leads(a)).toBe(true);
  });

  test("that die at random while all write lose no queued write, and repeat none", async () => {
    const draw = seeded(7);
    const pages = [await open(), await open(), await open()];
    const queued: string[] = [];
    for (const page of pages) await page.exposeFunction("noteQueued", (id: number) => queued.push(String(id)));
    const keepWriting = (first: number) =>
      void (async () => {
        for (let id = first; id < first + 25; id++) {
          const upsert = tab.client.upsert("comment", { id, issue_id: 100, author_id: 1, body: "" });
          if (await tab.follow(upsert)) (globalThis as unknown as { noteQueued(id: number): void }).noteQueued(id);
        }
      })();
    for (let round = 0; round < 8; round++) {
      const target = queued.length + 1 + draw(40);
      await Promise.all(pages.map((page, i) => page.evaluate(keepWriting, round * 1000 + i * 100)));
      await expect.poll(() => queued.length, { interval: 1 }).toBeGreaterThanOrEqual(target);
      const leader = (await Promise.all(pages.map(leads))).indexOf(true);
      await load(pages[round % 3 < 2 && leader >= 0 ? leader : draw(3)]!);
    }
    for (const page of pages) await load(page);
    for (const page of pages) await drained(page);
    const ids = await applied();
    expect(new Set(ids).size).toBe(ids.length);
    expect(ids).toEqual(expect.arrayContaining(queued));
    for (const page of pages) await expect.poll(() => texts(page)).toHaveLength(30 + ids.length);
  });

  test("of two users share nothing, and logging out wipes just that user, in every tab", async () => {
    const [a, b, other] = [await open(), await open(), await open({ user: 2, project: 2 })];
    expect(await other.evaluate(() => tab.client.inspect())).toMatchObject({ rows: 30, leader: true });
    await setOffline(a, true);
    await a.evaluate(() => tab.comment(1, 100, "unsent"));
    await expect.poll(() => status(b)).toMatchObject({ connection: "offline" });
    await b.evaluate(() => tab.client.logout());
    for (const page of [a, b]) {
      await expect.poll(() => status(page)).toMatchObject({ connection: "stopped", error: { code: "logged_out" } });
      expect((await shown(page)).issues).toBe(0);
    }
    expect(await outcomes(a)).toEqual(["unknown"]);
    expect(await a.evaluate(() => indexedDB.databases())).toMatchObject([{ name: 'levada ["","2"]' }]);
    expect(await status(other)).toMatchObject({ connection: "online", storage: "device" });
    await load(a, { cutOff: true });
    expect([(await shown(a)).issues, (await status(a)).pendingWrites]).toEqual([0, 0]);
  });

  test.each(["indexedDB", "locks"])("without %s fall back to memory, and say so", async (missing) => {
    const page = await blank();
    await load(page, { without: missing });
    expect(await status(page)).toMatchObject({ storage: "memory", storageError: { code: "storage" } });
    expect(await page.evaluate(() => tab.comment(1, 100, "in memory"))).toBe(false);
    await expect.poll(() => outcomes(page)).toEqual(["saved"]);
    await expect.poll(() => texts(page)).toContain("in memory");
  });

  test("have a damaged row mended by the leader, even offline", async () => {
    await (await withQueuedWrites()).evaluate(damageRows);
    const second = await load(await blank());
    await expect.poll(() => texts(second)).toEqual(expect.arrayContaining(["issue 7", "two"]));
  });

  test("are told to update by the storage of a later version", async () => {
    const page = await open();
    await page.evaluate(async () => {
      await tab.client.close();
      await new Promise((resolve) => (indexedDB.open('levada ["","1"]', 99).onsuccess = resolve));
    });
    expect(await status(await load(page))).toMatchObject({ storage: "memory", outdated: { code: "old_storage" } });
  });
});
