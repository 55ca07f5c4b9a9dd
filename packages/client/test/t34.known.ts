import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, type StorageDatabase } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

test("a tab that can read nothing writes again once the leader has sent the queue and closed", async () => {
  const rig = await startRig({ sql: someIssues });
  onTestFinished(() => rig.stop());
  const queues = new Map<string, Promise<unknown>>();
  function request(name: string, ...rest: unknown[]) {
    queues.set(name, Promise.resolve(queues.get(name)).then(rest.at(-1) as () => unknown));
    return queues.get(name);
  }
  vi.stubGlobal("navigator", { locks: { request } });
  const db = new DatabaseSync(":memory:");
  const own = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  let opened: Promise<StorageDatabase> | undefined;
  function newTab(fails: () => boolean) {
    async function open(name: string): Promise<StorageDatabase> {
      const { transaction } = await (opened ??= own.open(name, () => {}));
      return {
        transaction: (mode, work) => (fails() ? Promise.reject(new Error("broken")) : transaction(mode, work)),
        close() {},
      };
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
  const earlier = leader.update("issue", { id: 106, title: "earlier" });
  await expect.poll(() => other.status.current).toMatchObject({ pendingWrites: 1, connection: "offline" });
  broken = true;
  await other.update("issue", { id: 106, title: "finds the failure" }).queued;
  leader.setOffline(false);
  await earlier.outcome;
  await leader.close();
  other.setOffline(false);
  const later = await other.update("issue", { id: 106, title: "later" }).outcome;
  expect(later, "the tab still rejects writes").toEqual({ status: "saved" });
});
