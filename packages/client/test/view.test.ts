/** Windows at their edges, which the random cases are too small to reach, against plain filtering and sorting. */
import { expect, test, vi } from "vitest";
import { count } from "../src/aggregates.ts";
import { guess } from "../src/write/guess.ts";
import type { Op } from "../src/write/op.ts";
import type { Query, Row } from "../src/index.ts";
import { guessLayout } from "../src/replica/layout.ts";
import { Replica } from "../src/replica/replica.ts";
import { Plan } from "../src/view/plan.ts";
import { View, listsIn } from "../src/view/view.ts";
import { seeded } from "./engine.ts";
import { q, schema } from "./tracker.ts";

function world() {
  const replica = new Replica(guessLayout(schema));
  const views: View[] = [];
  replica.takeMoves();
  return {
    all<T extends keyof typeof schema>(name: T) {
      const table = replica.table(name);
      const rows = Array.from(
        table.rows.values(),
        (row) => table.valueOf(row) as Row<typeof schema, T> & { id: bigint },
      );
      return rows.sort((a, b) => Number(a.id - b.id));
    },
    keep({ ast }: Query) {
      const plan = new Plan(replica, ast, {});
      views.push(new View(plan));
      return { plan, view: views.at(-1)! };
    },
    write(ops: Op[]) {
      void guess(
        { replica, schema, claims: { sub: 1 }, mutators: {}, report() {} },
        { body: { ops }, seenAt: new Date(0) },
      );
      const moves = replica.takeMoves();
      for (const view of views) view.update(moves);
    },
  };
}

const putIssue = (id: number, status: number, assignee_id: number | null = null): Op => ({
  upsert: "issue",
  row: { id, project_id: id % 2, status, assignee_id, title: "" },
});

test.each([1, 2, 3, 4])("windows follow random changes (seed %i)", (seed) => {
  const draw = seeded(seed);
  const w = world();
  const top = q.issue.where("project_id", "=", 1).orderBy("status", "desc");
  const limits = [0, 1, 5, 20];
  const nested = limits.map(
    (n) => w.keep(top.limit(n).related("comments", (c) => c.orderBy("author_id").limit(2))).view,
  );
  const silent = w.keep(
    top.where((c) => c.not(c.exists("comments", (c) => c.where("author_id", "<", 3)))).limit(3),
  ).view;
  const op = (): Op =>
    [
      putIssue(draw(300), draw(50)),
      putIssue(draw(8), 45 + draw(9)),
      { delete: "issue", row: { id: draw(300) } },
      { upsert: "comment", row: { id: draw(400), issue_id: draw(8), author_id: draw(99), body: "" } },
      { upsert: "comment", row: { id: draw(400), issue_id: draw(300), author_id: draw(9), body: "" } },
    ][draw(5)]!;
  const sorted = () =>
    w
      .all("issue")
      .filter((i) => i.project_id === 1n)
      .sort((a, b) => b.status - a.status);
  for (let step = 0; step < 200; step++) {
    const clearTop = () =>
      sorted()
        .slice(0, draw(60))
        .map(({ id }): Op => ({ delete: "issue", row: { id: Number(id) } }));
    w.write(step % 9 === 8 ? clearTop() : Array.from({ length: [1, 1, 3, 40, 600][draw(5)]! }, op));
    const comments = w.all("comment").sort((a, b) => Number(a.author_id - b.author_id));
    const of = (id: bigint) => comments.filter((c) => c.issue_id === id);
    const want = sorted()
      .slice(0, 20)
      .map((issue) => ({ ...issue, comments: of(issue.id).slice(0, 2) }));
    limits.forEach((n, i) => expect(nested[i]!.answer).toEqual(want.slice(0, n)));
    expect(silent.answer).toEqual(
      sorted()
        .filter(({ id }) => !of(id).some((c) => c.author_id < 3n))
        .slice(0, 3),
    );
    expect(listsIn(nested[3]!.root.level)).toBe(1 + want.length);
  }
});

test("deleting the top row of a top-50 scans once in 50 times, and other changes never do", () => {
  const w = world();
  w.write(Array.from({ length: 3000 }, (_, id) => putIssue(id, 0)));
  const { plan, view } = w.keep(q.issue.limit(50));
  const scans = vi.spyOn(plan, "candidates");
  for (let id = 0; id < 200; id++) w.write([putIssue(id, 1)]);
  expect(scans).toHaveBeenCalledTimes(0);
  for (let id = 0; id < 510; id++) w.write([{ delete: "issue", row: { id } }]);
  expect(scans).toHaveBeenCalledTimes(10);
  expect(view.answer).toEqual(w.all("issue").slice(0, 50));
});

test("through keeps the NULLs of a column that the app's schema takes for NOT NULL", () => {
  expect(schema.issue.columns.title).not.toHaveProperty("nullable");
  const { ast } = q.issue.orderBy("title", "desc").through({ title: "m" });
  // The node, which knows the column as it is, places the NULLs.
  expect([ast.where, ast.through]).toEqual([undefined, [{ title: "m" }]]);
});

test("through keeps just what after leaves out, with NULLs and in either direction", () => {
  const w = world();
  w.write(Array.from({ length: 24 }, (_, id) => putIssue(id, id % 3, id % 4 || null)));
  for (const first of ["asc", "desc"] as const) {
    for (const second of ["asc", "desc"] as const) {
      const nulls = second === "asc" ? "nulls first" : "nulls last";
      const ordered = q.issue.orderBy("assignee_id", first, nulls).orderBy("status", second);
      const all = w.keep(ordered).view.answer as Row<typeof schema, "issue">[];
      all.forEach((row, i) => {
        expect(w.keep(ordered.through(row)).view.answer).toEqual(all.slice(0, i + 1));
        expect(w.keep(ordered.start(row)).view.answer).toEqual(all.slice(i));
        expect(w.keep(ordered.after(row)).view.answer).toEqual(all.slice(i + 1));
      });
    }
  }
});

test("a further pending write recounts only the parents whose rows it changes", () => {
  const w = world();
  const putComment = (id: number, issue_id: number): Op => ({
    upsert: "comment",
    row: { id, issue_id, author_id: 1, body: "" },
  });
  w.write([0, 1, 2, 3].map((id) => putIssue(id, 0)));
  const { plan, view } = w.keep(q.issue.limit(4).related("comments", (c) => count(c), "n"));
  const counts = () => (view.answer as { n: number }[]).map(({ n }) => n);
  w.write([putComment(1, 0), putComment(2, 0)]);
  const counted = vi.spyOn(plan.related[0]![1] as { aggregate: (parent: undefined) => unknown }, "aggregate");
  w.write([putComment(3, 1)]);
  expect([counts(), counted.mock.calls.length]).toEqual([[2, 1, 0, 0], 1]);
  w.write([putComment(1, 3)]);
  expect([counts(), counted.mock.calls.length]).toEqual([[1, 1, 0, 1], 3]);
  w.write([{ delete: "comment", row: { id: 2 } }]);
  expect([counts(), counted.mock.calls.length]).toEqual([[0, 1, 0, 1], 4]);
});
