import { expect, test, vi } from "vitest";
import { guess } from "../src/write/guess.ts";
import { guessLayout } from "../src/replica/layout.ts";
import { Replica } from "../src/replica/replica.ts";
import { schema } from "./tracker.ts";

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
