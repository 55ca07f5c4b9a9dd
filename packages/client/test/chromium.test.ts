/** Tabs that crash or hang, and storage that is cleared. These need Chromium's debugging protocol. */
import { describe, expect, test } from "vitest";
import { drained, hang, leads, outcomes, setOffline, shown, status, texts, setUpDevice } from "./device.ts";
import { chromium } from "./platforms.ts";
import { tokenFor } from "./rig.ts";

const { open, load, blank, origin, rig, applied, limitStorage, withQueuedWrites } = setUpDevice(chromium);

describe("a reload", () => {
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
    expect(await leader.evaluate(() => tab.records("log"))).toBeLessThan(4);
  });
});

describe("tabs", () => {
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
});

describe("a leader that cannot connect", () => {
  test.each([
    ["wrong_user", tokenFor(2)],
    ["token_expired", tokenFor(1, {}, -3600)],
  ])("for %s gives way to a tab with a good token", async (code, token) => {
    const old = await blank();
    await old.goto(origin());
    await old.evaluate((options) => tab.start(options), { url: rig().addresses, user: 1, token });
    await expect.poll(() => status(old)).toMatchObject({ error: { code } });
    const page = await load(await blank());
    await page.evaluate(() => tab.comment(1, 100, "from the new tab"));
    await expect.poll(() => outcomes(page)).toEqual(["saved"]);
  });
});

describe("a logout", () => {
  test.each(["has lost its database", "has no Web Locks"])("ends a tab that %s", async (how) => {
    const without = how.includes("Web Locks") ? "locks" : undefined;
    const [a, b] = [await open({ without }), await open({ without })];
    if (!without) {
      const cdp = await a.context().newCDPSession(a);
      await cdp.send("Storage.clearDataForOrigin", { origin: origin(), storageTypes: "indexeddb" });
    }
    await a.evaluate(() => tab.client.logout());
    await expect.poll(async () => [(await status(b)).connection, (await shown(b)).issues]).toEqual(["stopped", 0]);
  });

  test("goes on if the browser never answers a request for its list of databases", async () => {
    const page = await open();
    const left = await page.evaluate(async () => {
      indexedDB.databases = () => (Reflect.deleteProperty(indexedDB, "databases"), new Promise(() => {}));
      await tab.client.logout();
      return indexedDB.databases();
    });
    expect(left).toEqual([]);
  });

  test("resolves only once a paused tab of another name has let go of the store", async () => {
    const [paused, inView] = [await open({ name: "other" }), await open()];
    const resume = await hang(paused);
    await inView.evaluate(() => void tab.client.logout().then(() => (sessionStorage.resolved = true)));
    await expect.poll(() => status(inView)).toMatchObject({ error: { code: "logged_out" } });
    const resolved = () => inView.evaluate(() => !!sessionStorage.resolved);
    expect(await resolved()).toBe(false);
    await resume();
    await expect.poll(resolved).toBe(true);
    expect(await inView.evaluate(async () => [await indexedDB.databases(), localStorage.length])).toEqual([[], 0]);
    await expect.poll(() => status(paused)).toMatchObject({ error: { code: "logged_out" } });
  });

  test("lets the user's next client start anew, though it is made before the logout is over", async () => {
    const page = await open();
    const seen = await page.evaluate(
      async (options) => {
        await Promise.all([tab.client.logout(), tab.start(options)]);
        const write = tab.client.update("issue", { id: 100, title: "back again" });
        return [await write.queued, (await write.outcome).status];
      },
      { url: rig().addresses, user: 1, token: tokenFor(1) },
    );
    expect(seen).toEqual([true, "saved"]);
  });
});

describe("storage", () => {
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

  test("that is cleared lets no tab write ahead of the leader's queue, though a new tab finds none", async () => {
    const [a, b] = [await open(), await open()];
    await setOffline(b, true);
    await b.evaluate(() => tab.comment(1, 100, "queued"));
    await expect.poll(() => texts(a)).toContain("queued");
    const cdp = await a.context().newCDPSession(a);
    await cdp.send("Storage.clearDataForOrigin", { origin: origin(), storageTypes: "indexeddb,local_storage" });
    await b.evaluate(() => tab.comment(2, 100, "ahead"));
    const fresh = await blank();
    // A tab that is out of view does not take the lead, however long this test takes.
    await fresh.addInitScript(() => Object.defineProperty(document, "hidden", { value: true }));
    await load(fresh);
    await b.evaluate(() => tab.comment(3, 100, "still ahead"));
    await setOffline(b, false);
    await expect.poll(async () => (await outcomes(b)).sort()).toEqual(["rejected", "rejected", "saved"]);
    await setOffline(a, false);
    await drained(a);
    expect(await applied()).toEqual(["1"]);
  });

  test("that is cleared, and does not open again, lets no tab write ahead of the leader's queue", async () => {
    const [a, b] = [await withQueuedWrites(), await load(await blank())];
    await b.evaluate(() => {
      indexedDB.open = () => {
        throw new DOMException("the site's data is being cleared", "AbortError");
      };
      indexedDB.databases = async () => [];
    });
    const cdp = await a.context().newCDPSession(a);
    await cdp.send("Storage.clearDataForOrigin", { origin: origin(), storageTypes: "indexeddb,local_storage" });
    await expect.poll(async () => (await status(b)).storageError).toBeDefined();
    await b.evaluate(() => tab.comment(3, 100, "ahead"));
    await setOffline(b, false);
    await expect.poll(() => outcomes(b)).toHaveLength(1);
    expect(await outcomes(b)).toEqual(["rejected"]);
    await drained(a);
    expect(await applied()).toEqual(["1", "2"]);
  });

  test.for([true, false])("that closes with a transaction unanswered holds up no write (opens: %s)", async (opens) => {
    const page = await open();
    // Chromium does this when the disk is really full, which a test cannot bring about without privileges.
    await page.evaluate((opens) => {
      const { transaction } = IDBDatabase.prototype;
      IDBDatabase.prototype.transaction = function () {
        IDBDatabase.prototype.transaction = transaction;
        this.close();
        if (!opens)
          indexedDB.open = () => {
            throw new DOMException("the disk is full", "UnknownError");
          };
        setTimeout(() => this.dispatchEvent(new Event("close")));
        const never = new Proxy({}, { get: () => () => ({}) });
        return { objectStore: () => never } as never;
      };
      void tab.comment(1, 100, "on a full disk");
    }, opens);
    await expect.poll(() => outcomes(page)).toEqual(["saved"]);
    expect(await status(page)).toMatchObject(
      opens ? { storage: "device" } : { storage: "memory", storageError: { code: "storage" } },
    );
  });

  test("whose put throws at once, as at Firefox's quota, leaves the page no uncaught error", async () => {
    const page = await open();
    await page.evaluate(() => {
      IDBObjectStore.prototype.put = () => {
        throw new DOMException("no room", "QuotaExceededError");
      };
    });
    await rig().sql("INSERT INTO comment VALUES (1, 100, 1, 'from Postgres')");
    await expect.poll(() => texts(page)).toContain("from Postgres");
  });

  test("that is switched off, when its note is gone too, lets a page write ahead of the queue, and loses none", async () => {
    const page = await withQueuedWrites();
    await page.evaluate(() => tab.client.close().then(() => localStorage.clear()));
    await load(page, { without: "indexedDB" });
    await page.evaluate(() => tab.comment(3, 100, "ahead"));
    await expect.poll(() => outcomes(page)).toEqual(["saved"]);
    await drained(await load(page));
    expect(await applied()).toEqual(["3", "1", "2"]);
  });

  test("that is far over its quota has its queue sent, and no other tab takes a rejected write for saved", async () => {
    const [page, other] = [await blank(), await blank()];
    await limitStorage(page, 400_000);
    for (const each of [page, other]) await drained(await load(each));
    await setOffline(other, true);
    await other.evaluate(() => Promise.all([tab.comment(1, 100, "forged", 2), tab.comment(2, 100, "queued")]));
    await expect.poll(() => status(page)).toMatchObject({ pendingWrites: 2 });
    await limitStorage(page, 1);
    // Chromium asks for the quota again only when a write exceeds the room that it remembers.
    const large = () =>
      tab.comment(3, 100, Array.from({ length: 60_000 }, () => Math.random().toString(36).slice(2)).join(""));
    expect(await page.evaluate(large)).toBe(false);
    await setOffline(page, false);
    await expect.poll(() => outcomes(page)).toEqual(["saved"]);
    expect(await page.evaluate(() => tab.failed)).toMatchObject([{ code: "forbidden" }]);
    await drained(other);
    expect(await outcomes(other)).toEqual(["rejected", "saved"]);
    expect(await applied()).toEqual(["2", "3"]);
    expect((await status(await load(page, { cutOff: true }))).pendingWrites).toBe(0);
  });

  test("whose connection is lost brings back no rejected write at a reload", async () => {
    const page = await open();
    await page.evaluate(() => {
      IDBDatabase.prototype.transaction = new Proxy(IDBDatabase.prototype.transaction, {
        apply: (begin, db, args) => Reflect.apply(begin, (Object.assign(globalThis, { db }), db), args),
      });
    });
    await setOffline(page, true);
    expect(await page.evaluate(() => tab.comment(1, 100, "forged", 2))).toBe(true);
    // A browser does this when its storage process ends. The data is unharmed, and a new connection works.
    await page.evaluate(() => (globalThis as unknown as { db: IDBDatabase }).db.close());
    await setOffline(page, false);
    await expect.poll(() => outcomes(page)).toEqual(["rejected"]);
    await load(page, { cutOff: true });
    expect(await texts(page)).not.toContain("forged");
    expect([(await shown(page)).issues, (await status(page)).pendingWrites]).toEqual([30, 0]);
  });

  test("that is full loses no write that the leader has in memory, when another tab takes the lead", async () => {
    const page = await blank();
    await limitStorage(page, 300_000);
    await drained(await load(page));
    const other = await load(await blank());
    await drained(other);
    await setOffline(page, true);
    await expect.poll(() => status(other)).toMatchObject({ connection: "offline" });
    const queued = await page.evaluate(async () => {
      const noise = Array.from({ length: 60_000 }, () => Math.random().toString(36).slice(2)).join("");
      return [await tab.comment(1, 100, "queued"), await tab.comment(2, 100, noise), await tab.comment(3, 100, "last")];
    });
    expect(queued).toEqual([true, false, false]);
    await other.evaluate(() => tab.client.refreshToken());
    await expect.poll(() => leads(other)).toBe(true);
    for (const each of [page, other]) await setOffline(each, false);
    for (const each of [page, other]) await drained(each);
    expect([await outcomes(page), await applied()]).toEqual([
      ["saved", "saved", "saved"],
      ["1", "2", "3"],
    ]);
  });

  test("that is full before the first rows come leaves a tab working, which still hears of a logout", async () => {
    await rig().sql(
      "INSERT INTO comment SELECT n, 700, 1, md5(n::text) || md5((-n)::text) FROM generate_series(1, 9000) n",
    );
    const page = await blank();
    await limitStorage(page, 100_000);
    await load(page, { project: 7 });
    await expect.poll(async () => (await texts(page, 7)).length).toBe(9030);
    expect(await status(page)).toMatchObject({ storage: "memory", storageError: { code: "storage" } });
    await page.evaluate(() => tab.comment(9001, 700, "still writing"));
    await expect.poll(() => outcomes(page)).toEqual(["saved"]);
    await (await load(await blank(), { cutOff: true })).evaluate(() => tab.client.logout());
    await expect.poll(() => status(page)).toMatchObject({ error: { code: "logged_out" } });
  });
});
