/**
 * What a pending row has in a column that its write left out. The app reads `undefined`. The replica has a cell by which it
 * sorts and filters the row: what Postgres is expected to store, or a placeholder if the value is absent.
 */
import type { ColumnSchema, ColumnType, Json } from "../query/schema.ts";
import type { ColumnLayout } from "../replica/layout.ts";
import type { Replica } from "../replica/replica.ts";
import type { Op } from "./op.ts";

/** Postgres reads such a time in its own zone, so its value is absent as well. */
export const lacksZone = ({ name }: ColumnType, literal: Json | undefined): boolean =>
  name === "timestamptz" && /^\d+-\d\d-\d\d([T ][\d:.]+)?$/i.test(String(literal));

/** The app's schema may be older than a migration, so it counts only where no node has said what the default is. */
export function leftOut({ default: said }: ColumnLayout, declared: ColumnSchema | undefined, now: Date) {
  return {
    value: typeof said === "object" ? said.value : placeholder(declared, now),
    absent: said === true || !isForeseen(declared),
  };
}

/** Whether the app's schema has NULL or a constant default for a column. */
function isForeseen(column: ColumnSchema | undefined): boolean {
  if (!column || column.generated || column.triggered) return false;
  return column.default ? column.default !== true : Boolean(column.nullable);
}

/**
 * For a write that was stored when pending rows still showed their defaults. It takes one of its `assumed` operations, which
 * has a row's key and the defaults that the write may have copied. Returns true unless a node says that those still hold.
 */
export function repeatsFormerDefault(replica: Replica, { update, row }: Op): boolean {
  const { columns = [], key = [] } = replica.find(update!)?.layout ?? {};
  return Object.entries(row).some(([name, value]) => {
    const at = columns.findIndex((column) => column.name === name);
    return !key.includes(at) && JSON.stringify(columns[at]?.default) !== JSON.stringify({ value });
  });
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
