/**
 * What the app reads says less than Postgres stores. This remembers the rest with the values and the rows that were read,
 * so that a write of them, also to another row, can store the same again.
 */
import { mapValues } from "../query/ast.ts";
import type { ColumnType, Json } from "../query/schema.ts";
import { inside, jsonText, notes, parseJson, spellings, textLiteral } from "./json.ts";

export interface StoredArray {
  /** The lower bound of each dimension. */
  readonly lower: readonly number[];
  /** The elements of an array of JSON, as one list, with null for SQL's NULL. It is empty for any other array. */
  readonly texts: readonly (string | null)[];
}

/** The text of a JSON value, or what an array has besides its elements' values. */
export type Stored = string | StoredArray;

export const holdsJson = (type: ColumnType | undefined) => (type?.elem ?? type)?.kind === "json";

const origins = notes<Stored>();

const MARK = "levada.stored ";

/**
 * The fields of a row for one column that has been read. A `null` or a number cannot remember anything, so its row gets a
 * mark if it needs one: a symbol, which `{...row}` copies. All is in the symbol's description, and its value is
 * `undefined`, which most tests of equality pass over.
 */
export function fieldsOf(column: string, type: ColumnType, value: unknown, stored?: Stored): [PropertyKey, unknown][] {
  const fields: [PropertyKey, unknown][] = [[column, value]];
  const remember = (part: unknown, origin: Stored | null) => part === Object(part) && origins.set(part!, origin!);
  let marked = false;
  if (typeof stored === "object") {
    const { lower, texts } = stored;
    if (texts.length > 0) (value as unknown[]).flat(lower.length - 1).forEach((part, i) => remember(part, texts[i]!));
    if (texts.length > 0 || lower.some((bound) => bound !== 1)) remember(value, stored);
    marked = texts.some((text) => text?.trim() === "null");
  } else if (stored && value === Object(value)) {
    if (type.name === "json") remember(value, stored); // for its white space
  } else if (stored) marked = value === null || JSON.stringify(value) !== stored;
  if (marked) fields.push([Symbol(MARK + JSON.stringify([column, stored])), undefined]);
  return fields;
}

/** What a row's marks with this prefix say. */
export function marksOf<T>(row: object, prefix: string): T[] {
  return Object.getOwnPropertySymbols(row).flatMap(({ description }) =>
    description?.startsWith(prefix) ? [JSON.parse(description.slice(prefix.length))] : [],
  );
}

/** What Postgres had where the app read a value of a row that it now writes, if the value or the row remembers that. */
export function originOf(row: object, column: string): Stored | undefined {
  return (
    origins.get((row as Record<string, unknown>)[column]) ?? new Map(marksOf<[string, Stored]>(row, MARK)).get(column)
  );
}

/** All that a list or an object remembers, as plain JSON, which can travel beside a serialized copy of the value. */
export interface Memory {
  readonly origin?: Stored;
  /** The spelling of a JSON value, which covers its parts. */
  readonly spelling?: Json;
  /** The descriptions of a row's marks. */
  readonly marks?: readonly string[];
  readonly parts?: readonly (readonly [name: string, Memory])[];
}

const isPlain = (value: unknown): value is Record<string, unknown> =>
  value === Object(value) && !(value instanceof Uint8Array);

/** Returns nothing if neither the value nor any part of it remembers anything. */
export function memoryOf(value: unknown): Memory | undefined {
  if (!isPlain(value)) return undefined;
  const [origin, spelling] = [origins.get(value), spellings.get(value)];
  const marks = Object.getOwnPropertySymbols(value).flatMap(({ description }) => description ?? []);
  const parts = Object.entries(spelling ? {} : value).flatMap(([name, part]) => {
    const memory = memoryOf(part);
    return memory ? [[name, memory] as const] : [];
  });
  const memory = {
    ...(origin && (typeof origin === "object" || origin !== JSON.stringify(value)) && { origin }),
    ...(spelling && { spelling }),
    ...(marks.length > 0 && { marks }),
    ...(parts.length > 0 && { parts }),
  };
  return Object.keys(memory).length > 0 ? memory : undefined;
}

/** Returns a copy that remembers all that again. The given value is left as it is, since it may yet be serialized. */
export function withMemory(value: unknown, { origin, spelling, marks = [], parts }: Memory = {}): unknown {
  if (!isPlain(value) || !(origin || spelling || parts || marks[0])) return value;
  const ofParts = new Map(parts);
  const restore = (part: unknown, name: string | number) =>
    withMemory(part, ofParts.get(`${name}`) ?? { spelling: inside(spelling, `${name}`) });
  const copy = Array.isArray(value) ? value.map(restore) : mapValues(value, restore);
  if (origin) origins.set(copy, origin);
  if (spelling) spellings.set(copy, spelling);
  return Object.assign(copy, ...marks.map((mark) => ({ [Symbol(mark)]: undefined })));
}

/** Is equal for two elements that the app cannot tell apart. */
function reading(text: string | null): string {
  try {
    return JSON.stringify(parseJson(text ?? "null"));
  } catch {
    return text!; // it is nested too deeply, and must still be possible to replace
  }
}

/** Whether leaving out some elements of one list gives the other. */
function onlyGrewOrShrank(a: readonly string[], b: readonly string[]): boolean {
  if (a.length > b.length) return onlyGrewOrShrank(b, a);
  return b.reduce((found, element) => found + Number(element === a[found]), 0) === a.length;
}

/** The texts to store for the elements of an array of JSON. One that reads as a stored element is stored as that was. */
function elementTexts(type: ColumnType, values: readonly unknown[], stored: StoredArray["texts"]): (string | null)[] {
  const [was, now] = [stored.map(reading), values.map((value) => reading(jsonText(type, value)))];
  const edits = was.filter((key, i) => key !== now[i]).length;
  const sameLength = was.length === now.length;
  // Elements were only appended, or one was replaced.
  const inPlace = edits === 0 || (sameLength && edits === 1);
  const inOrder = onlyGrewOrShrank(was, now);
  const alike = new Map(
    now.map((key) => [key, { texts: [] as (string | null)[], forms: new Set<string | null>(), given: 0, taken: 0 }]),
  );
  stored.forEach((text, i) => {
    alike.get(was[i]!)?.texts.push(text);
    alike.get(was[i]!)?.forms.add(text);
  });
  for (const key of now) alike.get(key)!.given++;
  return values.map((value, i) => {
    const group = alike.get(now[i]!)!;
    const [{ texts, forms, given }, nth] = [group, group.taken++];
    const against = (text: string | null | undefined) => jsonText(type, value, text ?? undefined);
    const origin = origins.get(value);
    if (typeof origin === "string") return against(origin);
    const edited = sameLength && texts.length === 0 && value !== null;
    if (inPlace || edited || (sameLength && given === texts.length && was[i] === now[i])) return against(stored[i]);
    if (inOrder && given === texts.length) return against(texts[nth]);
    if (value === null && given > texts.length) forms.add(null); // a new null is SQL's
    if ([...forms].every((text) => against(text) === against(texts[0]))) return against(texts[0]);
    throw new TypeError(
      `the array has ${now[i]!.slice(0, 60)} in several forms, and it is not clear which are meant: use SQL`,
    );
  });
}

/** The literal for an array of JSON, which replaces the stored one or comes from it. It keeps all dimensions that it can. */
export function jsonArrayLiteral(type: ColumnType, list: readonly unknown[], stored: StoredArray): Json {
  const lengths = [list.length];
  let values = Array.from(list);
  while (lengths.length < stored.lower.length) {
    const length = Array.isArray(values[0]) && values[0].length;
    if (!length || !values.every((inner) => Array.isArray(inner) && inner.length === length)) break;
    lengths.push(length);
    values = values.flatMap((inner) => Array.from(inner as unknown[]));
  }
  const texts = elementTexts(type, values, stored.texts);
  // The texts themselves may differ, since Postgres prints a jsonb with spaces.
  const same = lengths.length === stored.lower.length && `${texts.map(reading)}` === `${stored.texts.map(reading)}`;
  let next = 0;
  const nest = (depth: number): Json =>
    depth < lengths.length
      ? Array.from({ length: lengths[depth]! }, () => nest(depth + 1))
      : textLiteral(texts[next++]!);
  return { $array: nest(0), lower: same ? [...stored.lower] : lengths.map(() => 1) };
}
