/**
 * An app may save a whole row, with columns that its user cannot write. Postgres may have other values in those by
 * then, as after a trigger for `updated_at`. So a write says which of its values only repeat what the device has
 * synced.
 */
import { attempt } from "../attempt.ts";
import { own } from "../query/ast.ts";
import { splitCells } from "../replica/bytes.ts";
import { parseLiteral } from "../replica/literal.ts";
import type { Replica } from "../replica/replica.ts";
import { shownIds } from "./beneath.ts";
import type { SettledIds } from "./ids.ts";
import type { Op } from "./op.ts";
import { converted } from "./types.ts";

export function withSame(replica: Replica, ids: SettledIds | undefined, op: Op): Op {
  const table = replica.find(op.update ?? op.upsert ?? "");
  const row = table && shownIds(table, op.row, ids).map(replica.confirmedIn(table)).find(Boolean);
  if (!row) return op;
  const [{ key, columns }, cells] = [table.layout, splitCells(row.bytes)];
  const repeated = columns.flatMap(({ name, type }, at) => {
    if (key.includes(at) || !Object.hasOwn(op.row, name)) return [];
    return attempt(() => parseLiteral(type, converted(type, own(op.types, name), op.row[name]!))) === cells[at]
      ? at
      : [];
  });
  // A column that the device lacks has an empty cell, and is not picked.
  const held = repeated.length > 0 ? table.pick(row, repeated) : {};
  const same = repeated.map((at) => columns[at]!.name).filter((name) => Object.hasOwn(held, name));
  return same.length > 0 ? { ...op, same } : op;
}
