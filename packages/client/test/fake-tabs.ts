/** A rig, and clients in this process that share a SQLite database as the tabs of a browser share theirs. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, onTestFinished, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, type StorageDatabase, type StorageDriver } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { webLocks } from "./locks.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { schema } from "./tracker.ts";

export let rig: Rig;
beforeAll(async () => void (rig = await startRig({ sql: someIssues })));
afterAll(() => rig.stop());

export function newDevice(db = new DatabaseSync(":memory:")) {
  return () => sqliteStorage((sql, params) => db.prepare(sql).all(...params));
}

export function load(storage: StorageDriver, more: object = {}) {
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  return createClient({ ...options, schema, storage, ...more });
}

/** Web Locks for one test. What it returns takes the lead from the tab that has it. */
export function fakeLocks() {
  const locks = webLocks();
  const requests = vi.spyOn(locks, "request");
  vi.stubGlobal("navigator", { locks });
  onTestFinished(() => void vi.unstubAllGlobals());
  return () => {
    const [lead] = requests.mock.calls.findLast(([name]) => name.endsWith(" leader"))!;
    void locks.request(lead, { steal: true }, () => {});
  };
}

/** Tabs of one device. While `fails` gives a promise for a transaction, that fails once the promise resolves. */
export function fullDevice(change: Partial<StorageDriver> = {}, db?: InstanceType<typeof DatabaseSync>) {
  const own = newDevice(db)();
  let opened: Promise<StorageDatabase> | undefined;
  const noRoom = () => Promise.reject(new DOMException("no room", "QuotaExceededError"));
  return function newTab(fails?: (mode: string) => Promise<void> | false) {
    async function open(name: string): Promise<StorageDatabase> {
      const db = await (opened ??= own.open(name, () => {}));
      return {
        transaction: (mode, work) => (fails?.(mode) || undefined)?.then(noRoom) ?? db.transaction(mode, work),
        close() {},
      };
    }
    const client = load({ ...own, sharedByTabs: true, open, ...change });
    onTestFinished(() => client.close());
    return client;
  };
}
