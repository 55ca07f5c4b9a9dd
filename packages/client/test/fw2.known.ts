import { DatabaseSync } from "@photostructure/sqlite";
import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

test("a logout leaves no write of a client that was closing", async () => {
  const db = new DatabaseSync(":memory:");
  const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  const options = { url: "127.0.0.1:1", schema, user: 1, token: tokenFor(1), storage, WebSocket };
  const start = () => createClient({ ...options, connectOnServer: true, log() {} });
  const first = start();
  await first.insert("person", { id: 1, name: "early" }).queued;
  void first.close();
  const second = start();
  second.insert("person", { id: 2, name: "late" });
  await Promise.all([second.close(), first.logout()]);
  expect(db.prepare("SELECT value FROM levada WHERE store = 'writes'").all(), "a write stayed").toEqual([]);
});
