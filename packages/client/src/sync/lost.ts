/**
 * Rows that a restore of Postgres has lost. A restored sequence gives out their ids again, so a write that was made on
 * the old rows would reach other ones. A node judges that by the write's basis, unless it was resumed from a snapshot together
 * with Postgres, and so knows of no loss. The ledger shows even then that the client's own inserts are lost.
 */
import { own } from "../query/ast.ts";
import type { Op } from "../write/op.ts";
import { serialColumn } from "../write/ids.ts";
import { sqlTable } from "../query/names.ts";
import type { Schema } from "../query/schema.ts";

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

/** Whether an operation names, by its real id, a row that was lost with one of these inserts: as its own, or by a relation. */
export function namesLostRow(schema: Schema, op: Op, lost: LostRows): boolean {
  const isLost = (table: string, column: string | undefined) => {
    const id = String(op.row[column!]);
    const hasId = ([, name, first, last]: Insert) =>
      name === sqlTable(schema, table) && BigInt(first) <= BigInt(id) && BigInt(id) <= BigInt(last);
    return /^-?\d+$/.test(id) && lost.inserts.some(hasId);
  };
  const written = op.insert ?? op.update ?? op.upsert ?? op.delete ?? "";
  if (!op.insert && isLost(written, serialColumn(schema, written))) return true;
  return Object.values(own(schema, written)?.relations ?? {}).some(
    ({ table, on, via }) => !via && isLost(table, on[serialColumn(schema, table)!]),
  );
}
