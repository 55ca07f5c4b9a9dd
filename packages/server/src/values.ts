/** Values on their way to and from Postgres. Both ways they are text, so no driver's parser can round them. */
import type { ColumnType, Json } from "@levada/client";
import { literalText, longNumber, notValid, parseJson, spelledArray, type Stored } from "@levada/client/internal";
import { misfit } from "./failure.ts";
import { lacksOffset, momentText, readMoment } from "./moments.ts";

/** Postgres's input for a literal. Arguments come from clients, so a literal of another type is an error. */
export function toText(type: ColumnType, literal: Json): string | null {
  if (literal === null) return null;
  const text = type.kind === "json" ? literalText(literal) : plainText(type, literal);
  if (text === undefined) throw notValid(type, literal);
  return text;
}

/** A written time may lack its offset. Postgres then reads it in the connection's zone, as it does a row operation's. */
export const writtenText = (type: ColumnType, literal: Json) =>
  type.name === "timestamptz" && typeof literal === "string" && lacksOffset(literal) ? literal : toText(type, literal);

function plainText(type: ColumnType, literal: Json): string | undefined {
  switch (type.kind) {
    case "array": {
      const [list, lower] = spelledArray(literal);
      return Array.isArray(list) ? boundsText(list, lower) + arrayText(type.elem!, list, lower.length) : undefined;
    }
    case "bool":
      return typeof literal === "boolean" ? String(literal) : undefined;
    case "int":
    case "float":
    case "numeric":
      if (typeof literal === "number") return Object.is(literal, -0) ? "-0" : String(literal);
      if (literal && typeof literal === "object") return longNumber(literal);
  }
  if (typeof literal !== "string") return undefined;
  if (type.kind === "date" || type.kind === "timestamp") return momentText(type, literal);
  return type.name === "bpchar" ? literal.replace(/(?<! ) +$/, "") : literal;
}

/** The like of `[0:1]=`, or nothing for an array that starts at 1. */
function boundsText(list: Json, lower: readonly number[]): string {
  let text = "";
  for (let i = 0; Array.isArray(list) && list.length > 0 && i < lower.length; list = list[0], i++)
    text += `[${Number(lower[i])}:${Number(lower[i]) + list.length - 1}]`;
  return text && lower.some((bound) => bound !== 1) ? `${text}=` : "";
}

/** In an array of JSON, the lists below its `dimensions` are elements. */
export function arrayText(element: ColumnType, literals: readonly Json[], dimensions = 1): string {
  const texts = literals.map((literal) => {
    if (Array.isArray(literal) && (element.kind !== "json" || dimensions > 1))
      return arrayText(element, literal, dimensions - 1);
    const text = toText(element, literal);
    return text === null ? "NULL" : `"${text.replace(/["\\]/g, "\\$&")}"`;
  });
  return `{${texts.join(",")}}`;
}

/** The cast that keeps a value whole through `to_json`. */
export function readingCast(type: ColumnType): string {
  if (keepsSpaces(type)) return "";
  const list = type.elem ? "[]" : "";
  switch ((type.elem ?? type).kind) {
    case "float":
    case "int":
    case "json":
    case "numeric":
    case "text":
      return `::text${list}`;
    case "other": // of an array; the cast would give an inet its mask
      return type.elem?.name === "inet" ? "" : `::text${list}`;
    default:
      return "";
  }
}

/** What `readable` gives for a column: the value that the client would show, and what Postgres has besides. */
export function readCell(type: ColumnType, cell: Json): [value: unknown, stored?: Stored] {
  return [fromJson(type, type.elem ? (cell as Json[])[1]! : cell), storedIn(type, cell)];
}

export function storedIn(type: ColumnType, cell: Json): Stored | undefined {
  if (!type.elem) return type.kind === "json" ? ((cell as string | null) ?? undefined) : undefined;
  const [bounds, list] = cell as [string | null, (string | null)[] | null];
  const lower = bounds?.match(/-?\d+(?=:)/g)?.map(Number) ?? [];
  return list ? { lower, texts: type.elem.kind === "json" ? list.flat(lower.length) : [] } : undefined;
}

/** Turns what `to_json` made of a value into what the client would show. */
export function fromJson(type: ColumnType, json: Json): unknown {
  if (json === null) return json;
  if (Array.isArray(json)) return json.map((element) => fromJson(type.elem ?? type, element));
  const text = json as string;
  switch (type.kind) {
    case "int":
      if (type.name === "int8") return BigInt(text);
      if (!Number.isSafeInteger(Number(text))) throw misfit(`Postgres has a value that is too large for ${type.name}`);
      return Number(text);
    case "float":
      return Number(text);
    case "json":
      return parseJson(text);
    case "bytes":
      return Uint8Array.from(text.slice(2).match(/../g) ?? [], (pair) => parseInt(pair, 16));
    case "time":
      return `${text.slice(0, 8)}.${text.slice(9).padEnd(6, "0")}`;
    case "date":
    case "timestamp":
      return readMoment(type, text);
    default:
      return json;
  }
}

/** Whether a type is a `bpchar` without a length, or an array of those. Its trailing spaces are no padding. */
export const keepsSpaces = ({ name, width, elem }: ColumnType) =>
  elem ? elem.fold === "spaces" : name === "bpchar" && !width;

export const ignoresCase = ({ fold }: ColumnType) => fold !== undefined && fold !== "spaces";
