/** A rig, and clients in this process that share a SQLite database as the tabs of a browser share theirs. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, onTestFinished, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, type StorageDatabase, type StorageDriver } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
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

/** As much of Web Locks as tabs need. `revoke` takes the lead from the tab that has it. */
export function fakeLocks() {
  const queues = new Map<string, Promise<unknown>>();
  let revoke = () => {};
  function request(name: string, ...rest: unknown[]) {
    const held = (queues.get(name) ?? Promise.resolve()).then(
      () =>
        new Promise((released, revoked) => {
          if (name.endsWith("leader")) revoke = revoked;
          void Promise.resolve((rest.at(-1) as () => unknown)()).then(released);
        }),
    );
    queues.set(
      name,
      held.catch(() => {}),
    );
    return held;
  }
  vi.stubGlobal("navigator", { locks: { request } });
  onTestFinished(() => void vi.unstubAllGlobals());
  return () => revoke();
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
