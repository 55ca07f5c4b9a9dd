/** What a session sends and shows always agrees with the device, also when it loses the lead, its id or the power. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema, queries, type StorageDatabase, type StorageDriver } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";

const schema = defineSchema({
  note: {
    key: ["id"],
    columns: { id: { kind: "int", name: "int8", serial: true, default: true }, body: { kind: "text", name: "text" } },
  },
});

let rig: Rig;
beforeAll(async () => {
  const sql = "CREATE TABLE note (id bigserial PRIMARY KEY, body text); INSERT INTO note (body) VALUES ('old');";
  rig = await startRig({ sql, more: ["note"] });
});
afterAll(() => rig.stop());

/** `before` sees each statement first. */
function newStorage(before = (_sql: string) => {}, db = new DatabaseSync(":memory:")) {
  return sqliteStorage((sql, params) => (before(sql), db.prepare(sql).all(...params)));
}

/** The app's socket hears nothing while `deaf`, loses each frame that has the text `loses`, and can be told anything. */
function load(storage: StorageDriver, loses = "\0") {
  const link = { deaf: false, loses, sent: [] as string[], tell: (_message: object) => {} };
  class Socket extends WebSocket {
    override send(frame: string) {
      link.sent.push(String(frame));
      link.tell = (message) => this.emit("message", Buffer.from(JSON.stringify(message)), false);
      if (!frame.includes(link.loses)) super.send(frame);
    }
    override emit(event: string, ...args: unknown[]) {
      return link.deaf || super.emit(event, ...args);
    }
  }
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket: Socket, connectOnServer: true };
  const client = createClient({ ...options, schema, storage, log() {} });
  onTestFinished(() => client.close());
  return { client, link };
}

test("a leader that reads another leader's commit sends nothing by the ids that it knew before", async () => {
  const own = newStorage();
  let opened: Promise<StorageDatabase> | undefined;
  const storage: StorageDriver = { ...own, open: (name, wiped) => (opened ??= own.open(name, wiped)) };
  const old = load(storage, "linked to");
  await old.client.catchUp();
  old.link.deaf = true;
  const { id } = old.client.insert("note", { body: "first" });
  // With so many in flight, its next write needs no commit, which storage would refuse.
  const writes = Array.from({ length: 300 }, () => old.client.insert("note", { body: `linked to ${id}` }));
  await Promise.all(writes.map((write) => write.queued));

  const next = load(storage, "linked to").client;
  await expect.poll(() => next.realId(id)).not.toBe(id);
  await next.close();
  await old.client.insert("note", { body: "last" }).queued;
  old.link.deaf = false;
  await expect.poll(() => old.link.sent.some((frame) => frame.includes('"write","id":3,'))).toBe(true);
  expect(old.link.sent.find((frame) => frame.includes('"write","id":3,'))).toContain(`to ${next.realId(id)}"`);
});

test("a session whose storage fails as it gives up its id sends none of the device's writes under the next", async () => {
  let broken = false;
  const storage = newStorage((sql) => {
    if (broken && sql !== "ROLLBACK") throw new Error("disk I/O error");
  });
  const { client, link } = load(storage, "only once");
  await client.catchUp();
  const write = client.insert("note", { body: "only once" });
  await expect.poll(() => link.sent.join()).toContain("only once");
  [broken, link.loses] = [true, "\0"];
  link.tell({ type: "error", code: "ledger_behind", message: "", action: "retry", retry_ms: 0 });
  await expect.poll(() => client.status.current.error?.code).toBe("storage");
  await client.close();
  expect(await write.outcome).toMatchObject({ status: "unknown", code: "closed" });

  broken = false;
  await load(storage).client.catchUp();
  expect(await rig.saved("SELECT count(*) FROM note WHERE body = 'only once'")).toEqual(["1"]);
});

test("a power cut takes back no row that was shown", async () => {
  const db = new DatabaseSync(":memory:");
  const storage = newStorage((sql) => {
    if (sql !== "COMMIT" || db.prepare("PRAGMA synchronous").get().synchronous !== 2) return;
    db.exec("DROP TABLE IF EXISTS on_disk; CREATE TABLE on_disk AS SELECT * FROM levada");
  }, db);
  const first = queries(schema).note.where("id", "=", 1).one();
  const before = load(storage).client;
  const shown = before.watch(first);
  shown.subscribe(() => {});
  await before.fetch(first);
  await before.catchUp();
  await rig.sql("UPDATE note SET body = 'new' WHERE id = 1");
  await expect.poll(() => shown.current.data?.body).toBe("new");
  await before.close();
  db.exec("DELETE FROM levada; INSERT INTO levada SELECT * FROM on_disk");

  const after = load(storage).client;
  after.setOffline(true);
  await after.loaded;
  expect(after.watch(first).current.data?.body).toBe("new");
});
