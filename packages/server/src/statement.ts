/** The parts of one SQL statement. Only names found in the schema reach its text; every value is a parameter. */
import type { ColumnSchema, Schema, TableSchema } from "@levada/client";
import { ignoresCase } from "./values.ts";

export interface Statement {
  readonly text: string;
  readonly values: (string | null)[];
}

export const quote = (name: string) => `"${name.replaceAll('"', '""')}"`;

/** For a text of several statements, which can have no parameters. It means the same whatever `standard_conforming_strings` is. */
export const literal = (text: unknown) => `E'${String(text).replace(/['\\]/g, "$&$&")}'`;

/** The same for a long text with many quotes. */
export const longLiteral = (text: string) => (text.includes("$q") ? literal(text) : `$q$${text}$q$`);

/** A frozen row keeps its writer's id, which after a wraparound seems to lie ahead. No id that has been given is so far ahead. */
const isFrozen = "age(xmin) < -10000000";

/** The id of a row's writer, in 64 bits. It is 0 for a row that is surely frozen. */
export const rowWriter = `CASE WHEN ${isFrozen} THEN 0 ELSE pg_current_xact_id()::text::int8 - age(xmin) END`;

/**
 * A row that can be seen while its writer is still in progress is this transaction's own. Postgres fails if it is asked about an
 * id that has yet to be given, so one that the snapshot cannot have seen commit counts as such. That is wrong for a few frozen
 * rows, and for a row that a lock has followed to a later commit.
 */
export const ownRow = `CASE WHEN age(xmin) > 0 OR ${isFrozen} THEN false
  WHEN age(xmin) <= age(pg_snapshot_xmax(pg_current_snapshot())::xid) THEN true
  ELSE pg_xact_status((pg_current_xact_id()::text::int8 - age(xmin))::text::xid8) = 'in progress' END`;

/** Names the version of a row by its writer. That of this transaction's own ends in a star. */
export const rowVersion = `concat(xmin, CASE WHEN ${ownRow} THEN '*' END)`;

export class Parameters {
  readonly values: (string | null)[] = [];

  add(text: string | null): string {
    return `$${this.values.push(text)}`;
  }
}

/** One use of a table in a statement. */
export class Source {
  readonly table: TableSchema;
  readonly name: string;
  readonly alias: string;
  /** Some column has been used whose text may depend on the session's styles and time zone, as an interval's or a range's does. */
  styled = false;
  /** The answer lists its rows. Otherwise they are only counted, tested or sorted by. */
  shown = false;
  /** The columns that have been named. */
  readonly used = new Set<string>();
  /** Those of them that decide which rows an answer has, in what order, or what is computed. */
  readonly steering = new Set<string>();
  /** The SQL of the time zones that its computed columns use. */
  readonly zones: string[] = [];
  /** Its computed columns, and those of relations that its rows are ordered by, under their names in the query. */
  readonly derived = new Map<string, { readonly type: ColumnSchema; readonly sql: string }>();

  constructor(schema: Schema, name: string, alias = "t") {
    if (!Object.hasOwn(schema, name)) throw new TypeError(`the schema has no table ${name}`);
    this.table = schema[name]!;
    this.name = name;
    this.alias = alias;
  }

  toString(): string {
    return `${this.qualified} AS ${this.alias}`;
  }

  get qualified(): string {
    const name = this.table.sqlName ?? this.name;
    const dot = name.indexOf(".");
    return `${dot < 0 ? "public" : quote(name.slice(0, dot))}.${quote(name.slice(dot + 1))}`;
  }

  type(column: string): ColumnSchema {
    if (this.derived.has(column)) return this.derived.get(column)!.type;
    if (!Object.hasOwn(this.table.columns, column)) throw new TypeError(`${this.name} has no column ${column}`);
    const type = this.table.columns[column]!;
    this.styled ||= (type.elem ?? type).kind === "other";
    return type;
  }

  /** A column's name in SQL, without its table. */
  bare(column: string): string {
    return quote(this.using([column]).type(column).sqlName ?? column);
  }

  /** Notes those of the fields that are columns as used. */
  using(fields: readonly string[]): this {
    for (const field of fields) if (Object.hasOwn(this.table.columns, field)) this.used.add(field);
    return this;
  }

  column(column: string): string {
    if (this.derived.has(column)) return this.derived.get(column)!.sql;
    this.steering.add(column);
    return `${this.alias}.${this.bare(column)}`;
  }

  /** Spells a column that is only shown. */
  showing(column: string, spell: () => string): string {
    const [steers, sql] = [this.steering.has(column), spell()];
    if (!steers) this.steering.delete(column);
    return sql;
  }

  /** A column as Levada tests it for equality: text by its bytes, whatever its collation, and citext by those of its lower case. */
  exact(column: string): string {
    switch (this.type(column).kind) {
      case "text":
        if (ignoresCase(this.type(column)))
          return `(lower(${this.column(column)}::text COLLATE "default") COLLATE "C")`;
        return `(${this.column(column)}::text COLLATE "C")`;
      case "enum":
        return `coalesce(${this.column(column)}, NULL)`; // a domain over an enum has no operators of its own
      case "other":
        return this.type(column).compares === "order" ? this.column(column) : `(${this.printed(column)} COLLATE "C")`;
      case "json":
      case "array":
        throw new TypeError(`${this.name}.${column} can only be tested for NULL`);
      default:
        return this.column(column);
    }
  }

  /** A column as it is sorted. SQL does not have Levada's order, so such text is in the order of its own collation. */
  ordered(column: string): string {
    return this.type(column).collated ? this.column(column) : this.exact(column);
  }

  /** An operator of a column's own type. Were an extension's schema not in the search path, a bare one would compare as text. */
  operator(column: string, symbol: string): string {
    const { namespace } = this.type(column);
    return namespace ? `OPERATOR(${quote(namespace)}.${symbol})` : symbol;
  }

  /** A column as Postgres prints it. A cast to text would give an `inet` its mask, and `IS NULL` looks into a record. */
  printed(column: string): string {
    return `(CASE WHEN num_nulls(${this.column(column)}) = 0 THEN format('%s', ${this.column(column)}) END)`;
  }

  /** A column as a pattern sees it. A cast to text would drop the padding of a `char(n)`. */
  forLike(column: string): string {
    const { width } = this.type(column);
    return width ? `rpad(${this.exact(column)}, ${width})` : this.exact(column);
  }

  /** Tests text in its own collation too, which changes no answer but lets Postgres use the column's indexes. */
  equals(column: string, other: (exact: boolean) => string): string {
    const { kind, fold, collation } = this.type(column);
    const own = () => `${this.column(column)} ${this.operator(column, "=")} ${other(false)}`;
    if (fold || collation || kind === "other") return own();
    const test = `${this.exact(column)} = ${other(true)}`;
    return kind === "text" ? `(${test} AND ${own()})` : test;
  }
}
