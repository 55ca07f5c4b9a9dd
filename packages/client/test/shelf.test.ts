/** What the release of format 2 has stored, with writes and files on its shelf, as that release's own client leaves it. */
import { DatabaseSync } from "@photostructure/sqlite";
import { beforeAll, describe, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import type { BrowserTab } from "../../testing/browsers.ts";
import { startAttachments, UploadRefused, type Upload } from "../src/attachments.ts";
import { createClient } from "../src/index.ts";
import { sqliteStorage, type Execute } from "../src/sqlite.ts";
import { drained, outcomes, setOffline, setUpDevice, shown, status, texts } from "./device.ts";
import { chromium, firefox, type Platform } from "./platforms.ts";
import { bundleReleased, FORMAT_2, hasRelease } from "./released.ts";
import { tokenFor } from "./rig.ts";
import { q, schema } from "./tracker.ts";

const present = { createClient, sqliteStorage, startAttachments, UploadRefused };
type Database = InstanceType<typeof DatabaseSync>;

const never = () => new Promise<never>(() => {});
const comment = (id: number, body: string, author_id = 1) => ({ id, issue_id: 100, author_id, body });

describe.runIf(hasRelease)("a SQLite file", () => {
  const { rig, applied } = setUpDevice(chromium);
  let released: typeof present;
  beforeAll(async () => {
    const script = ["index", "sqlite", "attachments"].map((name) => `export * from "./src/${name}.ts";`).join("");
    released = new Function(`${await bundleReleased(script, { globalName: "levada" }, FORMAT_2)}; return levada`)();
  });

  function load(
    build: typeof present,
    db: Database,
    upload: (file: Upload) => Promise<unknown>,
    wrap = (e: Execute) => e,
  ) {
    const storage = build.sqliteStorage(wrap((sql, params) => db.prepare(sql).all(...params)));
    const options = { url: rig().addresses, schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
    const client = build.createClient({ ...options, storage, log() {} });
    onTestFinished(() => client.close());
    client.setOffline(true);
    const comments = client.watch(q.comment.orderBy("id"));
    comments.subscribe(() => {});
    return { client, comments, files: build.startAttachments(client, { upload }) };
  }

  function copyOf(db: Database): Database {
    const copy = new DatabaseSync(":memory:");
    for (const { name, sql } of db.prepare("SELECT * FROM sqlite_master WHERE type = 'table'").all()) {
      copy.exec(sql);
      for (const row of db.prepare(`SELECT * FROM ${name}`).all().map(Object.values))
        copy.prepare(`INSERT INTO ${name} VALUES (${row.map(() => "?").join()})`).run(...row);
    }
    return copy;
  }

  /** A file with a queued write, one on the shelf, a queued one that has passed that, and an edit on the shelf. */
  async function withShelf() {
    const db = new DatabaseSync(":memory:");
    const { client, files } = load(released, db, never);
    client.setOffline(false);
    await client.catchUp();
    client.setOffline(true);
    const key = files.add(new Uint8Array([1, 2, 3]));
    await client.insert("comment", comment(1, "before")).queued;
    await client.insert("comment", comment(2, key)).queued;
    await client.insert("comment", comment(3, "after")).queued;
    await client.update("comment", { id: 2, issue_id: 101 }).queued;
    await client.close();
    return { db, key };
  }

  async function sendAll(db: Database) {
    const uploads: string[] = [];
    const app = load(present, db, async ({ bytes }) => uploads.push((await bytes()).join()));
    app.client.setOffline(false);
    await app.client.catchUp();
    return { ...app, uploads };
  }

  test("opens whole, with its queued, kept, conditional and shelved writes, and sends each once", async () => {
    await rig().sql("INSERT INTO comment VALUES (9, 100, 1, 'old'); DELETE FROM audit");
    const db = new DatabaseSync(":memory:");
    const old = load(released, db, async ({ name }) => {
      if (name === "refused") throw new released.UploadRefused("too large");
      if (name === "slow") await never();
    });
    const add = (name: string, byte: number) => old.files.add(new Uint8Array([byte]), { name });
    old.client.setOffline(false);
    await expect.poll(() => old.comments.current.data).toHaveLength(1);
    const kept = add("kept", 1);
    await old.client.update("comment", { id: 8, body: kept }).outcome;
    const [slow, refused, quick] = [add("slow", 2), add("refused", 3), add("quick", 4)];
    await old.client.insert("comment", comment(1, slow)).queued;
    await old.client.insert("comment", comment(2, refused)).queued;
    await old.client.update("comment", { id: 1, body: quick }).queued;
    await old.client.insert("comment", comment(3, "passes, and is saved")).outcome;
    const states = () => [refused, quick].map((key) => old.files.get(key)?.status);
    await expect.poll(states).toEqual(["failed", "uploaded"]);
    old.client.setOffline(true);
    await old.client.update("comment", { id: 9, body: "new" }, { ifUnchanged: ["body"] }).queued;
    await old.client.update("comment", { id: 9, body: add("cover", 5) }, { ifUnchanged: ["body"] }).queued;
    const before = old.comments.current.data;
    await old.client.close();

    const offline = load(present, db, never);
    await offline.client.loaded;
    expect([offline.comments.current.data, offline.client.status.current.pendingWrites]).toEqual([before, 5]);
    await expect
      .poll(() => offline.files.current.map(({ name, status }) => `${name} ${status}`))
      .toEqual(["kept uploaded", "slow waiting", "refused failed", "quick uploaded", "cover waiting"]);
    await offline.client.close();

    const { client, files, uploads } = await sendAll(db);
    expect([await applied(), uploads.sort()]).toEqual([
      ["3", "1", "1", "9", "9"],
      ["2", "5"],
    ]);
    expect(client.keptWrites).toMatchObject([{ code: "not_found" }, { code: "upload", message: "too large" }]);
    await rig().sql("INSERT INTO comment VALUES (8, 100, 1, '')");
    for (const write of client.keptWrites) expect(await write.retry().outcome).toEqual({ status: "saved" });
    expect(uploads.slice(2)).toEqual(["1", "3"]);
    await expect.poll(() => files.current).toEqual([]);
  });

  test("has its writes sent in the order in which they were made, and its backup repeats none", async () => {
    const { db } = await withShelf();
    const backup = copyOf(db);
    const { client, uploads } = await sendAll(db);
    expect([await applied(), uploads, client.keptWrites]).toEqual([["1", "2", "3", "2"], ["1,2,3"], []]);
    await client.close();
    await sendAll(backup);
    expect(await applied()).toEqual(["1", "2", "3", "2"]);
  });

  test("repeats no write that the release has sent from a copy", async () => {
    const { db } = await withShelf();
    const backup = copyOf(db);
    const { client } = load(released, db, async () => {});
    client.setOffline(false);
    await client.loaded;
    await expect.poll(() => client.status.current.pendingWrites).toBe(0);
    await client.close();
    await sendAll(backup);
    expect(await applied()).toEqual(["1", "3", "2", "2"]);
  });

  test("is no longer the release's to send", async () => {
    const { db } = await withShelf();
    const { client } = load(present, db, never);
    await client.loaded;
    await client.close();
    const old = load(released, db, never).client;
    old.setOffline(false);
    expect(await old.insert("comment", comment(4, "ahead")).outcome).toMatchObject({ code: "storage" });
    expect([old.status.current.outdated?.code, await applied()]).toEqual(["old_storage", []]);
  });

  test.for([
    ["the process dies", (n: number, step: number) => n >= step, false],
    ["one statement takes effect and fails", (n: number, step: number) => n === step, true],
  ] as const)("has each write once if %s, at any step", async ([, fails, late]) => {
    const { db } = await withShelf();
    for (let step = 1, statements = 0; statements >= step - 1; step++) {
      const copy = copyOf(db);
      statements = 0;
      const { client } = load(present, copy, never, (execute) => (sql, params) => {
        if (!fails(++statements, step)) return execute(sql, params);
        if (late) void execute(sql, params);
        throw new Error("disk I/O error");
      });
      await client.loaded;
      await client.close();
      if (copy.isTransaction) copy.exec("ROLLBACK");
      const next = load(present, copy, never).client;
      await next.loaded;
      const ids = next.inspect().writes.map(({ ops }) => Number(Object(ops![0]).row.id));
      expect(ids, `step ${step}`).toEqual([1, 2, 3, 2]);
      await next.close();
    }
  });

  test("that is full has its shelf sent", async () => {
    const { db } = await withShelf();
    db.exec("VACUUM; PRAGMA max_page_count = 1");
    await sendAll(db);
    expect(await applied()).toEqual(["1", "2", "3", "2"]);
  });
});

describe.runIf(hasRelease).each<Platform<BrowserTab>>([chromium, firefox])("IndexedDB in $name", (platform) => {
  const { rig, load, blank, origin, applied } = setUpDevice(platform);
  let released: string;
  beforeAll(async () => void (released = await bundleReleased(`import "./test/tab.page.ts"`, {}, FORMAT_2)));

  async function openOld(place: { app?: string; name?: string }) {
    const page = await blank();
    await page.goto(origin());
    await page.evaluate((script) => void new Function(script)(), released);
    const options = { url: rig().addresses, user: 1, ...place, project: 1, token: tokenFor(1), attachments: true };
    await page.evaluate((options) => tab.start(options), options);
    await expect.poll(() => shown(page)).toMatchObject({ status: "complete" });
    return page;
  }

  /** Its upload never ends. */
  const attach = (page: BrowserTab, id: number) =>
    page.evaluate((id) => {
      const key = tab.files.add(new Uint8Array([1, 2, 3]));
      return tab.comment(id, 100, key).then(() => key);
    }, id);

  async function sendAll(page: BrowserTab) {
    await expect.poll(() => status(page)).toMatchObject({ connection: "online" });
    await setOffline(page, true);
    await page.evaluate(() => {
      tab.upload = ({ bytes }) => bytes().then((all) => all.join() === "1,2,3" || Promise.reject(new Error("wrong")));
    });
    await setOffline(page, false);
    await drained(page);
  }

  test.for([{}, { app: "shop", name: "org" }])("opens whole beside a tab of the release, as %j", async (place) => {
    const old = await openOld(place);
    await old.evaluate(() => tab.comment(9, 100, "another's", 2));
    await drained(old);
    await setOffline(old, true);
    await old.evaluate(() => tab.comment(1, 100, "before"));
    const key = await attach(old, 2);
    await old.evaluate(() => tab.follow(tab.client.update("comment", { id: 1, body: "x" }, { ifUnchanged: ["body"] })));

    const page = await load(await blank(), { ...place, attachments: true });
    expect(await texts(page)).toEqual(expect.arrayContaining([key, "x"]));
    expect(await page.evaluate(() => tab.client.keptWrites.map(({ code }) => code))).toEqual(["forbidden"]);
    expect(await old.evaluate(() => tab.comment(3, 100, "ahead"))).toBe(false);
    await expect.poll(() => old.evaluate(() => tab.failed.at(-1))).toMatchObject({ code: "storage" });
    expect((await status(old)).outdated?.code).toBe("old_storage");
    // Only now, since Firefox logs an error for a socket that is given up while it opens.
    await old.evaluate(() => tab.client.setOffline(false));
    await expect.poll(applied).toEqual(["1"]);
    await sendAll(page);
    expect(await applied()).toEqual(["1", "2", "1"]);
  });

  test("a tab of the release under another name sends nothing ahead of its shelf", async () => {
    const old = await openOld({ name: "org" });
    await setOffline(old, true);
    await attach(old, 1);
    await load(await blank(), { cutOff: true });
    await old.evaluate(() => tab.follow(tab.client.delete("comment", { id: 1 })));
    await expect.poll(() => outcomes(old)).toContain("rejected");
    await sendAll(await load(await blank(), { name: "org", attachments: true }));
    expect(await applied()).toEqual(["1"]);
  });

  test("another app that still runs the release keeps its storage", async () => {
    await drained(await load(await blank(), { app: "shop", name: "org" }));
    expect(await status(await openOld({ app: "blog", name: "org" }))).toMatchObject({ storage: "device" });
  });
});
