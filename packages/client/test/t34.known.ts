import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, type StorageDatabase } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

test("a tab that can read neither its database nor localStorage writes again once the queue has been sent", async () => {
  const rig = await startRig({ sql: someIssues });
  onTestFinished(() => rig.stop());
  const locks = new Map<string, Promise<unknown>>();
  function request(name: string, ...rest: unknown[]) {
    locks.set(name, (locks.get(name) ?? Promise.resolve()).then(rest.at(-1) as () => unknown));
    return locks.get(name);
  }
  vi.stubGlobal("navigator", { locks: { request } });
  const file = new DatabaseSync(":memory:");
  const own = sqliteStorage((sql, params) => file.prepare(sql).all(...params));
  let opened: Promise<StorageDatabase> | undefined;
  function newTab(fails: () => boolean) {
    async function open(name: string): Promise<StorageDatabase> {
      const db = await (opened ??= own.open(name, () => {}));
      const fail = () => Promise.reject(new Error("the disk does not answer"));
      return { transaction: (mode, work) => (fails() ? fail() : db.transaction(mode, work)), close() {} };
    }
    const storage = { ...own, sharedByTabs: true, open, queueNote: { get: () => undefined, set() {} } };
    const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
    const client = createClient({ ...options, schema, storage });
    onTestFinished(() => client.close());
    return client;
  }

  const leader = newTab(() => false);
  await leader.catchUp();
  let broken = false;
  const other = newTab(() => broken);
  await other.loaded;
  leader.setOffline(true);
  const earlier = leader.update("issue", { id: 100, title: "earlier" });
  await expect.poll(() => other.status.current).toMatchObject({ pendingWrites: 1, connection: "offline" });
  broken = true;
  await other.update("issue", { id: 101, title: "finds the failure" }).queued;
  for (const tab of [other, leader]) tab.setOffline(false);
  expect(await earlier.outcome).toEqual({ status: "saved" });
  const write = () => other.update("issue", { id: 100, title: "later" }).outcome;
  await expect.poll(write, { timeout: 3000, message: "the tab still rejects writes" }).toEqual({ status: "saved" });
});
