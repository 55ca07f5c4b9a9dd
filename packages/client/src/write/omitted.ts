/**
 * What a pending row has in a column that its write left out. Either the schema says what Postgres will store, or the value
 * is absent: the app reads `undefined`, and the replica has a placeholder by which it sorts and filters the row.
 */
import type { ColumnSchema, Json } from "../query/schema.ts";

/** Whether an insert that leaves out the column is sure to store its `placeholder`: NULL, or a constant default. */
export function isForeseen(column: ColumnSchema | undefined): boolean {
  if (!column || column.generated || column.triggered) return false;
  return column.default ? column.default !== true : Boolean(column.nullable);
}

export function placeholder(column: ColumnSchema | undefined, now: Date): Json {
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
