/** Ids that Postgres makes, mutators' values and catchUp, against a real node, a real backend and a real Postgres. */
import { once } from "node:events";
import { createServer } from "node:http";
import { DatabaseSync } from "@photostructure/sqlite";
import pg from "pg";
import { afterAll, beforeAll, beforeEach, expect, expectTypeOf, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createMutatorHandler, toNodeHandler } from "../../server/src/index.ts";
import { freePort } from "../../testing/dev.ts";
import { MAX_IDS } from "../src/write/ids.ts";
import { createClient, defineMutators, defineSchema, queries, type FailedWrite } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { secret, startRig, tokenFor, type Rig } from "./rig.ts";

const text = { kind: "text", name: "text", nullable: true } as const;
const serial = { kind: "int", serial: true, default: true } as const;

// The app has names of its own for one table and its key.
const schema = defineSchema({
  topic: {
    sqlName: "thread",
    key: ["number"],
    columns: { number: { ...serial, name: "int4", sqlName: "id" }, title: text },
    relations: { replies: { table: "reply", on: { thread: "number" } } },
  },
  reply: {
    key: ["id"],
    columns: { id: { ...serial, name: "int8" }, thread: { kind: "int", name: "int4" }, body: text },
  },
  person: { key: ["id"], columns: { id: { kind: "int", name: "int8" }, name: { kind: "text", name: "text" } } },
});
const topics = queries(schema).topic.related("replies");

const mutators = defineMutators(schema, {
  async open(tx, title: string) {
    // A row of another table that only the backend inserts must not shift the ids.
    if (tx.location === "server") await tx.insert("reply", { thread: 0, body: "opened" }, "opened");
    const number = await tx.insert("topic", { title }, "topic");
    return { number, where: tx.location, large: 2n ** 60n };
  },
  answer: (tx, { thread, body }: { thread: number; body: string }) => tx.insert("reply", { thread, body }, "reply"),
  async edit(tx, id: bigint) {
    await tx.update("reply", { id, body: "edited" });
  },
  talkative: (tx) => (tx.location === "server" ? "x".repeat(200_000) : ""),
});

let rig: Rig;
beforeAll(async () => {
  const port = await freePort();
  rig = await startRig({
    sql: `CREATE TABLE thread (id int4 GENERATED ALWAYS AS IDENTITY PRIMARY KEY, title text CHECK (title <> 'bad'));
      CREATE TABLE reply (id bigserial PRIMARY KEY, thread int4 NOT NULL, body text);`,
    more: ["thread", "reply"],
    config: { mutators: { url: `http://127.0.0.1:${port}/`, secret } },
  });
  const pool = new pg.Pool({ connectionString: rig.upstream }).on("error", () => {});
  const handler = createMutatorHandler({ schema, mutators, pool, secret, isolation: "read committed", onError() {} });
  const backend = createServer(toNodeHandler(handler)).listen(port, "127.0.0.1");
  await once(backend, "listening");
  return () => (backend.close(), pool.end());
});
afterAll(() => rig.stop());

// The ids of replies are too large for a double.
beforeEach(async () => {
  await rig.sql(`DELETE FROM reply; DELETE FROM thread; ALTER TABLE thread ALTER id RESTART 40;
    ALTER SEQUENCE reply_id_seq RESTART 9007199254740993`);
  await rig.caughtUp();
});
const firstReply = 9007199254740993n;

/** Clients that are given the same database are one device, before and after a reload. */
async function connect({ db = new DatabaseSync(":memory:"), offline = false } = {}) {
  const storage = sqliteStorage(async (sql, params) => db.prepare(sql).all(...params));
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const client = createClient({ ...options, schema, mutators, storage, log() {} });
  onTestFinished(() => client.close());
  client.setOffline(offline);
  await client.loaded;
  const live = client.watch(topics);
  const shown = () =>
    live.current.data.map((t) => [t.title, ...t.replies.map((r) => r.body).sort()].join(" ")).join(", ");
  const history: string[] = [];
  live.subscribe(() => history.at(-1) !== shown() && history.push(shown()));
  if (!offline) await client.fetch(topics);
  return { client, live, shown, history };
}

const saved = () =>
  rig.saved("SELECT concat_ws(' ', t.id, title, body) FROM reply r JOIN thread t ON t.id = thread ORDER BY r.id");

test("an insert shows at once under a temporary id, and its outcome has the real one", async () => {
  const { client, live, history } = await connect();
  const topic = client.insert("topic", { title: "plans" });
  const reply = client.insert("reply", { thread: topic.id, body: "first" });
  expect(live.current.data).toMatchObject([{ number: topic.id, replies: [{ id: reply.id }] }]);
  expect(client.realId(topic.id)).toBe(topic.id);

  expect(await topic.outcome).toStrictEqual({ status: "saved", id: 40 });
  expect(await reply.outcome).toStrictEqual({ status: "saved", id: firstReply });
  expect(live.current.data).toMatchObject([{ number: 40, replies: [{ id: firstReply, thread: 40 }] }]);
  expect(history.filter(Boolean), "the reply never left its topic").toEqual(["plans", "plans first"]);
  expect([client.realId(topic.id), client.realId(reply.id)]).toEqual([40, firstReply]);

  await client.update("reply", { id: reply.id, body: `see /topics/${topic.id}` }).outcome;
  expect(await saved()).toEqual(["40 plans see /topics/40"]);
  const chosen = client.insert("reply", { id: 2 ** 41, thread: 40 });
  expect([chosen.id, await chosen.outcome]).toEqual([2n ** 41n, { status: "saved", id: 2n ** 41n }]);
});

test("the operations of one write use each other's ids", async () => {
  const { client } = await connect();
  let reply!: bigint;
  const write = client.write((rows) => {
    rows.insert("topic", { title: "other" });
    const thread = rows.insert("topic", { title: "plans" });
    reply = rows.insert("reply", { thread });
    rows.update("reply", { id: reply, body: "edited" });
  });
  expect(await write.outcome).toStrictEqual({ status: "saved" });
  expect([await saved(), client.realId(reply)]).toEqual([["41 plans edited"], firstReply]);
});

test("writes and mutators that were made offline use each other's ids, across reloads", async () => {
  const db = new DatabaseSync(":memory:");
  const before = await connect({ db, offline: true });
  const opened = await before.client.mutate.open("plans").guess;
  expect(opened).toMatchObject({ where: "client" });
  const reply = before.client.insert("reply", { thread: opened!.number, body: "first" });
  await before.client.close();

  const after = await connect({ db, offline: true });
  await expect.poll(after.shown).toBe("plans first");
  expect(after.live.current.data[0]!.number).toBe(opened!.number);
  after.client.mutate.edit(reply.id);
  const last = after.client.mutate.answer({ thread: opened!.number, body: "second" });
  await expect.poll(after.shown).toBe("plans edited second");
  after.history.length = 0;
  after.client.setOffline(false);
  expect(await last.outcome).toStrictEqual({ status: "saved", value: firstReply + 2n });
  expect(await saved()).toEqual(["40 plans edited", "40 plans second"]);
  expect(new Set(after.history), "nothing flickered").toEqual(new Set(["plans edited second"]));
  await after.client.close();

  const later = await connect({ db, offline: true });
  expect(later.client.realId(opened!.number)).toBe(40);
});

test("a write that uses the id of a rejected row is rejected too, and those after it go ahead", async () => {
  const { client, shown } = await connect();
  const failed: FailedWrite[] = [];
  client.onFailedWrite((write) => failed.push(write));
  const bad = client.insert("topic", { title: "bad" });
  const orphan = client.insert("reply", { thread: bad.id });
  client.upsert("reply", { id: orphan.id, thread: 1 });
  expect(await client.insert("topic", { title: "good" }).outcome).toMatchObject({ status: "saved" });
  await client.mutate.answer({ thread: bad.id, body: "late" }).outcome;
  expect(failed.map(({ code }) => code)).toEqual(["constraint", "missing_id", "missing_id", "missing_id"]);
  expect([shown(), await rig.saved("SELECT count(*) FROM reply")]).toEqual(["good", ["0"]]);
});

test("a queue whose results outgrow the ledger gets every id, and keeps its socket", async () => {
  const { client } = await connect({ offline: true });
  const errors = new Set<string | undefined>();
  client.status.subscribe(({ error }) => errors.add(error?.code));
  const ids: number[] = [];
  const writes = Array.from({ length: 6 }, () =>
    client.write((rows) => ids.push(...Array.from({ length: MAX_IDS }, () => rows.insert("topic", {})))),
  );
  client.setOffline(false);
  await Promise.all(writes.map((write) => write.outcome));
  expect(ids.map(client.realId)).toEqual(ids.map((_, i) => 40 + i));
  expect(errors).not.toContain("write_gap");
});

test("a mutator's outcome has what it returned on the backend", async () => {
  const { client } = await connect();
  const value = { number: 40, where: "server", large: 2n ** 60n };
  expect(await client.mutate.open("plans").outcome).toStrictEqual({ status: "saved", value });
  expect(await client.mutate.edit(firstReply).outcome).toStrictEqual({ status: "saved" });
  expect(await client.mutate.talkative().outcome).toMatchObject({ status: "rejected", code: "mutator" });
});

test("after catchUp, queries show what the app's own API has committed", async () => {
  const { client, shown } = await connect();
  client.setOffline(true); // so that the commit cannot arrive by chance
  await rig.sql("INSERT INTO thread (title) VALUES ('from the API')");
  const seen = client.catchUp().then(shown);
  await expect.poll(() => client.status.current).toMatchObject({ connection: "offline", pendingWrites: 1 });
  client.setOffline(false);
  expect(await seen).toBe("from the API");
  await client.close();
  await expect(client.catchUp()).rejects.toMatchObject({ code: "closed" });
});

test("ids and values have their types", async () => {
  const { client } = await connect({ offline: true });
  expectTypeOf(client.insert("topic", {}).id).toEqualTypeOf<number>();
  expectTypeOf(client.insert("reply", { thread: 1 }).id).toEqualTypeOf<bigint>();
  expectTypeOf(client.insert("person", { id: 1, name: "" }).id).toEqualTypeOf<undefined>();
  const outcome = client.mutate.answer({ thread: 1, body: "" }).outcome;
  expectTypeOf<Extract<Awaited<typeof outcome>, { status: "saved" }>["value"]>().toEqualTypeOf<bigint>();
  // @ts-expect-error Postgres does not make a person's id.
  client.insert("person", { name: "" });
  // @ts-expect-error An upsert needs the whole key.
  client.upsert("topic", { title: "" });
});
