/**
 * Storage that other releases wrote. Each file in stored/ has all the records that one left: 30 rows, and two queued writes.
 * Those were made on another Postgres, so this one holds them.
 */
import { DatabaseSync } from "@photostructure/sqlite";
import { mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { startAttachments } from "../src/attachments.ts";
import { createClient, type StoreName } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { drained, setUpDevice, shown, status } from "./device.ts";
import { chromium } from "./platforms.ts";
import { tokenFor } from "./rig.ts";
import { q, schema } from "./tracker.ts";

const { rig, applied, blank, origin, load } = setUpDevice(chromium);

const name = 'levada ["","1"]';
const stored = new URL("stored/", import.meta.url);
const releases = readdirSync(stored);
let copies = 0;
/** Each copy's writes get names of their own, since Postgres applies a name only once. */
const recordsOf = (release: string): [StoreName, string | number, unknown][] =>
  readFileSync(new URL(release, stored), "utf8")
    .replace(/(?<=\\"name\\":\\"\w{15})\w/g, (copies++).toString(36))
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));

/** Makes a SQLite file as those releases did, with no number. */
function fileOf(release: string) {
  const folder = mkdtempSync(`${tmpdir()}/levada-`);
  onTestFinished(() => rmSync(folder, { recursive: true }));
  const db = new DatabaseSync(`${folder}/db`);
  db.exec("CREATE TABLE levada (name TEXT, store TEXT, key, value TEXT, PRIMARY KEY (name, store, key))");
  db.exec("PRAGMA user_version = 7"); // the app's own
  for (const [store, key, value] of recordsOf(release))
    db.prepare("INSERT INTO levada VALUES (?, ?, ?, ?)").run(name, store, key, JSON.stringify(value));
  async function open() {
    const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
    const options = { url: rig().addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
    const client = createClient({ ...options, schema, storage });
    onTestFinished(() => client.close());
    client.setOffline(true);
    await client.loaded;
    return client;
  }
  return { db, open, bytes: () => readFileSync(`${folder}/db`) };
}

test.for(releases)("IndexedDB opens whole, sends its queue, and takes an attachment: %s", async (release) => {
  const page = await blank();
  await page.goto(origin());
  await page.evaluate(
    ({ name, records }) =>
      new Promise((done) => {
        const request = indexedDB.open(name, 1);
        request.onupgradeneeded = () => {
          for (const store of ["meta", "log", "writes"]) request.result.createObjectStore(store);
          for (const [store, key, value] of records) request.transaction!.objectStore(store).put(value, key);
        };
        request.onsuccess = () => done(request.result.close());
      }),
    { name, records: recordsOf(release) },
  );
  await load(page, { cutOff: true });
  expect(await shown(page)).toMatchObject({ issues: 30, texts: expect.arrayContaining(["one", "two"]) });
  expect((await status(page)).storageError).toBeUndefined();
  await drained(await load(page, { attachments: true }));
  expect(await applied()).toEqual([]);
  await page.evaluate(() => Promise.all(tab.client.keptWrites.map((write) => write.retry().outcome)));
  expect(await applied()).toEqual(["1", "2"]);
  await page.evaluate(() => void (tab.upload = ({ bytes }) => bytes()));
  expect(await page.evaluate(() => tab.comment(3, 100, tab.files.add(new Uint8Array(9))))).toBe(true);
  await expect.poll(applied).toEqual(["1", "2", "3"]);
});

test.for(releases)(
  "a SQLite file with no number opens whole, gets one, sends its queue, and takes an attachment: %s",
  async (release) => {
    const { db, open } = fileOf(release);
    const client = await open();
    expect(client.watch(q.issue.where("project_id", "=", 1)).current.data).toHaveLength(30);
    expect(client.status.current.storageError).toBeUndefined();
    expect(db.prepare("SELECT * FROM levada_format, pragma_user_version").all()).toEqual([
      { version: 3, user_version: 7 },
    ]);
    client.setOffline(false);
    await client.catchUp();
    expect(await applied()).toEqual([]);
    await Promise.all(client.keptWrites.map((write) => write.retry().outcome));
    expect(await applied()).toEqual(["1", "2"]);
    const body = startAttachments(client, { upload: ({ bytes }) => bytes() }).add(new Uint8Array(9));
    expect(await client.insert("comment", { id: 3, issue_id: 100, author_id: 1, body }).queued).toBe(true);
    await expect.poll(applied).toEqual(["1", "2", "3"]);
  },
);

test("a SQLite file with no room for its number has its queue sent", async () => {
  const { db, open } = fileOf(releases[0]!);
  // It is given a position that this Postgres has.
  const [line] = await rig().sql("SELECT line FROM levada.fence LIMIT 1");
  const set = "json_set(json_remove(value, '$.check'), '$.line', ?, '$.position.version', 1)";
  db.prepare(`UPDATE levada SET value = ${set} WHERE key = 'state'`).run(line!);
  db.exec("PRAGMA max_page_count = 1");
  const client = await open();
  client.setOffline(false);
  await client.catchUp();
  expect(await applied()).toEqual(["1", "2"]);
});

test("a SQLite file of a later format is left as it is, and no write overtakes its queue", async () => {
  const { db, open, bytes } = fileOf(releases[0]!);
  db.exec("CREATE TABLE levada_format AS SELECT 4 AS version");
  const before = bytes();
  const client = await open();
  expect(client.status.current).toMatchObject({
    storage: "memory",
    outdated: { code: "old_storage" },
    storageError: { message: expect.stringContaining("format 4") },
  });
  expect(await client.delete("comment", { id: 1 }).outcome).toMatchObject({ status: "rejected", code: "storage" });
  await expect(client.logout()).rejects.toThrow("update the app");
  expect(bytes().equals(before)).toBe(true);
});

test("a state that the last release stored is held to its checksum", async () => {
  const { db, open } = fileOf("ee4c080f.jsonl");
  db.exec("UPDATE levada SET value = json_set(value, '$.offset', 1) WHERE key = 'state'");
  expect((await open()).status.current.storageError?.message).toContain("damaged");
});

test.for(["commits", "offset"])("a state whose %s has changed on the disk is known to be damaged", async (field) => {
  const { db, open } = fileOf(releases[0]!);
  const client = await open();
  client.setOffline(false);
  await client.catchUp();
  await client.close();
  db.exec(`UPDATE levada SET value = json_set(value, '$.${field}', 1000) WHERE key = 'state'`);
  expect((await open()).status.current.storageError?.message).toContain("damaged");
});
