/** A lone IndexedDB database moves into its user's store, beside tabs of the release that wrote it. */
import { beforeAll, describe, expect, test } from "vitest";
import type { BrowserTab } from "../../testing/browsers.ts";
import { drained, outcomes, setOffline, setUpDevice, shown, status } from "./device.ts";
import { chromium, firefox, type Platform } from "./platforms.ts";
import { bundleReleased, hasRelease } from "./released.ts";
import { tokenFor } from "./rig.ts";

/** From its `step`th call to IndexedDB on, a page changes nothing, and what it had begun is undone. */
function crashAt(step: number) {
  const begun = new Set<IDBTransaction>();
  function count(prototype: object, method: string) {
    const real = Reflect.get(prototype, method);
    Reflect.set(prototype, method, function (this: { transaction?: IDBTransaction }, ...args: unknown[]) {
      if (this instanceof IDBObjectStore) begun.add(this.transaction);
      if (--step > 0) {
        const made = real.apply(this, args);
        if (made instanceof IDBOpenDBRequest)
          made.addEventListener("upgradeneeded", () => begun.add(made.transaction!));
        return made;
      }
      sessionStorage.crashed = true;
      for (const tx of begun) {
        try {
          tx.abort();
        } catch {} // it has ended
      }
      if (method === "createObjectStore") return {}; // an event's handler has nobody to throw to
      throw new Error("the page has crashed");
    });
  }
  sessionStorage.clear();
  count(IDBFactory.prototype, "open");
  for (const method of ["transaction", "createObjectStore"]) count(IDBDatabase.prototype, method);
  for (const method of ["put", "delete", "clear"]) count(IDBObjectStore.prototype, method);
}

/** The number of records in each database. */
async function records() {
  const result = <T>(request: IDBRequest<T>) =>
    new Promise<T>((resolve) => (request.onsuccess = () => resolve(request.result)));
  const counts: Record<string, number> = {};
  for (const { name } of await indexedDB.databases()) {
    const db = await result(indexedDB.open(name!));
    counts[name!] = 0;
    for (const store of ["meta", "log", "writes"])
      counts[name!]! += await result(db.transaction(store).objectStore(store).count());
    db.close();
  }
  return counts;
}

describe.runIf(hasRelease).each<Platform<BrowserTab>>([chromium, firefox])("in $name", (platform) => {
  const { rig, open, load, blank, origin, applied, limitStorage } = setUpDevice(platform);
  let released: string;
  beforeAll(async () => {
    // Only nodes of an earlier release take that client's writes. The app may be upgraded before them.
    released = (await bundleReleased(`import "./test/tab.page.ts"`)).replace("protocol: 1,", "$& holds: true,");
  });

  async function loadOld(page: BrowserTab, name: string, cutOff = false) {
    await page.goto(origin());
    await page.evaluate((script) => void new Function(script)(), released);
    const options = { url: rig().addresses, user: 1, name, project: 1, token: cutOff ? undefined : tokenFor(1) };
    await page.evaluate((options) => tab.start(options), options);
    return page;
  }
  const comment = (page: BrowserTab, id: number) => page.evaluate((id) => tab.comment(id, 100, `comment ${id}`), id);

  /** Leaves a tab of the release, which has stored its rows and then queued two writes. */
  async function oldWithQueue(page: BrowserTab, name: string, first = 1) {
    await loadOld(page, name);
    await expect.poll(() => shown(page)).toMatchObject({ status: "complete" });
    await setOffline(page, true);
    expect([await comment(page, first), await comment(page, first + 1)]).toEqual([true, true]);
    return page;
  }

  const places = [
    ["", {}],
    ["org", { name: "org" }],
    ["shop", { app: "shop" }],
    ["org", { app: "shop", name: "org" }],
  ] as const;

  test.for(places)(
    "the database %j opens whole as %j, and a tab that stayed open adds no second queue",
    async ([name, place]) => {
      const old = await oldWithQueue(await blank(), name);
      const page = await load(await blank(), { ...place, cutOff: true });
      expect(await shown(page)).toMatchObject({
        issues: 30,
        texts: expect.arrayContaining(["comment 1", "comment 2"]),
      });
      expect(await status(page)).toMatchObject({ storage: "device", pendingWrites: 2 });
      expect(await comment(old, 3)).toBe(false);
      await expect.poll(() => outcomes(old)).toEqual(["rejected"]);
      expect((await status(old)).outdated?.code).toBe("old_storage");
      await old.evaluate(() => tab.client.setOffline(false));
      await drained(await load(page, place));
      await loadOld(old, name);
      expect(await status(old)).toMatchObject({ storage: "memory", pendingWrites: 0 });
      expect([await applied(), await page.evaluate(() => tab.failed)]).toEqual([["1", "2"], []]);
    },
  );

  test("a crash at any step loses no write and repeats none, though the release runs again after it", async () => {
    const [page, expected] = [await blank(), [] as number[]];
    const oldStored = new Set<boolean>();
    for (let step = 1, crashed = true; crashed; step++) {
      const [name, id] = [`org ${step}`, 10 * step];
      await oldWithQueue(page, name, id);
      await page.goto(origin());
      await page.evaluate(crashAt, step);
      await page.evaluate((options) => tab.start(options), { url: rig().addresses, user: 1, name });
      crashed = await page.evaluate(() => !!sessionStorage.crashed);
      const stored = await comment(await loadOld(page, name, true), id + 2);
      if (!stored) await expect.poll(() => outcomes(page), { message: name }).toEqual(["rejected"]);
      oldStored.add(stored);
      const queue = stored ? [id, id + 1, id + 2] : [id, id + 1];
      await load(page, { name, cutOff: true });
      expect([(await shown(page)).issues, (await status(page)).pendingWrites], name).toEqual([30, queue.length]);
      await drained(await load(page, { name }));
      expected.push(...queue);
      expect([await applied(), await page.evaluate(() => tab.failed)], name).toEqual([expected.map(String), []]);
      expect((await page.evaluate(records))[`levada ["${name}","1"]`], name).toBe(0);
    }
    expect([...oldStored], "the crashes came before the release was shut out, and after").toEqual([true, false]);
  }, 600_000);

  test("two tabs move a database at once, while the release writes and sends", async () => {
    const old = await oldWithQueue(await blank(), "org");
    await setOffline(old, false);
    const writing = old.evaluate(async () => {
      let id = 3;
      while (await tab.comment(id, 100, "busy")) id++;
      return id - 1;
    });
    const pages = await Promise.all([open({ name: "org" }), open({ name: "org" })]);
    const queued = await writing;
    for (const page of pages) await drained(page);
    // The write that found the storage gone may have been sent from memory.
    const ids = (await applied()).map(Number).filter((id) => id <= queued);
    expect(ids).toEqual(Array.from({ length: queued }, (_, i) => i + 1));
    expect(await pages[0]!.evaluate(() => tab.failed)).toEqual([]);
  });

  test("the release cannot begin a queue under a name that it had never used", async () => {
    const page = await load(await blank(), { name: "org", cutOff: true });
    await comment(page, 1);
    expect(await comment(await loadOld(page, "org", true), 2)).toBe(false);
    await expect.poll(() => outcomes(page)).toEqual(["rejected"]);
    await drained(await load(page, { name: "org" }));
    expect(await applied()).toEqual(["1"]);
  });

  test("a queue that the release makes after its own logout is sent", async () => {
    const old = await oldWithQueue(await blank(), "org");
    const page = await load(await blank(), { name: "org", cutOff: true });
    await old.evaluate(() => tab.client.logout());
    await expect.poll(() => status(page)).toMatchObject({ error: { code: "logged_out" } });
    await oldWithQueue(old, "org", 3);
    await drained(await load(page, { name: "org" }));
    expect(await applied()).toEqual(["3", "4"]);
  });

  test("only one app takes a database, and another's logout leaves it", async () => {
    const page = await oldWithQueue(await blank(), "org");
    await load(page, { app: "shop", name: "org", cutOff: true });
    await load(page, { app: "blog", name: "org", cutOff: true });
    expect((await status(page)).pendingWrites).toBe(0);
    await page.evaluate(() => tab.client.logout());
    expect(Object.keys(await page.evaluate(records)).sort()).toEqual(['levada ["","1","shop"]', 'levada ["org","1"]']);
    await drained(await load(page, { app: "shop", name: "org" }));
    expect(await applied()).toEqual(["1", "2"]);
  });

  test.for([true, false])("a logout takes a database that has not moved, if told to (listed: %s)", async (listed) => {
    const old = await oldWithQueue(await blank(), "org");
    const page = await open({ unlisted: !listed });
    expect(await page.evaluate(() => tab.client.logout().catch(({ code }) => code))).toBe("unsaved_writes");
    expect(await comment(old, 3)).toBe(true);
    await page.evaluate(() => tab.client.logout({ discard: true }));
    await expect.poll(() => status(old)).toMatchObject({ error: { code: "logged_out" } });
    expect(await old.evaluate(async () => [await indexedDB.databases(), localStorage.length])).toEqual([[], 0]);
  });

  test.runIf(platform.limitStorage).for(["", "org"])(
    "the queue of %j is sent though the quota is used up",
    async (name) => {
      const page = await blank();
      await limitStorage(page, 4 << 20);
      await oldWithQueue(page, name);
      await page.evaluate(async () => {
        await tab.client.close();
        const folder = await navigator.storage.getDirectory();
        for (let size = 1 << 20, n = 0; size >= 256;) {
          try {
            const file = await (await folder.getFileHandle(`filler ${n++}`, { create: true })).createWritable();
            await file.write(new Uint8Array(size));
            await file.close();
          } catch {
            size /= 4;
          }
        }
      });
      await drained(await load(page, { name }));
      expect(await applied()).toEqual(["1", "2"]);
    },
  );
});
