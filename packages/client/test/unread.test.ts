/** A page that cannot read its storage must not write ahead of what is queued there. */
import { DatabaseSync } from "@photostructure/sqlite";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, queries, type StorageDatabase, type StorageDriver } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { fakeLocks, fullDevice, load, newDevice, rig } from "./fake-tabs.ts";
import { startRig, tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

const fail = () => Promise.reject(new Error("the disk does not answer"));

test.each<[string, (driver: StorageDriver) => StorageDriver]>([
  ["open", (driver) => ({ ...driver, open: fail })],
  ["read", (driver) => ({ ...driver, open: async () => ({ transaction: fail, close() {} }) })],
])("a write that waits on the device undoes none of a page that could not %s its storage", async (how, broken) => {
  const device = newDevice();
  const first = load(device());
  first.setOffline(true);
  first.update("issue", { id: 100, title: `earlier ${how}` });
  await first.close();

  const second = load(broken(device()));
  const whileLoading = second.update("issue", { id: 100, title: "later" });
  await second.catchUp();
  for (const write of [whileLoading, second.update("issue", { id: 100, title: "later still" })]) {
    expect(await write.outcome).toMatchObject({ status: "rejected", code: "storage" });
    expect(await write.queued).toBe(false);
  }
  await second.close();

  const third = load(device());
  await third.catchUp();
  await third.close();
  expect(await rig.saved("SELECT title FROM issue WHERE id = 100")).toEqual([`earlier ${how}`]);
});

test("a second client of a database with nothing queued writes from memory", async () => {
  const driver = newDevice()();
  const first = load(driver);
  await first.loaded;
  const second = load(driver);
  expect(await second.update("issue", { id: 100, title: "second" }).outcome).toEqual({ status: "saved" });
  expect(second.status.current.storage).toBe("memory");
  await Promise.all([first.close(), second.close()]);
});

/** Two tabs of one device. The storage of each can be made to fail. */
function twoTabs() {
  const own = newDevice()();
  let opened: Promise<StorageDatabase> | undefined;
  return [0, 1].map(() => {
    const tab = {
      broken: false,
      load: () => load({ ...own, sharedByTabs: true, open }),
    };
    async function open(name: string): Promise<StorageDatabase> {
      const db = await (opened ??= own.open(name, () => {}));
      return { transaction: (mode, work) => (tab.broken ? fail() : db.transaction(mode, work)), close() {} };
    }
    return tab;
  });
}

test("a write that waits on the device undoes none of a tab whose storage has failed since", async () => {
  fakeLocks();
  const [tab] = twoTabs();
  const first = tab!.load();
  first.setOffline(true);
  await first.update("issue", { id: 101, title: "earlier" }).queued;
  tab!.broken = true;
  const later = first.update("issue", { id: 101, title: "later" });
  first.setOffline(false);
  expect(await later.outcome).toMatchObject({ status: "rejected", code: "storage" });
  await first.close();

  tab!.broken = false;
  const second = tab!.load();
  await second.catchUp();
  await second.close();
  expect(await rig.saved("SELECT title FROM issue WHERE id = 101")).toEqual(["earlier"]);
});

test.each([false, true])("a failed tab writes again once the leader (failed: %s) has sent the queue", async (both) => {
  fakeLocks();
  const tabs = twoTabs();
  const leader = tabs[0]!.load();
  await leader.catchUp();
  const other = tabs[1]!.load();
  await other.loaded;
  leader.setOffline(true);
  const earlier = leader.update("issue", { id: 102, title: "earlier" });
  await expect.poll(() => other.status.current).toMatchObject({ pendingWrites: 1, connection: "offline" });
  [tabs[0]!.broken, tabs[1]!.broken] = [both, true];
  const ahead = other.update("issue", { id: 102, title: "ahead" });
  expect(await ahead.outcome).toMatchObject({ status: "rejected", code: "storage" });
  leader.setOffline(false);
  if (both) await expect.poll(() => leader.status.current.error?.code).toBe("storage");
  tabs[0]!.broken = false;
  expect(await earlier.outcome).toEqual({ status: "saved" });
  expect(await other.update("issue", { id: 102, title: "later" }).outcome).toEqual({ status: "saved" });
  await Promise.all([leader.close(), other.close()]);
  expect(await rig.saved("SELECT title FROM issue WHERE id = 102")).toEqual(["later"]);
});

/** Two offline tabs with no note of their queue, in which the leader has a write. */
async function behindQueue(fails: (mode: string) => Promise<void> | false) {
  fakeLocks();
  const newTab = fullDevice({ queueNote: { get: () => undefined, set() {} } });
  const leader = newTab();
  await leader.catchUp();
  const other = newTab(fails);
  await other.loaded;
  leader.setOffline(true);
  const earlier = leader.update("issue", { id: 106, title: "earlier" });
  await expect.poll(() => other.status.current).toMatchObject({ pendingWrites: 1, connection: "offline" });
  return { leader, other, earlier };
}

test("a tab with no localStorage, whose storage is full, writes again once the queue has been sent", async () => {
  let full = false;
  const { leader, other, earlier } = await behindQueue((mode) => full && mode !== "read" && Promise.resolve());
  full = true;
  const ahead = other.update("issue", { id: 106, title: "ahead" });
  expect(await ahead.outcome).toMatchObject({ status: "rejected", code: "storage" });
  leader.setOffline(false);
  expect(await earlier.outcome).toEqual({ status: "saved" });
  expect(await other.update("issue", { id: 106, title: "next" }).outcome).toEqual({ status: "saved" });
  leader.setOffline(true);
  await leader.update("issue", { id: 107, title: "queued since the other tab has left" }).queued;
  expect(await other.update("issue", { id: 106, title: "later" }).outcome).toEqual({ status: "saved" });
});

test("a tab that can read neither its database nor localStorage writes again once the queue has been sent", async () => {
  let broken = false;
  const { leader, other, earlier } = await behindQueue(() => broken && Promise.resolve());
  broken = true;
  await other.update("issue", { id: 106, title: "finds the failure" }).queued;
  const write = () => other.update("issue", { id: 106, title: "later" }).outcome;
  expect(await write()).toMatchObject({ status: "rejected", code: "storage" });
  leader.setOffline(false);
  expect(await earlier.outcome).toEqual({ status: "saved" });
  await expect.poll(write).toEqual({ status: "saved" });
  await expect.poll(() => rig.saved("SELECT title FROM issue WHERE id = 106")).toEqual(["later"]);
});

test("a tab that can read nothing, and that no other tab answers, does not write ahead of the queue", async () => {
  let broken = false;
  const { leader, other } = await behindQueue(() => broken && Promise.resolve());
  broken = true;
  await other.update("issue", { id: 106, title: "finds the failure" }).queued;
  await leader.close();
  other.setOffline(false);
  const ahead = other.update("issue", { id: 106, title: "ahead" });
  expect(await ahead.outcome).toMatchObject({ status: "rejected", code: "storage" });

  // A catchUp overtakes nothing, so it is not refused. It waits for the queue, as it does when storage works.
  const caughtUp = other.catchUp();
  await expect.poll(() => other.status.current).toMatchObject({ storage: "memory", error: { code: "storage" } });
  broken = false;
  await caughtUp;
  expect(await rig.saved("SELECT title FROM issue WHERE id = 106")).toEqual(["earlier"]);
});

test("a tab that can read nothing, and never hears that the queue was sent, rejects writes until it can read", async () => {
  let broken = false;
  const { leader, other, earlier } = await behindQueue(() => broken && Promise.resolve());
  broken = true;
  const silence = vi.spyOn(BroadcastChannel.prototype, "postMessage").mockImplementation(() => {});
  onTestFinished(() => silence.mockRestore());
  leader.setOffline(false);
  await earlier.outcome;
  await leader.close();
  other.setOffline(false);
  const write = () => other.update("issue", { id: 106, title: "later" }).outcome;
  expect(await write()).toMatchObject({ status: "rejected", code: "storage" });
  broken = false;
  expect(await write()).toEqual({ status: "saved" });
});

test("what a failed leader has in memory waits for the queue that another tab has taken over", async () => {
  const revoke = fakeLocks();
  const newTab = fullDevice();
  let full = false;
  const failed = newTab((mode) => full && mode !== "read" && Promise.resolve());
  await failed.catchUp();
  const next = newTab();
  await next.catchUp();
  failed.setOffline(true);
  await expect.poll(() => next.status.current.connection).toBe("offline");
  const earlier = failed.update("issue", { id: 103, title: "earlier" });
  await earlier.queued;
  full = true;
  const later = failed.update("issue", { id: 103, title: "later" });
  expect(await later.queued).toBe(false);
  revoke();
  await expect.poll(() => next.inspect().leader).toBe(true);
  failed.setOffline(false);
  expect([await earlier.outcome, await later.outcome]).toEqual([{ status: "saved" }, { status: "saved" }]);
  expect(await rig.saved("SELECT title FROM issue WHERE id = 103")).toEqual(["later"]);
});

test.each([true, false])(
  "two tabs that fail at once with no queue go on in memory (readable: %s)",
  async (readable) => {
    fakeLocks();
    const newTab = fullDevice();
    const failures: (() => void)[] = [];
    let full = false;
    const fails = (mode: string) =>
      full && mode === "durable write"
        ? new Promise<void>((go) => failures.push(go))
        : !readable && !full && failures.length > 0 && Promise.resolve();
    const leader = newTab(fails);
    await leader.catchUp();
    const other = newTab(fails);
    await other.catchUp();
    await expect.poll(() => leader.status.current.pendingWrites).toBe(0);

    full = true;
    const first = leader.update("issue", { id: 101, title: "first" });
    await expect.poll(() => failures.length).toBe(1);
    const second = other.update("issue", { id: 102, title: "second" });
    await expect.poll(() => failures.length).toBe(2);
    full = false;
    failures[0]!();
    expect(await first.outcome).toEqual({ status: "saved" });
    failures[1]!();
    expect(await second.outcome).toEqual({ status: "saved" });
  },
);

test("a client whose disk is too full for a first database writes from memory", async () => {
  const db = new DatabaseSync(":memory:");
  db.exec("PRAGMA max_page_count = 1");
  const client = load(sqliteStorage((sql, params) => db.prepare(sql).all(...params)));
  expect(await client.update("issue", { id: 104, title: "no room" }).outcome).toEqual({ status: "saved" });
  expect(client.status.current.storage).toBe("memory");
  await client.close();
});

test.each([200, 4096])("a client whose file is malformed from byte %d writes from memory", async (from) => {
  const folder = mkdtempSync(`${tmpdir()}/levada-`);
  onTestFinished(() => rmSync(folder, { recursive: true }));
  async function run(title: string, offline: boolean) {
    const db = new DatabaseSync(`${folder}/db`);
    const client = load(sqliteStorage((sql, params) => db.prepare(sql).all(...params)));
    client.setOffline(offline);
    const write = client.update("issue", { id: 105, title });
    const result = await (offline ? write.queued : write.outcome);
    expect(client.status.current.storage).toBe(offline ? "device" : "memory");
    await client.close();
    if (offline) db.exec("PRAGMA journal_mode = DELETE"); // so that all is in the one file
    db.close();
    return result;
  }
  expect(await run("queued", true)).toBe(true);
  writeFileSync(`${folder}/db`, readFileSync(`${folder}/db`).fill(255, from));
  for (const title of ["first", `second ${from}`]) expect(await run(title, false)).toEqual({ status: "saved" });
  expect(await rig.saved("SELECT title FROM issue WHERE id = 105")).toEqual([`second ${from}`]);
});

test.each([true, false])(
  "a failed leader lets no write overtake one that it has not read (readable: %s)",
  async (readable) => {
    const revoke = fakeLocks();
    const newTab = fullDevice();
    const full = { leader: false, other: false };
    const leader = newTab((mode) => full.leader && (!readable || mode !== "read") && Promise.resolve());
    await leader.catchUp();
    const other = newTab((mode) => full.other && mode !== "read" && Promise.resolve());
    await other.catchUp();
    leader.setOffline(true);
    await leader.update("issue", { id: 109, title: "known to the leader" }).queued;
    full.leader = true;
    expect(await other.update("issue", { id: 108, title: "first" }).queued).toBe(true);
    full.other = true;
    const rejected = { status: "rejected", code: "storage" };
    expect(await other.update("issue", { id: 109, title: "no room" }).outcome).toMatchObject(rejected);
    leader.setOffline(false);
    await expect.poll(() => leader.status.current.error?.code).toBe("storage");
    for (const tab of [other, leader])
      expect(await tab.update("issue", { id: 108, title: "second" }).outcome).toMatchObject(rejected);

    full.other = false;
    revoke();
    await other.catchUp();
    expect(await rig.saved("SELECT title FROM issue WHERE id = 108")).toEqual(["first"]);
    for (const tab of [other, leader])
      expect(await tab.update("issue", { id: 108, title: "last" }).outcome).toEqual({ status: "saved" });
  },
);

test("a tab that does not lead says that it is online only once it shows the leader's rows", async () => {
  fakeLocks();
  const tabs = twoTabs();
  const leader = tabs[0]!.load();
  onTestFinished(() => leader.close());
  leader.setOffline(true);
  await expect.poll(() => leader.status.current.connection).toBe("offline");
  const follower = tabs[1]!.load();
  onTestFinished(() => follower.close());
  await expect.poll(() => follower.status.current.connection).toBe("offline");
  await follower.loaded;
  // With no hints, the follower reads the leader's commit only when it hears that the leader is online.
  const channel = BroadcastChannel.prototype;
  const post = channel.postMessage;
  const spy = vi.spyOn(channel, "postMessage").mockImplementation(function (this: BroadcastChannel, message) {
    if (message.type !== "stored") post.call(this, message);
  });
  onTestFinished(() => spy.mockRestore());
  const epoch = new Promise((resolve) =>
    follower.status.subscribe((status) => status.connection === "online" && resolve(follower.inspect().position.epoch)),
  );
  leader.setOffline(false);
  expect(await epoch).not.toBe("");
});

/** Loads a client of a database whose next commit of a write can be made to stand and yet throw, as if its last sync failed. */
function failingAfterCommit() {
  const db = new DatabaseSync(":memory:");
  const device = {
    armed: false,
    /** Set this to have all statements fail after that commit. */
    staysDown: false,
    driver() {
      let hasWrite = false;
      return sqliteStorage((sql, params) => {
        if (device.staysDown && !device.armed) throw new Error("disk I/O error");
        const rows = db.prepare(sql).all(...params);
        hasWrite ||= device.armed && sql.startsWith("REPLACE") && params[1] === "writes";
        if (!hasWrite || sql !== "COMMIT") return rows;
        hasWrite = device.armed = false;
        throw new Error("disk I/O error");
      });
    },
  };
  return device;
}

test.for(["online", "offline"])("a write made %s, whose commit throws and yet stands, is applied once", async (how) => {
  const device = failingAfterCommit();
  const first = load(device.driver());
  await first.catchUp();
  first.setOffline(how === "offline");
  device.armed = true;
  const write = first.update("issue", { id: 100, title: "in doubt" });
  expect(await write.queued).toBe(true);
  first.setOffline(false);
  expect(await write.outcome).toEqual({ status: "saved" });
  await first.update("issue", { id: 100, title: `later ${how}` }).outcome;
  await first.close();

  const second = load(device.driver());
  await second.catchUp();
  await second.close();
  expect(await rig.saved("SELECT title FROM issue WHERE id = 100")).toEqual([`later ${how}`]);
});

test("a write whose commit throws and yet stands is not reported as rejected, since the next start sends it", async () => {
  const rig = await startRig({ sql: "CREATE TABLE note (id bigserial PRIMARY KEY, body text);", more: ["note"] });
  onTestFinished(() => rig.stop());
  const id = { kind: "int", name: "int8", serial: true, default: true } as const;
  const schema = { note: { key: ["id"], columns: { id, body: { kind: "text", name: "text" } } } } as const;
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const device = failingAfterCommit();
  const first = createClient({ ...options, schema, storage: device.driver() });
  first.setOffline(true);
  const made = first.insert("note", { body: "made" });
  await first.update("note", { id: made.id, body: "changed" }).queued;
  device.armed = device.staysDown = true;
  const inDoubt = first.insert("note", { body: "in doubt" });
  expect(await inDoubt.queued).toBe(false);
  expect(await first.insert("note", { body: "refused" }).outcome).toMatchObject({
    status: "rejected",
    code: "storage",
  });
  await first.close();
  expect(await inDoubt.outcome).toMatchObject({ status: "unknown" });
  device.staysDown = false;

  const second = createClient({ ...options, schema, storage: device.driver() });
  await second.catchUp();
  await second.close();
  expect(await rig.saved("SELECT body FROM note ORDER BY id")).toEqual(["changed", "in doubt"]);
});

test("a catchUp whose commit throws does not make the tab's queued writes count as settled", async () => {
  fakeLocks();
  const device = failingAfterCommit();
  const own = device.driver();
  let opened: Promise<StorageDatabase> | undefined;
  async function open(name: string): Promise<StorageDatabase> {
    const db = await (opened ??= own.open(name, () => {}));
    return { transaction: db.transaction, close() {} };
  }
  const leader = load({ ...own, sharedByTabs: true, open });
  onTestFinished(() => leader.close());
  await leader.catchUp();
  const other = load({ ...own, sharedByTabs: true, open });
  onTestFinished(() => other.close());
  await other.loaded;
  leader.setOffline(true);
  await expect.poll(() => other.status.current.connection).toBe("offline");
  expect(await other.update("issue", { id: 100, title: "queued first" }).queued).toBe(true);
  device.armed = true;
  const caughtUp = other.catchUp();
  await expect.poll(() => device.armed).toBe(false);
  other.setOffline(false);
  await caughtUp;
  leader.setOffline(false);
  await leader.catchUp();
  expect(await rig.saved("SELECT title FROM issue WHERE id = 100")).toEqual(["queued first"]);
});

test("a client whose file is no database rejects writes, says to delete it, and leaves it as it is", async () => {
  const folder = mkdtempSync(`${tmpdir()}/levada-`);
  onTestFinished(() => rmSync(folder, { recursive: true }));
  const encrypted = "x".repeat(8192);
  writeFileSync(`${folder}/db`, encrypted);
  const db = new DatabaseSync(`${folder}/db`);
  const client = load(sqliteStorage((sql, params) => db.prepare(sql).all(...params)));
  expect(await client.fetch(queries(schema).issue.where("id", "=", 100))).toHaveLength(1);
  const outcome = await client.update("issue", { id: 100, title: "new" }).outcome;
  await client.close();
  expect(outcome).toMatchObject({ status: "rejected", code: "storage", message: expect.stringContaining("delete") });
  expect(readFileSync(`${folder}/db`, "utf8")).toBe(encrypted);
});

test("a tab does not overtake its own queue because another has cleared the note", async () => {
  fakeLocks();
  let broken = false;
  const tab = fullDevice({ queueNote: { get: () => false, set() {} } })(() => broken && Promise.resolve());
  await tab.catchUp();
  tab.setOffline(true);
  await tab.update("issue", { id: 110, title: "earlier" }).queued;
  broken = true;
  const later = tab.update("issue", { id: 110, title: "later" });
  await later.queued;
  tab.setOffline(false);
  expect(await later.outcome).toMatchObject({ status: "rejected", code: "storage" });
});
