/** Reports the ids that Postgres has made for a mutator, each in the place of the row that the device showed for it. */
import type { Schema } from "@levada/client";
import { brief, matchRows, own, writtenFields, writtenLiteral } from "@levada/client/internal";
import type { GuessedRow, MadeRow } from "@levada/client/internal";

/** Describes a row that is about to be inserted. */
export function describeRow(schema: Schema, name: string, row: object): Omit<MadeRow, "id"> {
  const table = schema[name]!;
  const cells = writtenFields(table, "insert", row).flatMap(([field, value]) => {
    const column = own(table.columns, field);
    return column ? [[column.sqlName ?? field, brief(writtenLiteral(column, value, undefined))]] : [];
  });
  return { table: table.sqlName ?? name, values: Object.fromEntries(cells) };
}

/** The `ids` of a result. */
export function reportIds(guessed: readonly GuessedRow[] | undefined, made: readonly MadeRow[]) {
  if (!guessed || made.length === 0) return { ids: made.map(({ table, id }) => [table, id]) };
  const matches = matchRows(guessed, made);
  const matched = new Set(matches.values());
  const others = made.filter((row) => !matched.has(row)).map(({ table, id }) => [table, id, false]);
  return { matched: true, ids: [...guessed.map((row) => [row.table, matches.get(row)?.id ?? null]), ...others] };
}
