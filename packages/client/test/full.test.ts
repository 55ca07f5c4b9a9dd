/** A client whose storage fills up sends all that it has queued, and a reload brings back nothing older. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema, queries } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";

const schema = defineSchema({
  reading: {
    key: ["id"],
    columns: { id: { kind: "int", name: "int8", serial: true, default: true }, body: { kind: "text", name: "text" } },
  },
});
const first = queries(schema).reading.where("id", "=", 1).one();

let rig: Rig;
beforeAll(async () => {
  const sql = "CREATE TABLE reading (id bigserial PRIMARY KEY, body text); INSERT INTO reading (body) VALUES ('old');";
  rig = await startRig({ sql, more: ["reading"] });
});
afterAll(() => rig.stop());

function newDevice(user: number) {
  const db = new DatabaseSync(":memory:");
  const storage = sqliteStorage(async (sql, params) => db.prepare(sql).all(...params));
  const options = { url: rig.addresses, user, token: tokenFor(user), WebSocket, connectOnServer: true, log() {} };
  function load(offline: boolean) {
    const client = createClient({ ...options, schema, storage });
    onTestFinished(() => client.close());
    client.setOffline(offline);
    client.watch(first).subscribe(() => {});
    return client;
  }
  async function fillUp(client: ReturnType<typeof load>) {
    db.exec("PRAGMA max_page_count = 1"); // the file may not grow any more
    expect(await client.insert("reading", { body: "x".repeat(100_000) }).queued).toBe(false);
  }
  return { load, fillUp };
}

test("a queue whose results outgrow the ledger is saved, once", async () => {
  const { load, fillUp } = newDevice(1);
  const client = load(false);
  await client.catchUp();
  client.setOffline(true);
  const writes = Array.from({ length: 6 }, () =>
    client.write((rows) => Array.from({ length: 1000 }, () => rows.insert("reading", { body: "imported" }))),
  );
  expect(await Promise.all(writes.map((write) => write.queued))).not.toContain(false);
  await fillUp(client);
  client.setOffline(false);
  await expect.poll(() => client.status.current.pendingWrites).toBe(0);
  for (const write of writes) expect(await write.outcome).toEqual({ status: "saved" });
  await client.close();
  await load(false).catchUp();
  expect(await rig.saved("SELECT count(*) FROM reading WHERE body = 'imported'")).toEqual(["6000"]);
});

test("the stored rows stay until later ones are shown, and then do not come back", async () => {
  const { load, fillUp } = newDevice(2);
  const before = load(false);
  await before.fetch(first);
  before.setOffline(true);
  await fillUp(before);
  await before.close();

  const client = load(true);
  await client.loaded;
  expect(client.watch(first).current.data?.body).toBe("old");
  const write = client.update("reading", { id: 1, body: "new" });
  expect(await write.queued).toBe(true);
  await fillUp(client);
  client.setOffline(false);
  expect(await write.outcome).toEqual({ status: "saved" });
  await client.close();

  const after = load(true);
  await after.loaded;
  expect(after.watch(first).current.data?.body).not.toBe("old");
});
