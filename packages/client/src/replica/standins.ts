/**
 * Stand-ins: the values that a pending insert shows for the defaults which Postgres has yet to compute. They are made up, so a
 * write of the whole row leaves them out. An app can also mean such a value, so this is done only while the replica still shows
 * it. Leaving it out then changes nothing that the user can see, and at worst gives Postgres's default.
 */
import { fieldOf, toLiteral } from "../query/ast.ts";
import { cell, splitCells } from "./bytes.ts";
import type { Sortable } from "./decode.ts";
import { parseLiteral, writtenLiteral } from "./literal.ts";
import type { Replica, StandInsLeft } from "./replica.ts";
import { PENDING, type Table } from "./table.ts";

/** The id of the row that has the same key as an app's object. It throws if the key does not fit. */
export const idIn = (table: Table, row: object): Sortable =>
  table.idOfKey(
    table.layout.key
      .map((at) => cell(parseLiteral(table.types[at]!, toLiteral(fieldOf(row, table.layout.columns[at]!.name)))))
      .join(""),
  );

/**
 * The columns in which an update or an upsert gives a pending row its own stand-ins back, or an insert copies them.
 * The other columns that it gives are stand-ins no more. `left` is told so, since the next operation may come before
 * this one is shown. The row stays as it is, since the write may yet fail.
 */
export function standInsOf(replica: Replica, name: string, verb: string, row: object, left: StandInsLeft): string[] {
  try {
    const table = replica.table(name);
    const [from, readId] = (row as { [PENDING]?: [string, Sortable] })[PENDING] ?? [];
    const id = verb === "insert" ? readId! : idIn(table, row);
    const shown = table.rows.get(id);
    if (!shown?.standIns) return [];
    const cells = splitCells(shown.bytes);
    const columns: string[] = [];
    const kept = (left.get(shown) ?? replica.standInsLeft.get(shown) ?? shown.standIns).filter((at) => {
      const { name: column, type } = table.layout.columns[at]!;
      const value = fieldOf(row, column);
      if (value === undefined) return true;
      const same = from === name && readId === id && parseLiteral(type, writtenLiteral(type, value)) === cells[at];
      if (same) columns.push(column);
      return same;
    });
    if (verb !== "insert") left.set(shown, kept);
    return columns;
  } catch {
    return []; // the row does not fit the replica; a node will say if that is wrong
  }
}
