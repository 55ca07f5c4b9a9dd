/** A patch or a write costs what it changes, however many writes are pending. */
import { expect, test, vi } from "vitest";
import { count, max, sum } from "../src/aggregates.ts";
import type { Transaction } from "../src/index.ts";
import { guess, type WriteBody } from "../src/write/guess.ts";
import { item } from "../src/replica/bytes.ts";
import { guessLayout } from "../src/replica/layout.ts";
import { Replica } from "../src/replica/replica.ts";
import { Plan } from "../src/view/plan.ts";
import { View } from "../src/view/view.ts";
import { issue, itemOf, layout, many, newScreen } from "./bulk.ts";
import { seeded } from "./engine.ts";
import { q, schema } from "./tracker.ts";

test("beside a count, a write costs the same however many are pending", () => {
  const replica = new Replica(guessLayout(schema));
  replica.takeMoves();
  const { ast } = count(q.comment);
  const view = new View(new Plan(replica, ast, {}, undefined, [ast, "", true]));
  const insert = (id: number) => {
    const ops = [{ insert: "comment", row: { id, issue_id: 1, author_id: 1, body: "" } }];
    void guess(
      { replica, schema, claims: { sub: 1 }, mutators: {}, report() {} },
      { body: { ops }, seenAt: new Date(0) },
    );
    view.update(replica.takeMoves());
  };
  for (let id = 1; id < 500; id++) insert(id);
  const swaps = vi.spyOn(replica.table("comment"), "swap");
  const tests = vi.spyOn(view.plan, "matches");
  insert(500);
  expect(tests.mock.calls.length).toBeLessThan(5);
  expect(view.answer).toBe(500);
  expect(swaps.mock.calls.length, "one write took back every pending write").toBeLessThan(50);
});

test("finding a confirmed row for a mutator's hints costs the same however many writes are pending", () => {
  const replica = new Replica(guessLayout(schema));
  for (let id = 1; id <= 500; id++) {
    const ops = [{ insert: "comment", row: { id, issue_id: 1, author_id: 1, body: "" } }];
    void guess(
      { replica, schema, claims: { sub: 1 }, mutators: {}, report() {} },
      { body: { ops }, seenAt: new Date(0) },
    );
  }
  const entries = vi.spyOn(Map.prototype, "set");
  replica.confirmedIn(replica.table("comment"))(1);
  const made = entries.mock.calls.length;
  entries.mockRestore();
  expect(made, "one call indexed every pending write").toBeLessThan(50);
});

/** Gives an issue the number of the comments that its namesake has written, or fails if there is none. */
async function tally(tx: Transaction<typeof schema>, id: number) {
  const { length } = await tx.read(q.comment.where("author_id", "=", id));
  if (length === 0) throw new Error("no comments");
  await tx.update("issue", { id, status: length });
}
const comment = (id: number, issue_id: number, author_id: number) => ({ id, issue_id, author_id, body: "" });

test("a patch runs pending writes again only if they wrote or read its rows", async () => {
  const runs = vi.fn(tally);
  const { screen, patch, write } = newScreen({ tally: runs });
  await patch({ layout, deletes: "", puts: many(3, issue) + itemOf("comment", comment(1, 0, 1)) });
  await write({ mutator: "tally", args: 1 });
  const live = screen.watches.get(q.issue.where("id", "=", 1).one().ast, true);
  for (const [puts, times, shown] of [
    [issue(2, { title: "other" }) + itemOf("comment", comment(2, 0, 2)), 1, { status: 1 }],
    [itemOf("comment", comment(2, 0, 1)), 2, { status: 2 }],
    [issue(1, { title: "theirs" }), 3, { status: 2, title: "theirs" }],
  ] as const) {
    await patch({ deletes: "", puts });
    expect([runs.mock.calls.length, live.current.data]).toMatchObject([times, shown]);
  }
});

test.each([1, 2, 3, 4])("what is kept equals what is worked out afresh (seed %i)", async (seed) => {
  const draw = seeded(seed);
  const commented = q.issue.where((c) => c.exists("comments"));
  const queries = [
    q.issue.related("comments"),
    count(q.issue, { by: ["status"] }),
    sum(commented, "status"),
    q.issue
      .where("status", "=", 1)
      .limit(2)
      .related("comments", (c) => max(c, "author_id"), "most"),
  ];
  const kept = newScreen({ tally });
  const lives = queries.map(({ ast }) => kept.screen.watches.get(ast, true));
  for (const live of lives) live.subscribe(() => {});
  await kept.patch({ layout, deletes: "", puts: "" });
  for (let step = 0; step < 300; step++) {
    const [id, status, row] = [draw(12), draw(3), comment(draw(20), draw(12), draw(12))];
    const writes: WriteBody[] = [
      { mutator: "tally", args: id },
      { ops: [{ update: "issue", row: { id, status } }] },
      {
        ops: [
          { delete: "issue", row: { id } },
          { insert: "comment", row },
        ],
      },
    ];
    const deletes = draw(4) ? "" : itemOf(draw(2) ? "issue" : "comment", { id: draw(12) });
    if (draw(3) === 0) await kept.write(writes[draw(3)]!);
    else await kept.patch({ deletes, puts: draw(2) ? issue(id, { status }) : itemOf("comment", row) }, draw(6) ? 0 : 4);

    const fresh = newScreen({ tally });
    let puts = "";
    Array.from(kept.screen.replica.visitingConfirmed((table, bytes) => (puts += item(table, bytes))));
    await fresh.patch({ layout, deletes: "", puts });
    for (const { body } of kept.screen.pending) await fresh.write(body);
    const answers = queries.map(({ ast }) => new View(new Plan(fresh.screen.replica, ast, {})).answer);
    expect(lives.map((live) => live.current.data)).toEqual(answers);
  }
});
