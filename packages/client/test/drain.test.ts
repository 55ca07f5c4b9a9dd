/** A queue that is settled by deletion, beside other tabs, across a sleep, and when room comes back. */
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema, queries } from "../src/index.ts";
import { dropRows } from "../src/storage/log.ts";
import { faultyDisk } from "./disk.ts";
import { webLocks } from "./locks.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";

const id = { kind: "int", name: "int4", serial: true, default: true } as const;
const parent = { kind: "int", name: "int4", nullable: true } as const;
const schema = defineSchema({ note: { key: ["id"], columns: { id, parent, body: { kind: "text", name: "text" } } } });

const window = new EventTarget();
const locks = webLocks();
const lockRequests = vi.spyOn(locks, "request");
let rig: Rig;
let users = 0;
beforeAll(async () => {
  vi.stubGlobal("navigator", { locks });
  vi.stubGlobal("addEventListener", (type: string, hear: () => void) => window.addEventListener(type, hear));
  vi.stubGlobal("removeEventListener", (type: string, hear: () => void) => window.removeEventListener(type, hear));
  const sql = "CREATE TABLE note (id serial PRIMARY KEY, parent int REFERENCES note, body text CHECK (body <> 'bad'));";
  rig = await startRig({ sql, more: ["note"] });
});
afterAll(() => rig.stop());

async function newDevice() {
  await rig.saved("DELETE FROM note");
  const [disk, user] = [faultyDisk(true, () => true), ++users];
  async function load(stalled?: () => Promise<void> | undefined) {
    const options = { url: rig.addresses, user, token: tokenFor(user), WebSocket, connectOnServer: true, log() {} };
    const client = createClient({ ...options, schema, storage: disk.driver(() => false, stalled) });
    onTestFinished(() => client.close());
    await client.loaded;
    return client;
  }
  const leader = await load();
  /** Fills the disk, and has the leader find that out by a commit. */
  async function fillUp() {
    disk.set("only deletes");
    leader.preload(queries(schema).note);
    await expect.poll(() => leader.status.current.storage).toBe("memory");
  }
  return { disk, leader, load, fillUp };
}

type Client = Awaited<ReturnType<typeof newDevice>>["leader"];

/** Queues a chain after a write. Sending its later links tells the ledger to forget that write's result. */
async function forgetful(client: Client, after: { queued: Promise<boolean> }) {
  expect(await after.queued).toBe(true);
  let link = client.insert("note", { body: "link" });
  for (let i = 0; i < 3; i++) link = client.insert("note", { body: "link", parent: link.id });
  expect(await link.queued).toBe(true);
}

function deferred() {
  let resolve!: () => void;
  return { promise: new Promise<void>((done) => (resolve = done)), resolve };
}

const families = () => rig.saved("SELECT c.body || ' of ' || p.body FROM note c JOIN note p ON p.id = c.parent");

test("a device that filled up before its first connection sends a parent and its child without room", async () => {
  const { leader, fillUp } = await newDevice();
  leader.setOffline(true);
  const child = leader.insert("note", { body: "child", parent: leader.insert("note", { body: "parent" }).id });
  expect(await child.queued).toBe(true);
  await fillUp();
  leader.setOffline(false);
  await expect.poll(families).toEqual(["child of parent"]);
});

test("a tab that was frozen while its device was full sends its queue when it wakes", async () => {
  const { leader, fillUp } = await newDevice();
  await leader.catchUp();
  leader.setOffline(true);
  const write = leader.insert("note", { body: "queued" });
  expect(await write.queued).toBe(true);
  await fillUp();
  window.dispatchEvent(new Event("freeze"));
  await expect.poll(() => leader.inspect().leader).toBe(false);
  window.dispatchEvent(new Event("resume"));
  leader.setOffline(false);
  expect(await write.outcome).toMatchObject({ status: "saved" });
});

test("another tab learns its outcomes and ids, if deleting the rows has made room for those", async () => {
  const { disk, leader, load, fillUp } = await newDevice();
  await leader.catchUp();
  leader.setOffline(true);
  const other = await load();
  const [saved, bad] = [other.insert("note", { body: "parent" }), other.insert("note", { body: "bad" })];
  await expect.poll(() => leader.status.current.pendingWrites).toBe(2);
  await fillUp();
  disk.afterDeleting("log", undefined);
  leader.setOffline(false);
  expect([await saved.outcome, await bad.outcome]).toMatchObject([{ status: "saved" }, { code: "constraint" }]);
  await other.insert("note", { body: "child", parent: saved.id }).outcome;
  expect(await families()).toEqual(["child of parent"]);
});

test("the rows make way for a parent's id, also if none of them changes", async () => {
  const { disk, leader } = await newDevice();
  await leader.catchUp();
  leader.setOffline(true);
  const { id } = leader.insert("note", { body: "parent" });
  for (let i = 0; i < 6; i++)
    leader.write((rows) => Array.from({ length: 1000 }, () => rows.insert("note", { body: "" })));
  expect(await leader.insert("note", { body: "child", parent: id }).queued).toBe(true);
  disk.set("only deletes");
  disk.afterDeleting("log", undefined);
  leader.setOffline(false);
  await expect.poll(families).toEqual(["child of parent"]);
});

test("a leader that cannot read its device after a drain lets no tab overtake what was queued meanwhile", async () => {
  const { disk, leader, load, fillUp } = await newDevice();
  await leader.catchUp();
  leader.setOffline(true);
  const other = await load();
  expect(await leader.insert("note", { body: "first" }).queued).toBe(true);
  await fillUp();
  disk.set(undefined);
  expect(await other.insert("note", { body: "second" }).queued).toBe(true);
  disk.afterDeleting("writes", "is down");
  leader.setOffline(false);
  await leader.catchUp();
  other.setOffline(false);
  expect(await other.insert("note", { body: "third" }).outcome).toMatchObject({ status: "rejected", code: "storage" });
});

test("another tab learns its outcomes and ids, also if deleting has made no room", async () => {
  const { leader, load, fillUp } = await newDevice();
  await leader.catchUp();
  leader.setOffline(true);
  const other = await load();
  const [saved, bad] = [other.insert("note", { body: "parent" }), other.insert("note", { body: "bad" })];
  await forgetful(leader, bad);
  await fillUp();
  leader.setOffline(false);
  expect([await saved.outcome, await bad.outcome]).toMatchObject([{ status: "saved" }, { code: "constraint" }]);
  await other.insert("note", { body: "child", parent: saved.id }).outcome;
  expect(await families()).toContain("child of parent");
});

test("a child gets its parent's id from a page that was not there when the parent was deleted", async () => {
  const { disk, leader, load, fillUp } = await newDevice();
  await leader.catchUp();
  leader.setOffline(true);
  // The lead goes to no tab after the drain, until `other` has closed.
  const { promise: closed, resolve } = deferred();
  const [lead] = lockRequests.mock.calls.findLast(([name]) => name.endsWith(" leader"))!;
  void navigator.locks.request(lead, {}, () => closed);
  const other = await load();
  const saved = other.insert("note", { body: "parent" });
  await forgetful(leader, saved);
  await fillUp();
  leader.setOffline(false);
  await leader.catchUp();
  disk.set(undefined);
  expect(await other.insert("note", { body: "child", parent: saved.id }).queued).toBe(true);
  await other.close().then(resolve);
  await (await load()).catchUp();
  expect(await families()).toContain("child of parent");
});

test("a tab that has missed deleted rows keeps what it shows, and calls it partial until they are rewritten", async () => {
  const { disk, leader, load } = await newDevice();
  await leader.insert("note", { body: "first" }).outcome;
  let stalled: Promise<void> | undefined;
  const other = await load(() => stalled);
  const notes = other.watch(queries(schema).note);
  await expect.poll(() => notes.current.status).toBe("complete");
  leader.setOffline(true);
  const second = other.insert("note", { body: "second" });
  await second.queued;
  const { promise, resolve } = deferred();
  stalled = promise;
  const shown = new Set<string>();
  notes.subscribe(() => shown.add(`${notes.current.status}: ${notes.current.data.map(({ body }) => body)}`));
  leader.setOffline(false);
  await leader.catchUp();
  await (await disk.made).transaction("write", dropRows);
  await leader.insert("note", { body: "third" }).outcome;
  resolve();
  expect(await second.outcome).toMatchObject({ status: "saved" });
  expect([...shown]).toEqual(["partial: first,second", "complete: first,second,third"]);
});

test("a tab whose write fails leaves the note of a write that another tab has queued meanwhile", async () => {
  const { disk, leader, load } = await newDevice();
  const [reached, released] = [deferred(), deferred()];
  let writing = false;
  const other = await load(() => (writing ? (reached.resolve(), released.promise) : undefined));
  await other.catchUp();
  leader.setOffline(true);
  writing = true;
  const failing = other.insert("note", { body: "failing" });
  await reached.promise;
  expect(await leader.insert("note", { body: "first" }).queued).toBe(true);
  disk.set("is down");
  released.resolve();
  expect(await failing.queued).toBe(false);
  leader.setOffline(false);
  expect(await leader.insert("note", { body: "second" }).outcome).toMatchObject({ status: "rejected" });
});

test.for(["stays", "closes"])("a write waits in memory for another tab's queue, and that tab %s", async (fate) => {
  const { disk, leader, load, fillUp } = await newDevice();
  await leader.catchUp();
  leader.setOffline(true);
  const { promise: awake, resolve: wake } = deferred();
  let stalled: Promise<void> | undefined;
  const other = await load(() => stalled);
  const first = leader.insert("note", { body: "first" });
  expect(await first.queued).toBe(true);
  await fillUp();
  disk.set(undefined);
  expect(await other.insert("note", { body: "second" }).queued).toBe(true);
  const third = leader.insert("note", { body: "third" });
  expect(await third.queued).toBe(false);
  if (fate === "closes") await other.close();
  else stalled = awake;
  const asked = () => lockRequests.mock.calls.filter(([, how]) => (how as LockOptions).ifAvailable).length;
  const before = asked();
  leader.setOffline(false);
  await first.outcome;
  if (fate === "closes") {
    expect(await third.outcome).toMatchObject({ status: "rejected", code: "storage" });
    await (await load()).catchUp();
  } else {
    await expect.poll(asked).toBeGreaterThan(before);
    wake();
    expect(await third.outcome).toMatchObject({ status: "saved" });
  }
  const bodies = ["first", "second", ...(fate === "stays" ? ["third"] : [])];
  expect(await rig.saved("SELECT body FROM note ORDER BY id")).toEqual(bodies);
});
