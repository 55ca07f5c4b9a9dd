/** Tests of what is inside an array or a jsonb value. internal/query/nested.go has the same for nodes. */
import { malformed, own } from "../query/ast.ts";
import { fromText, toText, type Bytes } from "../replica/bytes.ts";
import { sortable, splitArray, type Sortable } from "../replica/decode.ts";
import { longNumber, parseTagged } from "../replica/json.ts";
import { plainDecimal } from "../replica/literal.ts";
import type { ColumnType, Json } from "../query/schema.ts";

/**
 * A JSON scalar is compared as a text that starts with its type: `s` for a string, `n` for a number, `b` for a boolean.
 * After that letter, `<` orders strings by their bytes and numbers exactly.
 */
function tagged(type: string, text: string): string {
  return type + (type === "n" ? sortable({ kind: "numeric", name: "" }, plainDecimal(text) ?? "NaN") : fromText(text));
}

/** An operand of a test of a jsonb value. */
export function scalar(literal: Json): Sortable {
  const digits = longNumber(Object(literal));
  if (digits) return tagged("n", digits);
  if (literal !== null && typeof literal === "object") throw malformed();
  return literal === null ? null : tagged((typeof literal)[0]!, String(literal));
}

/** What a path leads to, with its numbers and strings tagged. */
export const partAt = (json: Bytes, path: readonly string[]): Json =>
  path.reduce<Json>((part, key) => own(Object(part), `s${key}`) ?? null, parseTagged(toText(json)));

/** A list or an object equals no scalar. */
function partScalar(part: Json): Sortable {
  return typeof part === "string" ? tagged(part[0]!, part.slice(1)) : part && part !== true ? "{" : scalar(part);
}

export const scalarAt = (json: Sortable, path: readonly string[]): Sortable =>
  json === null ? null : partScalar(partAt(json as Bytes, path));

/** The elements of an array, or of the JSON list at a path. It is null for anything else. */
export function elementsAt(type: ColumnType, cell: Sortable, path: readonly string[]): Sortable[] | null {
  if (cell === null) return null;
  if (!type.elem) {
    const part = partAt(cell as Bytes, path);
    return Array.isArray(part) ? part.map(partScalar) : null;
  }
  return splitArray(cell as Bytes)[2].map((element) => sortable(type.elem!, element));
}
