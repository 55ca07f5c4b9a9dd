/**
 * Asserted lists against a real node and a real Postgres. testdata/asserted.json has the cases, and the Go client runs them too.
 * An answer is spelled as its ids, each with those of its relation `more`: "1:2:3 4". A row with a `total`, or a group, is "1=20".
 */
import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import type { QueryAst } from "../src/query/ast.ts";
import { QueryBuilder } from "../src/query/query.ts";
import { enableAggregates } from "../src/view/aggregate.ts";
import { seeded } from "./engine.ts";
import { startWorld } from "./world.ts";

type Write = Record<string, any>;

interface Shared {
  readonly sql: string;
  /** For each column, the number of its values in the random cases. One that is named as a table refers to that. Only `bill.job` has a foreign key. */
  readonly tables: Record<string, Record<string, number>>;
  readonly queries: Record<string, { query: QueryAst; sql: string }>;
  /** Further queries that a device may have open. */
  readonly others: Record<string, QueryAst>;
  readonly rows: string;
  readonly cases: { name: string; query: string; others?: string[]; write: Write; shows: string; status: string }[];
}

const shared: Shared = JSON.parse(readFileSync(new URL("../../../testdata/asserted.json", import.meta.url), "utf8"));
const tables = Object.keys(shared.tables);
const clear = tables.map((table) => `DELETE FROM ${table};`).join("");

const spell = (rows: Write[]) =>
  rows
    .map((row) => {
      if (!("id" in row)) return Object.values(row).join("=");
      const ids = [row.id, ...(row.more ?? []).map(({ id }: Write) => id)].join(":");
      return "total" in row ? `${ids}=${row.total ?? ""}` : ids;
    })
    .join(" ");

enableAggregates();

function send(client: any, write: Write) {
  const [[verb, table]] = Object.entries(write) as [[string, string]];
  return client[verb](table, write.row).outcome;
}

async function startShared() {
  const world = await startWorld(shared.sql, tables);
  async function open(client: any, ast: QueryAst) {
    const query = new QueryBuilder(world.schema, ast);
    const live = client.watch(query);
    live.subscribe(() => {});
    await client.fetch(query);
    return live;
  }
  return { ...world, open };
}

test("a pending write shows in an asserted list at once, and the status says whether the device can know the result", async () => {
  const { rig, connect, open } = await startShared();
  for (const { name, query, others = [], write, shows, status } of shared.cases) {
    await rig.sql(clear + shared.rows);
    await rig.caughtUp();
    const client = connect();
    const asts = [shared.queries[query]!.query, ...others.map((other) => shared.others[other]!)];
    const [live] = await Promise.all(asts.map((ast) => open(client, ast)));
    const outcome = send(client, write);
    expect.soft([spell(live.current.data), live.current.status], name).toEqual([shows, status]);
    expect((await outcome).status, name).toBe("saved");
    const want = (await rig.saved(shared.queries[query]!.sql)).join(" ");
    expect.soft([spell(live.current.data), live.current.status], name).toEqual([want, "complete"]);
    await client.close();
  }
});

test("whatever a device has and writes, a complete answer of an asserted list is Postgres's", async () => {
  const { rig, connect, open } = await startShared();
  const draw = seeded(Number(process.env.SEED ?? 1));
  const pick = <T>(list: readonly T[]) => list[draw(list.length)]!;
  const queries = Object.entries(shared.queries);
  const allAnswers = queries.map(([, { sql }], i) => `SELECT ${i}, array_to_string(ARRAY(${sql}), ' ')`);
  const nextIds = new Map(tables.map((table) => [table, 100]));
  let known = 0;

  for (let round = 0; round < Number(process.env.ROUNDS ?? 40); round++) {
    const ids = new Map(tables.map((table) => [table, [...Array(shared.tables[table]!.id).keys()]]));
    const billed = new Set<number>();
    const valueOf = (table: string, column: string) => {
      const [referred, kind] = [ids.get(column), draw(8)];
      if (table === "bill" && column === "job") {
        const job = kind === 0 ? referred!.at(-1)! : pick(referred!);
        billed.add(job);
        return job;
      }
      if (referred?.[0] === undefined || kind > 1) return draw(shared.tables[table]![column]!);
      return kind === 0 ? referred.at(-1)! : nextIds.get(column)!; // which only a later insert takes
    };
    const columnsOf = (table: string) => Object.keys(shared.tables[table]!).slice(1);
    const rowOf = (table: string, id: number) => ({
      id,
      ...Object.fromEntries(columnsOf(table).map((c) => [c, valueOf(table, c)])),
    });
    const drawWrite = (): Write => {
      const [table, verb] = [pick(tables), pick(["insert", "update", "update", "delete"])];
      const list = ids.get(table)!;
      if (verb === "insert" || list.length === 0) {
        const id = nextIds.get(table)!;
        nextIds.set(table, id + 1);
        list.push(id);
        return { insert: table, row: rowOf(table, id) };
      }
      const at = draw(list.length);
      if (verb === "delete" && !(table === "job" && billed.has(list[at]!)))
        return { delete: table, row: { id: list.splice(at, 1)[0] } };
      const column = pick(columnsOf(table));
      return { update: table, row: { id: pick(list), [column]: valueOf(table, column) } };
    };
    const values = (table: string) => ids.get(table)!.map((id) => `(${Object.values(rowOf(table, id))})`);
    await rig.sql(clear + tables.map((table) => `INSERT INTO ${table} VALUES ${values(table)};`).join(""));
    await rig.caughtUp();

    const [client, share] = [connect(), 1 + draw(4)];
    const others = Object.keys(shared.others).filter(() => draw(5) < share);
    const opened = queries.filter(() => draw(2) === 0);
    await Promise.all(others.map((name) => open(client, shared.others[name]!)));
    const lives = await Promise.all(opened.map(([, { query }]) => open(client, query)));
    const shown = () => lives.map(({ current }) => (current.status === "complete" ? spell(current.data) : undefined));
    for (let step = 0; step < 12; step++) {
      const writes = Array.from({ length: 1 + draw(3) }, drawWrite);
      const outcomes = writes.map((write) => send(client, write));
      const guessed = shown();
      for (const { status } of await Promise.all(outcomes)) expect(status).toBe("saved");
      const answers = await rig.saved(
        `SELECT answer FROM (${allAnswers.join(" UNION ALL ")} ORDER BY 1) a (n, answer)`,
      );
      const want = opened.map((query) => answers[queries.indexOf(query)]);
      const context = `round ${round}.${step} of ${opened.map(([name]) => name)} beside ${others}: ${JSON.stringify(writes)}`;
      expect(shown(), context).toEqual(want);
      expect(
        guessed.map((answer, i) => answer ?? want[i]),
        context,
      ).toEqual(want);
      known += guessed.filter((answer) => answer !== undefined).length;
    }
    await client.close();
  }
  expect(known, "answers that were complete while writes were pending").toBeGreaterThan(500);
}, 300_000);

test("the newest jobs without a bill cost the device their answer, however many have one", async () => {
  const { rig, connect, schema, open } = await startShared();
  await rig.sql(`CREATE INDEX ON bill (job); CREATE INDEX ON job (rank);
    INSERT INTO job SELECT n, 0, -n, 0 FROM generate_series(1, 60020) n;
    INSERT INTO bill SELECT n, n, 0 FROM generate_series(21, 60020) n`);
  await rig.caughtUp();
  const client = connect();
  const unbilled = new QueryBuilder(schema, shared.queries.unbilled!.query);
  await open(client, { from: "job", where: ["id", ">", 60_015] });
  const live = await open(client, unbilled.limit(20).ast);
  expect(live.current.data.map(({ id }: { id: number }) => id)).toEqual(Array.from({ length: 20 }, (_, i) => 20 - i));
  expect(client.inspect().rows).toBe(5 + 2 * 20);

  const pages = client.pages(unbilled.limit(8));
  pages.subscribe(() => {});
  for (const length of [8, 16, 20]) {
    await expect
      .poll(() => pages.current)
      .toMatchObject({ status: "complete", data: live.current.data.slice(0, length) });
    pages.loadMore();
  }
  expect(client.inspect().rows).toBeLessThan(100);
});

test("a mutator's read goes by the assertion of an open query, and is in doubt without one", async () => {
  const { rig, connect, schema, open } = await startShared();
  await rig.sql(shared.rows);
  await rig.caughtUp();
  const unbilled = new QueryBuilder(schema, shared.queries.unbilled!.query);
  for (const isOpen of [true, false]) {
    let read = "";
    const client = connect({ mutators: { look: async (tx: any) => void (read = spell(await tx.read(unbilled))) } });
    const jobs = await open(client, shared.others.jobs!);
    if (isOpen) await open(client, unbilled.ast);
    const statuses = new Set<string>();
    jobs.subscribe(({ status }: { status: string }) => statuses.add(status));
    await client.mutate.look().outcome;
    expect([read, statuses.has("partial")]).toEqual(isOpen ? ["2 4", false] : ["1 2", true]);
    await client.close();
  }
});
