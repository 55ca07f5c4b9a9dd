/** Any signed-in client can send any hints. */
import type { Json } from "@levada/client";
import { expect, test } from "vitest";
import { change } from "../src/change.ts";
import { PassedRows } from "../src/passed.ts";

const int = { kind: "int", name: "int4" } as const;
const schema = { book: { key: ["id"], columns: { id: int, pages: int } } };
const synced = { book: ["id", "pages"] };
const spare = (fields: string[]) => ({ book: { former: fields, relations: fields } });

test.for(["related", "unchanged"])("the work does not grow with the square of the %s fields", (list) => {
  const fields = Array.from({ length: 300 }, (_, i) => `f${i}`);
  let reads = 0;
  const counted = <T extends object>(target: T) =>
    new Proxy(target, { get: (target, name) => (reads++, Reflect.get(target, name)) });
  const row = { id: 1, pages: 2, ...Object.fromEntries(fields.map((field) => [field, { a: [field] }])) };
  const deep = fields.reduce<Json>((inner, field) => counted({ [field]: inner }), 0);
  const passed = new PassedRows({
    args: [counted(row), deep],
    hints: { book: { [list]: counted(fields) } },
    synced,
    spare: spare(fields),
  });
  change(schema, "update", "book", row, passed);
  expect(reads).toBeLessThan(20 * fields.length);
});

test.for([
  { related: ["onHold"] },
  { related: ["onHold"], columns: { onHold: "gone" } },
  { unchanged: ["onHold"], columns: { onHold: "gone" } },
  { unchanged: ["onHold"], columns: { onHold: "pages" } },
])("%j does not leave out a synced column that is newer than the backend", (hint) => {
  const row = { id: 1, pages: 2, onHold: true };
  for (const synced of [{ book: ["id", "pages", "on_hold"] }, {} as Record<string, string[]>]) {
    const passed = new PassedRows({ args: row, hints: { book: hint }, synced, spare: spare(["onHold", "gone"]) });
    expect(() => change(schema, "update", "book", row, passed)).toThrow();
  }
});

test.for(["related", "unchanged"])("the work does not grow with the rows that are given one %s field", (list) => {
  let encoded = 0;
  const text = "x".repeat(100_000);
  const row = { id: 1, pages: 2, junk: { toJSON: () => (encoded++, text) } };
  const passed = new PassedRows({
    args: { ...row, junk: text },
    hints: { book: { [list]: ["junk"] } },
    synced,
    spare: spare(["junk"]),
  });
  const save = () => change(schema, "update", "book", row, passed);
  save();
  save();
  for (let i = 0; i < 100; i++) {
    try {
      save();
    } catch {
      // A mutator may go on with its next row.
    }
  }
  expect(encoded).toBeLessThan(10);
  expect(save).toThrow("junk");
});

test.for([
  { related: ["onHold"] },
  { unchanged: ["onHold"] },
  { unchanged: ["onHold"], columns: { onHold: "gone" } },
  { unchanged: ["onHold"], columns: { onHold: "pages" } },
])("%j does not leave out a field that never was a column or a relation", (hint) => {
  for (const onHold of [true, [], { id: 1 }]) {
    const row = { id: 1, pages: 2, onHold };
    // The field is a new column under a quite different name, or a misspelling.
    for (const book of [["id", "pages", "is_blocked"], synced.book]) {
      for (const known of [spare(["gone"]), { book: {} }, undefined]) {
        const passed = new PassedRows({ args: row, hints: { book: hint }, synced: { book }, spare: known });
        expect(() => change(schema, "update", "book", row, passed)).toThrow();
      }
    }
  }
});
