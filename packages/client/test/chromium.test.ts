/** Reloads, tabs and failing storage, in a real Chromium against a real node. */
import type { Page } from "playwright-core";
import { describe, expect, test } from "vitest";
import { hang, leads, outcomes, setOffline, shown, status, texts, setUpDevice } from "./device.ts";
import { seeded } from "./engine.ts";

const { open, load, blank, origin, rig, applied } = setUpDevice();
const drained = (page: Page) =>
  expect.poll(() => status(page)).toMatchObject({ connection: "online", pendingWrites: 0 });

describe("a reload", () => {
  test("shows the rows without a network, as partial, and then resumes without a resend", async () => {
    const page = await open();
    const firstLoad = await page.evaluate(() => tab.patchBytes);
    await load(page, { cutOff: true });
    expect(await shown(page)).toMatchObject({ issues: 30, status: "partial" });
    // The query opens only after the first patch, as that of a lazily loaded screen would.
    await load(page, { project: 0 });
    await drained(page);
    await page.evaluate(() => tab.watch(1));
    await expect.poll(() => shown(page)).toMatchObject({ issues: 30, status: "complete" });
    expect(await page.evaluate(() => tab.patchBytes)).toBeLessThan(firstLoad / 10);
  });

  test("brings stored rows up to a migration that it missed, and a second tab follows one that it sees", async () => {
    const added = (page: Page) =>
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

  test("keeps offline writes, which apply once and in order; one that is rejected never shows again", async () => {
    const page = await open();
    await setOffline(page, true);
    const queued = () =>
      Promise.all([tab.comment(2, 100, "first"), tab.comment(3, 100, "forged", 2), tab.comment(1, 100, "last")]);
    expect(await page.evaluate(queued)).toEqual([true, true, true]);
    await load(page, { cutOff: true });
    expect(await texts(page)).toEqual(expect.arrayContaining(["first", "forged", "last"]));
    await load(page);
    await drained(page);
    expect(await page.evaluate(() => tab.failed)).toMatchObject([
      { code: "forbidden", ops: [{ row: { body: "forged" } }] },
    ]);
    await load(page, { cutOff: true });
    expect(await page.evaluate(() => [tab.everShown.has("forged"), tab.everShown.has("last")])).toEqual([false, true]);
    expect(await applied()).toEqual(["2", "1"]);
  });

  test("keeps a write made before the device ever reached a node", async () => {
    const page = await load(await blank(), { cutOff: true });
    await page.evaluate(() => tab.follow(tab.client.insert("issue", { id: 950, project_id: 9, title: "early" })));
    await load(page, { cutOff: true, project: 9 });
    expect(await texts(page, 9)).toEqual(["early"]);
    await drained(await load(page));
    expect(await rig().saved("SELECT title FROM issue WHERE id = 950")).toEqual(["early"]);
  });

  test("after the log has been compacted has the same rows, as has a tab that slept through it", async () => {
    const [leader, sleeper] = [await open({ project: 8 }), await open({ project: 8 })];
    const wake = await hang(sleeper);
    for (const letter of "abcde") {
      await rig().sql(`UPDATE issue SET title = repeat('${letter}', 100000) WHERE id = 800`);
      await expect.poll(() => leader.evaluate(() => tab.shown(8).texts[0]![0])).toBe(letter);
    }
    await wake();
    const want = await texts(leader, 8);
    await expect.poll(async () => (await texts(sleeper, 8)).join() === want.join()).toBe(true);
    await load(leader, { project: 8, cutOff: true });
    expect((await texts(leader, 8)).join() === want.join()).toBe(true);
    for (const page of [leader, sleeper]) expect((await status(page)).storageError).toBeUndefined();
    expect(await leader.evaluate(() => tab.logEntries())).toBeLessThan(4);
  });
});

describe("tabs", () => {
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

  test("take over from a leader that crashes, with its writes, and without a resend", async () => {
    const [a, b] = [await open(), await open({ project: 2 })];
    await setOffline(a, true);
    await a.evaluate(() => tab.comment(1, 200, "orphan"));
    await expect.poll(() => status(b)).toMatchObject({ connection: "offline" });
    const crashed = a.waitForEvent("crash");
    (await a.context().newCDPSession(a)).send("Page.crash").catch(() => {});
    await crashed;
    await expect.poll(() => leads(b)).toBe(true);
    await setOffline(b, false);
    await drained(b);
    expect(await shown(b, 2)).toMatchObject({ status: "complete", texts: expect.arrayContaining(["orphan"]) });
    expect(await b.evaluate(() => tab.patchBytes)).toBeLessThan(200);
    expect(await applied()).toEqual(["1"]);
  });

  test("take over from a leader that hangs, which follows when it wakes, and has its queries synced", async () => {
    const [a, b] = [await open(), await open({ project: 2 })];
    const wake = await hang(a);
    await b.evaluate(() => tab.comment(1, 100, "while it hung"));
    await expect.poll(() => outcomes(b)).toEqual(["saved"]);
    await wake();
    await a.evaluate(() => tab.comment(2, 100, "awake"));
    await expect.poll(() => outcomes(a)).toEqual(["saved"]);
    await drained(a);
    expect([await leads(a), await leads(b)]).toEqual([false, true]);
    expect(await applied()).toEqual(["1", "2"]);
    await expect
      .poll(() => shown(a))
      .toMatchObject({ status: "complete", texts: expect.arrayContaining(["while it hung"]) });
    expect(await a.evaluate(() => tab.everStopped)).toBe(false);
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
});

describe("storage", () => {
  test.each(["indexedDB", "locks"])("without %s falls back to memory, and says so", async (missing) => {
    const page = await blank();
    await page.addInitScript(
      (name) => Object.defineProperty(name === "locks" ? navigator : globalThis, name, { value: undefined }),
      missing,
    );
    await load(page);
    expect(await status(page)).toMatchObject({ storage: "memory", storageError: { code: "storage" } });
    expect(await page.evaluate(() => tab.comment(1, 100, "in memory"))).toBe(false);
    await expect.poll(() => outcomes(page)).toEqual(["saved"]);
    await expect.poll(() => texts(page)).toContain("in memory");
  });

  test("that fills up sends its queued writes first, and a reload repeats none", async () => {
    const page = await blank();
    const cdp = await page.context().newCDPSession(page);
    await cdp.send("Storage.overrideQuotaForOrigin", { origin: origin(), quotaSize: 300_000 });
    await drained(await load(page));
    await setOffline(page, true);
    const queued = await page.evaluate(async () => {
      const upsert = (id: number, body: string) =>
        tab.follow(tab.client.upsert("comment", { id, issue_id: 300, author_id: 1, body }));
      const noise = Array.from({ length: 60_000 }, () => Math.random().toString(36).slice(2)).join("");
      return [
        await upsert(1, "queued"),
        await tab.comment(9, 100, "forged", 2),
        await upsert(2, noise),
        await upsert(3, "later"),
      ];
    });
    expect(queued).toEqual([true, true, false, false]);
    expect(await status(page)).toMatchObject({
      storage: "memory",
      storageError: { message: expect.stringMatching(/Quota/) },
    });
    await setOffline(page, false);
    await expect.poll(() => outcomes(page)).toEqual(["saved", "rejected", "saved", "saved"]);
    // This write takes the stored id that follows "forged", before the ledger can say whether that was used.
    await load(page, { cutOff: true });
    expect(await page.evaluate(() => tab.comment(4, 100, "after the reload"))).toBe(true);
    expect(await page.evaluate(() => tab.everShown.has("forged"))).toBe(false);
    await drained(await load(page));
    expect(await page.evaluate(() => [tab.everShown.has("forged"), tab.failed])).toEqual([false, []]);
    expect(await applied()).toEqual(["1", "2", "3", "4"]);
  });

  test("that is cleared under two tabs loses no write, and both go on", async () => {
    const [a, b] = [await open(), await open()];
    await setOffline(a, true);
    await b.evaluate(() => tab.comment(1, 100, "queued"));
    await expect.poll(() => texts(a)).toContain("queued");
    await (
      await a.context().newCDPSession(a)
    ).send("Storage.clearDataForOrigin", { origin: origin(), storageTypes: "indexeddb" });
    await a.evaluate(() => tab.comment(2, 100, "afterwards"));
    await setOffline(a, false);
    await expect.poll(() => outcomes(a)).toEqual(["saved"]);
    await setOffline(b, false);
    await expect.poll(() => texts(b)).toContain("afterwards");
    expect(await outcomes(b)).toEqual([expect.stringMatching(/saved|unknown/)]);
    for (const page of [a, b])
      expect(await status(page)).toMatchObject({ storage: "memory", storageError: { code: "storage" } });
    expect(await applied()).toEqual(["1", "2"]);
  });

  test("that is full before the first rows come leaves a tab working, which still hears of a logout", async () => {
    await rig().sql(
      "INSERT INTO comment SELECT n, 700, 1, md5(n::text) || md5((-n)::text) FROM generate_series(1, 9000) n",
    );
    const page = await blank();
    const cdp = await page.context().newCDPSession(page);
    await cdp.send("Storage.overrideQuotaForOrigin", { origin: origin(), quotaSize: 100_000 });
    await load(page, { project: 7 });
    await expect.poll(async () => (await texts(page, 7)).length).toBe(9030);
    expect(await status(page)).toMatchObject({ storage: "memory", storageError: { code: "storage" } });
    await page.evaluate(() => tab.comment(9001, 700, "still writing"));
    await expect.poll(() => outcomes(page)).toEqual(["saved"]);
    await (await load(await blank(), { cutOff: true })).evaluate(() => tab.client.logout());
    await expect.poll(() => status(page)).toMatchObject({ error: { code: "logged_out" } });
  });

  test.each([true, false])("refuses the commit of a leader that was overtaken (hinted: %s)", async (look) => {
    const page = await load(await blank(), { cutOff: true });
    const news = await page.evaluate(async (look) => {
      const storage = await tab.DeviceStorage.open("two leaders", () => {});
      const commit = (after: number, client: string) =>
        storage.exchange({
          seen: { commits: after, settled: 0, last: 0 },
          commit: {
            state: { ...tab.firstState, commits: after + 1, client },
            changes: [],
            snapshot: undefined,
            failures: new Map(),
            queries: [],
          },
          adds: [],
          look,
          wantQueries: false,
        });
      await commit(0, "old");
      await commit(1, "new");
      return commit(1, "old");
    }, look);
    expect(news).toMatchObject({ conflict: true, state: { client: "new" } });
  });

  async function withQueuedWrites() {
    const page = await open();
    await setOffline(page, true);
    await page.evaluate(() => Promise.all([tab.comment(1, 100, "one"), tab.comment(2, 100, "two")]));
    return page;
  }
  const damageRows = () =>
    tab.tamper("log", (entry) => JSON.parse(JSON.stringify(entry).replace("issue 7", "ISSUE 7")));

  test("with a damaged row shows none of it, syncs anew, and keeps its writes", async () => {
    const page = await withQueuedWrites();
    await page.evaluate(damageRows);
    await drained(await load(page));
    expect(await status(page)).toMatchObject({
      storage: "device",
      storageError: { message: expect.stringMatching(/damaged/) },
    });
    await expect.poll(() => texts(page)).toContain("issue 7");
    expect(await page.evaluate(() => tab.everShown.has("ISSUE 7"))).toBe(false);
    expect(await applied()).toEqual(["1", "2"]);
  });

  test("with a damaged row is mended by the leader for a new tab, even offline", async () => {
    await (await withQueuedWrites()).evaluate(damageRows);
    const second = await load(await blank());
    await expect.poll(() => texts(second)).toEqual(expect.arrayContaining(["issue 7", "two"]));
  });

  test.each(["cut short", "oversized"])("with a write that is %s reports it, and sends the rest", async (how) => {
    const page = await withQueuedWrites();
    await page.evaluate((how) => {
      const spoil = (json: string) =>
        how === "oversized" ? json.replace("one", "x".repeat(2 << 20)) : json.slice(0, 20);
      return tab.tamper("writes", (json: string) => (json.includes("one") ? spoil(json) : json));
    }, how);
    await drained(await load(page));
    expect(await page.evaluate(() => tab.failed)).toMatchObject([{ status: "rejected", code: "bad_write" }]);
    expect(await applied()).toEqual(["2"]);
  });

  test("with a damaged state reports the writes that it cannot safely send, and starts anew", async () => {
    const page = await withQueuedWrites();
    await page.evaluate(() => tab.tamper("meta", () => "junk"));
    await drained(await load(page));
    expect(await page.evaluate(() => tab.failed)).toMatchObject(
      [1, 2].map((id) => ({ status: "unknown", ops: [{ row: { id } }] })),
    );
    await page.evaluate(() => tab.comment(3, 100, "three"));
    await expect.poll(() => outcomes(page)).toEqual(["saved"]);
    expect(await status(page)).toMatchObject({ storage: "device", storageError: { code: "storage" } });
    expect(await applied()).toEqual(["3"]);
  });

  test("from a later version of the client tells this one to update", async () => {
    const page = await open();
    await page.evaluate(async () => {
      await tab.client.close();
      await new Promise((resolve) => (indexedDB.open('levada ["","1"]', 99).onsuccess = resolve));
    });
    expect(await status(await load(page))).toMatchObject({ storage: "memory", outdated: { code: "old_storage" } });
  });
});
