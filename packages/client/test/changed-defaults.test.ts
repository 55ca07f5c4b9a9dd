/** A default can change while a write waits. A pending row lacks what its insert left out, so the app cannot save a former one. */
import pg from "pg";
import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { queries } from "../src/index.ts";
import { groups } from "../src/tabs/group.ts";
import { startWorld } from "./world.ts";

test("an app that is older than a default or a trigger neither shows nor saves the outdated value", async () => {
  const fill = "FOR EACH ROW EXECUTE FUNCTION fill()";
  /** By table: the column's type, and the migration. Postgres always stores "new". */
  const cases: Record<string, [type: string, migration: string]> = {
    changed: ["text NOT NULL DEFAULT 'old'", "ALTER TABLE changed ALTER state SET DEFAULT 'new'"],
    added: ["varchar(9)", "ALTER TABLE added ALTER state SET DEFAULT 'new'"],
    typed: ["word", "ALTER DOMAIN word SET DEFAULT 'new'"],
    computed: ["text DEFAULT 'old'", "ALTER TABLE computed ALTER state SET DEFAULT lower('NEW')"],
    filled: ["text", `CREATE TRIGGER fill BEFORE INSERT ON filled ${fill}`],
  };
  const tables = Object.keys(cases);
  const sql = `CREATE DOMAIN word AS text DEFAULT 'old';
    CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.state := 'new'; RETURN NEW; END $$;
    ${tables.map((table) => `CREATE TABLE ${table} (id int PRIMARY KEY, state ${cases[table]![0]});`).join("")}`;
  const { rig, q, connect } = await startWorld(sql, tables);
  const client = connect();
  for (const [table, [, migration]] of Object.entries(cases)) {
    await client.fetch(q[table]);
    await rig.sql(migration);
    await client.catchUp();
    client.insert(table, { id: 1 });
    const row = client.watch(q[table].one()).current.data;
    await client.update(table, row).outcome;
    expect.soft([row.state, ...(await rig.saved(`SELECT state FROM ${table}`))], table).toEqual([undefined, "new"]);
  }
});

test("a constant default that JavaScript cannot hold exactly is left to Postgres", async () => {
  const sql = `CREATE TABLE doc (id int PRIMARY KEY, nothing jsonb DEFAULT 'null', price jsonb DEFAULT '[19.90]',
    long jsonb DEFAULT '9007199254740993')`;
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  client.insert("doc", { id: 1 });
  await client.update("doc", client.watch(q.doc.one()).current.data).outcome;
  expect(await rig.saved("SELECT concat_ws(' ', nothing, price, long) FROM doc")).toEqual([
    "null [19.90] 9007199254740993",
  ]);
});

test("a generated column is undefined while a change of one of its sources is pending", async () => {
  const sql = `CREATE TABLE line (id int PRIMARY KEY, note text, price int, total int GENERATED ALWAYS AS (2 * price) STORED);
    INSERT INTO line VALUES (1, '', 5)`;
  const { q, connect } = await startWorld(sql, ["line"]);
  const client = connect();
  await client.fetch(q.line);
  const read = () => client.watch(q.line).current.data[0];
  client.update("line", { ...read(), note: "edited" });
  expect(read().total).toBe(10);
  const write = client.update("line", { ...read(), price: 6 });
  expect(read()).toStrictEqual({ id: 1, note: "edited", price: 6 });
  await write.outcome;
  expect(read().total).toBe(12);
});

test("a time with no offset is undefined while its write is pending", async () => {
  const { q, connect } = await startWorld("CREATE TABLE event (id int PRIMARY KEY, at timestamptz)", ["event"]);
  const client = connect();
  const read = () => client.watch(q.event).current.data;
  client.insert("event", { id: 1, at: "2026-02-01T09:00" });
  expect(read()).toStrictEqual([{ id: 1 }]);
  client.update("event", { id: 1, at: "2026-02-01T09:00:00Z" });
  client.update("event", { id: 1, at: "2026-02-02" });
  expect(read()).toStrictEqual([{ id: 1 }]);
});

test("a value that the app spells out is saved, though a pending row has it as its default", async () => {
  const sql =
    "CREATE TABLE pref (id int PRIMARY KEY, loud bool NOT NULL DEFAULT false); INSERT INTO pref VALUES (1, true)";
  const { rig, connect } = await startWorld(sql, ["pref"]);
  const client = connect();
  client.insert("pref", { id: 1 }); // it is rejected, since the row is there
  await client.update("pref", { id: 1, loud: false }).outcome;
  expect(await rig.saved("SELECT loud::text FROM pref")).toEqual(["false"]);
});

/** By name: what the app does with a pending row whose default was "public", and whether it has chosen that value. */
const saves: Record<string, [save: (client: any, row: any, some: any) => any, chosen?: boolean]> = {
  update: [(client, row) => client.update("doc", { ...row, title: "final" })],
  upsert: [(client, row) => client.upsert("doc", structuredClone({ ...row, title: "final" }))],
  mutator: [(client, row) => client.mutate.save({ docs: [{ ...row, title: "final" }] })],
  selection: [(client, _, some) => client.update("doc", { ...some, title: "final" })],
  again: [(client, row) => ["draft", "final"].map((title) => client.update("doc", { ...row, title }))[1]],
  field: [(client, { id, audience }) => client.update("doc", { id, title: "final", audience })],
  derived: [(client, { id, audience }) => client.update("doc", { id, title: audience })],
  chosen: [(client, { id }) => client.update("doc", { id, title: "final", audience: "public" }), true],
};

test.for([
  ["changed", "ALTER TABLE doc ALTER the_audience SET DEFAULT 'private'", "private"],
  ["is now computed", "ALTER TABLE doc ALTER the_audience SET DEFAULT lower('PRIVATE')", "private"],
  ["is computed, and the same", "ALTER TABLE doc ALTER the_audience SET DEFAULT lower('PUBLIC')", "public"],
  ["is unchanged", "ALTER TABLE doc ALTER title SET DEFAULT 'untitled'", "public"],
])("a whole row that was saved offline brings back no former default: it %s", async ([, migration, stored]) => {
  const sql = `CREATE TABLE doc (id serial PRIMARY KEY, title text, the_audience text NOT NULL DEFAULT 'public',
    rank bigint DEFAULT 0, meta jsonb DEFAULT '{}', at timestamptz DEFAULT now())`;
  const { rig, schema, connect } = await startWorld(sql, ["doc"]);
  const { the_audience, ...columns } = schema.doc.columns;
  schema.doc.columns = { ...columns, audience: { ...the_audience, sqlName: "the_audience" } };
  const q: any = queries(schema);
  const client = connect({ mutators: { save: (tx: any, { docs }: any) => tx.update("doc", docs[0]) } });
  await client.preload(q.doc).complete;
  client.setOffline(true);
  const writes = [];
  for (const [name, [save, chosen]] of Object.entries(saves)) {
    const insert = client.insert("doc", {});
    await insert.queued;
    const one = q.doc.where("id", "=", insert.id).one();
    const [row, some] = [one, one.select("id", "audience", "rank")].map((query) => client.watch(query).current.data);
    writes.push({ name, insert, chosen, ...save(client, row, some) });
  }
  await rig.sql(migration!);
  client.setOffline(false);
  for (const { name, insert, chosen, outcome } of writes) {
    const { status, code = status } = await outcome;
    // The rig has no backend, so the node rejects a mutator that reaches it.
    expect.soft(code, name).toBe(name === "mutator" ? "bad_write" : "saved");
    const audience = await rig.saved(`SELECT the_audience FROM doc WHERE id = ${(await insert.outcome).id}`);
    expect.soft(audience, name).toEqual([chosen ? "public" : stored]);
  }
  expect(await rig.saved("SELECT title FROM doc")).not.toContain("public");
});

test("a pending time with no offset is filtered as that time in UTC", async () => {
  const sql = "CREATE TABLE todo (id int PRIMARY KEY, due timestamptz); INSERT INTO todo VALUES (1)";
  const { q, connect } = await startWorld(sql, ["todo"]);
  const client = connect();
  await client.fetch(q.todo);
  client.update("todo", { id: 1, due: "2150-05-01T10:00" });
  client.insert("todo", { id: 2, due: "2150-05-01" });
  expect(client.watch(q.todo.where("due", ">", "2150-04-29T00:00:00Z")).current.data).toEqual([{ id: 1 }, { id: 2 }]);
});

test.for(["private", "public"])("a copy of a pending row has no former default: it is now %s", async (now) => {
  const sql = `CREATE TABLE post (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), title text,
      audience text NOT NULL DEFAULT 'public', at timestamptz DEFAULT now());
    INSERT INTO post VALUES (DEFAULT, 'old', 'friends')`;
  const { rig, q, connect } = await startWorld(sql, ["post"]);
  const client = connect();
  const [old] = await client.fetch(q.post);
  client.setOffline(true);
  const ids = Array.from({ length: 4 }, () => crypto.randomUUID());
  await client.insert("post", { id: ids[0], title: "new" }).queued;
  const { id: _, ...row } = client.watch(q.post.where("id", "=", ids[0]).one()).current.data;
  const copies = [
    client.insert("post", row),
    client.insert("post", { ...row, id: ids[1] }),
    client.upsert("post", { ...row, id: ids[1] }),
    client.upsert("post", { ...row, id: ids[2] }),
  ];
  const chosen = [
    client.insert("post", { id: ids[3], audience: "public" }),
    client.upsert("post", { ...old, audience: "public" }),
  ];
  await rig.sql(`ALTER TABLE post ALTER audience SET DEFAULT '${now}'`);
  client.setOffline(false);
  const codes = (writes: any[]) => Promise.all(writes.map(async ({ outcome }) => (await outcome).code ?? "saved"));
  expect(await codes(copies)).toEqual(copies.map(() => "saved"));
  expect(await codes(chosen)).toEqual(["saved", "saved"]);
  expect(await rig.saved("SELECT DISTINCT audience FROM post WHERE title = 'new'")).toEqual([now]);
});

test("a mutator's argument without a key brings back no former default", async () => {
  const sql = "CREATE TABLE post (id serial PRIMARY KEY, title text, audience text NOT NULL DEFAULT 'public')";
  const { q, connect } = await startWorld(sql, ["post"]);
  const client = connect({ mutators: { add: (tx: any, { post }: any) => tx.insert("post", post) } });
  await client.fetch(q.post);
  client.setOffline(true);
  await client.insert("post", { title: "new" }).queued;
  const { id: _, ...post } = client.watch(q.post.one()).current.data;
  client.mutate.add({ post });
  expect(client.inspect().writes.at(-1)).toStrictEqual({ mutator: "add", args: { post: { title: "new" } } });
});

test("a whole row brings back no default that changes while its insert waits for the migration", async () => {
  const sql = `CREATE TABLE other (id int PRIMARY KEY);
    CREATE TABLE post (id int PRIMARY KEY, audience text NOT NULL DEFAULT 'public')`;
  const { rig, q, connect } = await startWorld(sql, ["other", "post"]);
  const client = connect();
  await client.preload(q.post).complete;
  client.setOffline(true);
  const earlier = client.insert("other", { id: 1 });
  await client.insert("post", { id: 1 }).queued;
  const whole = client.update("post", client.watch(q.post.one()).current.data);
  const migration = new pg.Client(rig.upstream);
  await migration.connect();
  await migration.query("BEGIN; ALTER TABLE post ALTER audience SET DEFAULT 'private'");
  client.setOffline(false);
  await earlier.outcome;
  await migration.query("COMMIT");
  await migration.end();
  expect(await whole.outcome).toEqual({ status: "saved" });
  expect(await rig.saved("SELECT audience FROM post")).toEqual(["private"]);
});

const posts = "CREATE TABLE post (id int PRIMARY KEY, title text, audience text NOT NULL DEFAULT 'public')";

test.for([
  ["is pending", undefined],
  ["has been saved", "saved"],
  ["has been rejected", "rejected"],
])("a row that is copied into an existing one brings back no former default: its insert %s", async ([, settled]) => {
  const { rig, q, connect } = await startWorld(`${posts}; INSERT INTO post VALUES (1, 'old', 'friends')`, ["post"]);
  const client = connect();
  await client.preload(q.post).complete;
  client.setOffline(true);
  const insert = client.insert("post", { id: 2, title: "new" });
  await insert.queued;
  const form = { ...client.watch(q.post.where("id", "=", 2).one()).current.data, id: 1 };
  let copy = settled ? undefined : client.update("post", form);
  await rig.sql("ALTER TABLE post ALTER audience SET DEFAULT 'private'");
  if (settled === "rejected") await rig.sql("INSERT INTO post VALUES (2)");
  client.setOffline(false);
  expect((await insert.outcome).status).toBe(settled ?? "saved");
  copy ??= client.update("post", form);
  expect(await copy.outcome).toEqual({ status: "saved" });
  expect(await rig.saved("SELECT audience FROM post ORDER BY id")).toEqual(["friends", "private"]);
});

/** A long value keeps the column hidden, as a rewrite does for a while. */
const backfill =
  "ALTER TABLE post ALTER audience SET DEFAULT 'private'; INSERT INTO post VALUES (2, '', repeat('x', 33 << 20))";

test("whole rows are not complete while they lack a column that is being backfilled", async () => {
  const { rig, q, connect } = await startWorld(`${posts}; INSERT INTO post (id) VALUES (1)`, ["post"]);
  const client = connect();
  const [whole, titles] = [q.post, q.post.select("title")].map((query) => client.watch(query.where("id", "=", 1)));
  for (const live of [whole, titles]) live.subscribe(() => {});
  await expect.poll(() => whole.current.status).toBe("complete");
  await rig.sql(backfill);
  await expect.poll(() => whole.current).toMatchObject({ status: "partial", reason: { code: "migrating" } });
  expect([whole.current.data.length, titles.current.status]).toEqual([1, "complete"]);
  await rig.sql("DELETE FROM post WHERE id = 2");
  await expect.poll(() => whole.current).toMatchObject({ status: "complete", data: [{ audience: "public" }] });
});

test("a whole row brings back no former default of a column that is being backfilled", async () => {
  const { rig, q, connect } = await startWorld(posts, ["post"]);
  const client = connect();
  await client.preload(q.post).complete;
  client.setOffline(true);
  const insert = client.insert("post", { id: 1 });
  await insert.queued;
  const whole = client.update("post", client.watch(q.post.one()).current.data);
  await rig.sql(backfill);
  client.setOffline(false);
  await insert.outcome;
  await rig.sql("DELETE FROM post WHERE id = 2");
  await whole.outcome;
  expect(await rig.saved("SELECT audience FROM post")).toEqual(["private"]);
});

test.for([
  ["is unchanged", "ALTER TABLE post ALTER title SET DEFAULT 'untitled'", "public"],
  ["has changed", "ALTER TABLE post ALTER audience SET DEFAULT 'private'", "private"],
  ["is now computed", "ALTER TABLE post ALTER audience SET DEFAULT lower('PRIVATE')", "private"],
  ["is being backfilled", backfill, "private"],
])("a write that an earlier release stored with a default is held unless that still holds: it %s", async (row) => {
  const [, migration, stored] = row;
  const { rig, q, connect } = await startWorld(posts, ["post"]);
  const client = connect();
  await client.preload(q.post).complete;
  client.setOffline(true);
  await client.insert("post", { id: 1 }).queued;
  const whole = client.update("post", { id: 1, title: "final", audience: "public" });
  const write = groups.get(client.close)!.screen.pending[1]!;
  const body = { ...write.body, assumed: { after: "", ops: [{ update: "post", row: { audience: "public", id: 1 } }] } };
  Object.assign(write, { body, json: JSON.stringify(body) });
  await whole.queued;
  await rig.sql(migration!);
  client.setOffline(false);
  expect(await whole.outcome).toMatchObject(stored === "public" ? { status: "saved" } : { code: "held" });
  expect(await rig.saved("SELECT audience FROM post WHERE id = 1")).toEqual([stored]);
});

test("no insert waits for another that leaves out a column", async () => {
  const sql = "CREATE TABLE todo (id int PRIMARY KEY, done bool NOT NULL DEFAULT false)";
  const { q, connect } = await startWorld(sql, ["todo"]);
  let frames = 0;
  /** How many frames had come when each write was sent. */
  const rounds = new Set<number>();
  class Counting extends WebSocket {
    constructor(...args: ConstructorParameters<typeof WebSocket>) {
      super(...args);
      this.addEventListener("message", () => frames++);
    }
    override send(text: string) {
      if (text.startsWith('{"type":"write"')) rounds.add(frames);
      super.send(text);
    }
  }
  const client = connect({ WebSocket: Counting });
  await client.preload(q.todo).complete;
  await client.insert("todo", { id: -1 }).outcome;
  await client.fetch(q.todo);
  client.setOffline(true);
  rounds.clear();
  const writes = [];
  for (let id = 0; id < 100; id++) {
    writes.push(client.insert("todo", id % 2 ? { id, done: false } : { id }));
    await writes[id].queued;
  }
  client.setOffline(false);
  for (const { outcome } of writes) expect(await outcome).toEqual({ status: "saved" });
  expect(rounds.size).toBeLessThan(3);
});
