/** Several connections share one SQLite file, so each finds it locked at times. */
import { mkdtempSync, rmSync, statSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

/** `other` is a second connection. It ends its transaction once the client's has run into it three times. */
function shareFile(journalMode = "delete") {
  const directory = mkdtempSync(join(tmpdir(), "levada-"));
  const file = join(directory, "levada.db");
  const [db, other] = [new DatabaseSync(file), new DatabaseSync(file)];
  other.exec(`PRAGMA journal_mode = ${journalMode}; SELECT * FROM sqlite_master`);
  let collisions = 0;
  const collide = () => ++collisions % 3 === 0 && other.exec("COMMIT");
  const storage = sqliteStorage((sql, params) => {
    try {
      const rows = db.prepare(sql).all(...params);
      if (rows[0]?.busy) collide();
      return rows;
    } catch (error) {
      collide();
      throw error;
    }
  });
  const options = { url: "127.0.0.1:1", schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const client = createClient({ ...options, storage, log() {} });
  client.setOffline(true);
  onTestFinished(async () => {
    await client.close();
    db.close();
    other.close();
    rmSync(directory, { recursive: true });
  });
  return { client, other, file };
}

test.for(["as the client starts", "later"])("a write is kept on the device if the file is locked %s", async (when) => {
  const { client, other } = shareFile();
  if (when === "later") await client.insert("person", { id: 1, name: "a" }).queued;
  await expect.poll(() => other.exec("BEGIN EXCLUSIVE")).toBeUndefined();
  expect(await client.insert("person", { id: 2, name: "b" }).queued).toBe(true);
  expect(client.status.current.storageError).toBeUndefined();
});

test("a logout empties the write-ahead log, though another connection was reading", async () => {
  const { client, other, file } = shareFile("wal");
  await client.insert("person", { id: 1, name: "a" }).queued;
  other.exec("BEGIN; SELECT * FROM levada");
  await client.logout();
  expect(statSync(`${file}-wal`).size).toBe(0);
});

test("a lock that is never given up is waited for once", async () => {
  vi.useFakeTimers({ toFake: ["setTimeout", "performance"] });
  onTestFinished(() => void vi.useRealTimers());
  let reading = false;
  const storage = sqliteStorage((sql) => {
    if (reading && sql === "COMMIT") throw new Error("database is locked");
    return [];
  });
  const db = await storage.open("user", () => {});
  async function secondsToFail() {
    const began = performance.now();
    const failed = expect(db.transaction("write", () => {})).rejects.toThrow("locked");
    await vi.runAllTimersAsync();
    await failed;
    return Math.round((performance.now() - began) / 1000);
  }
  reading = true;
  expect([await secondsToFail(), await secondsToFail(), await secondsToFail()]).toEqual([30, 0, 0]);
  vi.advanceTimersByTime(30_000);
  expect(await secondsToFail()).toBe(30);
});

test("a logout waits for a lock, also soon after a wait in vain", async () => {
  vi.useFakeTimers({ toFake: ["setTimeout", "performance"] });
  onTestFinished(() => void vi.useRealTimers());
  let lockedUntil = 0;
  const storage = sqliteStorage(() => {
    if (performance.now() < lockedUntil) throw new Error("database is locked");
    return [];
  });
  const db = await storage.open("user", () => {});
  lockedUntil = performance.now() + 34_000;
  const failed = expect(db.transaction("write", () => {})).rejects.toThrow("locked");
  await vi.runAllTimersAsync();
  await failed;
  const wiped = storage.wipe("user").then(() => "wiped", String);
  await vi.runAllTimersAsync();
  expect(await wiped).toBe("wiped");
});
