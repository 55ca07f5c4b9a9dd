/** A pending row lacks the values that Postgres has yet to make, so saving all of it leaves them alone. */
import { defineMutators, queries } from "@levada/client";
import { expect, expectTypeOf, test } from "vitest";
import { schema as tracker } from "../../client/test/tracker.ts";
import { defineBackendMutators } from "../src/index.ts";
import { startWorldWithBackend } from "./world-backend.ts";

const sql = `CREATE TABLE doc (id int PRIMARY KEY, title text, token uuid NOT NULL DEFAULT gen_random_uuid(), number bigserial,
  roles text[] NOT NULL DEFAULT string_to_array('a,b', ','), expires timestamptz NOT NULL DEFAULT now() + '30 days',
  slug text DEFAULT md5(random()::text))`;

const hasDefaults = `token::text !~ '^[0-]*$' AND number > 0 AND roles = '{a,b}' AND expires > now() + '29 days' AND slug IS NOT NULL`;

async function start() {
  const world = await startWorldWithBackend(sql, ["doc"], {
    async copy(tx, { from, to }) {
      await tx.insert("doc", { ...(await tx.read(q.doc.where("id", "=", from).one())), id: to });
    },
    async abandon(tx, { id }) {
      await tx.update("doc", { id, number: 7n });
      throw new Error("changed my mind");
    },
  });
  const { rig, connect } = world;
  const q: any = world.q;
  const client = connect();
  const live = client.watch(q.doc);
  live.subscribe(() => {});
  await client.fetch(q.doc);
  const read = (id: number) => live.current.data.find((row: any) => row.id === id);
  const insert = (id: number) => (client.insert("doc", { id }), read(id));
  return { rig, client, read, insert };
}

test("a row that was read while its insert was pending can be saved whole, or copied", async () => {
  const { rig, client, read, insert } = await start();
  client.setOffline(true);
  client.update("doc", { ...insert(1), title: "once" });
  client.upsert("doc", { ...read(1), title: "twice" });
  client.insert("doc", { ...read(1), id: 2, title: "copy" });
  client.update("doc", { ...read(2), title: "edited copy" });
  insert(4);
  client.mutate.copy({ from: 4, to: 3 });
  await expect.poll(() => read(3)).toBeDefined();
  client.update("doc", { ...read(3), title: "mutator's copy" });
  client.update("doc", { ...read(4), title: "later" });
  client.setOffline(false);
  await client.catchUp();
  expect(await rig.saved(`SELECT title FROM doc WHERE ${hasDefaults} ORDER BY id`)).toEqual([
    "twice",
    "edited copy",
    "mutator's copy",
    "later",
  ]);
});

test("a value that the app has chosen is saved, even if it equals the placeholder, and an older copy of the row does not replace it", async () => {
  const { rig, client, insert } = await start();
  const [form, undo] = [insert(1), insert(2), insert(3)];
  client.update("doc", { id: 3, roles: [], slug: null });
  client.update("doc", { ...form, roles: ["c"], slug: "s" });
  client.update("doc", { ...form, roles: [], slug: null });
  client.update("doc", { id: 2, roles: ["c"], slug: "s" });
  await client.update("doc", undo).outcome;
  expect(await rig.saved("SELECT concat(roles, slug) FROM doc WHERE number > 0 ORDER BY id")).toEqual([
    "{}",
    "{c}s",
    "{}",
  ]);
});

test("a form that has followed its row can be given the value that the placeholder had", async () => {
  const { rig, client, read, insert } = await start();
  const [first, other] = [insert(1), insert(2)];
  await client.catchUp();
  client.update("doc", { ...first, ...read(1), roles: [] });
  await client.update("doc", { ...insert(3), ...other, ...read(2), roles: [] }).outcome;
  expect(await rig.saved("SELECT id FROM doc WHERE roles = '{}' AND number > 0 ORDER BY id")).toEqual(["1", "2"]);
});

test("a value that the app has chosen is saved, even before it is shown, and in a copy", async () => {
  const { rig, client, read, insert } = await start();
  const [one, two] = [insert(1), insert(2), insert(3)];
  client.update("doc", { id: 3, roles: [] });
  client.insert("doc", { ...read(3), id: 4 });
  client.write((rows: any) => {
    rows.update("doc", { id: 1, roles: ["c"] });
    rows.update("doc", { ...one, roles: [] });
  });
  client.mutate.copy({ from: 1, to: 5 }); // the next writes are not shown until this has run
  client.update("doc", { ...two, roles: ["c"] });
  await client.update("doc", { ...two, roles: [] }).outcome;
  expect(await rig.saved("SELECT count(*) FROM doc WHERE roles = '{}' AND number > 0")).toEqual(["5"]);
});

test.for(["throws", "has a getter that throws", "is too large", "is a mutator that throws", "cannot be guessed"])(
  "a pending row keeps its defaults when it is saved whole after a write that %s",
  async (way) => {
    const { rig, client, read, insert } = await start();
    client.setOffline(true);
    insert(1);
    const write = (then: (rows: any) => void) =>
      client.write((rows: any) => {
        rows.update("doc", { id: 1, number: 7n });
        then(rows);
      });
    if (way === "throws") expect(() => write(() => JSON.parse(""))).toThrow(SyntaxError);
    else if (way === "is too large") write((rows) => rows.update("doc", { id: 1, title: "x".repeat(3 << 20) }));
    else if (way === "is a mutator that throws") await client.mutate.abandon({ id: 1 }).guess;
    else if (way === "cannot be guessed") write((rows) => rows.insert("doc", { id: 1 }));
    else
      expect(() =>
        client.update("doc", {
          id: 1,
          number: 7n,
          get title() {
            return JSON.parse("");
          },
        }),
      ).toThrow(SyntaxError);
    const edit = client.update("doc", { ...read(1), title: "edited" });
    client.setOffline(false);
    await edit.outcome;
    expect(await rig.saved(`SELECT title FROM doc WHERE ${hasDefaults}`)).toEqual(["edited"]);
  },
);

async function startMemos(keyType = "int") {
  const sql = `CREATE TABLE memo (id ${keyType} PRIMARY KEY, tags text[] NOT NULL DEFAULT string_to_array('', ','));
    CREATE TABLE history (id int PRIMARY KEY, tags text[] NOT NULL)`;
  const { rig, q, connect } = await startWorldWithBackend(sql, ["memo", "history"], {});
  const client = connect();
  const live = client.watch(q.memo);
  live.subscribe(() => {});
  await client.fetch(q.memo);
  return { rig, client, read: () => live.current.data[0] };
}

test("a row that was read with a temporary id can be given a tag, and lose it again", async () => {
  const { rig, client, read } = await startMemos("serial");
  const write = client.insert("memo", {});
  const form = read();
  await write.outcome;
  await client.update("memo", { ...form, tags: ["urgent"] }).outcome;
  await client.update("memo", { ...form, tags: [] }).outcome;
  expect(await rig.saved("SELECT tags::text FROM memo")).toEqual(["{}"]);
});

test("a saved row has no mark, although its default is the same as the placeholder", async () => {
  const { client, read } = await startMemos();
  expect(await client.insert("memo", { id: 1 }).outcome).toMatchObject({ status: "saved" });
  expect(Reflect.ownKeys(read())).toEqual(["id", "tags"]);
});

test("a copy of a pending row gets no made-up value in a table that has no such default", async () => {
  const { client, read } = await startMemos();
  client.insert("memo", { id: 1 });
  expect(await client.insert("history", read()).outcome).toMatchObject({ status: "rejected", code: "constraint" });
  expect(await client.insert("history", read()).outcome).toEqual({ status: "saved" });
});

test("a row that the device knows only from its own upsert can be saved whole", async () => {
  const sql = `CREATE TABLE pref (id int PRIMARY KEY, theme text, lang text NOT NULL DEFAULT 'en', bio text);
    INSERT INTO pref SELECT i, 'light', 'de', 'mine' FROM generate_series(1, 3) i`;
  const { rig, q, connect } = await startWorldWithBackend(sql, ["pref"], { put: (tx, row) => tx.upsert("pref", row) });
  const client = connect();
  await client.catchUp();
  client.setOffline(true);
  const read = (id: number) => client.watch(q.pref.where("id", "=", id).one()).current.data;
  await client.mutate.put({ id: 1, theme: "dark" }).guess;
  for (const id of [2, 3, 4]) client.upsert("pref", { id, theme: "dark" });
  client.update("pref", { ...read(3), lang: "fr", bio: "other" });
  client.update("pref", { ...read(3), lang: "en", bio: null });
  for (const id of [1, 2, 3, 4]) client.update("pref", { ...read(id), theme: "red" });
  for (const id of [1, 2, 3, 4]) client.upsert("pref", { ...read(id), theme: "blue" });
  client.upsert("pref", { id: 5, theme: "whole", lang: "it", bio: null });
  expect(Object.getOwnPropertySymbols({ ...read(5) })).toEqual([]);
  client.setOffline(false);
  await client.catchUp();
  expect(await rig.saved("SELECT concat_ws(' ', theme, lang, bio) FROM pref ORDER BY id")).toEqual([
    "blue de mine",
    "blue de mine",
    "blue en",
    "blue en",
    "whole it",
  ]);
});

test.for([
  ["before the insert", "BEFORE INSERT ON post", "NEW.slug := 'set'; NEW.lang := 'de'"],
  ["of one partition", "BEFORE INSERT ON early", "NEW.slug := 'set'; NEW.lang := 'de'"],
  ["after the insert", "AFTER INSERT ON post", "UPDATE post SET slug = 'set', lang = 'de' WHERE id = NEW.id"],
])("a pending row that a mutator saves whole keeps what a trigger %s sets", async ([, when, body]) => {
  const sql = `CREATE TABLE post (id int PRIMARY KEY, title text NOT NULL, slug text, lang text DEFAULT 'en') PARTITION BY RANGE (id);
    CREATE TABLE early PARTITION OF post DEFAULT;
    CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ${body}; RETURN NEW; END $$;
    CREATE TRIGGER fill ${when} FOR EACH ROW EXECUTE FUNCTION fill()`;
  const { rig, q, connect } = await startWorldWithBackend(sql, ["post"], { save: (tx, row) => tx.update("post", row) });
  const client = connect();
  client.insert("post", { id: 1, title: "new" });
  await client.mutate.save({ ...client.watch(q.post.one()).current.data, title: "edited" }).outcome;
  expect(await rig.saved("SELECT concat_ws(' ', title, slug, lang) FROM post")).toEqual(["edited set de"]);
});

test("neither a foreign key nor Levada's own trigger makes a value absent", async () => {
  const sql = `CREATE TABLE post (id int PRIMARY KEY, parent int REFERENCES post, twice int GENERATED ALWAYS AS (2 * id) STORED)`;
  const { q, connect } = await startWorldWithBackend(sql, ["post"], {});
  const client = connect();
  const orphans = client.watch(q.post.where("parent", "is", null));
  await client.preload(q.post.where("parent", "is", null)).complete;
  client.insert("post", { id: 1 });
  expect(orphans.current).toMatchObject({ data: [{ id: 1 }], status: "complete" });
});

test("what a backend's own mutator reads has no undefined for a value that Postgres makes", () => {
  const shared = defineMutators(tracker, { read: (tx) => tx.read(queries(tracker).issue) });
  const own = defineBackendMutators(tracker, {
    ...shared,
    again: (tx) => shared.read(tx).then(() => tx.read(queries(tracker).issue)),
  });
  expectTypeOf<Awaited<ReturnType<typeof own.read>>[0]["updated_at"]>().toEqualTypeOf<string | undefined>();
  expectTypeOf<Awaited<ReturnType<typeof own.again>>[0]["updated_at"]>().toEqualTypeOf<string>();
});
