/** A client whose storage fills up sends all that it has queued, and a reload brings back nothing older. */
import { DatabaseSync } from "@photostructure/sqlite";
import { mkdtempSync, readFileSync, readdirSync, rmSync, statSync } from "node:fs";
import { tmpdir } from "node:os";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema, queries, type Client } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";

const schema = defineSchema({
  reading: {
    key: ["id"],
    columns: { id: { kind: "int", name: "int8", serial: true, default: true }, body: { kind: "text", name: "text" } },
  },
});
const first = queries(schema).reading.where("id", "=", 1).one();

let rig: Rig;
beforeAll(async () => {
  const sql =
    "CREATE TABLE reading (id bigserial PRIMARY KEY, body text CHECK (body <> 'bad'));" +
    "INSERT INTO reading (body) VALUES ('old');";
  rig = await startRig({ sql, more: ["reading"] });
});
afterAll(() => rig.stop());

const paused = (client: Pick<Client, "status">) => expect.poll(() => client.status.current.error?.code).toBe("storage");

/** Never gets a child to the node. */
class Losing extends WebSocket {
  override send(message: string) {
    if (!String(message).includes("child of")) super.send(message);
  }
}

/** The disk has no room for the statements that match `disk.refuses`, until one matches `disk.frees`. */
function newDevice(user: number, file = ":memory:") {
  const db = new DatabaseSync(file);
  const disk = { refuses: /^$/, frees: undefined as RegExp | undefined };
  const storage = sqliteStorage(async (sql, params) => {
    if (disk.refuses.test(sql)) throw new Error("database or disk is full");
    if (disk.frees?.test(sql)) disk.refuses = /^$/;
    return db.prepare(sql).all(...params);
  });
  const options = { url: rig.addresses, user, token: tokenFor(user), WebSocket, connectOnServer: true, log() {} };
  function load(offline: boolean, Socket = WebSocket) {
    const client = createClient({ ...options, schema, storage, WebSocket: Socket });
    onTestFinished(() => client.close());
    client.setOffline(offline);
    client.watch(first).subscribe(() => {});
    return client;
  }
  async function fillUp(client: ReturnType<typeof load>) {
    db.exec("PRAGMA max_page_count = 1"); // the file may not grow any more
    expect(await client.insert("reading", { body: "x".repeat(100_000) }).queued).toBe(false);
  }
  return { load, fillUp, disk, db };
}

test("a queue whose results outgrow the ledger is saved, once", async () => {
  const { load, fillUp } = newDevice(1);
  const client = load(false);
  await client.catchUp();
  client.setOffline(true);
  const writes = Array.from({ length: 6 }, () =>
    client.write((rows) => Array.from({ length: 1000 }, () => rows.insert("reading", { body: "imported" }))),
  );
  expect(await Promise.all(writes.map((write) => write.queued))).not.toContain(false);
  await fillUp(client);
  client.setOffline(false);
  await expect.poll(() => client.status.current.pendingWrites).toBe(0);
  for (const write of writes) expect(await write.outcome).toEqual({ status: "saved" });
  await client.close();
  await load(false).catchUp();
  expect(await rig.saved("SELECT count(*) FROM reading WHERE body = 'imported'")).toEqual(["6000"]);
});

test("the stored rows stay until later ones are shown, and then do not come back", async () => {
  const { load, fillUp } = newDevice(2);
  const before = load(false);
  await before.fetch(first);
  before.setOffline(true);
  await fillUp(before);
  await before.close();

  const client = load(true);
  await client.loaded;
  expect(client.watch(first).current.data?.body).toBe("old");
  const write = client.update("reading", { id: 1, body: "new" });
  expect(await write.queued).toBe(true);
  await fillUp(client);
  client.setOffline(false);
  expect(await write.outcome).toEqual({ status: "saved" });
  await client.close();

  const after = load(true);
  await after.loaded;
  expect(after.watch(first).current.data?.body).not.toBe("old");
});

test.each(["before", "as"])("what could not be deleted goes once there is room, %s the client closes", async (when) => {
  await rig.sql("UPDATE reading SET body = 'old' WHERE id = 1");
  await rig.caughtUp();
  const { load, disk, db } = newDevice(3);
  const client = load(false);
  await client.fetch(first);
  disk.refuses = /^(REPLACE|DELETE)/;
  await rig.sql("UPDATE reading SET body = 'new' WHERE id = 1");
  expect(await client.update("reading", { id: 1, body: "bad" }).outcome).toMatchObject({ status: "rejected" });
  await expect.poll(() => client.watch(first).current.data?.body).toBe("new");
  disk.refuses = /^$/;
  if (when === "before")
    await expect.poll(() => db.prepare("SELECT 1 FROM levada WHERE store <> 'meta'").all()).toEqual([]);
  await client.close();

  const after = load(true);
  await after.loaded;
  expect([after.watch(first).current.data?.body, after.status.current.pendingWrites]).toEqual([undefined, 0]);
});

test("SQLite needs no new room to open its file and to delete, and keeps nothing of a user who logs out", async () => {
  const folder = mkdtempSync(`${tmpdir()}/levada-`);
  onTestFinished(() => rmSync(folder, { recursive: true }));
  const sizes = () => readdirSync(folder).map((file) => [file, statSync(`${folder}/${file}`).size]);
  async function open() {
    const db = new DatabaseSync(`${folder}/db`);
    const driver = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
    return { db, driver, stored: await driver.open("user", () => {}) };
  }
  const before = await open();
  for (let key = 1; key <= 200; key++)
    await before.stored.transaction("write", (tx) => tx.put("log", key, "secret".repeat(200)));
  before.db.close();
  const room = sizes();

  const { driver, stored } = await open();
  await stored.transaction("durable write", (tx) => tx.delete("log", 0, 200));
  expect(sizes()).toEqual(room);
  expect(readdirSync(folder)).toEqual(["db", "db-journal"]);
  await driver.wipe("user");
  for (const file of readdirSync(folder)) expect(readFileSync(`${folder}/${file}`).includes("secret")).toBe(false);
  expect(statSync(`${folder}/db-journal`).size).toBe(1 << 20);
});

test.each([
  ["deleted", /^REPLACE/],
  ["sent once there is room", /^(REPLACE|DELETE)/],
])("writes that were queued before the first connection have their true outcomes, and are %s", async (how, refuses) => {
  const { load, disk } = newDevice(4);
  const client = load(true);
  const writes = [how, "bad"].map((body) => client.insert("reading", { body }));
  for (const write of writes) expect(await write.queued).toBe(true);
  disk.refuses = refuses;
  client.setOffline(false);
  writes.push(client.insert("reading", { body: `${how} later` }));
  if (how !== "deleted") await paused(client).then(() => (disk.refuses = /^$/));
  const outcomes = await Promise.all(writes.map((write) => write.outcome));
  expect(outcomes.map(({ status }) => status)).toEqual(["saved", "rejected", "saved"]);
  await client.close();

  disk.refuses = /^$/;
  const after = load(false);
  const failed: string[] = [];
  after.onFailedWrite(({ status }) => failed.push(status));
  await after.catchUp();
  expect(failed).toEqual([]);
  const saved = await rig.saved(`SELECT body FROM reading WHERE body LIKE '${how}%' ORDER BY id`);
  expect(saved).toEqual([how, `${how} later`]);
});

test("SQLite gives back its reserve if there is no room for the journal too", async () => {
  const folder = mkdtempSync(`${tmpdir()}/levada-`);
  onTestFinished(() => rmSync(folder, { recursive: true }));
  const { load, disk } = newDevice(5, `${folder}/db`);
  disk.refuses = /^UPDATE levada_reserve/;
  expect(await load(true).insert("reading", { body: "kept" }).queued).toBe(true);
  expect(statSync(`${folder}/db`).size).toBeLessThan(100_000);
});

test.each([
  ["room", /^$/],
  ["no room", /^REPLACE/],
])("a start with %s sends nothing in place of the writes that were saved from memory", async (room, refuses) => {
  const { load, disk } = newDevice(6);
  const client = load(true);
  const writes = [1, 2, 3].map(() => client.insert("reading", { body: "early" }));
  for (const write of writes) expect(await write.queued).toBe(true);
  disk.refuses = /^REPLACE/;
  client.setOffline(false);
  for (const write of writes) expect(await write.outcome).toMatchObject({ status: "saved" });
  await client.close();

  const sent: string[] = [];
  class Noting extends WebSocket {
    override send(message: string) {
      if (String(message).startsWith('{"type":"write"')) sent.push(message);
      super.send(message);
    }
  }
  disk.refuses = /^$/;
  const after = load(true, Noting as typeof WebSocket);
  const write = after.insert("reading", { body: room });
  expect(await write.queued).toBe(true);
  disk.refuses = refuses;
  after.setOffline(false);
  expect(await write.outcome).toMatchObject({ status: "saved" });
  expect(sent.map((message) => JSON.parse(message))).toMatchObject([{ id: 1, settled: 0 }]);
});

test("a child is saved after a restart, if its parent was sent while the disk took only deletions", async () => {
  const name = "only deletions";
  const { load, disk } = newDevice(70);
  const client = load(false, Losing as typeof WebSocket);
  await client.catchUp();
  client.setOffline(true);
  const [parent, bad] = [client.insert("reading", { body: name }), client.insert("reading", { body: "bad" })];
  expect(await client.insert("reading", { body: `child of ${parent.id}` }).queued).toBe(true);
  disk.refuses = /^REPLACE/;
  client.setOffline(false);
  expect([(await parent.outcome).status, (await bad.outcome).status]).toEqual(["saved", "rejected"]);
  await client.close();

  disk.refuses = /^$/;
  const [after, failed] = [load(false), [] as string[]];
  after.onFailedWrite(({ status }) => failed.push(status));
  await after.catchUp();
  const family = `SELECT count(*) FROM reading p, reading c WHERE p.body = '${name}' AND c.body = 'child of ' || p.id`;
  expect(await rig.saved(family)).toEqual(["1"]);
  expect(failed).toEqual([]);
});

test.for(["before", "after"])("a child survives a disk that takes nothing, %s the first connection", async (when) => {
  await rig.sql("DELETE FROM reading WHERE body = 'parent'");
  const { load, disk } = newDevice(7);
  const client = load(when === "before", Losing as typeof WebSocket);
  if (when === "after") await client.catchUp().then(() => client.setOffline(true));
  const parent = client.insert("reading", { body: "parent" });
  expect(await client.insert("reading", { body: `child of ${parent.id}` }).queued).toBe(true);
  disk.refuses = /^(REPLACE|DELETE)/;
  client.setOffline(false);
  await paused(client);
  await client.close();

  disk.refuses = /^$/;
  await load(false).catchUp();
  const family = "SELECT count(*) FROM reading p, reading c WHERE p.body = 'parent' AND c.body = 'child of ' || p.id";
  expect(await rig.saved(family)).toEqual(["1"]);
});

test.for([
  ["once the reserve is given back", /^DELETE/],
  ["at no time", undefined],
] as const)(
  "a parent and its child that were queued before the first connection are saved, if there is room %s",
  async ([when, frees]) => {
    const { load, disk } = newDevice(8);
    const client = load(true);
    const parent = client.insert("reading", { body: when });
    const child = client.insert("reading", { body: `child of ${parent.id}` });
    expect(await child.queued).toBe(true);
    Object.assign(disk, { refuses: /^REPLACE/, frees });
    client.setOffline(false);
    expect([await parent.outcome, await child.outcome]).toMatchObject([{ status: "saved" }, { status: "saved" }]);
    const family = `SELECT count(*) FROM reading p, reading c WHERE p.body = '${when}' AND c.body = 'child of ' || p.id`;
    expect(await rig.saved(family)).toEqual(["1"]);
  },
);

test.for(["makes", "makes no"])(
  "a queued child is saved after more results than the ledger holds, if deleting %s room",
  async (how) => {
    const { load, disk, db } = newDevice(9);
    const client = load(false, Losing as typeof WebSocket);
    await client.catchUp();
    client.setOffline(true);
    const parent = client.insert("reading", { body: how });
    const imports = Array.from({ length: 6 }, () =>
      client.write((rows) => Array.from({ length: 1000 }, () => rows.insert("reading", { body: `${how} import` }))),
    );
    await client.insert("reading", { body: `child of ${parent.id}` }).queued;
    if (how === "makes") db.exec("PRAGMA max_page_count = 1");
    else disk.refuses = /^REPLACE/;
    client.setOffline(false);
    expect(await imports.at(-1)!.outcome).toMatchObject({ status: "saved" });
    await client.close();

    db.exec("PRAGMA max_page_count = 1000000");
    disk.refuses = /^$/;
    await load(false).catchUp();
    const family = `SELECT count(*) FROM reading p, reading c WHERE p.body = '${how}' AND c.body = 'child of ' || p.id`;
    expect(await rig.saved(family)).toEqual(["1"]);
    expect(await rig.saved(`SELECT count(*) FROM reading WHERE body = '${how} import'`)).toEqual(["6000"]);
  },
);

test("a queue whose results outgrow the ledger is saved by a device that can only delete", async () => {
  const { load, disk } = newDevice(10);
  const client = load(false);
  await client.catchUp();
  client.setOffline(true);
  const writes = Array.from({ length: 6 }, () =>
    client.write((rows) => Array.from({ length: 1000 }, () => rows.insert("reading", { body: "drained" }))),
  );
  expect(await writes.at(-1)!.queued).toBe(true);
  disk.refuses = /^REPLACE/;
  client.setOffline(false);
  for (const write of writes) expect(await write.outcome).toEqual({ status: "saved" });
  await client.close();
  await load(false).catchUp();
  expect(await rig.saved("SELECT count(*) FROM reading WHERE body = 'drained'")).toEqual(["6000"]);
});

test("a rejection is reported only once the device has taken the write off its queue", async () => {
  const { load, disk } = newDevice(11);
  const [client, failed] = [load(false), [] as string[]];
  client.onFailedWrite(({ code }) => failed.push(code));
  await client.catchUp();
  const write = client.insert("reading", { body: "bad" });
  expect(await write.queued).toBe(true);
  disk.refuses = /^(REPLACE|DELETE)/;
  await paused(client);
  await client.insert("reading", { body: "behind it" }).outcome;
  expect([failed, client.status.current.pendingWrites]).toEqual([["storage"], 1]);
  disk.refuses = /^$/;
  expect(await write.outcome).toMatchObject({ status: "rejected", code: "constraint" });
  await expect
    .poll(() => client.status.current)
    .toMatchObject({ connection: "online", storage: "device", storageError: undefined });
  disk.refuses = /^(REPLACE|DELETE)/;
  await client.close();

  const after = load(true);
  await after.loaded;
  expect(after.status.current.pendingWrites).toBe(0);
});

test("earlier rows come back, until the client connects, from a device that took no change until the app ended", async () => {
  await rig.sql("UPDATE reading SET body = 'old' WHERE id = 1");
  await rig.caughtUp();
  const { load, disk } = newDevice(12);
  const client = load(false);
  await client.fetch(first);
  disk.refuses = /^(REPLACE|DELETE)/;
  expect(await client.update("reading", { id: 1, body: "new" }).outcome).toEqual({ status: "saved" });
  await client.close();

  const after = load(true);
  await after.loaded;
  expect(after.watch(first).current).toMatchObject({ status: "partial", data: { body: "old" } });
  after.setOffline(false);
  expect(await after.fetch(first)).toMatchObject({ body: "new" });
});
