/** A page that cannot read its storage must not write ahead of what is queued there. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, type StorageDriver } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { schema } from "./tracker.ts";

let rig: Rig;
beforeAll(async () => void (rig = await startRig({ sql: someIssues })));
afterAll(() => rig.stop());

function newDevice() {
  const db = new DatabaseSync(":memory:");
  return () => sqliteStorage((sql, params) => db.prepare(sql).all(...params));
}

function load(storage: StorageDriver) {
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  return createClient({ ...options, schema, storage });
}

const fail = () => Promise.reject(new Error("the disk does not answer"));

test.each<[string, (driver: StorageDriver) => StorageDriver]>([
  ["open", (driver) => ({ ...driver, open: fail })],
  ["read", (driver) => ({ ...driver, open: async () => ({ transaction: fail, close() {} }) })],
])("a write that waits on the device undoes none of a page that could not %s its storage", async (how, broken) => {
  const device = newDevice();
  const first = load(device());
  first.setOffline(true);
  first.update("issue", { id: 100, title: `earlier ${how}` });
  await first.close();

  const second = load(broken(device()));
  const whileLoading = second.update("issue", { id: 100, title: "later" });
  await second.catchUp();
  for (const write of [whileLoading, second.update("issue", { id: 100, title: "later still" })]) {
    expect(await write.outcome).toMatchObject({ status: "rejected", code: "storage" });
    expect(await write.queued).toBe(false);
  }
  await second.close();

  const third = load(device());
  await third.catchUp();
  await third.close();
  expect(await rig.saved("SELECT title FROM issue WHERE id = 100")).toEqual([`earlier ${how}`]);
});

test("a second client of a database with nothing queued writes from memory", async () => {
  const driver = newDevice()();
  const first = load(driver);
  await first.loaded;
  const second = load(driver);
  expect(await second.update("issue", { id: 100, title: "second" }).outcome).toEqual({ status: "saved" });
  expect(second.status.current.storage).toBe("memory");
  await Promise.all([first.close(), second.close()]);
});
