/** What a large replica costs, by counting. */
import { afterEach, expect, test, vi } from "vitest";
import type { Query } from "../src/index.ts";
import { fromText } from "../src/replica/bytes.ts";
import { collatesBefore, collationKey } from "../src/replica/collate.ts";
import { Replica } from "../src/replica/replica.ts";
import { Row } from "../src/replica/table.ts";
import { firstState } from "../src/storage/storage.ts";
import { newCompaction } from "../src/sync/compaction.ts";
import { SyncedRows } from "../src/sync/rows.ts";
import { newSyncedQueries } from "../src/sync/queries.ts";
import { Plan } from "../src/view/plan.ts";
import { View } from "../src/view/view.ts";
import { issue, itemOf, layout, many, newScreen } from "./bulk.ts";
import { seeded } from "./engine.ts";
import { q } from "./tracker.ts";

afterEach(() => void vi.restoreAllMocks());

test.each([1, 2, 3])("ordered indexes give what a sort gives, through random changes (seed %i)", (seed) => {
  const draw = seeded(seed);
  const random = (id: number) =>
    issue(id, {
      project_id: draw(2),
      status: draw(40),
      assignee_id: draw(9) || null,
      title: `${"aAbé"[draw(4)]}${draw(999)}`,
    });
  const replica = new Replica(layout);
  replica.apply({ deletes: "", puts: many(3000, random) });
  replica.takeMoves();
  const table = replica.table("issue");
  const views: View[] = [];
  for (let step = 0; step < 60; step++) {
    const filters = [
      q.issue,
      q.issue.where("project_id", "=", draw(2)),
      q.issue.where("title", "ilike", `a%${draw(99)}`),
    ];
    const ordered = filters[draw(3)]!.orderBy(
      (["title", "status", "assignee_id"] as const)[draw(3)]!,
      draw(2) ? "asc" : "desc",
    );
    views[draw(Math.min(views.length + 1, 4))] = new View(new Plan(replica, ordered.limit(draw(30)).ast, {}));
    const top = views.flatMap((view) => view.answer as { id: bigint }[]).map(({ id }) => Number(id));
    replica.apply({
      deletes: top.map((id) => itemOf("issue", { id })).join(""),
      puts: many(100, () => random(draw(4000))),
    });
    const moves = replica.takeMoves();
    for (const view of views) {
      view.update(moves);
      const { matches, compare, limit } = view.plan;
      const sorted = [...table.rows.values()].filter(matches).sort(compare);
      expect(view.answer).toEqual(sorted.slice(0, limit).map((row) => table.valueOf(row)));
    }
  }
});

test.each([3000, 30_000])("among %i rows, a query of a shape in use and a patch read few cells", (rows) => {
  const replica = new Replica(layout);
  replica.apply({
    deletes: "",
    puts: many(rows, (id) => issue(id, { status: id % 7, title: `${(id * 7919) % rows}` })),
  });
  replica.takeMoves();
  const open = ({ ast }: Query) => new View(new Plan(replica, ast, {}));
  const lists = (status: number) =>
    [q.issue, q.issue.where("project_id", "=", 1)].map((all) =>
      open(all.where("status", "!=", status).orderBy("title").limit(10)),
    );
  const views = [...lists(0), ...lists(1)];
  const reads = vi.spyOn(Row.prototype, "at");
  views.push(...lists(2));
  expect(reads.mock.calls.length).toBeLessThan(1000);
  reads.mockClear();
  replica.apply({ deletes: "", puts: issue(1, { status: 5 }) });
  const moves = replica.takeMoves();
  for (const view of views) view.update(moves);
  expect(reads.mock.calls.length).toBeLessThan(400);
  for (const view of views) expect((view.answer as object[])[0]).toMatchObject({ id: 1n });
});

test("a search of a shape in use tests only the rows that have a part of its pattern, also after a change", () => {
  const replica = new Replica(layout);
  replica.apply({ deletes: "", puts: many(5000, (id) => issue(id, { title: `Größe${id}` })) });
  const search = (pattern: string) => {
    const plan = new Plan(replica, q.issue.where("title", "ilike", pattern).limit(5).ast, {});
    const tests = vi.spyOn(plan, "matches");
    return [(new View(plan).answer as { id: bigint }[]).map(({ id }) => Number(id)), tests.mock.calls.length];
  };
  expect([search("%x%"), search("%y%")]).toEqual([
    [[], 5000],
    [[], 0],
  ]);
  expect(search("%ÖßE4321")).toEqual([[4321], 1]);
  replica.apply({ deletes: "", puts: issue(77, { title: "100% öße4321" }) });
  expect(search("%ÖßE4321")).toEqual([[77, 4321], 2]);
  expect([search("%\\% %")[0], search("_r%e499_")[0], search("%1gr%")[0]]).toEqual([
    [77],
    [4990, 4991, 4992, 4993, 4994],
    [],
  ]);
});

test("two texts compare as their keys do", () => {
  const draw = seeded(1);
  const characters = [..."aAlLŀĿ·éÉe\u0301ßsæ 1-\x01\u00adяЯเแกขເກ中丁ｱア가😀ǆ"];
  const text = () => many(draw(4), () => characters[draw(characters.length)]!);
  const wrong = [];
  for (let i = 0; i < 50_000; i++) {
    const start = text();
    const [a, b] = [fromText(start + text()), fromText(start + text())];
    if (a !== b && collatesBefore(a, b) !== collationKey(a) < collationKey(b)) wrong.push([a, b]);
  }
  expect(wrong).toEqual([]);
});

test("a load makes way for other tasks, which see none of its rows, and can write", async () => {
  const { screen, stateAfter, write } = newScreen();
  const changes = [
    { layout, deletes: "", puts: many(600, issue) },
    { deletes: itemOf("issue", { id: 0 }), puts: many(600, (i) => issue(600 + i)) },
  ];
  const state = changes.map(stateAfter)[1]!;
  const live = screen.watches.get(q.issue.ast, true);
  let now = 0;
  vi.spyOn(performance, "now").mockImplementation(() => (now += 100));
  let loaded = false;
  const loading = screen.prepare(changes).finally(() => (loaded = true));
  await new Promise((resolve) => setTimeout(resolve));
  await write({ ops: [{ insert: "issue", row: { id: 5000, project_id: 1, title: "" } }] });
  expect([loaded, live.current.data]).toMatchObject([false, [{ id: 5000n }]]);
  expect(screen.advance(state, await loading)).toBe(true);
  screen.show();
  expect(live.current.data).toHaveLength(1200);
});

test("a hello leaves the preloads for later, unless that would cost the replica its rows", () => {
  const query = (from: string) => ({ text: JSON.stringify({ from }), params: "{}" });
  const tables = (json: string) => json.match(/(?<="from":")\w+/g);
  const queries = newSyncedQueries([], () => {});
  queries.set([["1", query("all"), true]]);
  expect(tables(queries.forHello(true))).toEqual(["all"]);
  queries.set([
    ["1", query("all"), true],
    ["2", query("list"), true],
    ["3", query("list")],
  ]);
  expect(tables(queries.forHello(false))).toEqual(["all", "list"]);
  expect(tables(queries.forHello(true))).toEqual(["list"]);
  expect(queries.flush().map(tables)).toEqual([["all"]]);
});

test("a replica is stored anew for the rows that were replaced, and not for those that were added", () => {
  const [synced, { stateAfter }] = [new SyncedRows(layout, 0), newScreen()];
  const compaction = newCompaction({ ...firstState }, () => {});
  const snapshots = ["a", "b"].map((letter) => {
    const change = { deletes: "", puts: many(300, (id) => issue(id, { title: letter.repeat(1000) })) };
    synced.apply(change, 1, stateAfter(change).digest);
    return Boolean(compaction.snapshotFor([change], synced, false));
  });
  expect(snapshots).toEqual([false, true]);
});
