import { expect, test, vi } from "vitest";
import { count } from "../src/aggregates.ts";
import { guess } from "../src/write/guess.ts";
import { guessLayout } from "../src/replica/layout.ts";
import { Replica } from "../src/replica/replica.ts";
import { Plan } from "../src/view/plan.ts";
import { View } from "../src/view/view.ts";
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
  insert(500);
  expect(view.answer).toBe(500);
  expect(swaps.mock.calls.length, "one write took back every pending write").toBeLessThan(50);
});
