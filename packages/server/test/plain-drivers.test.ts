/** Limits that Levada shares with ordinary drivers and ORMs. Each case runs with Levada and without, and ends no worse with. */
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import { integer, pgTable, text } from "drizzle-orm/pg-core";
import { Kysely, PostgresDialect } from "kysely";
import pg from "pg";
import { expect, onTestFinished, test } from "vitest";
import { poolOf } from "../src/orm.ts";
import { startWorldWithBackend } from "./world-backend.ts";

const kysely = (pool: pg.Pool) => new Kysely<any>({ dialect: new PostgresDialect({ pool }) });

/** Gives a client whose mutator `it` runs only on the backend, and a pool that has nothing to do with Levada. */
async function start(sql: string, tables: string[], it: (tx: any, args: any) => unknown) {
  const world = await startWorldWithBackend(sql, tables, { it });
  const pool = new pg.Pool({ connectionString: world.rig.upstream }).on("error", () => {});
  onTestFinished(() => pool.end());
  return { ...world, pool, client: world.connect({ mutators: { it() {} } }) };
}

test("work that is not awaited, and comes after the end, throws and leaves the earlier part saved", async () => {
  const events = new EventTarget();
  const ended = once(events, "ended");
  const delays: Record<string, (late: () => void) => unknown> = {
    event: (late) => events.addEventListener("ended", late),
    timer: (late) => setTimeout(() => ended.then(late), 1500),
    service: async (late) => (await sleep(0), await ended, late()),
  };
  const lateParts: Promise<string>[] = [];
  function careless(way: string, insert: (row: object) => unknown) {
    const late = async () => (await insert({ id: crypto.randomUUID(), part: "late" }), "ran");
    lateParts.push(new Promise((resolve) => delays[way]!(() => resolve(late().catch(() => "threw")))));
    return insert({ id: crypto.randomUUID(), part: way });
  }
  const tables = ["plain", "mutator", "device"];
  const sql = tables.map((table) => `CREATE TABLE ${table} (id uuid PRIMARY KEY, part text);`).join("");
  const { rig, pool, client } = await start(sql, tables, (tx, way) =>
    careless(way, (row) => tx.insert("mutator", row)),
  );
  for (const way of Object.keys(delays)) {
    await kysely(pool)
      .transaction()
      .execute(async (db) => careless(way, (row) => db.insertInto("plain").values(row).execute()));
    await client.mutate.it(way).outcome;
    await client.write((rows: any) => careless(way, (row) => rows.insert("device", row))).outcome;
  }
  events.dispatchEvent(new Event("ended"));
  expect(new Set(await Promise.all(lateParts))).toEqual(new Set(["threw"]));
  for (const table of tables)
    expect(await rig.saved(`SELECT part FROM ${table} ORDER BY 1`), table).toEqual(["event", "service", "timer"]);
});

test("a copy of a serialized row loses bounds, a JSON null, trailing zeros and the sign of zero", async () => {
  const sql = `CREATE TABLE doc (id int PRIMARY KEY, nothing jsonb, price jsonb, bounded int[], zero float8);
    INSERT INTO doc VALUES (0, 'null', '19.90', '[0:1]={1,2}', '-0');`;
  const { rig, q, pool, client } = await start(sql, ["doc"], (tx, row) => tx.insert("doc", row));
  const [[ours], [theirs]] = [await client.fetch(q.doc), (await pool.query("TABLE doc")).rows];
  const throughJson = (row: object) => JSON.parse(JSON.stringify(row));
  for (const [trip, copy, zero] of [
    [structuredClone, (row: object) => client.insert("doc", structuredClone(row)), "-0"],
    [throughJson, (row: object) => client.insert("doc", throughJson(row)), "0"],
    [throughJson, client.mutate.it, "0"],
  ]) {
    await pool.query("INSERT INTO doc VALUES ($1, $2, $3, $4, $5)", Object.values(trip({ ...theirs, id: 1 })));
    await copy({ ...ours, id: 2 }).outcome;
    const copies = await rig.saved("SELECT ROW(nothing, price, bounded, zero)::text FROM doc WHERE id > 0 ORDER BY id");
    expect(copies).toEqual(['(,19.9,"{1,2}",0)', `(,19.9,"{1,2}",${zero})`]);
    await pool.query("DELETE FROM doc WHERE id > 0");
  }
});

test("a whole row with a field that is no column is refused as by Kysely, or saved as by Drizzle", async () => {
  const book = pgTable("book", { id: integer(), title: text() });
  const saves: Record<string, (pool: pg.Pool, row: object) => Promise<unknown>> = {
    kysely: (pool, row) => kysely(pool).updateTable("book").set(row).where("id", "=", 1).execute(),
    drizzle: async (pool, row) => drizzle(pool).update(book).set(row).where(eq(book.id, 1)),
  };
  const sql = "CREATE TABLE book (id int PRIMARY KEY, title text, legacy text); INSERT INTO book VALUES (1, 'old');";
  const { rig, q, pool, client, release } = await start(sql, ["book"], (tx, { by, row }) =>
    by ? saves[by]!(poolOf(tx), row).then(() => {}) : tx.update("book", row),
  );
  const read = await client.fetch(q.book.one());
  await rig.sql("ALTER TABLE book DROP legacy, ADD page_count int");
  release("book", ({ id, title }) => ({ id: id!, title: title!, pages: { ...id!, sqlName: "page_count" } }));
  await client.catchUp();
  async function effect(save: Promise<string>) {
    const result = `${await save} ${await rig.saved("SELECT title FROM book")}`;
    await pool.query("UPDATE book SET title = 'old'");
    return result;
  }
  // The device vouches for none of these fields, and neither would a client in Go.
  for (const spare of [read, { pageCount: null }, { notes: [{ text: "x".repeat(300_000) }] }]) {
    const row = { id: 1, ...spare, title: "new" };
    const levada = (by?: string) => effect(client.mutate.it({ by, row }).outcome.then(({ status }: any) => status));
    const plain = (by: string) =>
      effect(
        saves[by]!(pool, row).then(
          () => "saved",
          () => "rejected",
        ),
      );
    expect([await plain("kysely"), await levada("kysely"), await levada()]).toEqual(Array(3).fill("rejected old"));
    expect([await plain("drizzle"), await levada("drizzle")]).toEqual(Array(2).fill("saved new"));
  }
});
