/** One suite for every storage: IndexedDB in Chromium and in Firefox, and SQLite in Node and in Hermes, which are killed to reload. */
import { describe, expect, test } from "vitest";
import { damageRows, drained, outcomes, setOffline, setUpDevice, shown, status, texts } from "./device.ts";
import { seeded } from "./engine.ts";
import { chromium, firefox, hermes, sqlite, type Platform } from "./platforms.ts";

describe.each<Platform>([chromium, firefox, sqlite, hermes])("storage in $name", (platform) => {
  const { open, load, blank, rig, applied, withQueuedWrites, limitStorage } = setUpDevice(platform);

  test("after a reload shows the rows without a network, as partial, and then resumes without a resend", async () => {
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
    await page.evaluate(() =>
      tab.follow(tab.client.insert("issue", { id: 950, project_id: 9, title: "early", status: 0 })),
    );
    await load(page, { cutOff: true, project: 9 });
    expect(await texts(page, 9)).toEqual(["early"]);
    await drained(await load(page));
    expect(await rig().saved("SELECT title FROM issue WHERE id = 950")).toEqual(["early"]);
  });

  test("keeps every character of a row, also once its log has been compacted", async () => {
    const page = await open({ project: 8 });
    const odd = "\u0001\"\\'é\u{1f600}";
    for (const letter of "abcde") {
      await rig().sql(`UPDATE issue SET title = repeat('${letter}', 100000) || $t$${odd}$t$ WHERE id = 800`);
      await expect.poll(() => page.evaluate(() => tab.shown(8).texts[0]![0])).toBe(letter);
    }
    await load(page, { project: 8, cutOff: true });
    expect((await texts(page, 8))[0] === "e".repeat(100_000) + odd).toBe(true);
    expect((await status(page)).storageError).toBeUndefined();
    expect(await page.evaluate(() => tab.records("log"))).toBeLessThan(4);
  });

  test("loses no queued write and repeats none, when its app dies while it writes", async () => {
    const draw = seeded(3);
    const page = await open();
    const queued: string[] = [];
    for (let round = 0; round < 6; round++) {
      const [first, count] = [round * 1000, 1 + draw(20)];
      await page.evaluate(
        ({ first, count }) =>
          new Promise<void>((enough) => {
            const write = (id: number) =>
              tab.follow(tab.client.upsert("comment", { id, issue_id: 100, author_id: 1, body: "" })).then((queued) => {
                if (queued && id === first + count - 1) enough();
                if (queued && id < first + 200) void write(id + 1);
              });
            void write(first);
          }),
        { first, count },
      );
      queued.push(...Array.from({ length: count }, (_, i) => String(first + i)));
      await load(page);
    }
    await drained(page);
    const ids = await applied();
    expect(ids).toEqual([...new Set(ids)].sort((a, b) => Number(a) - Number(b)));
    expect(ids).toEqual(expect.arrayContaining(queued));
  });

  test("keeps users apart, and a logout wipes just one", async () => {
    const page = await open({ user: 2, project: 2 });
    await load(page, { project: 2, cutOff: true });
    expect((await shown(page, 2)).issues).toBe(0);
    await load(page);
    await expect.poll(() => shown(page)).toMatchObject({ issues: 30 });
    await setOffline(page, true);
    await page.evaluate(() => tab.comment(1, 100, "unsent").then(() => tab.client.logout()));
    await load(page, { cutOff: true });
    expect([(await shown(page)).issues, (await status(page)).pendingWrites]).toEqual([0, 0]);
    await load(page, { user: 2, project: 2, cutOff: true });
    expect((await shown(page, 2)).issues).toBe(30);
  });

  if (platform.limitStorage)
    test("when it fills up sends its queued writes first, and a reload repeats none", async () => {
      const page = await blank();
      await limitStorage(page, 300_000);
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

  test.each([true, false])("refuses the commit of a leader that was overtaken (hinted: %s)", async (look) => {
    const page = await load(await blank(), { cutOff: true });
    const news = await page.evaluate(async (look) => {
      const storage = await tab.openStorage("two leaders");
      const commit = (after: number, client: string) =>
        storage.exchange({
          seen: { commits: after, settled: 0, last: 0 },
          commit: {
            state: { ...tab.firstState, commits: after + 1, client },
            changes: [],
            snapshot: undefined,
            outcomes: new Map(),
            kept: [],
            queries: [],
          },
          adds: [],
          takes: new Map(),
          listed: { writes: [] },
          look,
          wantQueries: false,
        });
      await commit(0, "old");
      await commit(1, "new");
      const { conflict, state } = await commit(1, "old");
      return { conflict, state };
    }, look);
    expect(news).toMatchObject({ conflict: true, state: { client: "new" } });
  });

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

  test.each(["cut short", "oversized"])("with a write that is %s reports it, and sends the rest", async (how) => {
    const page = await withQueuedWrites();
    await page.evaluate((how) => {
      const spoil = (json: string) =>
        how === "oversized" ? json.replace("one", "x".repeat(3 << 20)) : json.slice(0, 20);
      return tab.tamper("writes", (json: string) => (json.includes("one") ? spoil(json) : json));
    }, how);
    await drained(await load(page));
    expect(await page.evaluate(() => tab.failed)).toMatchObject([{ status: "unknown", code: "storage" }]);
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
});
