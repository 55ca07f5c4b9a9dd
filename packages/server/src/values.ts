/** Values on their way to and from Postgres. Both ways they are text, so no driver's parser can round them. */
import type { ColumnType, Json } from "@levada/client";
import { literalText, parseJson, spelledArray, type Stored } from "@levada/client/internal";
import { misfit } from "./failure.ts";

/** Postgres's input for a literal. Arguments come from clients, so a literal of another type is an error. */
export function toText(type: ColumnType, literal: Json): string | null {
  if (literal === null) return null;
  const text = type.kind === "json" ? literalText(literal) : plainText(type, literal);
  if (text === undefined) throw new TypeError(`${JSON.stringify(literal).slice(0, 60)} is not a valid ${type.name}`);
  return text;
}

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

const isInfinite = (text: string) => text === "infinity" || text === "-infinity";
const pad = (digits: number | string, width: number) => String(digits).padStart(width, "0");

/** RFC 3339, and what Postgres's JSON adds to it: seconds in an offset, and an era. */
const moment =
  /^([+-]?\d{4,7})(-\d\d-\d\d)(?:[Tt ](\d\d:\d\d:\d\d)(?:\.(\d{1,6}))?(?:[Zz]|([+-])([\d:]{5,8}))?)?( BC)?$/;

/** Returns the year, counted as ISO 8601 does, and all that follows it in UTC. */
function inUTC(type: ColumnType, text: string): [year: number, rest: string] | undefined {
  const [, digits, day, clock = "00:00:00", fraction = "", sign, offset = "00:00", era] = moment.exec(text) ?? [];
  if (day === undefined) return undefined;
  const year = era ? 1 - Number(digits) : Number(digits);
  if (type.kind === "date") return [year, day];

  // The calendar repeats every 400 years, and a Date does not reach as far as Postgres.
  const standIn = 2000 + (year % 400);
  const local = new Date(`${standIn}${day}T${clock}Z`);
  if (local.toJSON()?.slice(4, 10) !== day) return undefined;
  // Postgres ignores the zone for a column that has none, and so do nodes and clients.
  const [hours = 0, minutes = 0, seconds = 0] = type.name === "timestamp" ? [] : offset.split(":").map(Number);
  const utc = new Date(local.getTime() - (sign === "-" ? -1000 : 1000) * (hours * 3600 + minutes * 60 + seconds));
  return [year + utc.getUTCFullYear() - standIn, `${utc.toISOString().slice(4, 19)}.${fraction.padEnd(6, "0")}Z`];
}

/** A migration may have given a column a time or a zone that the backend's schema lacks. Its values then keep both. */
const instant: ColumnType = { kind: "timestamp", name: "timestamptz" };

/** Postgres has no year 0. It cuts the time off by itself if the column is a date. */
function momentText(type: ColumnType, literal: string): string | undefined {
  if (isInfinite(literal)) return literal;
  const [year, rest] = inUTC(literal.endsWith("Z") ? instant : type, literal) ?? inUTC(type, literal) ?? [];
  if (year === undefined) return undefined;
  return year > 0 ? pad(year, 4) + rest : `${pad(1 - year, 4)}${rest} BC`;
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
    case "timestamp": {
      if (isInfinite(text)) return text;
      const [year, rest] = inUTC(text.includes("T") ? instant : type, text)!;
      return (year >= 0 && year <= 9999 ? pad(year, 4) : (year < 0 ? "-" : "+") + pad(Math.abs(year), 6)) + rest;
    }
    default:
      return json;
  }
}

/** Whether a type is a `bpchar` without a length, or an array of those. Its trailing spaces are no padding. */
export const keepsSpaces = ({ name, width, elem }: ColumnType) =>
  elem ? elem.fold === "spaces" : name === "bpchar" && !width;

export const ignoresCase = ({ fold }: ColumnType) => fold !== undefined && fold !== "spaces";
