import { expect, test, vi } from "vitest";
import { hintsFor } from "../src/write/hints.ts";
import { guessLayout } from "../src/replica/layout.ts";
import { Replica } from "../src/replica/replica.ts";

const int = { kind: "int", name: "int4" } as const;
const schema = { book: { key: ["id"], columns: { id: int, pages: int } } };

test("of many new rows in a mutator's arguments, only the first is looked up", () => {
  const replica = new Replica(guessLayout(schema), schema);
  const lookups = vi.spyOn(replica.table("book").rows, "get");
  const rows = Array.from({ length: 100 }, (_, id) => ({ id, pages: 1 }));
  expect(hintsFor(schema, replica, rows)).toBeUndefined();
  expect(lookups).toHaveBeenCalledTimes(1);
});
