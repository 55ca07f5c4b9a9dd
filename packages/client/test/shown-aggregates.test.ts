/** What an app is shown of aggregates, judged by Postgres. LEVADA_SEEDS makes the random run longer. */
import { expect, test } from "vitest";
import { avg, count } from "../src/aggregates.ts";
import type { ConditionAst, QueryAst } from "../src/query/ast.ts";
import { average } from "../src/view/aggregate.ts";
import { seeded } from "./engine.ts";
import { allColumns, tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

const seeds = Math.ceil(Number(process.env["LEVADA_SEEDS"] ?? 100) / 10);

/** Each child table has the three columns of its join in the order of its name. */
const orders = ["abc", "acb", "bac", "bca", "cab", "cba"];
const sql = `
  CREATE TABLE board (id int PRIMARY KEY);
  CREATE TABLE pin (id int PRIMARY KEY, board int, card int);
  CREATE TABLE card (id int PRIMARY KEY, a int, b int, c int, lane int, rank int);
  ${orders.map((name) => `CREATE TABLE ${name} (id int PRIMARY KEY, ${[...name].map((c) => `${c} int`)}, kind int, n int, price numeric(6, 2), big int8);`).join("")}
  INSERT INTO board VALUES (0), (1);`;

/** Half of the child tables have columns in families of their own. */
const families = [{ columns: ["price", "kind"] }, { columns: ["n"] }];
const rules = Object.fromEntries(
  ["board", "pin", "card", ...orders].map((name) => [
    name,
    { read: true, write: true, ...allColumns, ...(orders.indexOf(name) >= 3 && { families }) },
  ]),
);
const CAP = 2;

type Draw = (n: number) => number;
const pick = <T>(draw: Draw, list: readonly T[]) => list[draw(list.length)]!;

function randomRow(draw: Draw, table: string): Record<string, unknown> {
  const some = (n: number) => (draw(12) ? draw(n) : null);
  if (table === "pin") return { board: draw(2), card: draw(8) };
  const join = { a: some(2), b: some(2), c: some(2) };
  if (table === "card") return { ...join, lane: draw(2), rank: draw(5) };
  return { ...join, kind: some(2), n: some(9), price: draw(2000) / 100, big: String(2n ** 62n + BigInt(draw(99))) };
}

function randomAggregate(draw: Draw): QueryAst {
  const name = pick(draw, ["count", "count", "sum", "avg", "min", "max"] as const);
  const exists = { from: "pin", on: { card: "n" } };
  const grouped = draw(4) === 0;
  return {
    from: pick(draw, orders),
    on: Object.fromEntries([...pick(draw, orders).slice(0, pick(draw, [1, 2, 3, 3]))].map((c) => [c, c])),
    aggregate: name === "count" ? [name] : [name, pick(draw, ["n", "price", "big"])],
    ...(draw(2) ? {} : { where: pick<ConditionAst>(draw, [["n", ">", 3], { exists }, { not: { exists } }]) }),
    ...(grouped ? { group: ["kind"] } : name === "count" && draw(2) ? { limit: CAP } : {}),
  };
}

/** An aggregate by itself, or for each card: in a lane, in the lane of each board, or pinned to each board. */
function randomQuery(draw: Draw): QueryAst {
  const cards: QueryAst = {
    from: "card",
    order: [["rank", "asc"]],
    related: { x: randomAggregate(draw) },
    ...(draw(2) ? { limit: 1 + draw(3) } : {}),
  };
  const via = { from: "pin", on: { board: "id" } };
  return pick<QueryAst>(draw, [
    { ...randomAggregate(draw), on: undefined },
    { ...cards, where: ["lane", "=", draw(2)] },
    { from: "board", related: { x: { ...cards, on: { lane: "id" }, limit: 2 } } },
    { from: "board", related: { x: { ...cards, on: { id: "card" }, via } } },
  ]);
}

/** SQL for the text that `spell` makes of an answer. */
function inSQL({ from, on = {}, via, where, aggregate, group, order, limit, related }: QueryAst, parent = ""): string {
  const tests = via
    ? [`card.id IN (SELECT pin.card FROM pin WHERE pin.board = board.id)`]
    : Object.entries(on).map(([own, other]) => `${from}.${own} = ${parent}.${other}`);
  if (Array.isArray(where)) tests.push(where.join(" "));
  else if (where)
    tests.push(`${"not" in Object(where) ? "NOT " : ""}EXISTS (SELECT FROM pin p WHERE p.card = ${from}.n)`);
  const rows = `FROM ${from} WHERE ${[...tests, "true"].join(" AND ")}`;
  const list = (select: string) => `'[' || array_to_string(ARRAY(SELECT ${select}), ' ') || ']'`;
  if (!aggregate)
    return list(
      `id || ':' || ${inSQL(related!.x!, from)} ${rows} ORDER BY ${order ? "rank, " : ""}id LIMIT ${limit ?? "ALL"}`,
    );
  const [name, column = "*"] = aggregate;
  const exact = limit ? `least(count(*), ${limit})` : `${name}(${column})`;
  const value =
    name === "avg" && column === "n"
      ? "sum(n)::float8 / count(n)"
      : name === "avg" || name === "sum"
        ? `trim_scale(${exact}::numeric)`
        : exact;
  const text = `coalesce((${value})::text, 'null')`;
  if (!group) return `(SELECT ${text} ${rows})`;
  return list(`coalesce(kind::text, 'null') || ':' || ${text} ${rows} GROUP BY kind ORDER BY kind`);
}

const isCapped = ({ related, limit }: QueryAst): boolean => (related ? isCapped(related.x!) : limit !== undefined);

function spell({ aggregate, group, related }: QueryAst, answer: any): string {
  if (aggregate && !group) return String(answer);
  const one = (row: any) => (aggregate ? `${row.kind}:${row[aggregate[0]]}` : `${row.id}:${spell(related!.x!, row.x)}`);
  return `[${answer.map(one).join(" ")}]`;
}

test(
  "random aggregates are Postgres's, also while writes are pending",
  { timeout: 120_000 + seeds * 5000 },
  async () => {
    const tables = ["pin", "card", ...orders];
    const { rig, q, connect } = await startWorld(sql, ["board", ...tables], { rules });
    for (let seed = 1; seed <= seeds; seed++) {
      const draw = seeded(seed);
      // The writer holds every row, so its guesses must be exact. The reader has only what its queries bring.
      const [writer, reader] = [2 * seed, 2 * seed + 1].map((user) => connect({ user, token: tokenFor(user) }));
      const queries = Array.from({ length: 16 }, () => randomQuery(draw));
      count(q.card); // loads the aggregates
      const open = (client: any, all: object[]) =>
        Promise.all(all.map((query) => (client.watch(query).subscribe(() => {}), client.fetch(query))));
      const wrapped = queries.map((ast) => ({ ast }));
      await Promise.all([open(writer, [...tables.map((table) => q[table]), ...wrapped]), open(reader, wrapped)]);
      await writer.catchUp();
      const shown = (client: any) => queries.map((ast) => spell(ast, client.watch({ ast }).current.data));

      for (let round = 0; round < 10; round++) {
        const atCap = shown(writer).map(
          (text, i) => isCapped(queries[i]!) && new RegExp(`(^|:)${CAP}(?![:\\d])`).test(text),
        );
        const writes = Array.from({ length: round === 0 && seed === 1 ? 200 : 1 + draw(4) }, () => {
          const table = pick(draw, draw(2) ? tables : ["card", "pin"]);
          const id = draw(table === "card" ? 8 : 16);
          // The device shows a numeric as it was written, and Postgres with the column's scale.
          const { price, ...row } = randomRow(draw, table);
          if (price !== undefined) row.price = (price as number).toFixed(2);
          return draw(5) ? writer.upsert(table, { id, ...row }) : writer.delete(table, { id });
        });
        const pending = shown(writer); // nothing has been sent yet
        const statuses = queries.map((ast) => writer.watch({ ast }).current.status);
        for (const write of writes) expect(await write.outcome).toEqual({ status: "saved" });
        await reader.catchUp();
        const answers = await rig.saved(`SET jit = off; SELECT unnest(ARRAY[${queries.map((ast) => inSQL(ast))}])`);
        for (const [when, all] of Object.entries({ reader: shown(reader), saved: shown(writer), pending })) {
          queries.forEach((ast, i) => {
            // Nobody knows how far beyond its cap a count is.
            if (all === pending && atCap[i] && statuses[i] === "partial") return;
            expect(all[i], `${when}, seed ${seed}: ${JSON.stringify(ast)}`).toBe(answers[i]);
          });
        }
      }
      await Promise.all([writer.close(), reader.close()]);
    }
  },
);

const lanes = `
  CREATE TABLE card (id int PRIMARY KEY, lane text NOT NULL);
  CREATE TABLE reply (id int PRIMARY KEY, card_id int REFERENCES card);
  CREATE TABLE seen (reply_id int PRIMARY KEY REFERENCES reply);
  INSERT INTO card VALUES (1, 'doing'), (2, 'done');
  INSERT INTO reply VALUES (1, 1), (2, 1), (3, 1), (4, 2);
  INSERT INTO seen VALUES (4);`;

test("a count at its cap is partial while the pending writes take more rows than they add", async () => {
  const { q, connect } = await startWorld(lanes, ["card", "reply", "seen"]);
  const client = connect();
  const capped = count(q.reply.limit(4));
  for (const query of [capped, q.reply]) {
    client.watch(query).subscribe(() => {});
    await client.fetch(query);
  }
  client.setOffline(true);
  client.delete("reply", { id: 1 });
  expect(client.watch(capped).current).toEqual({ status: "partial", data: 4 });
  client.insert("reply", { id: 5, card_id: 1 });
  expect(client.watch(capped).current).toEqual({ status: "complete", data: 4 });
  const last = client.delete("reply", { id: 2 });
  client.setOffline(false);
  await last.outcome;
  expect(client.watch(capped).current).toEqual({ status: "complete", data: 3 });
});

test("a parent that a pending write brings in is counted on the device, and the others keep the node's zero", async () => {
  const { q, connect } = await startWorld(lanes, ["card", "reply", "seen"]);
  const client = connect();
  count(q.card); // loads the aggregates
  const where = { not: { exists: { from: "seen", on: { reply_id: "id" } } } };
  const unseen = { from: "reply", on: { card_id: "id" }, where, aggregate: ["count"] };
  const done = { ast: { from: "card", where: ["lane", "=", "done"], related: { unseen } } };
  for (const query of [done, q.card, q.reply]) {
    client.watch(query).subscribe(() => {});
    await client.fetch(query);
  }
  client.setOffline(true);
  client.update("card", { id: 1, lane: "done" });
  expect(client.watch(done).current.data.map((card: any) => card.unseen)).toEqual([3, 0]);
});

test("an average is rounded once", async () => {
  const { rig, q, connect } = await startWorld(
    `CREATE TABLE sale (id serial PRIMARY KEY, shop int, price numeric, big int8, n int);
     INSERT INTO sale (shop, price, big, n) SELECT shop, price, 9223372036854775807 - shop * i, shop * i * i
     FROM unnest('{0.10, 19.99, 1e308}'::numeric[]) WITH ORDINALITY AS s (price, shop), generate_series(1, 3) i;
     INSERT INTO sale (shop, price, big, n) SELECT 4, unnest('{1e4, 2e4, 2e4}'::numeric(38, 18)[]), 1, 1;`,
    ["sale"],
  );
  const client = connect();
  for (const column of ["price", "big", "n"]) {
    const shown = await client.fetch(avg(q.sale, column as never, { by: ["shop" as never] }));
    const inPostgres = await rig.sql(`SELECT trim_scale(avg(${column})) FROM sale GROUP BY shop ORDER BY shop`);
    expect(shown.map((group: any) => group.avg)).toEqual(column === "n" ? inPostgres.map(Number) : inPostgres);
  }
  // Five million of the largest integer add up to more than a double holds.
  for (let rows = 5_000_001; rows < 5_000_020; rows++)
    expect(average({ kind: "int", name: "int4" }, String(2147483647n * BigInt(rows)), rows)).toBe(2147483647);
});

test("a pending write moves a count only if the device can tell whether its row is counted", async () => {
  const { q, connect } = await startWorld(lanes, ["card", "reply", "seen"]);
  const seen = { from: "seen", on: { reply_id: "id" } };
  const unseen = { from: "reply", where: { not: { exists: seen } } };
  count(q.card); // loads the aggregates
  const counted = { ast: { ...unseen, aggregate: ["count"] } };
  /** A list that is open too, a write, and the count while that is pending. It is 3 before. */
  const cases: [object, string, string, object, number][] = [
    [{ from: "reply" }, "delete", "reply", { id: 4 }, 3],
    [{ from: "reply" }, "insert", "reply", { id: 5 }, 3],
    [{ from: "seen" }, "insert", "reply", { id: 5 }, 4],
    [{ from: "reply", related: { seen } }, "delete", "reply", { id: 4 }, 3],
    [{ from: "reply", related: { seen } }, "delete", "reply", { id: 1 }, 2],
    [{ ...unseen, limit: 1 }, "insert", "seen", { reply_id: 1 }, 2],
  ];
  for (const [ast, verb, table, row, shown] of cases) {
    const client = connect();
    for (const query of [counted, { ast }]) {
      client.watch(query).subscribe(() => {});
      await client.fetch(query);
    }
    client.setOffline(true);
    client[verb](table, row);
    expect.soft(client.watch(counted).current.data, JSON.stringify([ast, verb, row])).toBe(shown);
  }
});
