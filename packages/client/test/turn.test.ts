/** A user's next client is made while the one before is still closing. */
import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import type { StorageDriver } from "../src/storage/driver.ts";
import { awaitTurn, passTurn, tenantOf } from "../src/tabs/turn.ts";
import { tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

/** Leaves a client that has stored person 1, and is closing with person 2 still to store. Its storage waits for `release`. */
async function closeSlowly() {
  const db = new DatabaseSync(":memory:");
  const sqlite = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  let release = () => {};
  let gate: Promise<void> | undefined;
  const storage: StorageDriver = {
    ...sqlite,
    async open(name, wiped) {
      const opened = await sqlite.open(name, wiped);
      if (gate) return opened;
      return { ...opened, transaction: (mode, work) => opened.transaction(mode, work).finally(() => gate) };
    },
  };
  function start(user = 1) {
    const options = { url: "127.0.0.1:1", schema, user, token: tokenFor(user), WebSocket, connectOnServer: true };
    const client = createClient({ ...options, storage, log() {} });
    client.setOffline(true);
    onTestFinished(() => (vi.useRealTimers(), release(), client.close()));
    return Object.assign(client, { add: (id: number) => client.insert("person", { id, name: `person ${id}` }).queued });
  }
  const queue = () =>
    JSON.stringify(db.prepare("SELECT value FROM levada WHERE store = 'writes' ORDER BY key").all())
      .match(/(?<=person )\d/g)
      ?.join();
  const first = start();
  await expect.poll(() => first.status.current.connection).toBe("offline");
  gate = new Promise((resolve) => (release = resolve));
  void first.add(1);
  await expect.poll(queue).toBe("1");
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout"] });
  const second = first.add(2);
  return { start, queue, release, second, closed: first.close() };
}

test("each client has the storage, and its writes follow those of the clients before", async () => {
  const { start, queue, release } = await closeSlowly();
  const brief = start();
  void brief.add(3);
  void brief.close();
  const queued = start().add(4);
  await vi.advanceTimersByTimeAsync(1000);
  vi.useRealTimers();
  release();
  expect(await queued).toBe(true);
  expect(queue()).toBe("1,2,3,4");
});

test("a client whose close hangs loses the storage, and stores nothing behind the next one's writes", async () => {
  const { start, queue, release, second, closed } = await closeSlowly();
  const queued = start().add(3);
  await vi.advanceTimersByTimeAsync(60_000);
  vi.useRealTimers();
  expect(await queued).toBe(true);
  release();
  await closed;
  expect(await second).toBe(false);
  expect(queue()).toBe("1,3");
});

test("the time for which the app was suspended does not count against a closing client", async () => {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout"] });
  onTestFinished(() => void vi.useRealTimers());
  const [tenant, evict] = [
    tenantOf(
      "name",
      sqliteStorage(() => []),
    ),
    vi.fn(),
  ];
  passTurn(tenant, undefined, new Promise(() => {}), evict);
  void awaitTurn(tenant);
  await vi.advanceTimersByTimeAsync(0);
  await vi.runOnlyPendingTimersAsync(); // as on waking, when every timer is due
  expect(evict).not.toHaveBeenCalled();
});

test("a client that is made during a logout keeps its writes", async () => {
  const db = new DatabaseSync(":memory:");
  const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  function start(name: string) {
    const options = { url: "127.0.0.1:1", schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
    const client = createClient({ ...options, name, storage, log() {} });
    client.setOffline(true);
    onTestFinished(client.close);
    return { client, queued: client.insert("person", { id: 1, name }).queued };
  }
  const [other, first] = [start("other"), start("own")];
  await Promise.all([other.queued, first.queued]);
  const loggedOut = first.client.logout({ discard: true });
  const { queued } = start("own");
  await loggedOut;
  expect(await queued).toBe(true);
  expect(JSON.stringify(db.prepare("SELECT value FROM levada WHERE store = 'writes'").all())).toMatch(/"own\b/);
});

test("another user's client does not wait", async () => {
  const { start } = await closeSlowly();
  vi.useRealTimers();
  expect(await start(2).add(3)).toBe(true);
});
