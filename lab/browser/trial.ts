/**
 * Three tabs of one device, three equal nodes, traffic and faults. Random queries must give what SQL gives, also beneath
 * pending writes, and no stored write may be lost. The tables and columns have names that the client's build shortens.
 */
import { resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { setTimeout as sleep } from "node:timers/promises";
import { build } from "esbuild";
import pg from "pg";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { seeded } from "../../packages/client/test/engine.ts";
import { allColumns, tokenFor } from "../../packages/client/test/rig.ts";
import { serveScript } from "../../packages/client/test/site.ts";
import { startWorld } from "../../packages/client/test/world.ts";
import { startChromium } from "../../packages/testing/browsers.ts";
import type { Op } from "./trial.page.ts";

const { SEED = "1", ROUNDS = "8", OLD_TREE } = process.env;
const [MARKS, ENTRIES, PLANS] = [20_000, 5000, 30];
const draw = seeded(Number(SEED));
const oneOf = <T>(items: readonly T[]) => items[draw(items.length)]!;
const letters = [..."aAbeéÉßя中😀 1"];
const word = (most: number) => Array.from({ length: 1 + draw(most) }, () => oneOf(letters)).join("");

const tables = `
  CREATE FUNCTION word(n int) RETURNS text LANGUAGE sql AS
    $$ SELECT string_agg(substr('${letters.join("")}', 1 + (random() * 11)::int, 1), '') FROM generate_series(1, n) $$;
  CREATE TABLE mark (id int PRIMARY KEY, total int NOT NULL);
  CREATE TABLE plan (id int PRIMARY KEY, level int NOT NULL);
  CREATE TABLE entry (id int PRIMARY KEY, owner int NOT NULL, parent int, pending int NOT NULL, total int,
    last text COLLATE "en-US-x-icu" NOT NULL, cell text, notes text);
  CREATE INDEX ON entry (parent);
  CREATE TABLE stored (id int PRIMARY KEY);
  INSERT INTO mark SELECT g, 0 FROM generate_series(1, ${MARKS}) g;
  INSERT INTO plan SELECT g, 0 FROM generate_series(-1, ${PLANS}) g;
  INSERT INTO entry SELECT g, g % 3, nullif(g % ${PLANS}, 7), g % 2, nullif(g * 7919 % 1000, 3), word(6),
    word(CASE WHEN g < 40 THEN 200 ELSE 1 END), word(CASE WHEN g < 40 THEN 200 ELSE 1 END) FROM generate_series(0, ${ENTRIES}) g`;
const open = { read: true, write: true, ...allColumns };
const families = [{ columns: ["notes"], read: ["owner", "=", { auth: "sub" }] }];
const rules = { mark: open, plan: open, stored: open, entry: { ...open, read: ["owner", ">", 0], families } };

const readable = "(SELECT * FROM entry WHERE owner > 0) entry";
const list = (select: string) => `(SELECT coalesce(json_agg(r), '[]') FROM (SELECT ${select}) r)`;

/** A query as an app writes it, and the SQL of its answer. */
type Pair = readonly [source: string, sql: string];

const always: Pair[] = [
  [`q.plan.select("id", "level")`, list("id, level FROM plan ORDER BY id")],
  [`q.entry.where("id", "<", 40).select("id", "cell")`, list(`id, cell FROM ${readable} WHERE id < 40 ORDER BY id`)],
  [
    `q.entry.where("id", "<", 40).where("notes", "!=", "").select("id", "notes")`,
    list("id, notes FROM entry WHERE id < 40 AND owner = 1 AND notes != '' ORDER BY id"),
  ],
];

function randomQuery(): Pair {
  const [n, bit, part, limit] = [draw(1000), draw(2), word(2), 1 + draw(30)];
  const [filter, where] = oneOf<Pair>([
    ["", "true"],
    [`.where("pending", "=", ${bit})`, `pending = ${bit}`],
    [`.where("total", ">", ${n})`, `total > ${n}`],
    [`.where("id", "<", 40)`, "id < 40"],
    [`.where("last", "ilike", "%${part}%")`, `last ILIKE '%${part}%'`],
    [
      `.whereExists("root", (p) => p.where("level", "=", ${bit}))`,
      `parent IN (SELECT id FROM plan WHERE level = ${bit})`,
    ],
  ]);
  const [by, way, measure] = [oneOf(["last", "total", "parent"]), oneOf(["asc", "desc"]), oneOf(["sum", "min", "max"])];
  const rows = `FROM ${readable} WHERE ${where}`;
  const first = `${filter}.orderBy("${by}", "${way}").orderBy("id").limit(${limit}).select("id", "last", "total", "parent")`;
  const firstOf = (rows: string) => list(`id, last, total, parent ${rows} ORDER BY ${by} ${way}, id LIMIT ${limit}`);
  const related = (source: string, sql: string): Pair => [
    `q.plan.where("level", "=", ${bit}).limit(5).select("id").related("runs", (e) => ${source})`,
    list(`id, ${sql} AS runs FROM plan p WHERE level = ${bit} ORDER BY id LIMIT 5`),
  ];
  return oneOf<Pair>([
    [`q.entry${first}`, firstOf(rows)],
    [`q.entry${first}`, firstOf(rows)],
    [`${measure}(q.entry${filter}, "total")`, `(SELECT ${measure}(total) ${rows})`],
    [`count(q.entry${filter}, { by: ["pending"] })`, list(`pending, count(*) ${rows} GROUP BY 1 ORDER BY 1`)],
    related(`e${first}`, firstOf(`${rows} AND parent = p.id`)),
    related(`${measure}(e${filter}, "total")`, `(SELECT ${measure}(total) ${rows} AND parent = p.id)`),
  ]);
}

const someEntry = () => draw(draw(2) ? 40 : ENTRIES);
let lastId = ENTRIES;

function randomCommit(): string {
  const splice = (text: string) =>
    `${text} = overlay(${text} placing '${word(5)}' from ${1 + draw(200)} for ${draw(4)})`;
  const from = 2 * draw(MARKS / 2);
  return oneOf([
    `UPDATE mark SET total = total + id % 2 * 2 - 1 WHERE id > ${from} AND id <= ${from + (draw(20) ? 2 : MARKS)}`,
    `UPDATE entry SET ${splice("cell")}, ${splice("notes")} WHERE id < 40 AND id % 8 = ${draw(8)}`,
    `UPDATE entry SET owner = ${draw(3)}, ${splice("notes")} WHERE id = ${someEntry()}`,
    `UPDATE entry SET last = word(6), total = (total + 500) % 1000 WHERE id % ${draw(10) ? 500 : 3} = ${draw(40)}`,
    `UPDATE entry SET pending = 1 - pending, parent = ${draw(PLANS)} WHERE id = ${someEntry()}`,
    `UPDATE plan SET level = ${draw(2)} WHERE id = ${draw(PLANS)}`,
    `DELETE FROM entry WHERE id IN (SELECT id FROM entry WHERE id >= 40 ORDER BY ${oneOf(["last", "total"])} LIMIT 1)`,
    `INSERT INTO entry VALUES (${++lastId}, 1, ${draw(PLANS)}, 0, ${draw(1000)}, word(4), '', '')`,
  ]);
}

function randomOp(): Op {
  const values = { parent: draw(PLANS) || null, pending: draw(2), total: draw(1200) - 100, last: word(4) };
  return oneOf<Op>([
    ["insert", "entry", { id: ++lastId, owner: 1, cell: "", notes: "", ...values }],
    ["update", "entry", { id: someEntry(), ...values }],
    ["update", "entry", Object.fromEntries([["id", someEntry()], oneOf(Object.entries(values))])],
    ["update", "plan", { id: draw(PLANS), level: draw(2) }],
    ["delete", "entry", { id: draw(2) ? lastId - draw(9) : 30 + draw(ENTRIES) }],
  ]);
}

function inSQL([verb, table, row]: Op): string {
  const values = Object.values(row).map((value) => (value === null ? "NULL" : pg.escapeLiteral(String(value))));
  if (verb === "insert") return `INSERT INTO ${table} (${Object.keys(row)}) VALUES (${values})`;
  const change = verb === "delete" ? `DELETE FROM ${table}` : `UPDATE ${table} SET (${Object.keys(row)}) = (${values})`;
  return `${change} WHERE id = ${row["id"]}`;
}

/** The page, with the client of another checkout. */
async function scriptFrom(tree: string, entry: URL) {
  const source = resolve(tree, "packages/client/src");
  const alias = { "@levada/client": `${source}/index.ts`, "@levada/client/aggregates": `${source}/aggregates.ts` };
  return (await build({ entryPoints: [fileURLToPath(entry)], bundle: true, write: false, alias })).outputFiles[0]!.text;
}

test("tabs show what SQL gives, through reloads and the loss of a node", { timeout: 1_800_000 }, async () => {
  const { rig, schema } = await startWorld(tables, Object.keys(rules), { rules }, { nodes: 3, equal: true });
  schema.plan.relations = { runs: { table: "entry", on: { parent: "id" } } };
  schema.entry.relations = { root: { table: "plan", on: { id: "parent" }, one: true } };
  const entry = new URL("trial.page.ts", import.meta.url);
  const [site, browser] = await Promise.all([serveScript(entry), startChromium()]);
  const [db, locker] = [new pg.Client(rig.upstream), new pg.Client(rig.upstream)];
  await Promise.all([db.connect(), locker.connect()]);
  onTestFinished(async () => void (await Promise.all([db.end(), locker.end(), browser.close(), site.close()])));

  const seen: Record<string, string[]> = { wrong: [] };
  const note = (kind: string, what = "") => void (seen[kind] ??= []).push(what);
  const device = await browser.newDevice();
  const tabs = await Promise.all([0, 1, 2].map(() => device.newTab()));
  const body = OLD_TREE && (await scriptFrom(OLD_TREE, entry));
  if (body) await tabs[0]!.route("**/script.js", (route) => route.fulfill({ body, contentType: "text/javascript" }));
  let pairs = always;
  const sources = () => pairs.map(([source]) => source);
  const answers = (tab: Page) => tab.evaluate((sources) => tried.answers(sources), sources());
  const write = async (...ops: Op[]) => expect(await oneOf(tabs).evaluate((ops) => tried.write(ops), ops)).toBe(true);
  async function load(tab: Page) {
    await tab.goto(site.url);
    await tab.evaluate((start) => tried.start(start), { url: rig.addresses, token: tokenFor(1), schema, marks: MARKS });
    await answers(tab);
    note("load");
  }

  /** Each tab must be right as soon as it shows the last commit and the last write, with all its queries complete. */
  async function compare(pending: Op[]) {
    for (const tab of tabs)
      await expect.poll(() => tab.evaluate(() => tried.pendingWrites())).toBe(pending.length && pending.length + 1);
    const stamp = `{"id":${PLANS},"level":${++lastId}}`;
    await db.query(`UPDATE plan SET level = ${lastId} WHERE id = ${PLANS}`);
    await db.query(["BEGIN", ...pending.map(inSQL)].join(";"));
    const { rows } = await db.query({ text: `SELECT ${pairs.map(([, sql]) => `to_json(${sql})`)}`, rowMode: "array" });
    await db.query("ROLLBACK");
    for (const tab of tabs) {
      let shown: string[] = [];
      await expect
        .poll(async () =>
          (shown = await answers(tab)).filter((json, i) => (i ? /"status"/.test(json) : !json.includes(stamp))),
        )
        .toEqual([]);
      shown.forEach((json, i) => expect(JSON.parse(json), pairs[i]![0]).toEqual(rows[0]![i]));
      shown.forEach(() => note("answer"));
    }
  }

  for (const tab of tabs) {
    await tab.exposeFunction("note", note);
    await load(tab);
    await tab.evaluate(() => tried.catchUp());
  }
  let stored = 0;
  for (let round = 0; round < Number(ROUNDS); round++) {
    const node = rig.addresses.indexOf(seen["welcome"]!.at(-1)!);
    const [fault, cure] = round % 3 === 2 ? ["pause", "resume"] : ["kill", "restart"];
    let busy = true;
    const traffic = (async () => {
      for (; busy; await sleep(10)) await db.query(randomCommit()).then(() => note("commit"));
    })();
    for (let step = 0; step < 30; step++) {
      if (step === 10) await rig.ask({ do: fault, node });
      if (step === 5 && round % 4 === 1) await rig.sql(`ALTER TABLE ${oneOf(["entry", "plan"])} ADD c${round} int`);
      await write(["insert", "stored", { id: ++stored }], ["update", "plan", { id: draw(PLANS), level: draw(2) }]);
      if (draw(10) === 0) await Promise.all((draw(2) ? tabs : [oneOf(tabs)]).map(load));
      await sleep(draw(100));
    }
    busy = false;
    await traffic;
    await compare([]);
    expect(await rig.saved("SELECT count(*) FROM stored")).toEqual([String(stored)]);
    await rig.ask({ do: cure, node });

    // The first write waits for this lock, so the others stay pending while patches still arrive.
    await locker.query("BEGIN; SELECT FROM plan WHERE id = -1 FOR UPDATE");
    await write(["update", "plan", { id: -1, level: 0 }]);
    const pending: Op[] = [];
    for (let step = 0; step < 40; step++) {
      if (step % 10 === 0)
        pairs = [...always, ...pairs.slice(always.length).slice(-16), ...Array.from({ length: 8 }, randomQuery)];
      pending.push(randomOp());
      await write(pending.at(-1)!);
      await db.query(randomCommit());
      if (draw(40) === 0) await load(oneOf(tabs));
      if (step % 4 === 3) await compare(pending);
    }
    await locker.query("ROLLBACK");
    await compare([]);
    expect([seen["wrong"], device.errors]).toEqual([[], []]);
  }
  const counts = Object.entries(seen).map(([kind, all]) => [kind, all.length]);
  process.stdout.write(`${JSON.stringify({ stored, ...Object.fromEntries(counts) })}\n`);
  expect(seen["edits"]).toBeDefined();
});
