/**
 * Rows that a restore of Postgres has lost. A restored sequence gives out their ids again, so a write that was made on
 * the old rows would reach other ones. Only the client's own inserts are known to be lost: a row with a higher id may be
 * an older one.
 */
import type { Op } from "../guess.ts";
import { serialColumn } from "../ids.ts";
import { sqlTable } from "../names.ts";
import type { Schema } from "../schema.ts";

/** A write's id, a table as Postgres names it, and a run of consecutive ids that Postgres made there for that write. */
export type Insert = [write: number, table: string, first: string, last: string];

/** Adds an id to the inserts of one write. */
export function addId(inserts: Insert[], write: number, table: string, id: string): void {
  const run = inserts.findLast(([, name]) => name === table);
  if (run && BigInt(id) - BigInt(run[3]) === 1n) run[3] = id;
  else inserts.push([write, table, id, id]);
}

export interface LostRows {
  readonly inserts: readonly Insert[];
  /** The number of the last write that was made on the old rows. It is unset until a patch replaces those. */
  readonly upTo?: number;
}

/** Whether an operation names, by its real id, a row that was lost with one of these inserts. */
export function namesLostRow(schema: Schema, { update, upsert, delete: deleted, row }: Op, lost: LostRows): boolean {
  const table = update ?? upsert ?? deleted ?? "";
  const key = String(row[serialColumn(schema, table)!]);
  const hasKey = ([, name, first, last]: Insert) =>
    name === sqlTable(schema, table) && BigInt(first) <= BigInt(key) && BigInt(key) <= BigInt(last);
  return /^-?\d+$/.test(key) && lost.inserts.some(hasKey);
}
