/**
 * Keeps each temporary id of a mutator with its row. The first run that inserts any rows is stored in the write, as `guessed`.
 * A replay may insert other rows, or the same in another order. It gives a guessed row's id only to the same row.
 */
import { mapValues, withFields } from "../query/ast.ts";
import { sqlColumn, sqlTable } from "../query/names.ts";
import type { Schema } from "../query/schema.ts";
import { idsOf, type SettledIds } from "./ids.ts";
import { brief, guessedKey, guessedTable, inParts, keysOf, labelText } from "./labels.ts";
import { repeatedLabel, shownId, valueText, type GuessedRow } from "./labels.ts";
import type { Op } from "./op.ts";

type MutatorBody = Parameters<typeof idsOf>[0] & { readonly guessed?: readonly GuessedRow[] | undefined };

/** Follows one run. `rows` are what a first run should store as `guessed`. */
export function followInserts(schema: Schema, body: MutatorBody, settled?: SettledIds) {
  const { guessed = [] } = body;
  // It counts on from the guessed rows, so a row that is none of those gets an id that no real one will replace.
  const newId = idsOf(body);
  const ids = guessed.map((row) => newId(guessedTable(row)));
  /** The guessed rows' ids that this run has yet to give, by their keys. */
  const unused = new Map<string | undefined, number[]>();
  guessed.forEach((row, place) => {
    const key = guessedKey(row, (part) => (typeof part === "number" ? ids[part]?.toString() : shownId(part, settled)));
    unused.set(key, [...(unused.get(key) ?? []), ids[place]!]);
  });
  const rows: GuessedRow[] = [];
  const [places, labels] = [new Map<string, number>(), new Set<string>()];

  /** Gives an insert its temporary id, if Postgres is to make the real one. */
  function identify(op: Op, given: unknown): Op {
    const { insert = "", serial } = op;
    if (!serial) return op;
    const literals = Object.entries(op.row).filter(([field]) => field !== serial);
    const texts = Object.fromEntries(
      literals.map(([field, literal]) => [sqlColumn(schema, insert, field), valueText(literal)]),
    );
    const [table, label] = [sqlTable(schema, insert), labelText(given)];
    const row = { table, label, values: mapValues(texts, brief) };
    const keys = keysOf(row);
    if (label !== undefined && labels.has(keys[0]!)) throw repeatedLabel(row);
    labels.add(keys[0]!);
    const id =
      keys.reduce<number | undefined>((found, key) => found ?? unused.get(key)?.shift(), undefined) ?? newId(table);
    if (guessed.length === 0) {
      const split = (text: string) => inParts(text, (own) => places.get(own));
      const identity =
        label === undefined ? mapValues(texts, (text) => split(text) ?? brief(text)) : (split(label) ?? label);
      places.set(`${id}`, rows.push([table, identity]) - 1);
    }
    return { ...op, row: withFields(op.row, [[serial, id]]) };
  }

  return { identify, rows };
}
