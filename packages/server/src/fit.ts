/**
 * Compares the backend's schema with Postgres's. Values are read and written by the types of the schema, so one whose column a
 * migration has retyped would come back changed. A mutator that uses such a column waits for the backend's next release.
 */
import type { ColumnType, Schema } from "@levada/client";
import { lacksPrivilege, lacksTable, mayMeetMigration, misfit } from "./failure.ts";
import type { Session } from "./session.ts";
import { Source } from "./statement.ts";

/** Within a family, values.ts keeps a value whole. Each has the schema's names and SQL's. All other types travel as their text. */
const families = [
  ["int", "int2", "int4", "int8", "smallint", "integer", "bigint"],
  ["float4", "float8", "real", "double precision"],
  ["date", "timestamp", "timestamptz", "timestamp without time zone", "timestamp with time zone"],
  ["time", "time without time zone"],
  ["bool", "boolean"],
  ["bpchar", "character"],
  ["json", "jsonb"],
  ["numeric"],
  ["uuid"],
  ["bytea"],
];

const familyOf = (name: string) => (name.endsWith("[]") ? "array" : families.find((names) => names.includes(name)));

/** An enum of the app's may have the name of one of Postgres's types. */
const nameOf = ({ kind, name, elem }: ColumnType) => (elem ? "[]" : kind === "enum" ? "" : (name ?? kind));

/** The schema has a few arrays, such as one of boxes, as text. */
const fits = (expected: ColumnType, present: string) =>
  familyOf(present) === familyOf(nameOf(expected)) || (expected.kind === "other" && familyOf(present) === "array");

/** The types of an expression and of its elements, each with the SQL that gives the present one, beneath any domain. */
function typesOf(type: ColumnType, value: string): [expected: ColumnType, present: string][] {
  const base = `coalesce(${value}, NULL)`;
  return [[type, `pg_typeof(${base})::text`], ...(type.elem ? typesOf(type.elem, `(${base})[1]`) : [])];
}

/** What one transaction has used of the schema. */
export class Fit {
  readonly #session: Session;
  readonly #sources: Source[] = [];
  readonly #checked = new Set<string>();

  constructor(session: Session) {
    this.#session = session;
  }

  /** Notes an operation, which may fail before it can be checked. */
  note(sources: readonly Source[]): void {
    this.#sources.push(...sources);
  }

  /** Throws unless the columns in use are as the schema has them. Call it after a statement, whose locks keep them so. */
  async check(sources: readonly Source[]): Promise<void> {
    const tests = sources.flatMap((source) =>
      [...source.used].flatMap((column) => {
        const value = `(NULL::${source.qualified}).${source.bare(column)}`;
        if (this.#checked.has(value)) return [];
        this.#checked.add(value);
        return typesOf(source.type(column), value).map((types) => [`${source.name}.${column}`, ...types] as const);
      }),
    );
    if (tests.length === 0) return;
    const question = `SELECT to_json(ARRAY[${tests.map(([, , present]) => present)}])::text AS types`;
    const answer = await this.#session.forApp(question).catch((error) => {
      if (!lacksPrivilege(error)) throw this.#session.fail(misfit(error.message, error));
    });
    const types: string[] = answer ? JSON.parse(answer.rows[0]!.types as string) : [];
    const at = types.findIndex((type, i) => !fits(tests[i]![1], type));
    if (at >= 0) throw this.#session.fail(misfit(`${tests[at]![0]} has the type ${types[at]} in Postgres`));
  }

  /** Throws if the reason for a rejection may come from a migration. The transaction has ended by now. */
  async confirm(schema: Schema, reason: unknown): Promise<void> {
    await this.check(this.#sources);
    if (!mayMeetMigration(reason)) return;
    // Nothing says which columns the app's own SQL names. But no change of a column explains a missing table.
    for (const [table, { key, columns }] of Object.entries(schema))
      await this.check([new Source(schema, table).using(lacksTable(reason) ? key : Object.keys(columns))]);
  }
}
