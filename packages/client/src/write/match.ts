/**
 * Tells which of the rows that a run of a mutator has inserted are those that its first guess showed. Runs differ in their order,
 * and in values such as a time or the next free number. A row that cannot be told has no match. client/core/match.go is the same.
 */
import { fromText, hash } from "../replica/bytes.ts";

/** A row whose id Postgres makes. Its names are Postgres's, and its values are `brief`. */
export interface MadeRow {
  readonly table: string;
  readonly id: string;
  readonly values: Record<string, string>;
}

/** As protocol/README.md describes `guessed`. */
export interface GuessedRow {
  readonly table: string;
  /** A number stands for the id of the guessed row at that place. */
  readonly values: Record<string, string | number>;
  /** The columns that must agree, if the mutator had read anything by then. */
  firm?: string[];
  /** More than its values tells it from an equal row. */
  distinct?: boolean;
}

/** A literal as a short text. */
export function brief(literal: unknown): string {
  const text = typeof literal === "string" ? literal : JSON.stringify(literal);
  const bytes = fromText(text);
  return bytes.length > 24 ? `#${(hash(0, bytes) >>> 0).toString(36)} ${bytes.length}` : text;
}

/** Each round lets rows be told by parents that the one before has matched. */
const ROUNDS = 8;

/** Gives the made row of each guessed one, if it has any. */
export function matchRows(guessed: readonly GuessedRow[], made: readonly MadeRow[]): Map<GuessedRow, MadeRow> {
  const matches = new Map<GuessedRow, MadeRow>();
  const valuesOf = (row: GuessedRow) =>
    Object.entries(row.values).flatMap(([column, given]) => {
      const value = typeof given === "number" ? matches.get(guessed[given]!)?.id : given;
      return value === undefined ? [] : [[column, value] as const];
    });

  function matchTable(table: string) {
    const [ours, theirs] = [guessed.filter((row) => row.table === table), made.filter((row) => row.table === table)];
    // A client could otherwise try many values against a row that it may not read.
    if (ours.length > theirs.length) return;
    // A column in which the runs have no value in common tells nothing, provided that they made as many rows.
    const seen = new Set(theirs.flatMap(({ values }) => Object.entries(values).map(String)));
    const telling = new Set(
      ours.flatMap(valuesOf).flatMap((cell) => (ours.length < theirs.length || seen.has(`${cell}`) ? cell[0] : [])),
    );
    const equals = new Map<unknown, GuessedRow[]>();
    for (const row of ours) {
      const key = row.distinct ? row : JSON.stringify(row);
      equals.set(key, [...(equals.get(key) ?? []), row]);
    }
    const claims = new Map<MadeRow, number>();
    const groups = Array.from(equals.values(), (rows) => {
      const cells = valuesOf(rows[0]!).filter(([column]) => telling.has(column) || rows[0]!.firm?.includes(column));
      const fits = theirs.filter(({ values }) => cells.every(([column, value]) => (values[column] ?? value) === value));
      for (const fit of fits) claims.set(fit, (claims.get(fit) ?? 0) + 1);
      return [rows, fits] as const;
    });
    for (const [rows, fits] of groups)
      if (fits.length === rows.length && fits.every((fit) => claims.get(fit) === 1))
        rows.forEach((row, i) => matches.set(row, fits[i]!));
  }

  for (let round = 0, before = -1; round < ROUNDS && before < matches.size && matches.size < guessed.length; round++) {
    before = matches.size;
    new Set(made.map(({ table }) => table)).forEach(matchTable);
  }
  return matches;
}
