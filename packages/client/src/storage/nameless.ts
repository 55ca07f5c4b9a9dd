/**
 * A condition of format 2 names no writes, and Postgres judges its first try by its basis and its launch. A retry has
 * neither, and storage soon loses what the write was made on. So a client notes that once, before it reads anything else.
 */
import { reversed } from "../query/names.ts";
import type { Schema } from "../query/schema.ts";
import { own } from "../query/ast.ts";
import { launchOf } from "../sync/launches.ts";
import { nameOf } from "../write/beneath.ts";
import type { WriteBody } from "../write/guess.ts";
import { tableOf, type Op } from "../write/op.ts";
import type { StorageTransaction } from "./driver.ts";
import { putKept, readKept } from "./kept.ts";
import { readQueue, readState } from "./records.ts";
import { bodyOf } from "./shelf.ts";

/** In `meta`, it says that this has been done. */
const NOTED = "named";
/** A trail has no more steps than this. */
const MOST_FOLLOWED = 100;

export async function mayHaveNameless(tx: StorageTransaction): Promise<boolean> {
  const [last, noted] = await Promise.all([tx.get("meta", "last"), tx.get("meta", NOTED)]);
  return !!last && !noted;
}

/** Returns what gives each record in its turn the names of the earlier writes to the rows of its conditions. */
function newNaming(schema: Schema, hasTabs: boolean): (json: string) => string {
  const tables = reversed(schema);
  const keys = (op: Op) => {
    const { key = [], columns } = own(tables, tableOf(op)) ?? {};
    return Object.entries(op.row).filter(([name]) => key.includes(own(columns, name)?.sqlName ?? name));
  };
  const rowOf = (op: Op) => JSON.stringify([tableOf(op), keys(op).map(String).sort()]).toLowerCase();
  const earlier = new Map<string, string[]>();
  const launches = new Set<string>();
  return (json) => {
    const body = bodyOf(json);
    const [name, ops] = [nameOf(body), Array.isArray(body.ops) ? body.ops.filter((op) => op?.row) : []];
    if (body.as || !name) return json;
    const retryOps = ops.flatMap((op): Op[] => {
      const after = op.expect && earlier.get(rowOf(op));
      return after ? [{ expect: op.expect, row: Object.fromEntries(keys(op)), after: [...after] }] : [];
    });
    // A retry is saved only after the writes that it names, so it stands for them.
    for (const op of ops) if (op.expect) earlier.delete(rowOf(op));
    for (const row of new Set(ops.map(rowOf))) {
      if (!earlier.has(row)) earlier.set(row, []);
      earlier.get(row)!.push(name);
    }
    // Another tab's write may have been stored first, and yet not have been shown.
    const follows = hasTabs ? body.follows : [...launches].slice(-MOST_FOLLOWED);
    launches.add(launchOf(name)!);
    return retryOps[0] ? JSON.stringify({ ...body, follows, retryOps }) : json;
  };
}

export async function noteNameless(tx: StorageTransaction, schema: Schema, hasTabs: boolean): Promise<void> {
  if (!(await mayHaveNameless(tx))) return;
  const [{ settled }, kept] = await Promise.all([readState(tx), readKept(tx)]);
  const naming = newNaming(schema, hasTabs);
  const before = kept!.writes;
  const writes = before.map((one) => {
    const json = naming(one.json);
    return json === one.json ? one : { ...one, json };
  });
  for (const [number, json] of await readQueue(tx, settled)) {
    const noted = naming(json);
    if (noted !== json) tx.put("writes", number, noted);
  }
  if (writes.some((one, i) => one !== before[i])) putKept(tx, before, writes);
  tx.put("meta", NOTED, true);
}

/** Returns a stored write as it is retried. It may not have shown the writes that it names, so those excuse no change. */
export function named({ follows: _follows, retryOps = [], ...body }: WriteBody): WriteBody {
  return { ...body, as: nameOf(body), ...(body.ops && { ops: [...body.ops, ...retryOps] }) };
}
