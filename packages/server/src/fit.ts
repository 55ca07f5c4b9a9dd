/**
 * Compares the backend's schema with Postgres's. Values are read and written by the types of the schema, so one whose column a
 * migration has retyped would come back changed. A mutator that uses such a column waits for the backend's next release.
 */
import type { ColumnType, Schema } from "@levada/client";
import { bare } from "@levada/client/internal";
import type { Call } from "./call.ts";
import { lacksPrivilege, lacksTable, mayMeetMigration, misfit, Referral } from "./failure.ts";
import type { Session } from "./session.ts";
import { literal, Source } from "./statement.ts";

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

/** The app's own SQL has the driver's values, or its ORM's. To those a bigint is a string, and a date has no time or zone. */
const driversFamilies = [
  ["int2", "int4", "smallint", "integer"],
  ["int8", "bigint"],
  ["date"],
  ["timestamp", "timestamp without time zone"],
  ["timestamptz", "timestamp with time zone"],
];

const familyOf = (name: string) => (name.endsWith("[]") ? "array" : families.find((names) => names.includes(name)));

/** An enum of the app's may have the name of one of Postgres's types. */
const nameOf = ({ kind, name, elem }: ColumnType) => (elem ? "[]" : kind === "enum" ? "" : (name ?? kind));

/** The schema has a few arrays, such as one of boxes, as text. */
const fits = (expected: ColumnType, present: string) =>
  familyOf(present) === familyOf(nameOf(expected)) || (expected.kind === "other" && familyOf(present) === "array");

const fitsDriver = (expected: ColumnType, present: string) =>
  driversFamilies.find((names) => names.includes(nameOf(expected)))?.includes(present) ?? fits(expected, present);

/** The types of an expression and of its elements, each with the SQL that gives the present one, beneath any domain. */
function typesOf(type: ColumnType, value: string): [expected: ColumnType, present: string][] {
  const base = `coalesce(${value}, NULL)`;
  return [[type, `pg_typeof(${base})::text`], ...(type.elem ? typesOf(type.elem, `(${base})[1]`) : [])];
}

const valueOf = (source: Source, column: string) => `(NULL::${source.qualified}).${source.bare(column)}`;

const tablesByWord = new WeakMap<Schema, Map<string, string[]>>();

/** The tables that SQL may mean by a name, in any of Postgres's schemas. */
function tablesCalled(schema: Schema, word: string): string[] {
  if (!tablesByWord.has(schema)) {
    const tables = new Map<string, string[]>();
    for (const [name, { sqlName = name }] of Object.entries(schema)) {
      const last = sqlName.slice(sqlName.indexOf(".") + 1);
      tables.set(last, [...(tables.get(last) ?? []), name]);
    }
    tablesByWord.set(schema, tables);
  }
  return tablesByWord.get(schema)!.get(word) ?? [];
}

/** A table, with those of its columns whose names in Postgres pass a test. */
function sourceOf(schema: Schema, table: string, isUsed: (column: string) => boolean): Source {
  const { columns } = schema[table]!;
  return new Source(schema, table).using(Object.keys(columns).filter((name) => isUsed(columns[name]!.sqlName ?? name)));
}

/** Prisma holds arguments and rows against a schema of its own, so Postgres never sees those that it refuses. */
function refusedByPrisma(error: unknown): { fields: Set<string>; label: boolean } {
  const message = error instanceof Error && error.name.startsWith("PrismaClient") ? error.message : "";
  const named = message.matchAll(/(?:[Aa]rgument|field) `(\w{1,200})`|^ {1,80}(\w{1,200}): /gm);
  const fields = Array.from(named, ([, refused, passed]) => bare(refused ?? passed!));
  return { fields: new Set(fields), label: /not found in enum|Invalid value for argument/.test(message) };
}

/** What one transaction has used of the schema. */
export class Fit {
  readonly #session: Session;
  readonly #sources: Source[] = [];
  readonly #checked = new Set<string>();
  /** The names in each statement of the app's own. */
  readonly #statements: ReadonlySet<string>[] = [];
  /** By a table's name in SQL, the bare names of the fields that an ORM has left out of its rows. */
  readonly #leftOut = new Map<string, Set<string>>();

  constructor(session: Session) {
    this.#session = session;
  }

  /** Notes an operation, which may fail before it can be checked. */
  note(sources: readonly Source[]): void {
    this.#sources.push(...sources);
  }

  /** Notes a statement of the app's own. It uses the columns that it names, of the tables that it names. */
  hear(names: ReadonlySet<string>): void {
    this.#statements.push(names);
  }

  get hasHeardSql(): boolean {
    return this.#statements.length > 0;
  }

  noteLeftOut(table: string, field: string): void {
    this.#leftOut.set(table, (this.#leftOut.get(table) ?? new Set<string>()).add(bare(field)));
  }

  /** Throws unless the columns in use are as the schema has them. Call it after a statement, whose locks keep them so. */
  check(sources: readonly Source[]): Promise<void> {
    return this.#compare(sources, fits);
  }

  async #compare(sources: readonly Source[], test: typeof fits, frame = (question: string) => question): Promise<void> {
    const checked = test === fits ? this.#checked : new Set<string>();
    const tests = sources.flatMap((source) =>
      [...source.used].flatMap((column) => {
        const value = valueOf(source, column);
        if (checked.has(value)) return [];
        checked.add(value);
        return typesOf(source.type(column), value).map((types) => [`${source.name}.${column}`, ...types] as const);
      }),
    );
    if (tests.length === 0) return;
    const question = `SELECT to_json(ARRAY[${tests.map(([, , present]) => present)}])::text AS types`;
    const [answer] = await this.#ask(frame(question));
    const types: string[] = answer ? JSON.parse(answer.types as string) : [];
    const at = types.findIndex((type, i) => !test(tests[i]![1], type));
    if (at >= 0) throw this.#session.fail(misfit(`${tests[at]![0]} has the type ${types[at]} in Postgres`));
  }

  /** Does the same for the app's own SQL, once the mutator has returned. Its role may be barred from a namesake of its table. */
  async checkOwnSql(schema: Schema, call: Call): Promise<void> {
    await this.#compare(
      this.#named(schema),
      fitsDriver,
      (question) => `SAVEPOINT levada_fit; ${question}; RELEASE levada_fit`,
    );
    if (this.#session.lastError) await this.#session.query("ROLLBACK TO levada_fit; RELEASE levada_fit");
    await this.#referNewer(schema, call, this.#withLeftOut(schema));
  }

  /** Throws if the reason for a rejection may come from a migration. The transaction has ended by now. */
  async confirm(schema: Schema, call: Call, reason: unknown): Promise<void> {
    const { fields, label } = refusedByPrisma(reason);
    const all = fields.size > 0 ? Object.keys(schema) : [];
    const refused = all.map((table) => sourceOf(schema, table, (column) => fields.has(bare(column))));
    const used = [...this.#named(schema), ...refused];
    await this.check(this.#sources);
    await this.#compare(used, fitsDriver);
    if (label) await this.#checkLabels(used);
    await this.#referNewer(schema, call, [...this.#withLeftOut(schema), ...all.map((name) => [name, fields] as const)]);
    if (!mayMeetMigration(reason)) return;
    // The app's own SQL may have reached a column without naming it. But no change of a column explains a missing table.
    for (const [table, { key, columns }] of Object.entries(schema))
      await this.check([new Source(schema, table).using(lacksTable(reason) ? key : Object.keys(columns))]);
  }

  /** Gives no rows if the role may not ask. */
  async #ask(question: string) {
    const answer = await this.#session.forApp(question).catch((error) => {
      if (!lacksPrivilege(error)) throw this.#session.fail(misfit(error.message, error));
    });
    return [answer ?? []].flat().flatMap(({ rows }) => rows);
  }

  #named(schema: Schema): Source[] {
    return this.#statements.flatMap((names) =>
      [...names]
        .flatMap((word) => tablesCalled(schema, word))
        .map((table) => sourceOf(schema, table, (column) => names.has("*") || names.has(column))),
    );
  }

  #withLeftOut(schema: Schema) {
    return [...this.#leftOut].flatMap(([word, fields]) =>
      tablesCalled(schema, word).map((table) => [table, fields] as const),
    );
  }

  async #checkLabels(sources: readonly Source[]): Promise<void> {
    const questions = sources.flatMap((source) =>
      [...source.used].flatMap((column) =>
        typesOf(source.type(column), valueOf(source, column))
          .filter(([{ labels }]) => labels)
          .map(
            ([{ labels }, type]) => `SELECT ${literal(`${source.name}.${column}`)} AS name FROM pg_catalog.pg_enum
              WHERE enumtypid = ${type}::regtype AND enumlabel <> ALL (ARRAY[${labels!.map(literal)}]::text[])`,
          ),
      ),
    );
    const [newer] = questions.length > 0 ? await this.#ask([...new Set(questions)].join(" UNION ALL ")) : [];
    if (newer) throw this.#session.fail(misfit(`${newer.name} has a new label in Postgres`));
  }

  /** Throws if one of some fields is a column that the schema lacks. Only a node knows whether that is synced. */
  async #referNewer(schema: Schema, { unsynced }: Call, fields: (readonly [string, ReadonlySet<string>])[]) {
    if (!unsynced || fields.length === 0) return;
    const tables = fields.map(([name]) => schema[name]!.sqlName ?? name);
    const { rows } = await this.#session.query(
      `SELECT (n - 1)::text AS place, attname::text AS name FROM unnest($1::text[]) WITH ORDINALITY AS t (name, n)
         JOIN (pg_catalog.pg_class c JOIN pg_catalog.pg_namespace s ON s.oid = relnamespace) ON name = nspname || '.' || relname
         JOIN pg_catalog.pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped`,
      [tables.map((table) => (table.includes(".") ? table : `public.${table}`))],
    );
    const columns = rows.flatMap(({ place, name }) => {
      const [[own, given], table, column] = [fields[Number(place)]!, tables[Number(place)]!, name as string];
      if (!given.has(bare(column)) || sourceOf(schema, own, (known) => known === column).used.size > 0) return [];
      return unsynced.some((one) => one.table === table && one.column === column) ? [] : [{ table, column }];
    });
    if (columns.length > 0) throw this.#session.fail(new Referral({ columns }));
  }
}
