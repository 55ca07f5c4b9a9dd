import { expect, test } from "vitest";
import type { QueryAst } from "../src/query/ast.ts";
import type { Schema } from "../src/query/schema.ts";
import { sortValue, withSortedRelations } from "../src/query/sort.ts";

const int = { kind: "int", name: "int4" } as const;
const schema: Schema = {
  task: { key: ["id"], columns: { id: int, owner: int } },
  staff: { key: ["id"], columns: { id: int, floor: int, salary: { ...int, guarded: true } } },
};

function cursorAt(staff: object, select?: string[]) {
  const query: QueryAst = {
    from: "task",
    related: { staff: { from: "staff", on: { id: "owner" }, one: true, ...(select && { select }) } },
    order: [
      ["staff.salary", "asc"],
      ["staff.floor", "asc"],
    ],
  };
  return query.order!.map(([name]) => sortValue(schema, query, name, { id: 1, owner: 2, staff }));
}

test("a cursor has NULL for all of a related row if one of the order's columns is hidden, as the order has", () => {
  expect(cursorAt({ id: 2, floor: 3, salary: 4 })).toEqual([4, 3]);
  expect(cursorAt({ id: 2, floor: 3 })).toEqual([null, null]);
});

test("a cursor does not take a column that is not selected for a hidden one", () => {
  expect(cursorAt({ id: 2, floor: 3 }, ["floor"])).toEqual([undefined, undefined]);
});

test("a cursor does not take a relation that needs a guarded column, and is empty, for NULL", () => {
  const staff = { from: "staff", on: { id: "owner" }, one: true } as const;
  const floorOf = (relation: object, owner: number | null, prepare = (query: QueryAst) => query) => {
    const related = { staff: { ...staff, ...relation } };
    const query: QueryAst = { from: "task", related, order: [["staff.floor", "asc"]] };
    return sortValue(schema, prepare(query), "staff.floor", { id: 1, owner, staff: undefined });
  };
  const needing = (column: string) => [
    { related: { tasks: { from: "task", on: { id: column } } } },
    { computed: { twice: { expr: ["*", ["col", column], 2] } } },
  ];
  for (const relation of needing("floor")) expect(floorOf(relation, 2)).toBe(null);
  for (const relation of needing("salary")) {
    expect([floorOf(relation, 2), floorOf(relation, null)]).toEqual([undefined, null]);
    expect(floorOf(relation, 2, withSortedRelations)).toBe(null);
  }
});
