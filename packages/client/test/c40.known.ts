import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, type StorageDriver } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

test("a write that waits on the device does not undo a later one of a page that could not open its storage", async () => {
  const [rig, db] = [await startRig({ sql: someIssues }), new DatabaseSync(":memory:")];
  onTestFinished(() => rig.stop());
  const device = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const load = (storage: StorageDriver) => createClient({ ...options, schema, storage });

  const first = load(device);
  first.setOffline(true);
  first.update("issue", { id: 100, title: "earlier" });
  await first.close();
  const second = load({ ...device, open: () => Promise.reject(new Error("IndexedDB does not answer")) });
  const { status } = await second.update("issue", { id: 100, title: "later" }).outcome;
  await second.close();
  const third = load(device);
  await third.catchUp();
  await third.close();
  const titles = await rig.saved("SELECT title FROM issue WHERE id = 100");
  expect(titles, "the earlier write undid the later").toEqual([status === "saved" ? "later" : "earlier"]);
});
