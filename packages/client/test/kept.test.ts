/** The list of held and rejected writes, and what becomes of them. */
import { expect, onTestFinished, test, vi } from "vitest";
import type { StorageDriver } from "../src/index.ts";
import { notKept, withKept } from "../src/storage/kept.ts";
import { faultyDisk } from "./disk.ts";
import { webLocks } from "./locks.ts";
import { codesOf, listOf, newPhone, startMemos } from "./memos.ts";
import { backUp, restoreRows } from "./restores.ts";

/** A device that has queued these memos on rows that a restore has then lost. It is offline. */
async function afterLoss(storage: StorageDriver | "memory", ...memos: string[]) {
  const world = await startMemos();
  const restore = await backUp(world.rig, "memo");
  await world.rig.sql("INSERT INTO memo (name) VALUES ('lost')");
  await world.rig.caughtUp();
  const client = await world.offline(storage);
  const writes = memos.map((name) => client.insert("memo", { name }));
  await Promise.all(writes.map(({ queued }) => queued));
  await restore();
  return { ...world, client, writes };
}

async function online(client: any) {
  client.setOffline(false);
  await client.catchUp();
  return client;
}

function sharedDisk() {
  vi.stubGlobal("navigator", { locks: webLocks() });
  onTestFinished(() => void vi.unstubAllGlobals());
  return faultyDisk(true, () => false);
}

test("a held write stays on the device with its contents, until it is retried or discarded", async () => {
  const phone = newPhone();
  const { client, writes, connect, names, q } = await afterLoss(phone.storage(), "one", "two");
  const [heard, lists] = [[] as unknown[], [] as string[][]];
  client.onFailedWrite((write: unknown) => heard.push(write));
  client.onKeptWritesChange(() => lists.push(listOf(client)));
  const listedByThen = writes[0].outcome.then(() => listOf(client));
  await online(client);
  expect(await writes[0].outcome).toMatchObject({ status: "unknown", code: "held" });
  expect(await listedByThen).toContain("one held");
  expect(heard).toMatchObject([{ code: "held", ops: [{ insert: "memo", row: { name: "one" } }] }, { code: "held" }]);
  expect(lists.at(-1)).toEqual(["one held", "two held"]);
  expect(await client.fetch(q.memo)).toEqual([]);
  const list = client.keptWrites;
  expect(await client.insert("memo", { name: "later" }).outcome).toMatchObject({ status: "saved" });
  expect(client.keptWrites).toBe(list);
  await client.close();

  const second = connect({ storage: phone.storage() });
  second.setOffline(true);
  await second.loaded;
  expect(second.keptWrites).toMatchObject(list.map(({ id }: any) => ({ id, held: true, status: "unknown" })));
  const [one, two] = second.keptWrites;
  const retry = one.retry();
  expect(second.watch(q.memo).current.data).toMatchObject([{ name: "later" }, { name: "one" }]);
  expect(await one.retry().outcome).toMatchObject({ code: "not_kept" });
  expect(await retry.queued).toBe(true);
  await two.discard();
  expect(await two.retry().outcome).toMatchObject({ code: "not_kept" });
  expect(second.keptWrites).toEqual([]);
  await second.close();

  const third = await online(connect({ storage: phone.storage() }));
  expect([await names(), third.keptWrites]).toEqual([["later", "one"], []]);
});

test("a client in memory keeps a held write too", async () => {
  const { client, names } = await afterLoss("memory", "one", "two");
  await online(client);
  await client.keptWrites[0].discard();
  expect(await client.keptWrites[0].retry().outcome).toEqual({ status: "saved" });
  expect([await names(), client.keptWrites]).toEqual([["two"], []]);
});

test("tabs share the list, and two that retry at once queue the write once", async () => {
  const disk = sharedDisk();
  const { client, connect, names, rig } = await afterLoss(disk.driver(Boolean), "held", "unwanted");
  const other = connect({ storage: disk.driver(Boolean) });
  await online(client);
  await other.insert("memo", { name: "banned" }).outcome;
  for (const tab of [client, other])
    await expect.poll(() => listOf(tab)).toEqual(["held held", "unwanted held", "banned constraint"]);
  await other.keptWrites[1].discard();
  await expect.poll(() => listOf(client)).toEqual(["held held", "banned constraint"]);
  await rig.sql("DELETE FROM banned");
  for (const left of [1, 0]) {
    const codes = await codesOf([client, other].map((tab) => tab.keptWrites[0].retry()));
    expect(codes.sort()).toEqual(["not_kept", "saved"]);
    for (const tab of [client, other]) await expect.poll(() => tab.keptWrites.length).toBe(left);
  }
  expect(await names()).toEqual(["held", "banned"]);
});

test("a held write is neither lost nor repeated, after whichever transaction its app dies", async () => {
  const phone = newPhone();
  const { client, connect, names, rig } = await afterLoss(phone.storage(), "once");
  await client.close();
  // Each life has one transaction more than the last, and retries whatever it finds.
  for (let allowed = 1; (await names()).length === 0; allowed++) {
    const storage = phone.storage();
    let [left, die] = [allowed, () => {}];
    const died = new Promise<void>((resolve) => (die = resolve));
    const mortal: StorageDriver = {
      ...storage,
      async open(...args) {
        const database = await storage.open(...args);
        const transaction: typeof database.transaction = async (mode, work) => {
          if (left-- <= 0) throw new Error("the app has died");
          const done = await database.transaction(mode, work);
          if (left > 0) return done;
          die();
          throw new Error("the app has died");
        };
        return { ...database, transaction };
      },
    };
    const life = connect({ storage: mortal });
    life.onKeptWritesChange(() => left > 0 && life.keptWrites[0]?.retry());
    await Promise.race([died, life.catchUp().then(life.catchUp, () => {})]);
    left = 0;
    await life.close();
    await rig.caughtUp();
    const look = connect({ storage: phone.copy().storage(), token: () => new Promise(() => {}) });
    await look.loaded;
    const places = look.keptWrites.length + look.inspect().writes.filter(({ ops }: any) => ops[0]).length;
    expect((await names()).length > 0 ? Math.max(places, 1) : places, `after ${allowed}`).toBe(1);
    await look.close();
  }
  const last = await online(connect({ storage: phone.storage() }));
  expect([await names(), last.keptWrites]).toEqual([["once"], []]);
});

test("a write that needs a held one's temporary id is held, and reaches the new row once both are retried", async () => {
  const { client, writes, rig, q } = await afterLoss(newPhone().storage(), "parent");
  await online(client);
  await rig.sql("INSERT INTO memo (name) VALUES ('another')");
  expect(await codesOf([client.insert("memo", { name: "child", parent_id: writes[0].id })])).toEqual(["held"]);
  expect(
    await codesOf(
      client.keptWrites
        .toReversed()
        .slice(0, 1)
        .map((w: any) => w.retry()),
    ),
  ).toEqual(["held"]);
  client.setOffline(true);
  const retries = client.keptWrites.map((write: any) => write.retry());
  expect(client.watch(q.memo.where("parent_id", "=", writes[0].id)).current.data).toMatchObject([{ name: "child" }]);
  client.setOffline(false);
  expect(await codesOf(retries)).toEqual(["saved", "saved"]);
  const parents = "SELECT p.name FROM memo p JOIN memo c ON c.parent_id = p.id";
  expect([await rig.saved(parents), client.realId(writes[0].id)]).toEqual([["parent"], 2]);
});

test("a write is held if the one whose id it needs is retried behind it, and rejected if that is discarded", async () => {
  const { client, writes } = await afterLoss(newPhone().storage(), "retried", "discarded");
  await online(client);
  await codesOf(writes.map(({ id }) => client.update("memo", { id, name: "edit" })));
  const [retried, discarded, first, second] = client.keptWrites;
  await discarded.discard();
  expect(await codesOf([first, retried, second].map((write) => write.retry()))).toEqual([
    "held",
    "saved",
    "missing_id",
  ]);
  expect(await codesOf([client.keptWrites[0].retry()])).toEqual(["saved"]);
});

test("a backup of the device cannot retry a write again", async () => {
  const phone = newPhone();
  const { client, connect, names } = await afterLoss(phone.storage(), "once");
  const unsettled = phone.copy();
  await online(client);
  const listed = phone.copy();
  expect(await codesOf([client.keptWrites[0].retry()])).toEqual(["saved"]);
  await client.close();

  const second = await online(connect({ storage: listed.storage() }));
  for (const _ of [1, 2]) {
    second.setOffline(true);
    const writes = [second.update("memo", { id: 1, name: "once" }), second.keptWrites[0].retry()];
    second.setOffline(false);
    expect(await codesOf(writes)).toEqual(["saved", "restored"]);
    expect(listOf(second)).toEqual(["once held?"]);
  }
  await second.close();
  const third = await online(connect({ storage: unsettled.storage() }));
  await codesOf(third.keptWrites.map((write: any) => write.retry()));
  expect(await names()).toEqual(["once"]);
});

test("a backup of the device finds its held write, though the device had acknowledged that", async () => {
  const phone = newPhone();
  const { client, connect, names } = await afterLoss(phone.storage(), "held");
  const backups = [phone.copy()];
  await online(client);
  client.setOffline(true);
  await client.insert("memo", { name: "saved" }).queued;
  backups.push(phone.copy());
  await online(client);
  await client.close();
  for (const backup of backups) {
    const restored = await online(connect({ storage: backup.storage() }));
    expect([listOf(restored), await names()]).toEqual([["held held"], ["saved"]]);
    await restored.close();
  }
});

test("a held write may be saved from the next generation on, and stays so when it is held again", async () => {
  const { client, rig, names } = await afterLoss(newPhone().storage(), "one");
  await online(client);
  expect(listOf(client)).toEqual(["one held"]);
  await restoreRows(rig);
  await expect.poll(() => listOf(client)).toEqual(["one held?"]);
  const restore = await backUp(rig, "memo");
  await client.catchUp();
  client.setOffline(true);
  const retry = client.keptWrites[0].retry();
  await restore();
  await online(client);
  expect([await codesOf([retry]), listOf(client)]).toEqual([["held"], ["one held?"]]);
  expect([await codesOf([client.keptWrites[0].retry()]), await names()]).toEqual([["saved"], ["one"]]);
});

test("the list has room for a whole queue of rejected writes beside the held ones, and then drops the oldest", () => {
  const keptAs = (code: string, number: number) => ({ number, json: "", failure: { ...notKept, code } });
  const rejected = Array.from({ length: 10_001 }, (_, i) => keptAs("forbidden", 2 + i));
  const list = withKept([keptAs("held", 1)], rejected);
  expect([list.length, list[0]!.number, list[1]!.number]).toEqual([10_001, 1, 3]);
});

test.for(["the device", "memory"])("a retry that fails goes back to its place in the list, in %s", async (where) => {
  const { rig, connect, names } = await startMemos();
  const phone = newPhone();
  let client = connect({ storage: where === "memory" ? where : phone.storage() });
  await codesOf(["begun", "done"].map((name) => client.update("memo", { id: 7, name })));
  for (let tries = 0; tries < 2; tries++) expect(await codesOf([client.keptWrites[0].retry()])).toEqual(["not_found"]);
  if (where !== "memory") {
    await client.close();
    await (client = connect({ storage: phone.storage() })).loaded;
  }
  expect(listOf(client)).toEqual(["begun not_found", "done not_found"]);
  await rig.sql("INSERT INTO memo VALUES (7)");
  await codesOf(client.keptWrites.map((write: any) => write.retry()));
  expect(await names()).toEqual(["done"]);
});

test("a long run of rejected writes is kept, and held ones count towards the queue's limit", async () => {
  const phone = newPhone();
  const { client, connect } = await afterLoss(phone.storage(), "one", "two");
  await online(client);
  await codesOf(Array.from({ length: 120 }, (_, i) => client.update("memo", { id: 7, name: `${i}` })));
  await client.close();
  const next = connect({ storage: phone.storage() });
  next.setOffline(true);
  await next.loaded;
  expect(listOf(next)).toEqual(["one held", "two held", ...Array.from({ length: 120 }, (_, i) => `${i} not_found`)]);
  await Promise.all(Array.from({ length: 9998 }, () => next.delete("memo", { id: 7 }).queued));
  expect(await codesOf([next.delete("memo", { id: 7 })])).toEqual(["too_many_writes"]);
  expect(await next.keptWrites[0].retry().queued).toBe(true);
  expect(await codesOf([next.keptWrites[1].retry()])).toEqual(["too_many_writes"]);
  await next.keptWrites[0].discard();
  expect(await next.delete("memo", { id: 7 }).queued).toBe(true);
});

test.for(["only deletes", "cannot grow"] as const)("a device that %s loses no held write", async (fault) => {
  const disk = faultyDisk(false, () => false);
  const memos = Array.from({ length: 300 }, (_, i) => `${i}`.padEnd(500));
  const { client, writes, connect, names } = await afterLoss(disk.driver(Boolean), ...memos);
  disk.set(fault);
  client.setOffline(false);
  expect(await codesOf(writes.slice(0, 10))).toEqual(Array(10).fill("held"));
  await client.keptWrites[0].discard();
  await client.close();
  disk.set(undefined);
  const next = await online(connect({ storage: disk.driver(Boolean) }));
  expect(listOf(next)).toEqual(memos.slice(1).map((name) => `${name} held`));
  await codesOf(next.keptWrites.map((write: any) => write.retry()));
  expect(await names()).toEqual(memos.slice(1));
});

test("a retry or a discard that the device refuses leaves the write on the list", async () => {
  const disk = faultyDisk(false, () => false);
  const { client, connect, names } = await afterLoss(disk.driver(Boolean), "one");
  await online(client);
  disk.set("only reads");
  for (const _ of ["on the device", "in memory"]) {
    expect(await client.keptWrites[0].retry().outcome).toMatchObject({ status: "rejected", code: "storage" });
    await expect(client.keptWrites[0].discard()).rejects.toMatchObject({ code: "storage" });
    expect(listOf(client)).toEqual(["one held"]);
  }
  await client.close();
  disk.set(undefined);
  expect([listOf(await online(connect({ storage: disk.driver(Boolean) }))), await names()]).toEqual([["one held"], []]);
});

test("a kept write that is damaged is listed, and can only be discarded", async () => {
  const phone = newPhone();
  const { client, connect } = await afterLoss(phone.storage(), "one", "two");
  await online(client);
  await client.close();
  phone.db.exec(`UPDATE levada SET value = 'null' WHERE value LIKE '{"number"%one%'`);
  const next = await online(connect({ storage: phone.storage() }));
  expect(await codesOf(next.keptWrites.map((write: any) => write.retry()))).toEqual(["storage", "saved"]);
  await next.keptWrites[0].discard();
  expect(next.keptWrites).toEqual([]);
});
