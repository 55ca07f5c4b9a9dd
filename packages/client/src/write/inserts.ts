/**
 * Keeps each temporary id of a mutator with its row. The first run that inserts any rows is stored in the write, as `guessed`.
 * A replay may insert other rows, or the same in another order, so its ids follow from a match with those.
 */
import { own } from "../query/ast.ts";
import { sqlColumn, sqlTable } from "../query/names.ts";
import type { Json, Schema } from "../query/schema.ts";
import { idsIn, idsOf, type NewId } from "./ids.ts";
import { brief, matchRows, type GuessedRow, type MadeRow } from "./match.ts";
import type { Op } from "./op.ts";

/** For each table, which of its guessed rows a run's first insert is, and its second, and so on; -1 for none. */
export type Places = Map<string, number[]>;

type MutatorBody = Parameters<typeof idsOf>[0] & {
  readonly args?: Json;
  readonly guessed?: readonly GuessedRow[] | undefined;
};

/** Follows one run. With no `places`, it takes the order to be that of the guessed rows. */
export function followInserts(schema: Schema, body: MutatorBody, places?: Places) {
  const { guessed = [] } = body;
  const [made, rows]: [MadeRow[], GuessedRow[]] = [[], []];
  const [idAt, given, at] = [idsOf(body), new Map() as Places, new Map<string, number>()];
  const guessedIn = (table: string) => guessed.filter((row) => row.table === table);
  let args: string | undefined;

  const newId: NewId = (table) => {
    const [earlier, { length }] = [given.get(table) ?? [], guessedIn(table)];
    const place = places ? (places.get(table)?.[earlier.length] ?? -1) : earlier.length;
    earlier.push(place < 0 ? Math.max(length - 1, ...earlier) + 1 : place);
    given.set(table, earlier);
    return idAt(table, earlier.at(-1));
  };

  function note({ insert = "", serial, row }: Op, hasRead: boolean): void {
    if (made[0]) for (const id of idsIn(JSON.stringify(row))) if (at.has(id)) rows[at.get(id)!]!.distinct = true;
    if (!serial) return;
    args ??= JSON.stringify(body.args ?? null);
    const [table, { columns, relations = {} }] = [sqlTable(schema, insert), schema[insert]!];
    const [raw, guess]: [MadeRow, GuessedRow] = [
      { table, id: `${row[serial]}`, values: {} },
      { table, values: {} },
    ];
    const [passed, naming]: [string[], string[]] = [[], []];
    for (const [field, literal] of Object.entries(row)) {
      if (field === serial) continue;
      const [column, json] = [sqlColumn(schema, insert, field), JSON.stringify(literal)];
      const text = (raw.values[column] = brief(literal));
      // Another write's temporary id is replaced by the real one. The write must not come to wait for one that it has only read.
      if (at.has(text) || idsIn(json).every((id) => id === text && args!.includes(id)))
        guess.values[column] = at.get(text) ?? text;
      else guess.distinct = true;
      const kind = own(columns, field)?.kind;
      if (kind === "text" && args.includes(json) && literal) passed.push(column);
      const refers = Object.values(relations).some(({ on, via }) => !via && Object.values(on).includes(field));
      if (kind === "text" || kind === "enum" || refers) naming.push(column);
    }
    // What was read may have decided which row this is. Its text from the arguments names it, or else all its text and parents do.
    if (hasRead) guess.firm = passed[0] ? passed : naming;
    at.set(raw.id, made.push(raw) - 1);
    rows.push(guess);
  }

  /** Returns the places that the run's rows should have had, unless they have them. */
  function misplaced(): Places | undefined {
    if (!places && JSON.stringify(rows) === JSON.stringify(guessed)) return undefined;
    const guessOf = new Map(Array.from(matchRows(guessed, made), ([guess, row]) => [row, guess]));
    const right: Places = new Map();
    let wrong = false;
    for (const [table, had] of given) {
      const ours = guessedIn(table);
      const due = made.filter((row) => row.table === table).map((row) => ours.indexOf(guessOf.get(row)!));
      wrong ||= due.some((place, i) => place !== (had[i]! < ours.length ? had[i] : -1));
      right.set(table, due);
    }
    return wrong ? right : undefined;
  }

  return { newId, note, misplaced, rows };
}
