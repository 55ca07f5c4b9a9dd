import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, type StorageDatabase } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

function fakeLocks() {
  const queues = new Map<string, Promise<unknown>>();
  function request(name: string, ...rest: unknown[]) {
    const held = (queues.get(name) ?? Promise.resolve()).then(rest.at(-1) as () => unknown);
    queues.set(name, held);
    return held;
  }
  vi.stubGlobal("navigator", { locks: { request } });
  onTestFinished(() => void vi.unstubAllGlobals());
}

test("a tab with no localStorage, whose storage was full, writes again once the queue has been sent", async () => {
  const rig = await startRig({ sql: someIssues });
  onTestFinished(() => rig.stop());
  fakeLocks();
  const file = new DatabaseSync(":memory:");
  const driver = sqliteStorage((sql, params) => file.prepare(sql).all(...params));
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  // This is IndexedDB's note in a worker.
  const queueNote = { get: () => undefined, set() {} };
  let opened: Promise<StorageDatabase> | undefined;
  let full = false;
  const noRoom = () => Promise.reject(new DOMException("no room", "QuotaExceededError"));
  function load(isFull: () => boolean) {
    async function open(name: string): Promise<StorageDatabase> {
      const db = await (opened ??= driver.open(name, () => {}));
      return {
        transaction: (mode, work) => (isFull() && mode !== "read" ? noRoom() : db.transaction(mode, work)),
        close() {},
      };
    }
    const client = createClient({ ...options, schema, storage: { ...driver, sharedByTabs: true, queueNote, open } });
    onTestFinished(() => client.close());
    return client;
  }
  const leader = load(() => false);
  await leader.catchUp();
  const other = load(() => full);
  await other.loaded;
  leader.setOffline(true);
  const earlier = leader.update("issue", { id: 102, title: "earlier" });
  await expect.poll(() => other.status.current).toMatchObject({ pendingWrites: 1, connection: "offline" });
  full = true;
  const ahead = other.update("issue", { id: 102, title: "ahead" });
  await ahead.queued;
  full = false;
  other.setOffline(false);
  expect(await ahead.outcome).toMatchObject({ status: "rejected", code: "storage" });
  leader.setOffline(false);
  expect(await earlier.outcome).toEqual({ status: "saved" });
  const later = other.update("issue", { id: 102, title: "later" });
  expect(await later.outcome, "it is rejected though the queue has been sent").toEqual({ status: "saved" });
});
