/**
 * Says when two runs of a mutator have inserted the same row: when the table and the label are equal. A row without a label
 * is the same only as one with all the same values. protocol/README.md describes the rows of `guessed`.
 */
import { fromText, hash } from "../replica/bytes.ts";
import { idsIn, wasGiven, withRealIds, type SettledIds } from "./ids.ts";

/** Names a new row among those that one call of a mutator inserts into its table. `7` and `"7"` are the same label. */
export type Label = string | number | bigint;

const MAX_LABEL_LENGTH = 200;

/**
 * A number stands for the id of the guessed row at that place. `read` is another write's temporary id, in base 36. In
 * digits, it would doom the write if that row is not saved, though the mutator may only have read it.
 */
type Part = string | number | { readonly read: string };

/** A label or a value. It is in parts if it has ids, which differ between the device and the backend. */
export type Text = string | readonly Part[];

/** The values are by Postgres's names for the columns. */
type Identity = Text | Readonly<Record<string, Text | number>>;

/** An earlier release's row. If it is not `distinct`, nothing refers to it, so an equal row can stand for it. */
type FormerRow = { readonly table: string; readonly values: Identity; readonly distinct?: boolean };

/** A row that a mutator's first run showed under a temporary id. With null, it is the same as no other row. */
export type GuessedRow = readonly [table: string, identity: Identity | null] | FormerRow;

/** A row that a run inserts, and whose id Postgres makes. Its names are Postgres's. */
export interface NewRow {
  readonly table: string;
  readonly label: string | undefined;
  /** Each is `brief`. */
  readonly values: Readonly<Record<string, string>>;
}

export function labelText(label: unknown): string | undefined {
  if (label === undefined) return undefined;
  if (!["string", "number", "bigint"].includes(typeof label))
    throw new TypeError("a new row's label must be a string, a number or a bigint");
  if (`${label}`.length > MAX_LABEL_LENGTH)
    throw new RangeError(`a new row's label may have ${MAX_LABEL_LENGTH} characters`);
  return `${label}`;
}

export const repeatedLabel = ({ table, label }: NewRow): TypeError =>
  new TypeError(`two new rows of ${table} have the label ${JSON.stringify(label)}; give each its own`);

export const valueText = (literal: unknown): string =>
  typeof literal === "string" ? literal : JSON.stringify(literal);

export function brief(text: string): string {
  const bytes = fromText(text);
  return bytes.length > 24 ? `#${(hash(0, bytes) >>> 0).toString(36)} ${bytes.length}` : text;
}

/** Splits a text at its temporary ids, if it has any. `placeOf` knows those of the same write. */
export function inParts(text: string, placeOf: (id: string) => number | undefined): Part[] | undefined {
  const ids = idsIn(JSON.stringify(text));
  if (ids.length === 0) return undefined;
  return text
    .split(new RegExp(`(${[...new Set(ids)].join("|")})`))
    .map((part, i) => (i % 2 ? (placeOf(part) ?? { read: Number(part).toString(36) }) : part))
    .filter((part) => part !== "");
}

export const guessedTable = (row: GuessedRow): string => ("table" in row ? row.table : row[0]);

const keyOf = (table: string, identity: string | NewRow["values"]) =>
  JSON.stringify([table, typeof identity === "string" ? identity : Object.entries(identity).sort()]);

/** The keys of the guessed rows that a new row is the same as: that of its label, if it has one, and that of its values. */
export const keysOf = ({ table, label, values }: NewRow): string[] =>
  (label === undefined ? [values] : [label, values]).map((identity) => keyOf(table, identity));

/** A guessed row has no key if it has an id that `idOf` does not know. */
export function guessedKey(row: GuessedRow, idOf: (part: Exclude<Part, string>) => string | undefined) {
  const identity = "table" in row ? row.values : row[1];
  let known = true;
  const join = (text: Text | number) =>
    [text]
      .flat()
      .map((part) => (typeof part === "string" ? part : (idOf(part) ?? (known = false))))
      .join("");
  if (identity === null) return undefined;
  const joined =
    typeof identity === "string" || Array.isArray(identity)
      ? join(identity)
      : Object.fromEntries(Object.entries(identity).map(([column, text]) => [column, brief(join(text))]));
  return known ? keyOf(guessedTable(row), joined) : undefined;
}

const idOfRead = (read: string) => `${parseInt(read, 36)}`;

/** The id under which the device now shows the row that a part has read. */
export const shownId = ({ read }: { read: string }, settled?: SettledIds): string =>
  withRealIds(idOfRead(read), settled, true)!.replaceAll('"', "");

/** A quote inside a string of JSON is escaped, so this matches no text. */
const readParts = /\{"read":"(\w+)"\}/g;

/** The temporary ids that a write's labels have read. It waits for their writes, and then runs whatever became of those. */
export function readIds(guessed: readonly GuessedRow[] | undefined): number[] {
  if (!guessed?.length) return [];
  if (!readIdsOf.has(guessed))
    readIdsOf.set(
      guessed,
      Array.from(JSON.stringify(guessed).matchAll(readParts), ([, read]) => Number(idOfRead(read!))),
    );
  return readIdsOf.get(guessed)!;
}

/** A long queue asks at each patch. */
const readIdsOf = new WeakMap<object, number[]>();

/** Takes a write's JSON, and spells out each id that its labels have read, unless it is a temporary id that has no row. */
export function withReadIds(json: string, guessed: readonly GuessedRow[] = [], settled?: SettledIds): string {
  const before = JSON.stringify(guessed);
  const after = before.replace(readParts, (part, read: string) => {
    const id = idOfRead(read);
    const real = withRealIds(id, settled);
    return real === undefined || (real === id && wasGiven(Number(id))) ? part : `"${id}"`;
  });
  return after === before ? json : JSON.stringify({ ...JSON.parse(json), guessed: JSON.parse(after) });
}
