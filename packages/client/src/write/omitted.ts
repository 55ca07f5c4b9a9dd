/**
 * What a pending row has in a column that its write left out. Either it is known what Postgres will store, or the value is
 * absent: the app reads `undefined`, and the replica has a placeholder by which it sorts and filters the row.
 */
import { attempt } from "../attempt.ts";
import type { ColumnSchema, ColumnType, Json } from "../query/schema.ts";
import { isForeseen, type ColumnLayout } from "../replica/layout.ts";
import { splitCells } from "../replica/bytes.ts";
import { parseLiteral } from "../replica/literal.ts";
import type { Replica } from "../replica/replica.ts";

/**
 * Takes out of the write of a whole pending row the values that its insert left to Postgres, and that it repeats. They are
 * only what the device assumed, and a default may have changed since it last heard.
 */
export function dropAssumed(replica: Replica, name: string, row: object, literals: Record<string, Json>): void {
  attempt(() => {
    const table = replica.table(name);
    const id = table.idIn(row);
    const [written, shown] = [table.written.get(id), table.rows.get(id)];
    if (!written || !shown || !Object.keys(table.valueOf(shown)).every((column) => column in row)) return;
    const cells = splitCells(shown.bytes);
    table.layout.columns.forEach(({ name: column, type }, at) => {
      const assumed = Object.hasOwn(literals, column) && !Object.hasOwn(written, column) && !shown.absent?.includes(at);
      if (assumed && parseLiteral(type, literals[column]!) === cells[at]) delete literals[column];
    });
  }); // a node will say what is wrong with a row that does not fit the replica
}

/** Postgres reads such a time in its own zone, so its value is absent as well. */
export const lacksZone = ({ name }: ColumnType, literal: Json | undefined): boolean =>
  name === "timestamptz" && /^\d+-\d\d-\d\d([T ][\d:.]+)?$/i.test(String(literal));

/** The app's schema may be older than a migration, so it counts only where no node has said what the default is. */
export function omitted({ default: said }: ColumnLayout, declared: ColumnSchema | undefined, now: Date) {
  return {
    value: typeof said === "object" ? said.value : placeholder(declared, now),
    absent: said === true || !isForeseen(declared),
  };
}

function placeholder(column: ColumnSchema | undefined, now: Date): Json {
  if (typeof column?.default === "object") return column.default.value;
  if (!column || (column.nullable && !(column.default && column.kind === "timestamp"))) return null;
  const iso = now.toISOString();
  const byKind = {
    bool: false,
    int: 0,
    float: 0,
    numeric: 0,
    text: "",
    uuid: "0".repeat(32),
    enum: column.labels?.[0] ?? null,
    date: iso.slice(0, 10),
    time: iso.slice(11, -1),
    timestamp: iso,
    json: {},
    bytes: "\\x",
    array: [],
    other: "",
  };
  return byKind[column.kind];
}
