/**
 * JSON values between Postgres's text and the app. JavaScript keeps less than the text says: not every digit of a number,
 * nor the zero of 19.90, nor the difference between `null` and SQL's NULL. None of that may be lost by saving what was read.
 */
import { enter, own, withClassFields } from "../query/ast.ts";
import type { ColumnType, Json } from "../query/schema.ts";

/** An escape, a quote or a number. A pattern for a whole string would overflow the stack on one with many escapes. */
const token = /\\.|"|-?\d[\d.eE+-]*/g;

/** Passes each number in some JSON through `replace`, and starts each string with `tag`. */
export function replaceNumbers(text: string, replace: (number: string) => string, tag = ""): string {
  let quoted = false;
  return text.replace(token, (found) => {
    if (found !== '"') return quoted ? found : replace(found);
    quoted = !quoted;
    return quoted ? found + tag : found;
  });
}

/** Keeps each number's spelling, as a string that starts with `n`. Strings and names start with `s`. */
export const parseTagged = (text: string): Json => JSON.parse(replaceNumbers(text, (number) => `"n${number}"`, "s"));

const numeral = /^-?(0|[1-9]\d*)(?:\.(\d+))?(?:e([+-]?\d+))?$/i;

/** The same for all spellings of one magnitude. */
function magnitude(number: string): string {
  const [, whole = "NaN", fraction = "", exponent = 0] = numeral.exec(number) ?? [];
  const digits = (whole + fraction).replace(/^0+/, "");
  return digits && `${digits.replace(/(?<!0)0+$/, "")}e${digits.length - fraction.length + Number(exponent)}`;
}

const fitsDouble = (number: string) => magnitude(number) === magnitude(String(Number(number)));

/** The digits of a value that stands for a number which a double would round. */
export function longNumber(value: object): string | undefined {
  const { $number: digits } = value as { $number?: unknown };
  const shaped = typeof digits === "string" && Object.keys(value).length === 1 && numeral.test(digits);
  return shaped && !fitsDouble(digits) ? digits : undefined;
}

/**
 * Passes through `rename` the name of each field that could be taken for a long number. Stored JSON may really have such
 * a field. The app reads that with a further `$`, as in `$$number`, and writing takes it off again.
 */
const renameLookalikes = (text: string, rename: (name: string) => string) =>
  text.replace(/([{,]\s*")(\$+number)(?="\s*:\s*"([^"]*)")/g, (all, start, name, $number) =>
    longNumber({ $number }) ? start + rename(name) : all,
  );

/**
 * Keeps notes on objects, as a `WeakMap` would. But each is a hidden field of its object, so that it is also found by way
 * of a framework's proxy. The field is a function, since a proxy would wrap an object.
 */
export function notes<T>() {
  const key = Symbol();
  return {
    get: (value: unknown): T | undefined => Object(value)[key]?.(),
    set: (value: object, note: T) => Object.defineProperty(value, key, { value: () => note, configurable: true }),
  };
}

/** How the text had each list and object of a value in which JavaScript would spell some number differently. */
export const spellings = notes<Json>();

/** A number that a double would round becomes `{ $number: DIGITS }`, which is JSON itself and so survives any copying. */
export function parseJson(text: string): Json {
  let respelled = false;
  text = renameLookalikes(text, (name) => `$${name}`);
  const exact = replaceNumbers(text, (number) => {
    if (String(Number(number)) === number) return number;
    respelled = true;
    return fitsDouble(number) ? number : `{"$number":"${number}"}`;
  });
  const value: Json = JSON.parse(exact);
  // A queue, since JSON can be nested more deeply than calls.
  const parts: [Json, Json][] = respelled ? [[value, parseTagged(text)]] : [];
  for (const [part, tagged] of parts) {
    if (!part || typeof part !== "object") continue;
    spellings.set(part, tagged);
    if (typeof tagged === "string") Object.defineProperty(part, "toString", { value: () => tagged.slice(1) });
    else for (const [name, inner] of Object.entries(part)) parts.push([inner, inside(tagged, name)!]);
  }
  return value;
}

export const inside = (tagged: Json | undefined, name: string) =>
  own<Json>(Object(tagged), Array.isArray(tagged) ? name : `s${name}`);

/** Throws for a value that `JSON.stringify` would turn into `null`, `{}` or an object of indexes, but not for bytes. It does not look inside the value. */
export function checkJson(value: unknown): void {
  const kind = {}.toString.call(value).slice(8, -1);
  if (/^(Number|Date)$/.test(kind) && !Number.isFinite(Number(value)))
    throw new TypeError(`${value} is not JSON: give it as a string`);
  if (ArrayBuffer.isView(value) && !(value instanceof Uint8Array) && !("toJSON" in value))
    throw new TypeError(`a ${kind} is not JSON: give it as a list`);
  const hollow =
    typeof value === "object" && value && !("toJSON" in value) && !/Object|Array$|Number|String|Boolean/.test(kind);
  if (hollow && Object.keys(value).length === 0) throw new TypeError(`a ${kind} is not JSON`);
}

/**
 * Is `JSON.stringify`, but for long numbers, and for what is as in `tagged`, which keeps that spelling. It throws where
 * that would lose a value. `around` has the lists and objects that the value is in, and `cut` is for `withClassFields`.
 */
function spell(
  given: unknown,
  tagged: Json | undefined,
  around = new Set<unknown>(),
  cut = new Map<unknown, number>(),
): string | undefined {
  if (typeof given === "bigint") return String(given);
  checkJson(given);
  const { toJSON } = Object(given);
  const value: unknown = typeof toJSON === "function" ? toJSON.call(given) : withClassFields(given, around, cut);
  if (value !== given) checkJson(value);
  if (value instanceof Uint8Array) throw new TypeError("bytes are not JSON: give them as a string, such as in base64");
  if (!value || typeof value !== "object") {
    const before = typeof tagged === "string" && tagged[0] === "n" ? tagged.slice(1) : "";
    return before && Object.is(Number(before), value) && fitsDouble(before) ? before : JSON.stringify(value);
  }
  const was = spellings.get(value) ?? tagged;
  const spellPart = (name: string) => {
    enter(around, given);
    const part = own(value as Record<string, unknown>, name);
    const text = spell(part, inside(was, name), around, cut);
    around.delete(given);
    if (text === undefined && Array.isArray(value)) throw new TypeError(`${typeof part} in a list is not JSON`);
    return text;
  };
  if (Array.isArray(value)) return `[${Array.from(value, (_, i) => spellPart(String(i))).join()}]`;
  const digits = longNumber(value);
  if (digits) {
    // Postgres writes an exponent out, so a few bytes of a mutator's arguments could otherwise become gigabytes.
    if (was === `n${digits}` || Math.abs(Number(numeral.exec(digits)![3] ?? 0)) <= digits.length) return digits;
    throw new TypeError(`write ${digits} without an exponent`);
  }
  const names = Object.keys(value);
  if (names.length === 0) return JSON.stringify(value); // it may be a boxed value
  // JavaScript puts the names that are whole numbers first, so then the order is not the app's choice.
  const before = /^\d+$/.test(names[0]!) ? Object.keys(Object(was)).map((name) => name.slice(1)) : [];
  const fields = [...new Set([...before, ...names])].flatMap((name) => {
    const text = spellPart(name);
    return text === undefined ? [] : `${JSON.stringify(name)}:${text}`;
  });
  return `{${fields.join()}}`;
}

/**
 * The text to store for a value, or null for SQL's NULL. `before` is the text that it replaces, if that is known. What
 * reads the same as there stays as it was, and so does a JSON `null`.
 */
export function jsonText(type: ColumnType, value: unknown, before?: string): string | null {
  const tagged = before === undefined ? undefined : parseTagged(before);
  if (value === null && tagged !== null) return null;
  const text = spell(value, tagged);
  if (text === undefined) throw new TypeError(`a ${typeof value} is not a valid ${type.name}`);
  try {
    // Only `json` keeps white space, escapes and repeated names.
    if (type.name === "json" && before && text === spell(parseJson(before), tagged)) return before;
  } catch {
    // What cannot be spelled, as when it is nested too deeply, is not the value. It must still be possible to replace it.
  }
  return renameLookalikes(text, (name) => name.replace("$$", "$"));
}

function spelledText(literal: Json): string | undefined {
  const { $json: text } = Object(literal);
  return typeof text === "string" && Object.keys(literal!).length === 1 ? text : undefined;
}

/** The list and the lower bounds in a literal of the form `{ $array: LIST, lower: BOUNDS }`. Any other literal has no bounds. */
export function spelledArray(literal: Json): [list: Json, lower: readonly number[]] {
  const { $array: list, lower } = Object(literal);
  return Array.isArray(list) && lower !== undefined && Object.keys(literal!).length === 2
    ? [list, lower]
    : [literal, []];
}

/** The text that a literal of the protocol stands for. */
export const literalText = (literal: Json): string => spelledText(literal) ?? JSON.stringify(literal);

/** A literal as the app may write it again, with JSON values in the place of their texts. */
export function plainLiteral(literal: Json): Json {
  const text = spelledText(literal);
  const [list] = spelledArray(literal);
  return text ? parseJson(text) : Array.isArray(list) ? list.map(plainLiteral) : literal;
}

/** The literal for a text: the value itself where that says all, and otherwise `{ $json: TEXT }`. */
export function textLiteral(text: string | null): Json {
  if (text === null) return null;
  const value: Json = JSON.parse(text);
  return value !== null && literalText(spelledArray(value)[0]) === text ? value : { $json: text };
}
