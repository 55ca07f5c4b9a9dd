/** The placeholder of an absent value sorts and filters its row. The app cannot read it, and the types say so. */
import { expect, expectTypeOf, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { count, max, min, sum } from "../src/aggregates.ts";
import { createClient, defineMutators, defineSchema, queries, withRequiredColumns } from "../src/index.ts";
import type { Answer, Query, Row, Saved } from "../src/index.ts";

const int = { kind: "int", name: "int4" } as const;
const text = { kind: "text", name: "text" } as const;
const generated = defineSchema({
  team: { key: ["id"], columns: { id: int }, relations: { docs: { table: "doc", on: { team_id: "id" } } } },
  doc: {
    key: ["id"],
    columns: {
      id: { ...int, default: true },
      note: { ...text, nullable: true },
      lang: { ...text, default: { value: "en" } },
      created: { kind: "timestamp", name: "timestamptz", default: true },
      team_id: { ...int, default: { value: 1 }, triggered: true },
      length: { ...int, generated: true },
    },
    relations: { team: { table: "team", on: { id: "team_id" }, one: true } },
  },
  pref: { key: ["id"], columns: { id: int, theme: text, lang: { ...text, default: { value: "en" } } } },
});
const schema = withRequiredColumns(generated, { doc: ["lang"] });
const q = queries(schema);
const old = "2000-01-01T00:00:00.000000Z";

function start() {
  const mutators = defineMutators(schema, { read: (tx, _args: null) => tx.read(q.doc.one()) });
  const options = { url: "127.0.0.1:4300", user: 1, token: "t", WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema, mutators });
  onTestFinished(() => client.close());
  client.setOffline(true);
  client.insert("team", { id: 1 });
  client.insert("doc", { id: 1, lang: "en" });
  const follow = <Data>(query: { local(): Query<Data> }) => {
    const live = client.watch(query.local());
    live.subscribe(() => {});
    return () => live.current.data;
  };
  return { client, follow, read: <Data>(query: { local(): Query<Data> }) => follow(query)() };
}

test("a pending row has only the values that it was given", async () => {
  const { client, read } = start();
  const known = { id: 1, lang: "en" };
  expect(read(q.doc.one())).toStrictEqual(known);
  expect(read(q.doc.select("created").one())).toStrictEqual({ id: 1 });
  expect(await client.mutate.read(null).guess).toStrictEqual(known);
  client.upsert("pref", { id: 1, theme: "dark" });
  expect(read(q.pref.one())).toStrictEqual({ id: 1, theme: "dark" });
});

test("placeholders sort and filter", () => {
  const { client, read } = start();
  client.insert("doc", { id: 2, lang: "en", created: old });
  expect(read(q.doc.orderBy("created")).map((doc) => doc.id)).toEqual([2, 1]);
  expect(read(q.doc.where("created", ">", old).whereExists("team")).map((doc) => doc.id)).toEqual([1]);
});

test("a constant default and NULL filter and count, though the row lacks them", () => {
  const { client, read } = start();
  client.insert("pref", { id: 1, theme: "dark" });
  expect(read(q.pref.where("lang", "=", "en"))).toStrictEqual([{ id: 1, theme: "dark" }]);
  expect(read(count(q.doc.where("note", "is", null)))).toBe(1);
  client.update("pref", { id: 1, theme: "light" });
  expect(read(q.pref.one())).toStrictEqual({ id: 1, theme: "light" });
  client.update("pref", { id: 1, lang: "en" });
  expect(read(q.pref.one())).toStrictEqual({ id: 1, theme: "light", lang: "en" });
});

test("an absent value joins no row, until a write gives it", () => {
  const { client, follow } = start();
  const [docs, team] = [follow(q.doc.related("team")), follow(q.team.related("docs").one())];
  const shown = () => [docs().map((doc) => doc.team?.id), team()!.docs.map((doc) => doc.id)];
  client.insert("doc", { id: 2, lang: "en", team_id: 1 });
  client.insert("doc", { id: 3, lang: "en" });
  expect(shown()).toEqual([[undefined, 1, undefined], [2]]);
  client.update("doc", { id: 1, team_id: 1 });
  expect(shown().flat()).toEqual([1, 1, undefined, 1, 2]);
});

test("an absent value is in no aggregate and no group", () => {
  const { client, read } = start();
  expect([read(count(q.doc)), read(min(q.doc, "length")), read(sum(q.doc, "team_id"))]).toEqual([1, null, null]);
  client.insert("doc", { id: 2, lang: "en", created: old, team_id: 7 });
  expect(read(max(q.doc, "created"))).toBe(old);
  expect(read(count(q.doc, { by: ["team_id"] }))).toEqual([{ team_id: 7, count: 1 }]);
});

test("no page ends at a row that lacks a column of the order", () => {
  const { client, read } = start();
  client.insert("doc", { id: 2, lang: "en" });
  client.insert("doc", { id: 3, lang: "en", created: old });
  const pages = client.pages(q.doc.orderBy("created", "desc").limit(2).local());
  pages.subscribe(() => {});
  pages.loadMore();
  expect(pages.current.data.map((doc) => doc.id).sort()).toEqual([1, 2]);
  client.update("doc", { id: 2, created: "2001-01-01T00:00:00.000000Z" });
  expect(pages.current.data.map((doc) => doc.id)).toEqual([1, 2, 3]);
  expect(() => q.doc.orderBy("lang").orderBy("created").after(read(q.doc.one())!)).toThrow("a cursor needs created");
});

test("the types allow undefined just where a pending row may lack a value", () => {
  const { client } = start();
  type Known = { readonly id: number; readonly lang: string };
  type Made = {
    readonly note: string | null;
    readonly created: string;
    readonly team_id: number;
    readonly length: number;
  };
  expectTypeOf<Row<typeof schema, "doc">>().branded.toEqualTypeOf<Known & Partial<Made>>();
  expectTypeOf<Row<typeof schema, "pref">["lang"]>().toEqualTypeOf<string | undefined>();
  expectTypeOf<Row<typeof schema, "pref">["theme"]>().toEqualTypeOf<string>();
  const teams = q.team.related("docs");
  expectTypeOf<Saved<typeof schema, Answer<typeof teams>>[0]["docs"][0]>().branded.toEqualTypeOf<Known & Made>();
  // @ts-expect-error: no insert can give a generated column
  withRequiredColumns(generated, { doc: ["length"] });
  // @ts-expect-error: if the device lacks the row, its `lang` would be undefined
  client.upsert("doc", { id: 2 });
  // @ts-expect-error: so it would until Postgres has saved the row
  client.insert("doc", { id: 2 });
  client.upsert("doc", { id: 2, lang: "de" });
});
