/** A logout on SQLite, beside clients that are still closing. */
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
  const storage = wrap(sqliteStorage((sql, params) => db.prepare(sql).all(...params)));
  function start(name = "") {
    const options = { url: "127.0.0.1:1", schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
    const client = createClient({ ...options, name, storage, log() {} });
    client.setOffline(true);
    onTestFinished(client.close);
    return Object.assign(client, { add: (id: number) => client.insert("person", { id, name: `person ${id}` }).queued });
  }
  const queue = () =>
    JSON.stringify(db.prepare("SELECT value FROM levada WHERE store = 'writes'").all()).match(/person \d/g) ?? [];
  return { start, queue };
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

test("a logout keeps the write of another name's closing client", async () => {
  const { start, queue } = newFile();
  const [own, other] = [start(), start("other")];
  const queued = other.add(1);
  await Promise.all([other.close(), own.logout()]);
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
