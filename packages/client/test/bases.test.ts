/** A write runs only if Postgres has all that its device had seen, since a restored sequence gives out lost rows' ids again. */
import { expect, test } from "vitest";
import type { StorageDriver, StorageTransaction } from "../src/index.ts";
import { codesOf, deafAfter, listOf, newPhone, startMemos } from "./memos.ts";
import { backUp, restoreRows } from "./restores.ts";

test("after a restore, only the writes that were made on lost rows are held", async () => {
  const { rig, connect, offline, names } = await startMemos();
  const phone = newPhone();
  const early = await offline(newPhone().storage());
  const unaffected = early.insert("memo", { name: "made before the backup" });
  const restore = await backUp(rig, "memo");
  const before = connect({ storage: phone.storage() });
  const lost = await before.insert("memo", { name: "lost" }).outcome;
  before.setOffline(true);
  before.update("memo", { id: lost.id, name: "changed" });
  before.insert("memo", { name: "child", parent_id: lost.id });
  await restore("INSERT INTO memo (name) VALUES ('new')");
  before.status.subscribe(({ error }: any) => error?.code === "ledger_behind" && before.setOffline(true));
  before.setOffline(false);
  await expect.poll(() => before.status.current.connection).toBe("offline");
  // It has heard of the restore, but still has the old rows.
  before.upsert("memo", { id: lost.id, name: "put back" });
  await before.close();

  const second = connect({ storage: phone.storage() });
  second.setOffline(true);
  await second.update("memo", { id: lost.id, name: "before storage was read" }).queued;
  second.setOffline(false);
  await second.catchUp();
  expect(listOf(second)).toEqual(["changed", "child", "put back", "before storage was read"].map((n) => `${n} held`));
  early.setOffline(false);
  expect(await codesOf([unaffected])).toEqual(["saved"]);
  expect(await names()).toEqual(["new", "made before the backup"]);
  expect(await codesOf([second.delete("memo", { id: lost.id })])).toEqual(["saved"]);
});

test.for([
  ["has", true],
  ["has not", false],
] as const)(
  "a temporary id outlives two restores if its row does, when the client %s written between",
  async ([, writes]) => {
    const { rig, connect, names } = await startMemos();
    const phone = newPhone();
    let client = connect({ storage: phone.storage() });
    const [ids, backups] = [[] as number[], [] as Awaited<ReturnType<typeof backUp>>[]];
    for (const _ of [1, 2, 3]) {
      backups.push(await backUp(rig, "memo"));
      ids.push(client.insert("memo", { name: "mine" }).id);
      await client.catchUp();
    }
    /** Takes Postgres back to just after so many inserts. Somebody else then gets the ids of the others. */
    async function restore(kept: number) {
      await client.close();
      await backups[kept]!(`INSERT INTO memo (name) SELECT 'theirs' FROM generate_series(${kept}, 2)`);
      client = connect({ storage: phone.storage() });
      await expect.poll(() => client.status.current.connection).toBe("online");
    }
    const changeAll = async () => [
      await codesOf(ids.map((id) => client.update("memo", { id, name: "changed" }))),
      await names(),
    ];

    await restore(2);
    expect(ids.map(client.realId)).toEqual([1, 2, ids[2]]);
    if (writes)
      expect(await changeAll()).toEqual([
        ["saved", "saved", "held"],
        ["changed", "changed", "theirs"],
      ]);
    await restore(1);
    expect(ids.map(client.realId)).toEqual([1, ids[1], ids[2]]);
    expect(await changeAll()).toEqual([
      ["saved", "held", "held"],
      ["changed", "theirs", "theirs"],
    ]);
    await codesOf(client.keptWrites.map((write: any) => write.retry()));
    expect(await names()).toEqual(["changed", "theirs", "theirs"]);
  },
);

test("a write whose own basis survives is held if the real id that it was given does not", async () => {
  const { rig, connect, offline, names } = await startMemos();
  const phone = newPhone();
  const first = await offline(phone.storage());
  first.update("memo", { id: first.insert("memo", { name: "lost" }).id, name: "changed" });
  await first.close();
  const restore = await backUp(rig, "memo");
  const second = connect({ storage: phone.storage(), WebSocket: deafAfter('"changed"') });
  await expect.poll(names).toEqual(["changed"]);
  await second.close();
  await restore("INSERT INTO memo (name) VALUES ('theirs')");
  const third = connect({ storage: phone.storage() });
  await third.catchUp();
  expect([listOf(third), await names()]).toEqual([["changed held"], ["theirs"]]);
});

test("a write from before the device's first patch is saved, unless an earlier run made it and the generation is new", async () => {
  const { rig, connect, names } = await startMemos();
  async function twoRuns() {
    const phone = newPhone();
    const first = connect({ storage: phone.storage(), token: () => new Promise(() => {}) });
    await first.insert("memo", { name: "earlier run" }).queued;
    await first.close();
    const second = connect({ storage: phone.storage() });
    await second.insert("memo", { name: "this run" }).outcome;
    return listOf(second);
  }
  expect([await twoRuns(), await names()]).toEqual([[], ["earlier run", "this run"]]);
  await restoreRows(rig, "DELETE FROM memo");
  expect([await twoRuns(), await names()]).toEqual([["earlier run held?"], ["this run"]]);
  expect(await codesOf([connect().insert("memo", { name: "in memory" })])).toEqual(["saved"]);
});

test("a write from before the stored rows were read has their basis, and not the device's first", async () => {
  const { rig, connect } = await startMemos();
  const phone = newPhone();
  const first = connect({ storage: phone.storage() });
  await first.catchUp();
  await restoreRows(rig);
  await first.catchUp();
  await first.close();
  expect(await codesOf([connect({ storage: phone.storage() }).insert("memo", { name: "at once" })])).toEqual(["saved"]);
});

test.for(["on the device", "in memory"])("a sent write %s is not applied again under a new id", async (where) => {
  const { rig, connect, names } = await startMemos();
  const storage = where === "in memory" ? where.slice(3) : newPhone().storage();
  let Socket = deafAfter('"heard by Postgres"');
  const client = connect({
    storage,
    WebSocket: new Proxy(Socket, { construct: (_, args) => Reflect.construct(Socket, args) }),
  });
  await client.catchUp();
  const sent = client.insert("memo", { name: "heard by Postgres" });
  await expect.poll(names).toEqual(["heard by Postgres"]);
  client.setOffline(true);
  const unsent = client.insert("memo", { name: "never sent" });
  await rig.sql("UPDATE levada.horizon SET at = now() + interval '1 s'; DELETE FROM levada.ledger");
  await expect.poll(() => rig.sql("SELECT at + interval '1 s' < now() FROM levada.horizon")).toEqual(["t"]);
  await rig.caughtUp();
  Socket = deafAfter("nothing");
  client.setOffline(false);
  expect(await codesOf([sent, unsent])).toEqual([where === "in memory" ? "held" : "restored", "saved"]);
  expect(listOf(client)).toEqual(where === "in memory" ? ["heard by Postgres held?"] : []);
  expect(await names()).toEqual(["heard by Postgres", "never sent"]);
});

/** Fills up as the client gets its first id, and then has room only to store the same commit's state again. */
function withoutRoom(storage: StorageDriver): StorageDriver {
  let [commits, full] = [0, false];
  const limited = (tx: StorageTransaction): StorageTransaction => ({
    ...tx,
    put(store, key, value: any) {
      if (key === "state") {
        full ||= !!value.client;
        if (full && value.commits > commits) throw new DOMException("the disk has no room", "QuotaExceededError");
        commits = value.commits;
      }
      tx.put(store, key, value);
    },
  });
  return {
    ...storage,
    async open(...args) {
      const database = await storage.open(...args);
      return { ...database, transaction: (mode, work) => database.transaction(mode, (tx) => work(limited(tx))) };
    },
  };
}

test.for(["knows that it has sent it", "was full", "came from a backup"])(
  "a write that a table kept through a restore of the ledger is not applied again, if its device %s",
  async (how) => {
    const { rig, connect, names } = await startMemos();
    const phone = newPhone();
    const storage = how === "was full" ? withoutRoom(phone.storage()) : phone.storage();
    const first = connect({ storage, WebSocket: deafAfter('"once"') });
    first.setOffline(true);
    await first.insert("memo", { name: "once" }).queued;
    const backup = phone.copy();
    first.setOffline(false);
    await expect.poll(names).toEqual(["once"]);
    await first.close();
    await restoreRows(rig, "DELETE FROM levada.ledger; DELETE FROM levada.origin");
    const second = connect({ storage: (how === "came from a backup" ? backup : phone).storage() });
    await second.catchUp();
    expect([await names(), listOf(second)]).toEqual([["once"], ["once held?"]]);
  },
);

test("a write from before the first sync is not applied again by a new installation", async () => {
  const { rig, connect, names } = await startMemos();
  const phone = newPhone();
  const first = connect({ storage: phone.storage(), token: () => new Promise(() => {}) });
  await first.insert("memo", { name: "once" }).queued;
  await first.close();
  const second = connect({ storage: phone.storage(), WebSocket: deafAfter('"once"') });
  await expect.poll(names).toEqual(["once"]);
  await second.close();
  await restoreRows(rig, "DELETE FROM levada.ledger; DELETE FROM levada.origin");
  await rig.sql("UPDATE levada.seal SET first = true"); // as an installation has it
  const third = connect({ storage: phone.storage() });
  await third.catchUp();
  expect([await names(), listOf(third)]).toEqual([["once"], ["once held?"]]);
});
