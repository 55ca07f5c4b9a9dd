/**
 * Rows that a restore of Postgres has lost. A restored sequence gives out their ids again, so a write that was made on
 * the old rows would reach other ones. A sequence only rises: if an insert was lost, so was each row with a later id.
 */
import type { Op } from "../guess.ts";
import { idsIn, serialColumn } from "../ids.ts";
import { sqlTable } from "../names.ts";
import type { Schema } from "../schema.ts";

/** A write's id, a table as Postgres names it, and the first id that Postgres made there for that write. */
export type Insert = readonly [write: number, table: string, id: string];

export interface LostRows {
  readonly inserts: readonly Insert[];
  /** The number of the last write that was made on the old rows. It is unset until a patch replaces those. */
  readonly upTo?: number;
}

/** Whether an operation names, by its real id, a row that was lost with one of these inserts. */
export function namesLostRow(schema: Schema, { update, upsert, delete: deleted, row }: Op, lost: LostRows): boolean {
  const table = update ?? upsert ?? deleted ?? "";
  const key = String(row[serialColumn(schema, table)!]);
  const real = /^-?\d+$/.test(key) && idsIn(key).length === 0;
  return real && lost.inserts.some(([, name, id]) => name === sqlTable(schema, table) && BigInt(key) >= BigInt(id));
}
