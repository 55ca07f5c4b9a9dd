/** Chooses where a page ends. Any place in the order will do, so a value that is too long for a query need not be sent. */
import { toLiteral, totalOrder, type QueryAst } from "../query/ast.ts";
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
  for (const [column, direction] of totalOrder(query.order, schema[query.from]!.key)) {
    const value = sortValue(schema, query, column, row);
    if (value === undefined) return undefined;
    const kind = sortColumn(schema, query, column)?.kind;
    const cuts = kind === "text" || kind === "bytes";
    if (fromText(JSON.stringify(toLiteral(value))).length <= (cuts ? MAX_VALUE_BYTES : MAX_SCALAR_BYTES)) {
      cursor.push([column, value]);
      continue;
    }
    // A prefix is below the value, and with the greatest character added it is above.
    const prefix = [...(value as Iterable<number>)].slice(0, KEPT);
    const rises = direction !== "desc";
    if (kind === "text") cursor.push([column, prefix.join("") + (rises ? "\u{10ffff}" : "")]);
    if (kind === "bytes") cursor.push([column, Uint8Array.from(rises ? [...prefix, ...prefix.fill(255)] : prefix)]);
    if (kind === "numeric") cursor.push([column, rounded(value as string, rises)]);
    break;
  }
  return cursor[0] && Object.fromEntries(cursor);
}
