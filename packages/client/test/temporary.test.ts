/** No temporary id reaches Postgres, and each stands for its own row: in texts, after refusals, and across reloads. */
import { once } from "node:events";
import { createServer } from "node:http";
import { DatabaseSync } from "@photostructure/sqlite";
import pg from "pg";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createMutatorHandler, toNodeHandler } from "../../server/src/index.ts";
import { freePort } from "../../testing/dev.ts";
import { idsIn } from "../src/write/ids.ts";
import { createClient, defineMutators, defineSchema, queries, type FailedWrite } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { LONG_QUEUE } from "../src/sync/limits.ts";
import { secret, startRig, tokenFor, type Rig } from "./rig.ts";

const table = {
  key: ["id"],
  columns: { id: { kind: "int", name: "int8", serial: true, default: true }, name: { kind: "text", name: "text" } },
} as const;
// The names `members` and `audit_log` hash to the same slot.
const schema = defineSchema({ members: table, audit_log: table, note: table });
const mutators = defineMutators(schema, {
  async invite(tx, name: string) {
    if (tx.location === "server") await tx.insert("audit_log", { name }, name);
    return await tx.insert("members", { name }, name);
  },
  async findOrCreate(tx, name: string) {
    const found = await tx.read(queries(schema).members.where("name", "=", name).one());
    return found ? found.id : await tx.insert("members", { name }, name);
  },
});

let rig: Rig;
beforeAll(async () => {
  const [port, names] = [await freePort(), Object.keys(schema)];
  const create = (name: string) => `CREATE TABLE ${name} (id bigserial PRIMARY KEY, name text CHECK (name <> 'bad'));`;
  rig = await startRig({
    sql: `${names.map(create).join("")} INSERT INTO members (name) VALUES ('Ada'), ('Grace');`,
    more: names,
    config: { mutators: { url: `http://127.0.0.1:${port}/`, secret } },
  });
  const pool = new pg.Pool({ connectionString: rig.upstream }).on("error", () => {});
  const backend = createServer(
    toNodeHandler(createMutatorHandler({ schema, mutators, pool, secret, isolation: "read committed" })),
  );
  await once(backend.listen(port, "127.0.0.1"), "listening");
  return () => (backend.close(), pool.end());
});
afterAll(() => rig.stop());

/** After `die`, the page stores nothing more. A frame that has the text `loses` never leaves it. */
function connect({ db = new DatabaseSync(":memory:"), loses = "\0", create = createClient } = {}) {
  const [sent, failed] = [[] as string[], [] as FailedWrite[]];
  let dead = false;
  class Socket extends WebSocket {
    override send(frame: string) {
      sent.push(String(frame));
      if (!frame.includes(loses)) super.send(frame);
    }
  }
  const storage = sqliteStorage((sql, params) => (dead ? new Promise(() => {}) : db.prepare(sql).all(...params)));
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket: Socket, connectOnServer: true };
  const client = create({ ...options, schema, mutators, storage, log() {} });
  client.onFailedWrite((write) => failed.push(write));
  onTestFinished(() => void client.close());
  return { client, sent, failed, die: () => (dead = true) };
}

const missing = { status: "rejected", code: "missing_id" };
const lastNote = () => rig.saved("SELECT name FROM note ORDER BY id DESC LIMIT 1");

test.each(["of:\n#", "id\t#", "\u0001#", "note_#", "uploads/#_small.png", "1.#.2", "see%20#", "55##7", "\\u#", '"#"'])(
  "an id is replaced in the text %j",
  async (text) => {
    const { client } = connect();
    const first = client.insert("note", { name: "first" });
    await client.insert("note", { name: text.replaceAll("#", String(first.id)) }).outcome;
    expect(await lastNote()).toEqual([text.replaceAll("#", String(client.realId(first.id)))]);
    expect(client.realId(first.id)).not.toBe(first.id);
  },
);

test.each(["note_#", "see%20#", "#0"])("the write that makes an id cannot have it in the text %j", async (text) => {
  const write = connect().client.write((rows) => {
    const id = rows.insert("note", { name: "first" });
    rows.insert("note", { name: text.replace("#", String(id)) });
  });
  expect(await write.outcome).toMatchObject({ status: "rejected", code: "bad_write" });
});

test.each([
  ["first", { status: "saved" }],
  ["bad", missing],
])("among digits, a page finds the id of the row %j, which the page before it queued", async (name, outcome) => {
  const db = new DatabaseSync(":memory:");
  const before = connect({ db }).client;
  before.setOffline(true);
  const { id } = before.insert("note", { name });
  await before.close();

  vi.resetModules(); // a new page has given out no ids
  const { client } = connect({ db, create: (await import("../src/index.ts")).createClient });
  client.setOffline(true);
  await client.loaded;
  const write = client.insert("note", { name: `see%20${id}` });
  client.setOffline(false);
  expect(await write.outcome).toMatchObject(outcome);
  expect(await lastNote()).not.toEqual([`see%20${id}`]);
});

test("a write that the longest real ids would make too large is refused, and the client goes on", async () => {
  await rig.sql("SELECT setval('audit_log_id_seq', 9e18::bigint)");
  const { client } = connect();
  const { id } = client.insert("audit_log", { name: "first" });
  const list = (length: number) => client.insert("note", { name: `${id} `.repeat(length) }).outcome;
  expect(await list(124_000)).toMatchObject({ code: "too_large" });
  expect(await list(101_000)).toMatchObject({ status: "saved" });
});

test("the decimals of a number are no id", () => {
  expect(idsIn('["\\\\",0.5123456789012345,"\\"",6123456789012345]')).toEqual(["6123456789012345"]);
});

test("the id of a row that only the guess made is missing, also after a reload", async () => {
  const db = new DatabaseSync(":memory:");
  const { client } = connect({ db });
  const write = client.mutate.findOrCreate("Ada");
  const name = String(await write.guess);
  expect(await write.outcome).toMatchObject({ status: "saved" });
  expect(await client.insert("note", { name }).outcome).toMatchObject(missing);
  await client.close();
  expect(await connect({ db }).client.insert("note", { name }).outcome).toMatchObject(missing);
});

test("the id of an insert that was refused on the spot, or never made, is missing", async () => {
  const { client } = connect();
  const ids = [client.insert("note", { name: "x".repeat(3 << 20) }).id];
  const giveUp = () =>
    client.write((rows) => {
      ids.push(rows.insert("note", { name: "never" }));
      throw new Error("no");
    });
  expect(giveUp).toThrow("no");
  for (const id of ids) expect(await client.insert("note", { name: `%20${id}` }).outcome).toMatchObject(missing);
});

test("an id that the client has forgotten is missing, and a number that only looks like one is saved", async () => {
  const { client } = connect();
  const first = client.insert("note", { name: "first" });
  await Promise.all(Array.from({ length: 500 }, () => client.insert("note", { name: "bad" }).outcome));
  await rig.saved("DELETE FROM levada.made"); // Postgres forgets it later than the client
  expect(await client.insert("note", { name: `see ${first.id}` }).outcome).toMatchObject(missing);
  await client.insert("note", { name: "card 5105105105105100" }).outcome;
  expect(await lastNote()).toEqual(["card 5105105105105100"]);
});

test("two tables whose names have the same hash keep their ids apart", async () => {
  const { client } = connect();
  const id = (await client.mutate.invite("Typo").guess)!;
  expect(await client.delete("members", { id }).outcome).toEqual({ status: "saved" });
  expect(await rig.saved("SELECT name FROM members ORDER BY id")).toEqual(["Ada", "Grace"]);
});

test("a queued write gets its real id after storage has filled up and the app is reloaded", async () => {
  const db = new DatabaseSync(":memory:");
  const { client } = connect({ db, loses: "linked to" });
  await client.catchUp();
  client.setOffline(true);
  const first = client.insert("note", { name: "first" });
  expect(await client.insert("note", { name: `linked to ${first.id}` }).queued).toBe(true);
  db.exec("PRAGMA max_page_count = 1"); // the file may not grow any more
  expect(await client.insert("note", { name: "x".repeat(100_000) }).queued).toBe(false);
  client.setOffline(false);
  expect(await first.outcome).toMatchObject({ status: "saved" });
  await client.close();

  db.exec("PRAGMA max_page_count = 1000000");
  await connect({ db }).client.catchUp();
  // The large write may have been stored as the client closed, but not ahead of the queue.
  expect(await rig.saved(`SELECT name FROM note WHERE id > ${client.realId(first.id)} ORDER BY id LIMIT 1`)).toEqual([
    `linked to ${client.realId(first.id)}`,
  ]);
  expect(await rig.saved("SELECT name FROM note WHERE name NOT LIKE 'xxx%' ORDER BY id DESC LIMIT 1")).toEqual([
    `linked to ${client.realId(first.id)}`,
  ]);
});

test("a write that used a rejected row's id is `missing_id`, also if one ledger settles both after a reload", async () => {
  const db = new DatabaseSync(":memory:");
  const { client, sent, die } = connect({ db });
  await client.catchUp();
  const bad = client.insert("note", { name: "bad" });
  await client.insert("note", { name: `see ${bad.id}` }).queued;
  die();
  await expect.poll(() => sent.filter((frame) => frame.includes('"type":"write"')).length).toBe(3);
  const both = "SELECT count(*) FROM levada.ledger WHERE rejected::text LIKE '%constraint%' AND last = 3";
  await expect.poll(() => rig.saved(both)).not.toEqual(["0"]);
  await rig.caughtUp();
  void client.close();
  const { failed } = connect({ db });
  await expect.poll(() => failed.map(({ code }) => code)).toEqual(["constraint", "missing_id"]);
});

test("after a restore, a temporary id does not stand for the row that now has its real id", async () => {
  const [{ client }, { client: other }] = [connect(), connect()];
  const draft = client.insert("note", { name: "draft" });
  await draft.outcome;
  const id = client.realId(draft.id);
  client.setOffline(true);
  const [removal, unrelated] = [client.delete("note", { id: draft.id }), client.insert("audit_log", { name: "" })];
  await rig.sql(`LOCK levada.ledger; UPDATE levada.ledger SET last = 0 WHERE touched = (SELECT max(touched) FROM levada.ledger);
    UPDATE note SET name = 'another user''s' WHERE id = ${id}`);
  await other.catchUp();
  client.setOffline(false);
  expect(await removal.outcome).toMatchObject(missing);
  expect(await unrelated.outcome).toMatchObject({ status: "saved" });
  expect(await client.delete("note", { id: draft.id }).outcome).toMatchObject(missing);
  expect(await rig.saved(`SELECT name FROM note WHERE id = ${id}`)).toEqual(["another user's"]);
});

test("a write that has lost its id to a restore is no longer shown, even before the next patch", async () => {
  const [{ client }, { client: other }] = [connect(), connect()];
  const draft = client.insert("note", { name: "shown again" });
  const drafts = client.watch(queries(schema).note.where("name", "=", "shown again"));
  onTestFinished(drafts.subscribe(() => {}));
  await draft.outcome;
  await expect.poll(() => drafts.current.status).toBe("complete");
  client.setOffline(true);
  await client.delete("note", { id: draft.id }).queued;
  expect(drafts.current.data).toEqual([]);
  await rig.sql(
    `LOCK levada.ledger; UPDATE levada.ledger SET last = 0 WHERE touched = (SELECT max(touched) FROM levada.ledger)`,
  );
  await other.catchUp();
  client.status.subscribe(({ error }) => error?.code === "ledger_behind" && client.setOffline(true));
  client.setOffline(false);
  await expect.poll(() => client.realId(draft.id)).toBe(draft.id);
  expect(drafts.current.data).toMatchObject([{ name: "shown again" }]);
});

test("a mutator's id reaches a queued write, though the disk was full when the mutator was sent", async () => {
  const [db, full] = [new DatabaseSync(":memory:"), { now: false }];
  const prepare = (sql: string) => {
    if (full.now && sql.startsWith("REPLACE")) throw new Error("database or disk is full");
    return db.prepare(sql);
  };
  const { client } = connect({ db: { prepare } as typeof db, loses: "welcome, " });
  await client.catchUp();
  client.setOffline(true);
  const invitation = client.mutate.invite("Edsger");
  await client.insert("note", { name: `welcome, ${await invitation.guess}` }).queued;
  full.now = true;
  client.setOffline(false);
  expect(await invitation.outcome).toMatchObject({ status: "saved" });
  await client.close();
  await connect({ db }).client.catchUp();
  expect(await lastNote()).toEqual(await rig.saved("SELECT 'welcome, ' || id FROM members WHERE name = 'Edsger'"));
});

test("a backup's queued insert does not take the result of another write that has its number", async () => {
  const [db, backup] = [new DatabaseSync(":memory:"), new DatabaseSync(":memory:")];
  const { client } = connect({ db });
  await client.catchUp();
  await client.close();
  await connect({ db: backup }).client.close(); // makes its table
  backup.exec("DELETE FROM levada");
  for (const row of db.prepare("SELECT * FROM levada").all()) {
    const values = Object.values(row) as string[];
    backup.prepare(`INSERT INTO levada VALUES (${values.map(() => "?")})`).run(...values);
  }
  const failures = [];
  for (const from of [db, backup]) {
    const { client: offline } = connect({ db: from });
    offline.setOffline(true);
    const parent = offline.insert("note", { name: "parent" });
    if (from === backup) offline.insert("note", { name: `see ${parent.id}` });
    await offline.close();
    const { client: online, failed } = connect({ db: from });
    await online.loaded;
    await expect.poll(() => online.status.current.pendingWrites).toBe(0);
    await online.close();
    failures.push(failed.map(({ code }) => code));
  }
  expect(failures).toEqual([[], []]);
  const parents = await rig.saved("SELECT 'see ' || id FROM note WHERE name = 'parent' ORDER BY id DESC LIMIT 2");
  expect(parents).toHaveLength(2);
  expect(await lastNote()).toEqual([parents[0]]);
});

test("a queue in which each id is waited for is not stored and replayed once for each", async () => {
  const db = new DatabaseSync(":memory:");
  const { client } = connect({ db });
  await client.catchUp();
  client.setOffline(true);
  const rows = 120;
  for (let i = 0; i < rows; i++)
    client.update("note", { id: client.insert("note", { name: "new" }).id, name: "chained" });
  const lengths = new Set<number>();
  client.status.subscribe(({ pendingWrites }) => lengths.add(pendingWrites));
  // With no timer to end a gathering of patches, their number does not depend on the machine's speed.
  vi.useFakeTimers({ toFake: ["setTimeout"] });
  onTestFinished(() => void vi.useRealTimers());
  client.setOffline(false);
  await client.catchUp();
  expect([...lengths].filter((length) => length > LONG_QUEUE).length).toBeLessThan(rows / 4);
  expect(await rig.saved("SELECT count(*) FROM note WHERE name = 'chained'")).toEqual([String(rows)]);
});
