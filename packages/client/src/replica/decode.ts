/** From a cell's bytes to what queries compare, and to what the app reads. */
import type { ColumnType } from "../query/schema.ts";
import { Reader, byteAt, fromArray, fromText, splitCells, toArray, toText, type Bytes } from "./bytes.ts";
import { collatesBefore } from "./collate.ts";
import { foldText } from "./equality.ts";
import { parseJson } from "./json.ts";
import type { Stored } from "./stored.ts";
import { formatTime, intervalMicros } from "./time.ts";

/** A cell in a form for which `===` and `compare` agree with Postgres, among cells of one kind. */
export type Sortable = number | bigint | string | null;

/** NULL is the largest value. */
export function compare(type: ColumnType, a: Sortable, b: Sortable): number {
  if (a === b || a === null || b === null) return a === b ? 0 : a === null ? 1 : -1;
  return (type.collated ? collatesBefore(a as Bytes, b as Bytes) : a < b) ? -1 : 1;
}

/** An integer is a number whenever one can hold it, so each has one form. */
export function readInt(bytes: Bytes, from = 0, to = bytes.length): number | bigint {
  let n = (byteAt(bytes, from) << 24) >> 24;
  for (let i = from + 1; i < to; i++) n = n * 256 + byteAt(bytes, i);
  if (Number.isSafeInteger(n)) return n;
  if (to - from > 8 || to === from) throw new RangeError("an integer is malformed");
  const big = (BigInt(readInt(bytes, from, to - 4)) << 32n) + BigInt(Number(readInt(bytes, to - 4, to)) >>> 0);
  return Number.isSafeInteger(Number(big)) ? Number(big) : big;
}

const readFloat = (bytes: Bytes) => new DataView(toArray(bytes).buffer).getFloat64(0);

/** A real with the fewest digits that identify it, as Postgres prints it: 0.1, and not 0.10000000149011612. */
function shortestReal(exact: number): number {
  for (let digits = 1; exact && digits <= 9; digits++) {
    const rounded = Number(exact.toPrecision(digits));
    if (Math.fround(rounded) === exact) return rounded;
  }
  return exact;
}

/** NaN is above Infinity and equals itself, and -0 is 0. */
function sortableFloat(bytes: Bytes): string {
  const value = readFloat(bytes);
  if (Number.isNaN(value)) return "\xff\xff";
  if (value === 0) return "\x80";
  return fromArray(toArray(bytes).map((byte, i) => (value < 0 ? ~byte : i === 0 ? byte | 128 : byte)));
}

function sortableNumeric(text: string): string {
  const special = ["-Infinity", "Infinity", "NaN"].indexOf(text);
  if (special >= 0) return "045"[special]!;
  const [whole = "", fraction = ""] = text.replace("-", "").split(".");
  const digits = (whole + fraction).replace(/^0+/, "");
  if (digits === "") return "2";
  const magnitude = String(500_000 + digits.length - fraction.length) + digits.replace(/(?<!0)0+$/, "");
  return text[0] === "-" ? `1${magnitude.replace(/\d/g, (digit) => String(9 - Number(digit)))}~` : `3${magnitude}`;
}

export function sortable(type: ColumnType, bytes: Bytes | null): Sortable {
  if (bytes === null) return null;
  switch (type.kind) {
    case "bool":
    case "int":
    case "date":
    case "time":
    case "timestamp":
      return readInt(bytes);
    case "float":
      return sortableFloat(bytes);
    case "numeric":
      return sortableNumeric(bytes);
    case "enum":
      return type.labels!.indexOf(toText(bytes));
    default:
      if (type.compares === "order") return sortableNumeric(intervalMicros(bytes) ?? "NaN");
      return type.fold ? fromText(foldText(type, toText(bytes))) : bytes;
  }
}

/** An array's length and lower bound in each dimension, and its elements as one list. */
export function splitArray(bytes: Bytes): [lengths: number[], lower: number[], elements: (Bytes | null)[]] {
  const reader = new Reader(bytes);
  const lengths: number[] = [];
  const lower = Array.from({ length: reader.varint() }, () => {
    lengths.push(reader.varint());
    const zigzag = reader.varint();
    return zigzag % 2 ? -(zigzag + 1) / 2 : zigzag / 2;
  });
  return [lengths, lower, splitCells(bytes.slice(reader.at))];
}

function readArray(element: ColumnType, bytes: Bytes): unknown[] {
  const [lengths, , elements] = splitArray(bytes);
  let next = 0;
  const list = (depth: number): unknown[] =>
    Array.from({ length: lengths[depth] ?? 0 }, () =>
      depth + 1 < lengths.length ? list(depth + 1) : appValue(element, elements[next++]!),
    );
  return list(0);
}

/** What a cell of JSON or an array has that the app's value of it may lack. */
export function storedIn(type: ColumnType, bytes: Bytes | null | undefined): Stored | undefined {
  if (!bytes || !type.elem) return bytes && type.kind === "json" ? toText(bytes) : undefined;
  const [, lower, elements] = splitArray(bytes);
  return { lower, texts: type.elem.kind === "json" ? elements.map((text) => text && toText(text)) : [] };
}

function uuidText(bytes: Bytes): string {
  let text = "";
  for (let i = 0; i < 16; i += 2)
    text +=
      (i > 2 && i < 12 ? "-" : "") + (byteAt(bytes, i) * 256 + byteAt(bytes, i + 1)).toString(16).padStart(4, "0");
  return text;
}

export function appValue(type: ColumnType, bytes: Bytes | null): unknown {
  if (bytes === null) return null;
  switch (type.kind) {
    case "bool":
      return bytes !== "\0";
    case "int":
      return (type.name === "int8" ? BigInt : Number)(readInt(bytes));
    case "float":
      return type.name === "float4" ? shortestReal(readFloat(bytes)) : readFloat(bytes);
    case "date":
    case "time":
    case "timestamp":
      return formatTime(type, BigInt(readInt(bytes)));
    case "uuid":
      return uuidText(bytes);
    case "json":
      return parseJson(toText(bytes));
    case "bytes":
      return toArray(bytes);
    case "array":
      return readArray(type.elem!, bytes);
    default:
      return toText(bytes);
  }
}
