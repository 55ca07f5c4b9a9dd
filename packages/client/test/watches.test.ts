import { expect, test } from "vitest";
import { count } from "../src/aggregates.ts";
import { queries } from "../src/index.ts";
import { cell } from "../src/replica/bytes.ts";
import { parseLiteral } from "../src/replica/literal.ts";
import type { App } from "../src/view/app.ts";
import { newWatches, type Shown } from "../src/view/watches.ts";
import { Bench } from "./engine.ts";

const int = { kind: "int", name: "int4" } as const;
const schema = { todo: { key: ["id"], columns: { id: int } } } as const;

test("a count that an overloaded node has dropped goes back to the rows on the device, and not to zero", () => {
  const bench = new Bench(
    { tables: [{ id: 1, name: "todo", columns: [{ name: "id", type: int }], key: [0] }] },
    new Map(),
  );
  bench.change([], [{ table: "todo", bytes: cell(parseLiteral(int, 7)) }]);
  const shown: Shown = { replica: bench.replica, claims: { sub: 1 }, verdicts: {}, ended: true };
  const watches = newWatches("tab", { ...shown, ended: false }, () => {}, { schema, report() {} } as unknown as App);
  const live = watches.get(count(queries(schema).todo).ast, true);
  const after = (verdict: Shown["verdicts"][string] | undefined) => {
    watches.update({ ...shown, verdicts: verdict ? { "tab.1": verdict } : {} });
    return [live.current.status, live.current.data];
  };
  expect(after(undefined)).toEqual(["partial", 1]);
  expect(after(true)).toEqual(["complete", 0]); // the node has sent no figure, so it has counted no row
  expect(after({ code: "overloaded", message: "later" })).toEqual(["partial", 1]);
  expect(after(undefined)).toEqual(["partial", 1]);
});

test("a query that the node accepts and this device cannot compile is refused, and not complete with no rows", () => {
  const bench = new Bench(
    { tables: [{ id: 1, name: "todo", columns: [{ name: "id", type: int }], key: [0] }] },
    new Map(),
  );
  const shown: Shown = { replica: bench.replica, claims: { sub: 1 }, verdicts: {}, ended: true };
  const watches = newWatches("tab", { ...shown, ended: false }, () => {}, { schema, report() {} } as unknown as App);
  const live = watches.get({ from: "todo", where: ["id", "=", "seven"] }, true);
  expect(live.current.status).toBe("partial");
  watches.update({ ...shown, verdicts: { "tab.1": true } });
  expect(live.current).toMatchObject({
    status: "refused",
    reason: { message: expect.stringContaining("not a valid") },
  });
});
