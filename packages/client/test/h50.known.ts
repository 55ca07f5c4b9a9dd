import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor } from "./rig.ts";

const schema = defineSchema({
  reading: {
    key: ["id"],
    columns: { id: { kind: "int", name: "int8", serial: true, default: true }, body: { kind: "text", name: "text" } },
  },
});

test("a parent and its child have their true outcomes if the disk is full before the first connection", async () => {
  const rig = await startRig({ sql: "CREATE TABLE reading (id bigserial PRIMARY KEY, body text);", more: ["reading"] });
  onTestFinished(() => rig.stop());
  const db = new DatabaseSync(":memory:");
  let full = false;
  const storage = sqliteStorage((sql, params) => {
    if (full && /^(REPLACE|DELETE)/.test(sql)) throw new Error("database or disk is full");
    return db.prepare(sql).all(...params);
  });
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema, storage });
  onTestFinished(() => client.close());
  client.setOffline(true);
  const parent = client.insert("reading", { body: "parent" });
  await client.insert("reading", { body: `child of ${parent.id}` }).queued;
  full = true;
  client.setOffline(false);
  expect((await parent.outcome).status, "the queue was left to the next start").toBe("saved");
});
