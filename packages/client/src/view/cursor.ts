/** Chooses where a page ends. Any place in the order will do, so a value that is too long for a query need not be sent. */
import { nullsFirst, toLiteral, totalOrder, type QueryAst } from "../query/ast.ts";
import type { Schema } from "../query/schema.ts";
import { sortColumn, sortValue } from "../query/sort.ts";
import { fromText } from "../replica/bytes.ts";

// What a node takes as JSON: of a text or a bytea, and of any type.
const MAX_VALUE_BYTES = 8192;
const MAX_SCALAR_BYTES = 1024;
/** So many characters or bytes always fit. */
const KEPT = 1300;
const DIGITS_KEPT = 900;

/** A short number just above a long one, or just below. */
function rounded(number: string, up: boolean): string {
  const [kept, sign] = [number.slice(0, DIGITS_KEPT), number[0] === "-" ? -1 : 1];
  const [whole, fraction] = kept.split(".");
  if (up !== sign > 0) return kept;
  return fraction === undefined
    ? String(sign * Infinity)
    : `${BigInt(whole + fraction) + BigInt(sign)}e-${fraction.length}`;
}

/** A cursor at a row, or soon after it. There is none if the row lacks a column of the order, or the first cannot be cut. */
export function cursorAt(schema: Schema, query: QueryAst, row: object): object | undefined {
  const cursor: [string, unknown][] = [];
  for (const sort of totalOrder(query.order, schema[query.from]!.key)) {
    const [column, direction] = sort;
    const value = sortValue(schema, query, column, row);
    if (value === undefined) return undefined;
    const kind = sortColumn(schema, query, column)?.kind;
    const cuts = kind === "text" || kind === "bytes";
    if (fromText(JSON.stringify(toLiteral(value))).length <= (cuts ? MAX_VALUE_BYTES : MAX_SCALAR_BYTES)) {
      cursor.push([column, value]);
      continue;
    }
    // A prefix is below the value, and with the greatest character in place of a lesser one it is above.
    const parts = [...(value as Iterable<number | string>)];
    const rises = direction !== "desc";
    const greatest = kind === "text" ? "\u{10ffff}" : 255;
    const end = rises ? parts.findLastIndex((part, at) => at <= KEPT && part !== greatest) : KEPT;
    const near = rises ? [...parts.slice(0, end), greatest] : parts.slice(0, end);
    // No short value is above one that has only such characters, but NULL may be.
    if (cuts && (end >= 0 || !nullsFirst(sort)))
      cursor.push([column, end < 0 ? null : kind === "text" ? near.join("") : Uint8Array.from(near as number[])]);
    if (kind === "numeric") cursor.push([column, rounded(value as string, rises)]);
    break;
  }
  return cursor[0] && Object.fromEntries(cursor);
}
