import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

function onNewFile(gate = (): unknown => undefined) {
  const db = new DatabaseSync(":memory:");
  const storage = sqliteStorage(async (sql, params) => (await gate(), db.prepare(sql).all(...params)));
  const options = { url: "127.0.0.1:1", schema, user: 1, token: tokenFor(1), storage, WebSocket };
  const client = createClient({ ...options, connectOnServer: true, log() {} });
  onTestFinished(client.close);
  return client;
}

test("a client does not wait for a closing client of another file", async () => {
  let [held, release]: [Promise<void> | undefined, () => void] = [undefined, () => {}];
  const first = onNewFile(() => held);
  await first.loaded;
  held = new Promise((resolve) => (release = resolve));
  first.insert("person", { id: 1, name: "person 1" });
  void first.close();
  const second = onNewFile();
  await new Promise(setImmediate); // this SQLite needs only microtasks
  const { storage } = second.status.current;
  release();
  expect(storage, "it waited for another file's client").toBe("device");
});
