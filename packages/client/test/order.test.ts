/** What a sorted list of names costs, and whether the device ever puts a row where the node would not. */
import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema, queries } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

const prose = { kind: "text", name: "text", collated: true } as const;
const schema = defineSchema({
  place: { key: ["id"], columns: { id: { kind: "int", name: "int4" }, name: prose, about: prose } },
});

const languages = `am ar bg bn cs da de el en es fa fi fr gu he hi hu hy is ja ka kk ko lt mr ne pl ru sr ta te th tr uk ur vi zh zh-Hant`;
const letters = [..."abcdefghijklmnopqrstuvwxyz"];
const names = languages.split(" ").flatMap((language) => {
  const codes = letters.flatMap((a) => letters.map((b) => a + b));
  const named = new Intl.DisplayNames(language, { type: "language", fallback: "none" });
  const regions = new Intl.DisplayNames(language, { type: "region", fallback: "none" });
  return codes.flatMap((code) => [named.of(code) ?? [], regions.of(code.toUpperCase()) ?? []].flat());
});
const rows = [...new Set(names)].map((name, id) => ({ id, name, about: `A few words about ${name}, number ${id}` }));

/** The fewest rows that must be moved to make one list the other. */
function misplaced(shown: readonly { id: number }[], right: readonly { id: number }[]): number {
  const [places, tails] = [new Map(right.map(({ id }, place) => [id, place])), [] as number[]];
  for (const { id } of shown) tails[tails.findLastIndex((tail) => tail < places.get(id)!) + 1] = places.get(id)!;
  return right.length - tails.length;
}

test("pending rows, and rows after a reload, are where the node puts them", async ({ annotate }) => {
  const [saved, pending] = [rows.filter(({ id }) => id % 16 > 0), rows.filter(({ id }) => id % 16 === 0)];
  const sql = `CREATE TABLE place (id int PRIMARY KEY, name text COLLATE "und-x-icu" NOT NULL, about text COLLATE "und-x-icu" NOT NULL);
    INSERT INTO place SELECT * FROM json_populate_recordset(NULL::place, $json$${JSON.stringify(saved)}$json$)`;
  const rig = await startRig({ sql, more: ["place"] });
  onTestFinished(() => rig.stop());

  let bytes = 0;
  class Counting extends WebSocket {
    constructor(url: string, protocols?: string[]) {
      super(url, protocols);
      this.on("message", (data: ArrayBuffer) => (bytes += data.byteLength));
    }
  }
  const db = new DatabaseSync(":memory:");
  const storage = sqliteStorage(async (text, params) => db.prepare(text).all(...params));
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket: Counting, connectOnServer: true };
  const client = createClient({ ...options, schema, storage });
  const byName = queries(schema).place.orderBy("name");
  const live = client.watch(byName);
  live.subscribe(() => {});
  await client.fetch(byName);
  const cost = { rows: saved.length, bytes, computeMs: Math.round(client.inspect().queries[0]!.computeMs) };

  const write = client.write((changes) => pending.forEach((row) => changes.insert("place", row)));
  const guessed = live.current.data;
  expect(await write.outcome).toEqual({ status: "saved" });
  const settled = live.current.data;
  // The node's first 100 from every thousandth name on must be those of a new device's list.
  const fetchAnew = (query: typeof byName) => {
    const reader = createClient({ ...options, schema });
    return reader.fetch(query).finally(() => reader.close());
  };
  const right = await fetchAnew(byName);
  for (let at = 0; at < right.length; at += 1000) {
    expect(await fetchAnew(byName.start(right[at]!).limit(100))).toEqual(right.slice(at, at + 100));
  }
  await client.close();

  const reloaded = createClient({ ...options, schema, storage });
  onTestFinished(() => reloaded.close());
  reloaded.setOffline(true);
  const wrong = [guessed, settled, await reloaded.fetch(byName.local())].map((shown) => misplaced(shown, right));
  await annotate(JSON.stringify({ ...cost, pending: pending.length }));
  expect(wrong, JSON.stringify(cost)).toEqual([0, 0, 0]);
});

test("a device has curly quotes beside straight ones, whatever the ICU of its Postgres does", async () => {
  const sql = `CREATE TABLE guest (name text COLLATE "und-x-icu" PRIMARY KEY);
    INSERT INTO guest SELECT 'O' || quote || rest
    FROM string_to_table('''‘’‚‛‹"“”„‟«', NULL) quote, unnest('{Brien,Neil}'::text[]) rest`;
  const { q, connect } = await startWorld(sql, ["guest"]);
  const shown: { name: string }[] = await connect().fetch(q.guest.orderBy("name"));
  const group = (quotes: string) =>
    ["Brien", "Neil"].flatMap((rest) => [...quotes].map((c) => ({ name: `O${c}${rest}` })));
  const all = ["'‘’‚‛", "‹", '"“”„‟', "«"].flatMap(group);
  expect(shown).toEqual(all);
  for (const limit of [6, 18])
    expect(await connect().fetch(q.guest.orderBy("name").limit(limit))).toEqual(all.slice(0, limit));
});
