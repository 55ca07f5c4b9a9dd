import { expect, test } from "vitest";
import { change } from "../src/change.ts";
import { PassedRows } from "../src/passed.ts";

const int = { kind: "int", name: "int4" } as const;
const schema = { book: { key: ["id"], columns: { id: int, pages: int } } };

test("a forged hint does not leave out a new column that the mutator sets under a quite different name", () => {
  const row = { id: 1, pages: 2, onHold: true };
  const synced = { book: ["id", "pages", "is_blocked"] };
  const save = (hints = {}) => change(schema, "update", "book", row, new PassedRows({ args: row, hints, synced }));
  expect(save).toThrow("onHold");
  expect(() => save({ book: { related: ["onHold"] } }), "the mutator's field was left out").toThrow("onHold");
});
