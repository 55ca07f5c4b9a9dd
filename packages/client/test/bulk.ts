/** Changes to the tracker's rows, as a node would send them, and a screen to show them on. */
import type { Json } from "../src/index.ts";
import { cell, item } from "../src/replica/bytes.ts";
import { guessLayout, parseLayout, type Change } from "../src/replica/layout.ts";
import { parseLiteral } from "../src/replica/literal.ts";
import { Replica } from "../src/replica/replica.ts";
import { firstState } from "../src/storage/storage.ts";
import { Screen } from "../src/view/screen.ts";
import type { WriteBody } from "../src/write/guess.ts";
import { schema } from "./tracker.ts";

export const layout = guessLayout(schema);
const tables = new Map(parseLayout(layout).map((table) => [table.name, table]));

/** The item of a row, or with just an id that of a key. */
export function itemOf(name: string, row: Record<string, Json>) {
  const { id, columns } = tables.get(name)!;
  return item(id, columns.map(({ name, type }) => (name in row ? cell(parseLiteral(type, row[name]!)) : "")).join(""));
}

export const issue = (id: number, more: Record<string, Json> = {}) =>
  itemOf("issue", {
    id,
    project_id: id % 2,
    assignee_id: null,
    status: 0,
    updated_at: "2026-01-01T00:00:00Z",
    title: "",
    ...more,
  });

export const many = (length: number, make: (i: number) => string) => Array.from({ length }, (_, i) => make(i)).join("");

export function newScreen(mutators: object = {}) {
  const screen = new Screen({ schema, mutators: mutators as never, user: "1", report() {} }, "tab", () => {});
  const confirmed = new Replica(layout);
  /** The state after a further change. */
  function stateAfter(change: Change) {
    confirmed.apply(change);
    return { ...firstState, schemaId: "s", digest: confirmed.digest };
  }
  return {
    screen,
    stateAfter,
    async patch(change: Change, settled = 0) {
      if (!screen.advance(stateAfter(change), [change])) throw new Error("the digest differs");
      const done = screen.pending.slice(0, settled);
      screen.settle((write) => (done.includes(write) ? { status: "saved" } : undefined));
      screen.show();
      await screen.idle(() => {});
    },
    async write(body: WriteBody) {
      screen.add({ body, json: "", seenAt: new Date(0) });
      await screen.idle(() => {});
    },
  };
}
