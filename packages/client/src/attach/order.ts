/**
 * Which later writes may pass one that waits for an upload: all but those whose effect depends on the order. A mutator is
 * judged by its arguments, and by what its last run did on this device.
 */
import { own } from "../query/ast.ts";
import type { Json, Schema } from "../query/schema.ts";
import type { PendingWrite } from "../view/screen.ts";
import { unconditional } from "../write/conditions.ts";
import { needsOf, withRealIds, type SettledIds } from "../write/ids.ts";
import { tableOf, type Op } from "../write/op.ts";
import { keysInValue } from "./keys.ts";

const opsOf = ({ body, did }: PendingWrite) => body.ops ?? did ?? [];

const makesRow = (op: Op) => !!(op.insert ?? op.upsert);

const scalarsIn = (json: unknown): unknown[] =>
  json && typeof json === "object" ? Object.values(json).flatMap(scalarsIn) : [json];

export function newOrder(schema: Schema, ids: SettledIds | undefined) {
  const keyOf = (op: Op) => own(schema, tableOf(op))?.key ?? [];

  /** One id may be a number or a string, and temporary in one write and real in another. */
  const textOf = (value: unknown) =>
    withRealIds(typeof value === "object" ? JSON.stringify(value) : String(value), ids, true);

  const equal = (a: Json | undefined, b: Json | undefined) => a !== undefined && textOf(a) === textOf(b);

  const sameRow = (a: Op, b: Op) =>
    tableOf(a) === tableOf(b) && keyOf(a).every((column) => equal(own(a.row, column), own(b.row, column)));

  /** Updates of different columns give the same row in either order. */
  function collide(a: Op, b: Op): boolean {
    if (!sameRow(a, b)) return false;
    if ([a, b].some((op) => makesRow(op) || op.delete)) return true;
    return Object.keys(a.row).some((column) => Object.hasOwn(b.row, column) && !keyOf(a).includes(column));
  }

  /** Whether an operation makes its row point at another, through a relation of the schema. */
  function refersTo(op: Op, target: Op): boolean {
    return Object.values(own(schema, tableOf(op))?.relations ?? {}).some(
      ({ table, on, via }) =>
        table === tableOf(target) &&
        !via &&
        keyOf(target).every((column) => equal(own(op.row, own(on, column) ?? ""), own(target.row, column))) &&
        (makesRow(op) || Object.values(on).some((column) => !keyOf(op).includes(column))),
    );
  }

  const deletesParent = (op: Op, child: Op) => !!op.delete && refersTo(child, op);

  function hasKeyAmongArgs({ body }: PendingWrite, target: Op): boolean {
    const args = body.mutator ? scalarsIn(body.args).map(textOf) : [];
    return keyOf(target).every((column) => args.includes(textOf(own(target.row, column))));
  }

  function mustFollow(later: PendingWrite, waiting: PendingWrite): boolean {
    if (needsOf(later).includes(waiting.body.block!)) return true;
    return opsOf(waiting).some(
      (first) =>
        opsOf(later).some((op) => collide(op, first) || deletesParent(op, first)) ||
        (makesRow(first) && (hasKeyAmongArgs(later, first) || opsOf(later).some((op) => refersTo(op, first)))),
    );
  }

  /** Whether all that a write does is to update or delete rows that the waiting one inserts. */
  function isWithin({ body }: PendingWrite, waiting: PendingWrite): boolean {
    return !!body.ops?.every((op) => !makesRow(op) && opsOf(waiting).some((one) => one.insert && sameRow(op, one)));
  }

  /** Whether the two together do nothing. The retry of a held insert may be in Postgres already. */
  function undoes(later: PendingWrite, waiting: PendingWrite): boolean {
    const [{ ops = [] }, { body }] = [unconditional(later.body), waiting];
    return body.ops?.length === 1 && !body.again && ops.length === 1 && !!ops[0]!.delete && isWithin(later, waiting);
  }

  /** The keys that the waiting write puts in rows, and that the later one takes out again. */
  function removes(later: PendingWrite, waiting: PendingWrite): string[] {
    const gone = (op: Op, first: Op) => {
      if (deletesParent(op, first) || (op.delete && sameRow(op, first))) return keysInValue(first.row);
      if (op.expect || !sameRow(op, first)) return [];
      const [before, after] = [Object.keys(op.row).map((column) => own(first.row, column)), keysInValue(op.row)];
      return keysInValue(before).filter((key) => !after.includes(key));
    };
    return opsOf(waiting).flatMap((first) => (first.expect ? [] : opsOf(later).flatMap((op) => gone(op, first))));
  }

  return { mustFollow, isWithin, undoes, removes };
}
