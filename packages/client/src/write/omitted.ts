/**
 * What a pending row has in a column that its write left out. Either it is known what Postgres will store, or the value is
 * absent: the app reads `undefined`, and the replica has a placeholder by which it sorts and filters the row.
 */
import type { ColumnSchema, ColumnType, Json } from "../query/schema.ts";
import { isForeseen, type ColumnLayout } from "../replica/layout.ts";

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
