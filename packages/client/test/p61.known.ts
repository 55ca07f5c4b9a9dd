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

test.each([false, true])("two tabs on a full device with no queue go on in memory (at once: %s)", async (atOnce) => {
  const rig = await startRig({ sql: someIssues });
  onTestFinished(() => rig.stop());
  fakeLocks();
  const file = new DatabaseSync(":memory:");
  const driver = sqliteStorage((sql, params) => file.prepare(sql).all(...params));
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  let opened: Promise<StorageDatabase> | undefined;
  let full = false;
  const failures: (() => void)[] = [];
  const noRoom = () =>
    new Promise<never>((_, fail) => failures.push(() => fail(new DOMException("no room", "QuotaExceededError"))));
  async function open(name: string): Promise<StorageDatabase> {
    const db = await (opened ??= driver.open(name, () => {}));
    return {
      transaction: (mode, work) => (full && mode === "durable write" ? noRoom() : db.transaction(mode, work)),
      close() {},
    };
  }
  function load() {
    const client = createClient({ ...options, schema, storage: { ...driver, sharedByTabs: true, open } });
    onTestFinished(() => client.close());
    return client;
  }
  const leader = load();
  await leader.catchUp();
  const other = load();
  await other.catchUp();

  full = true;
  const first = leader.update("issue", { id: 101, title: "first" });
  await expect.poll(() => failures.length).toBe(1);
  if (!atOnce) failures[0]!();
  if (!atOnce) await first.outcome;
  const second = other.update("issue", { id: 102, title: "second" });
  await expect.poll(() => failures.length).toBe(2);
  full = false;
  failures[0]!();
  expect(await first.outcome).toEqual({ status: "saved" });
  failures[1]!();
  await second.outcome;
  const later = other.update("issue", { id: 102, title: "later" });
  expect(await later.outcome, "it is rejected though nothing is queued").toEqual({ status: "saved" });
});
