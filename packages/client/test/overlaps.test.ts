/**
 * What a device concludes for one query from the rows of its others. An answer that is complete beside pending writes must be what
 * a new device gets once those are saved. testdata/overlaps.json has the queries and the cases, and the Go client runs them too.
 *
 * A step is a write, or a new claim `team`. A rule hides `boss` and `pay` of each worker with an odd id.
 */
import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { plus } from "../src/expressions.ts";
import { col } from "../src/index.ts";
import type { QueryAst } from "../src/query/ast.ts";
import { QueryBuilder } from "../src/query/query.ts";
import { enableAggregates } from "../src/view/aggregate.ts";
import { seeded } from "./engine.ts";
import { tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

type Step = Record<string, any>;

interface Case {
  readonly name: string;
  readonly open: string[];
  readonly steps: Step[];
  /** That of the first query after the steps, where it would be safe but needless to doubt it. */
  readonly status?: string;
}

const shared: {
  readonly sql: string;
  readonly rules: object;
  /** For each column, the number of its values in the random cases. */
  readonly tables: Record<string, Record<string, number>>;
  readonly queries: Record<string, QueryAst>;
  readonly rows: string;
  readonly cases: Case[];
} = JSON.parse(readFileSync(new URL("../../../testdata/overlaps.json", import.meta.url), "utf8"));
const tables = Object.keys(shared.tables);

// These load the extensions.
enableAggregates();
plus(col("id"), 1);

async function startShared() {
  const { rig, schema, connect } = await startWorld(shared.sql, tables, {
    rules: { person: { read: true }, ...shared.rules },
  });

  let users = 0; // one user's new devices would be slowed

  async function device(asts: QueryAst[], claims: { team: number }) {
    const user = ++users;
    const client = connect({ user, token: () => tokenFor(user, claims) });
    const queries = asts.map((ast) => new QueryBuilder(schema, ast));
    const lives = queries.map((query) => client.watch(query));
    for (const live of lives) live.subscribe(() => {});
    await Promise.all(queries.map((query) => client.fetch(query)));
    return { client, lives };
  }

  /** Returns how many answers were complete beside the pending writes. */
  return async function check(rows: string, { name, open, steps, status }: Case): Promise<number> {
    await rig.sql(
      `SET session_replication_role = replica; ${tables.map((table) => `DELETE FROM ${table};`).join("")} ${rows}`,
    );
    await rig.caughtUp();
    const [claims, asts] = [{ team: 0 }, open.map((query) => shared.queries[query]!)];
    const { client, lives } = await device(asts, claims);
    for (const { team } of steps.filter((step) => !step.row)) {
      const mine = client.watch(new QueryBuilder(schema, { from: "team", where: ["id", "=", { auth: "team" }] }));
      mine.subscribe(() => {});
      await expect.poll(() => mine.current.status).toBe("complete");
      claims.team = team;
      client.refreshToken();
      const seen = () => [mine.current.data[0]?.id, ...new Set([mine, ...lives].map((live) => live.current.status))];
      await expect.poll(seen).toEqual([team, "complete"]);
    }
    const writes = steps
      .filter((step) => step.row)
      .map((write) => {
        const [[verb, table]] = Object.entries(write) as [[string, string]];
        return client[verb](table, write.row).outcome;
      });
    const guessed = lives.map((live) => live.current);
    if (status) expect.soft(guessed[0].status, name).toBe(status);
    for (const outcome of await Promise.all(writes)) expect(outcome.status, name).toBe("saved");
    const fresh = await device(asts, claims);
    for (const [i, query] of open.entries()) {
      const want = fresh.lives[i].current;
      expect.soft(lives[i].current, `${name}: ${query}, once saved`).toEqual(want);
      if (guessed[i].status !== "partial") expect.soft(guessed[i], `${name}: ${query}`).toEqual(want);
    }
    await Promise.all([client.close(), fresh.client.close()]);
    return guessed.filter(({ status }) => status === "complete").length;
  };
}

test("an answer is complete only if the device's other queries really have all that it needs", async () => {
  const check = await startShared();
  for (const one of shared.cases) await check(shared.rows, one);
});

test("so it is for any queries, rows and writes", async () => {
  const check = await startShared();
  const [draw, rounds] = [seeded(Number(process.env.SEED ?? 1)), Number(process.env.ROUNDS ?? 100)];
  const pick = <T>(list: readonly T[]) => list[draw(list.length)]!;
  const columnsOf = (table: string) => Object.entries(shared.tables[table]!).slice(1);
  const rowOf = (table: string, id: number) => ({
    id,
    ...Object.fromEntries(columnsOf(table).map(([column, values]) => [column, draw(values)])),
    ...(table === "worker" && { open: 1 - (id % 2) }),
  });
  let known = 0;
  for (let round = 0; round < rounds; round++) {
    const ids = new Map(tables.map((table) => [table, [...Array(shared.tables[table]!.id).keys()]]));
    const rows = tables.map(
      (table) => `INSERT INTO ${table} VALUES ${ids.get(table)!.map((id) => `(${Object.values(rowOf(table, id))})`)};`,
    );
    const drawWrite = (_: unknown, n: number): Step => {
      const [table, verb] = [
        pick([...tables, "worker"]),
        pick(["insert", "upsert", "update", "update", "update", "delete"]),
      ];
      const list = ids.get(table)!;
      if (verb === "insert" || verb === "upsert") return { [verb]: table, row: rowOf(table, 100 + 2 * n) };
      if (verb === "delete" && table !== "team")
        return { delete: table, row: { id: list.splice(draw(list.length), 1)[0] } };
      const id = pick(list);
      const [column, values] = table === "worker" && id % 2 ? columnsOf(table)[0]! : pick(columnsOf(table));
      return { update: table, row: { id, [column]: draw(values) } };
    };
    const open = [...new Set(Array.from({ length: 2 + draw(5) }, () => pick(Object.keys(shared.queries))))];
    const steps = [...(draw(6) ? [] : [{ team: 1 + draw(3) }]), ...Array.from({ length: 1 + draw(3) }, drawWrite)];
    known += await check(rows.join(""), { name: JSON.stringify([rows, open, steps]), open, steps });
  }
  expect(known).toBeGreaterThan(rounds);
});

test("a list by a count follows a row that comes to join other rows", async () => {
  const { rig, schema, connect } = await startWorld(
    `${shared.sql}; ${shared.rows.replace("(20, 8,", "(20, 0,")}`,
    tables,
  );
  const live = connect().watch(new QueryBuilder(schema, { ...shared.queries["by their lead's tasks"]!, limit: 9 }));
  const shown = () => live.current.data.map(({ id, lead }: Step) => `${id}:${lead}`).join(" ");
  live.subscribe(() => {});
  await expect.poll(shown).toBe("0:0 1:1 2:4 3:5");
  await rig.sql("UPDATE team SET lead = 7 WHERE id = 2");
  await expect.poll(shown).toBe("0:0 1:1 2:7 3:5");
});
