/** Reports the ids that Postgres has made for a mutator, each in the place of the row that the device showed for it. */
import type { QueryAst, Schema } from "@levada/client";
import { brief, matchRows, own, writtenFields, writtenLiteral } from "@levada/client/internal";
import type { MadeRow } from "@levada/client/internal";
import type { Call } from "./call.ts";
import { readAnswer } from "./select.ts";

/** Describes a row that is about to be inserted. */
export function describeRow(schema: Schema, name: string, row: object): Omit<MadeRow, "id"> {
  const table = schema[name]!;
  const cells = writtenFields(table, "insert", row).flatMap(([field, value]) => {
    const column = own(table.columns, field);
    return column ? [[column.sqlName ?? field, brief(writtenLiteral(column, value, undefined))]] : [];
  });
  return { table: table.sqlName ?? name, values: Object.fromEntries(cells) };
}

const textsIn = (value: unknown): string[] =>
  typeof value === "string" ? [value].filter(Boolean) : Object.values(Object(value)).flatMap(textsIn);

/** A row that was read, with its numbers and times. */
type Source = { table: string; key: string[]; cells: [column: string, value: string][] };

/** What a run has read. A new row that copies values from a row to which it does not refer is told by those values. */
export class Reads {
  readonly #schema: Schema;
  readonly #answers: [QueryAst, string][] = [];
  /** As `table.field`. A value that the run takes and then changes, as a counter's, tells no row. */
  readonly #changed = new Set<string>();
  #sources: Source[] | undefined;

  constructor(schema: Schema) {
    this.#schema = schema;
  }

  noteAnswer(query: QueryAst, answer: string): void {
    this.#answers.push([query, answer]);
  }

  noteChange(table: string, row: object): void {
    for (const field of Object.keys(row)) this.#changed.add(`${table}.${field}`);
  }

  hasCopied({ table, values }: MadeRow, columns: readonly string[], firm: readonly string[]): boolean {
    this.#sources ??= this.#answers.flatMap(([query, text]) =>
      this.#describe(query, readAnswer(this.#schema, query, JSON.parse(text))),
    );
    const held = new Set(firm.map((column) => values[column]));
    return columns.some((to) => {
      const sources = this.#sources!.filter((source) =>
        source.cells.some(([from, value]) => value === values[to] && (source.table !== table || from === to)),
      );
      return (
        sources.length > 0 &&
        !sources.some((source) => source.table !== table && source.key.every((part) => held.has(part)))
      );
    });
  }

  #describe(query: QueryAst, answer: unknown): Source[] {
    if (query.aggregate) return [];
    const { key, columns, relations = {} } = this.#schema[query.from]!;
    const ids = [...key, ...Object.values(relations).flatMap(({ on, via }) => (via ? [] : Object.values(on)))];
    const data = Object.keys(columns).filter(
      (field) => !ids.includes(field) && !this.#changed.has(`${query.from}.${field}`),
    );
    return ([answer ?? []].flat() as Record<string, unknown>[]).flatMap((row) => {
      const part = (fields: readonly string[]) =>
        describeRow(
          this.#schema,
          query.from,
          Object.fromEntries(fields.map((field) => [field, row[field] ?? undefined])),
        );
      const { table, values } = part(
        data.filter((field) => /^(int|float|numeric|date|time)/.test(columns[field]!.kind)),
      );
      const related = Object.entries(query.related ?? {}).flatMap(([name, child]) => this.#describe(child, row[name]));
      return [{ table, key: Object.values(part(key).values), cells: Object.entries(values) }, ...related];
    });
  }
}

/** The `ids` of a result. */
export function reportIds({ guessed, args }: Call, made: readonly MadeRow[], reads: Reads) {
  if (!guessed || made.length === 0) return { ids: made.map(({ table, id }) => [table, id]) };
  const matches = matchRows(guessed, made);
  for (const [guess, row] of matches) {
    const differing = Object.keys(row.values).filter(
      (column) => typeof guess.values[column] === "string" && guess.values[column] !== row.values[column],
    );
    if (!guess.firm || differing.length === 0) continue;
    const named = textsIn(args).some((text) => guess.firm!.some((column) => row.values[column] === brief(text)));
    if (!named && reads.hasCopied(row, differing, guess.firm)) matches.delete(guess);
  }
  const matched = new Set(matches.values());
  const others = made.filter((row) => !matched.has(row)).map(({ table, id }) => [table, id, false]);
  return { matched: true, ids: [...guessed.map((row) => [row.table, matches.get(row)?.id ?? null]), ...others] };
}
