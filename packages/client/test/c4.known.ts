/** When storage fills up, the writes that were queued are sent first, once each, and the client goes on in memory. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";

const schema = defineSchema({
  reading: {
    key: ["id"],
    columns: { id: { kind: "int", name: "int8", serial: true, default: true }, body: { kind: "text", name: "text" } },
  },
});

let rig: Rig;
beforeAll(async () => {
  rig = await startRig({
    sql: "CREATE TABLE reading (id bigserial PRIMARY KEY, body text NOT NULL);",
    more: ["reading"],
  });
});
afterAll(() => rig.stop());

test.each([
  { user: 1, full: false },
  { user: 2, full: true },
])("six imports that were queued offline are all saved (the disk is full: $full)", async ({ user, full }) => {
  const db = new DatabaseSync(":memory:");
  const storage = sqliteStorage(async (sql, params) => db.prepare(sql).all(...params));
  const options = { url: rig.addresses, user, token: tokenFor(user), WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema, storage });
  onTestFinished(() => client.close());
  await client.catchUp();
  client.setOffline(true);
  // Their ids fill the ledger's 64 KiB, as those of about 800 single inserts do.
  const writes = Array.from({ length: 6 }, () =>
    client.write((rows) => Array.from({ length: 1000 }, () => rows.insert("reading", { body: `of ${user}` }))),
  );
  expect(await Promise.all(writes.map((write) => write.queued))).not.toContain(false);
  if (full) db.exec("PRAGMA max_page_count = 1"); // the file may not grow any more
  expect(await client.insert("reading", { body: "x".repeat(100_000) }).queued).toBe(!full);

  let refusals = 0;
  let last: string | undefined;
  client.status.subscribe(({ error }) => {
    if (error?.code === "write_gap" && last !== "write_gap") refusals++;
    last = error?.code;
  });
  client.setOffline(false);
  const pending = () => client.status.current.pendingWrites;
  for (const end = Date.now() + 30_000; pending() > 0 && Date.now() < end;)
    await new Promise((r) => setTimeout(r, 100));
  expect(pending(), `writes still pending after 30 s and ${refusals} sockets closed with write_gap`).toBe(0);
  expect(await rig.saved(`SELECT count(*) FROM reading WHERE body = 'of ${user}'`)).toEqual(["6000"]);
});
