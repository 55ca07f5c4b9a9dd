/** From a JSON literal to a cell's bytes: exactly, or not at all. */
import { findClaim, toLiteral } from "../query/ast.ts";
import type { ColumnType, Json } from "../query/schema.ts";
import { byteAt, cell, fromArray, fromText, varint, type Bytes } from "./bytes.ts";
import { appValue } from "./decode.ts";
import { withoutPadding } from "./equality.ts";
import {
  jsonText,
  literalText,
  longNumber,
  notes,
  parseJson,
  replaceNumbers,
  spelledArray,
  textLiteral,
} from "./json.ts";
import { jsonArrayLiteral, type Stored } from "./stored.ts";
import { parseTime } from "./time.ts";

const notFinite = /^(NaN|-?Infinity)$/;

/** Rewrites a number as Postgres prints a numeric. */
export function plainDecimal(text: string): string | undefined {
  const m = /^([+-]?)(?=\.?\d)(\d*)\.?(\d*)(?:e([+-]?\d{1,3}))?$/i.exec(text);
  if (!m) return notFinite.test(text) ? text : undefined;
  const point = m[2]!.length + Number(m[4] ?? 0);
  const digits = "0".repeat(Math.max(-point, 0)) + (m[2]! + m[3]!).padEnd(point, "0");
  const whole = digits.slice(0, Math.max(point, 0)).replace(/^0+/, "") || "0";
  const fraction = digits.slice(Math.max(point, 0));
  return (m[1] === "-" && /[1-9]/.test(digits) ? "-" : "") + whole + (fraction && "." + fraction);
}

export function intBytes(n: bigint | undefined): Bytes | undefined {
  if (n === undefined || n !== BigInt.asIntN(64, n)) return undefined;
  return (n < -128n || n > 127n ? intBytes(n >> 8n) : "") + String.fromCharCode(Number(n & 255n));
}

function floatBytes(value: number): Bytes {
  const array = new Uint8Array(8);
  new DataView(array.buffer).setFloat64(0, value);
  return fromArray(array);
}

export function hexBytes(digits: string): Bytes | undefined {
  if (digits.length % 2 || /[^\da-f]/i.test(digits)) return undefined;
  const valueAt = (at: number) => (byteAt(digits, at) & 15) + (byteAt(digits, at) > 57 ? 9 : 0);
  return fromArray(new Uint8Array(digits.length / 2).map((_, i) => 16 * valueAt(2 * i) + valueAt(2 * i + 1)));
}

function arrayBytes(element: ColumnType, literal: Json): Bytes | undefined {
  const [given, lower] = spelledArray(literal);
  if (!Array.isArray(given)) return undefined;
  let list: readonly Json[] = given;
  const lengths = [list.length];
  while ((element.kind !== "json" || lengths.length < lower.length) && Array.isArray(list[0])) {
    const length = list[0].length;
    if (!list.every((inner) => Array.isArray(inner) && inner.length === length)) return undefined;
    lengths.push(length);
    list = (list as Json[][]).flat();
  }
  if (list.length === 0) return varint(0);
  const zigzag = (bound = 1) => (bound < 0 ? -2 * bound - 1 : 2 * bound);
  const dimensions = lengths.map((length, i) => varint(length) + varint(zigzag(lower[i])));
  return (
    varint(lengths.length) + dimensions.join("") + list.map((value) => cell(parseLiteral(element, value))).join("")
  );
}

function numberBytes(type: ColumnType, text: string): Bytes | undefined {
  const plain = plainDecimal(text);
  if (type.kind === "numeric" || plain === undefined) return plain;
  if (type.kind === "float") {
    const value = type.name === "float4" ? Math.fround(Number(text)) : Number(text);
    return Number.isFinite(value) || notFinite.test(text) ? floatBytes(value) : undefined;
  }
  const whole = /^(-?\d+)(\.0*)?$/.exec(plain);
  return whole ? intBytes(BigInt(whole[1]!)) : undefined;
}

function textBytes(type: ColumnType, text: string): Bytes | undefined {
  switch (type.kind) {
    case "text":
    case "other":
      return text.includes("\0")
        ? undefined
        : fromText(type.name === "bpchar" && !type.fold ? withoutPadding(text) : text);
    case "enum":
      return type.labels!.includes(text) ? fromText(text) : undefined;
    case "uuid": {
      const digits = text.replaceAll("-", "");
      return digits.length === 32 ? hexBytes(digits) : undefined;
    }
    case "bytes":
      return text.startsWith("\\x") ? hexBytes(text.slice(2)) : undefined;
    default:
      return intBytes(parseTime(type, text));
  }
}

function literalBytes(type: ColumnType, literal: Json): Bytes | undefined {
  switch (type.kind) {
    case "json":
      return fromText(literalText(literal));
    case "array":
      return arrayBytes(type.elem!, literal);
    case "bool":
      return typeof literal === "boolean" ? String.fromCharCode(Number(literal)) : undefined;
    case "int":
    case "float":
    case "numeric":
      return typeof literal === "object" ? undefined : numberBytes(type, String(literal));
    default:
      return typeof literal === "string" ? textBytes(type, literal) : undefined;
  }
}

export function notValid({ name }: ColumnType, literal: Json): TypeError {
  const advice = name.includes("timestamptz") ? ": give a time with Z or an offset" : "";
  return new TypeError(`${JSON.stringify(literal).slice(0, 60)} is not a valid ${name}${advice}`);
}

export function parseLiteral(type: ColumnType, literal: Json): Bytes | null {
  const bytes = literal === null ? null : literalBytes(type, literal);
  if (bytes === undefined) throw notValid(type, literal);
  return bytes;
}

/** The literal that writes a value to a column. `before` is what the value was read from, or replaces, if that is known. */
export function writtenLiteral(type: ColumnType | undefined, value: unknown, before?: Stored): Json {
  const [text, array] = typeof before === "string" ? [before] : [undefined, before];
  if (type?.kind === "json") return textLiteral(jsonText(type, value, text));
  if (!type && typeof value === "object" && ![value].flat(6).some((part) => part instanceof Uint8Array))
    jsonText({ kind: "json", name: "json" }, value); // it may be JSON, so check it
  const element = type?.elem;
  if (element && Array.isArray(value)) {
    if (array && element.kind === "json") return jsonArrayLiteral(element, value, array);
    const list = Array.from(value, (part) =>
      writtenLiteral(element.kind !== "json" && Array.isArray(part) ? type : element, part),
    );
    return array ? { $array: list, lower: [...array.lower] } : list;
  }
  if (element && spelledArray(value as Json)[0] !== value) throw new TypeError(`an object is not a valid ${type.name}`);
  return type?.kind === "float" && Object.is(value, -0) ? "-0" : toLiteral(value);
}

/** The claims of the user's token. An integer that a double cannot hold is a string. */
export interface Claims {
  readonly sub: string | number;
  readonly [name: string]: Json;
}

/** Claims as queries read them, with each number exact. It is kept with the claims that the app reads. */
export const exactClaims = notes<Json>();

/** For the app, an integer that a double cannot hold becomes a string. */
export function parseClaims(json: string): Claims {
  const quoteIfInexact = (t: string) => (/^-?\d+$/.test(t) && !Number.isSafeInteger(Number(t)) ? `"${t}"` : t);
  const claims = JSON.parse(replaceNumbers(json, quoteIfInexact));
  return exactClaims.set(claims, parseJson(json)) as Claims;
}

export const claimAt = (claims: Json, name: string) => findClaim(exactClaims.get(claims) ?? claims, name);

/**
 * The value of a claim, or with `list` its values. One that is missing or not of the type is null. So is a `sub` that
 * is not spelled as Postgres prints its value, because "02" and "2" are two users and must not own the same rows.
 */
export function claimLiterals(type: ColumnType, claims: Json, name: string, list: boolean): Json[] {
  const claim = claimAt(claims, name);
  return (list ? [claim].flat() : [claim]).map((given) => {
    const digits = longNumber(Object(given));
    if (type.kind === "json") return typeof given === "object" && !digits ? null : given; // for a part of a jsonb value
    const literal = digits && /int|float|numeric/.test(type.kind) ? digits : given;
    const bytes = literal === null ? undefined : literalBytes(type, literal);
    if (bytes === undefined) return null;
    const spelledInteger = type.kind === "int" && typeof literal === "string"; // Postgres takes no "5.0" for one
    if (name !== "sub") return spelledInteger ? plainDecimal(literal)!.split(".")[0]! : literal;
    const spelling = String(
      type.kind === "bytes" ? literal : appValue(type.kind === "int" ? { ...type, name: "int8" } : type, bytes),
    );
    const respelled =
      type.kind === "numeric" ? /\.\d*0$/.test(spelling) : type.kind === "bytes" && /[A-F]/.test(spelling);
    return spelling === String(literal) && !respelled ? literal : null;
  });
}
