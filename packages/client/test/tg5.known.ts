import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

test("in Node, a logout ends a client that has another driver for the same file", async () => {
  const db = new DatabaseSync(":memory:");
  async function start(name: string) {
    const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
    const options = { url: "127.0.0.1:1", schema, user: 1, token: tokenFor(1), storage, WebSocket };
    const client = createClient({ ...options, name, connectOnServer: true, log() {} });
    onTestFinished(client.close);
    await client.loaded;
    return client;
  }
  const [own, other] = [await start("own"), await start("other")];
  await own.logout();
  expect(other.status.current.error?.code, "a client ran on").toBe("logged_out");
});
