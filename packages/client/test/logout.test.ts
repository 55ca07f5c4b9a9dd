/** A logout on SQLite, beside other clients that begin and end. */
import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import type { StorageDriver } from "../src/storage/driver.ts";
import { tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

function newFile(wrap = (sqlite: StorageDriver) => sqlite) {
  const db = new DatabaseSync(":memory:");
  const newDriver = () => wrap(sqliteStorage((sql, params) => db.prepare(sql).all(...params)));
  const shared = newDriver();
  function start(name = "", storage = shared) {
    const options = { url: "127.0.0.1:1", schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
    const client = createClient({ ...options, name, storage, log() {} });
    client.setOffline(true);
    onTestFinished(client.close);
    return Object.assign(client, { add: (id: number) => client.insert("person", { id, name: `person ${id}` }).queued });
  }
  const queue = () =>
    JSON.stringify(db.prepare("SELECT value FROM levada WHERE store = 'writes'").all()).match(/person \d/g) ?? [];
  return { start, queue, newDriver };
}

test("a logout leaves no write of a closing client that has yet to open the database", async () => {
  const { start, queue } = newFile();
  const first = start();
  await first.add(1);
  void first.close();
  const second = start();
  void second.add(2);
  await Promise.all([second.close(), first.logout()]);
  expect(queue()).toEqual([]);
});

test("a logout leaves no write of a closing client that has the database open, and keeps the next one's", async () => {
  const { start, queue } = newFile();
  const first = start();
  await first.close();
  const second = start();
  await second.add(1);
  second.write((rows) => rows.insert("person", { id: 2, name: "person 2" })); // it is stored only after many microtasks
  const ended = Promise.all([second.close(), first.logout()]);
  const queued = start().add(3);
  await ended;
  expect([await queued, queue()]).toEqual([true, ["person 3"]]);
});

test("a logout is held up by the write of another name's closing client", async () => {
  const { start, queue } = newFile();
  const [own, other] = [start(), start("other")];
  const queued = other.add(1);
  await Promise.all([other.close(), expect(own.logout()).rejects.toMatchObject({ code: "unsaved_writes" })]);
  expect([await queued, queue()]).toEqual([true, ["person 1"]]);
});

test("a client of another name that is made during a logout starts anew, and keeps its writes", async () => {
  const { start, queue } = newFile();
  const other = start("other");
  await other.add(1);
  await other.close();
  const ended = start().logout({ discard: true });
  const queued = start("other").add(2);
  await ended;
  expect([await queued, queue()]).toEqual([true, ["person 2"]]);
});

test("a client waits for the one before, which another name's logout is ending", async () => {
  let gate: Promise<unknown> | undefined;
  const { start } = newFile((sqlite) => ({
    ...sqlite,
    async open(...args) {
      const db = await sqlite.open(...args);
      return { ...db, transaction: (mode, work) => db.transaction(mode, work).finally(() => gate) };
    },
  }));
  const [own, other] = [start(), start("other")];
  await Promise.all([own.loaded, other.add(1)]);
  gate = new Promise(setImmediate); // this SQLite needs only microtasks
  const ended = own.logout({ discard: true });
  expect(await start("other").add(2)).toBe(true);
  await ended;
});

test("clients of one file take turns also if each has its own driver", async () => {
  const { start, queue, newDriver } = newFile();
  const first = start("", newDriver());
  await first.loaded;
  first.write((rows) => rows.insert("person", { id: 1, name: "person 1" }));
  const closed = first.close();
  const second = start("", newDriver());
  await second.loaded;
  expect([second.status.current.pendingWrites, await second.add(2), await closed]).toEqual([1, true, undefined]);
  expect(queue()).toEqual(["person 1", "person 2"]);
});

test("a logout keeps the write of the next client, which has its own driver", async () => {
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  const { start, queue, newDriver } = newFile((sqlite) => ({
    ...sqlite,
    wipe: (name) => released.then(() => sqlite.wipe(name)),
  }));
  const ended = start("", newDriver()).logout();
  const queued = start("", newDriver()).add(1);
  await new Promise(setImmediate); // this SQLite needs only microtasks
  release();
  await ended;
  expect([await queued, queue()]).toEqual([true, ["person 1"]]);
});

test("a logout that fails, and that nobody awaits, is an unhandled rejection", async () => {
  const failure = new Error("the file cannot be wiped");
  const client = newFile((sqlite) => ({ ...sqlite, wipe: () => Promise.reject(failure) })).start();
  const runners = process.listeners("unhandledRejection");
  const unhandled: unknown[] = [];
  process.removeAllListeners("unhandledRejection").on("unhandledRejection", (error) => unhandled.push(error));
  onTestFinished(() => {
    process.removeAllListeners("unhandledRejection");
    for (const listener of runners) process.on("unhandledRejection", listener);
  });
  void client.logout();
  await expect.poll(() => unhandled).toEqual([failure]);
});
