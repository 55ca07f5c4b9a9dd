/** Reports the ids that Postgres has made for a mutator, each in the place of the row that the device showed for it. */
import type { Schema } from "@levada/client";
import {
  brief,
  guessedKey,
  guessedTable,
  isRealId,
  keysOf,
  labelText,
  own,
  repeatedLabel,
} from "@levada/client/internal";
import { valueText, writtenFields, writtenLiteral, type GuessedRow, type NewRow } from "@levada/client/internal";

export interface MadeRow extends NewRow {
  readonly id: string;
}

/** Describes a row that is about to be inserted. */
export function describeRow(schema: Schema, name: string, row: object, label: unknown): NewRow {
  const table = schema[name]!;
  const cells = writtenFields(table, "insert", row).flatMap(([field, value]) => {
    const column = own(table.columns, field);
    return column ? [[column.sqlName ?? field, brief(valueText(writtenLiteral(column, value, undefined)))]] : [];
  });
  return { table: table.sqlName ?? name, label: labelText(label), values: Object.fromEntries(cells) };
}

export function refuseRepeat(made: readonly MadeRow[], row: NewRow): void {
  if (row.label !== undefined && made.some(({ table, label }) => label === row.label && table === row.table))
    throw repeatedLabel(row);
}

function grouped<T>(items: readonly T[], keys: (item: T) => string[]): Map<string, T[]> {
  const groups = new Map<string, T[]>();
  for (const item of items) for (const key of keys(item)) (groups.get(key) ?? groups.set(key, []).get(key)!).push(item);
  return groups;
}

/** Gives the made row of each guessed one, if it has any. A row comes after those whose ids it has. */
export function matchRows(guessed: readonly GuessedRow[], made: readonly MadeRow[]): (MadeRow | undefined)[] {
  const [byKey, madeIn] = [grouped(made, keysOf), grouped(made, ({ table }) => [table])];
  const guessedIn = grouped(guessed, (row) => [guessedTable(row)]);
  const asStored = (row: GuessedRow) => `${guessedKey(row, (part) => `\0${JSON.stringify(part)}`)}`;
  const twinsOf = grouped(guessed, (row) => [asStored(row)]);
  const matches: (MadeRow | undefined)[] = [];
  const taken = new Set<MadeRow | undefined>();
  for (const row of guessed) {
    const table = guessedTable(row);
    // A client could otherwise try many labels or values against a row that it may not read.
    const mayMatch = guessedIn.get(table)!.length <= (madeIn.get(table)?.length ?? 0);
    const key = mayMatch && guessedKey(row, (part) => (typeof part === "number" ? matches[part]?.id : undefined));
    const [fits = [], twins] = [key ? byKey.get(key) : [], twinsOf.get(asStored(row))!];
    const isCertain =
      fits.length === twins.length && (twins.length === 1 || twins.every((twin) => "table" in twin && !twin.distinct));
    const match = isCertain ? fits.find((fit) => !taken.has(fit)) : undefined;
    matches.push(match);
    taken.add(match);
  }
  return matches;
}

/** A key that is no integer goes in quotes, so that no client reads 007 as 7. */
function told(row: MadeRow | undefined): string | null {
  if (!row) return null;
  const id = /^(0|-?[1-9]\d{0,18})$/.test(row.id) ? row.id : JSON.stringify(row.id);
  return isRealId(id) ? id : null;
}

/** The `ids` of a result. */
export function reportIds(guessed: readonly GuessedRow[] | undefined, made: readonly MadeRow[]) {
  if (!guessed || made.length === 0) return { ids: made.map((row) => [row.table, told(row)]) };
  const matches = matchRows(guessed, made);
  const matched = new Set(matches);
  const others = made.filter((row) => !matched.has(row)).map((row) => [row.table, told(row), false]);
  return { matched: true, ids: [...guessed.map((row, i) => [guessedTable(row), told(matches[i])]), ...others] };
}
