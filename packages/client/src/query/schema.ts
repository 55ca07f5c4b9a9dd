/** The app's schema, as `levada generate` writes it, and the TypeScript types that follow from it. */

export type Json = null | boolean | number | string | readonly Json[] | { readonly [name: string]: Json };

export type Kind =
  | "bool"
  | "int"
  | "float"
  | "numeric"
  | "text"
  | "uuid"
  | "enum"
  | "date"
  | "time"
  | "timestamp"
  | "json"
  | "bytes"
  | "array"
  | "other";

/** A Postgres type, spelled as in the protocol. */
export interface ColumnType {
  readonly kind: Kind;
  /** Postgres's own name, such as `int8`. */
  readonly name: string;
  readonly labels?: readonly string[];
  readonly elem?: ColumnType;
  /** Text that is in Levada's own order: apple, Banana, Éclair. Other text is in the order of its UTF-8 bytes. */
  readonly collated?: boolean;
  /** Names a locale whose order Levada cannot reproduce. A node refuses a query that asks for the order of such a column. */
  readonly unmatched?: string;
  /** How `ilike` lowercases the text, as `fold` says it, unless by the simple mapping of Unicode 15. Only a node says this. It refuses `ilike` for `other`. */
  readonly lower?: string;
  /** For citext: how its database lowercases values (`ascii`, `simple` or `full`), and after a space how its version of Unicode differs. For a `bpchar` without a length it is `spaces`: comparisons leave out trailing ones. */
  readonly fold?: string;
  /** The n of `char(n)`. Values lack the padding, which only a pattern can see. */
  readonly width?: number;
  /** Names a collation whose equality Levada cannot reproduce. Such a column cannot be tested or joined. */
  readonly collation?: string;
  /** For the kind `other`: whether values can be tested for equality, or also ordered. Otherwise they cannot be compared. */
  readonly compares?: "equality" | "order";
  /** The Postgres schema of a type that an extension defines. */
  readonly namespace?: string;
  /** It is that of a column which a query computes. Such a `numeric` has no trailing zeros. */
  readonly computed?: boolean;
}

export interface ColumnSchema extends ColumnType {
  /** The column's name in Postgres, if the app calls it otherwise. */
  readonly sqlName?: string;
  readonly nullable?: boolean;
  /** A rule may hide the column in a row that the user can read. The row then lacks it. */
  readonly guarded?: boolean;
  /** Postgres computes the column, so a write leaves it out. A row lacks it while its insert is pending. */
  readonly generated?: boolean;
  /** It is in the key, and is `serial` or an identity. An insert that leaves it out is shown under a temporary id. */
  readonly serial?: boolean;
  /**
   * Postgres fills the column in. If an insert leaves it out, the row lacks it until the write is settled, and is filtered
   * and sorted by `value` (a literal). For `true`, only Postgres knows the value.
   */
  readonly default?: true | { readonly value: Json };
  /** A trigger may set the column. If an insert leaves it out, the row lacks it until the write is settled. */
  readonly triggered?: boolean;
}

export interface RelationSchema {
  readonly table: string;
  /** Each column of `table`, with the column of this table that it must equal. */
  readonly on: Readonly<Record<string, string>>;
  /** Makes it many-to-many. This leads from this table to a junction table, and `on` from there to `table`. */
  readonly via?: { readonly table: string; readonly on: Readonly<Record<string, string>> };
  /** The relation gives one row or `undefined`, instead of a list. */
  readonly one?: boolean;
}

export interface TableSchema {
  /** The table's name in Postgres, if the app calls it otherwise. */
  readonly sqlName?: string;
  readonly key: readonly string[];
  readonly columns: Readonly<Record<string, ColumnSchema>>;
  readonly relations?: Readonly<Record<string, RelationSchema>>;
}

export type Schema = Readonly<Record<string, TableSchema>>;

/** Keeps the exact names and types of a schema, for everything else to infer from. */
export function defineSchema<const S extends Schema>(schema: S): S {
  return schema;
}

/** A step from table `T` to one of the tables `To`. */
type Step<S extends Schema, T extends TableName<S>, To extends TableName<S> = TableName<S>> = {
  [U in To]: { table: U; on: { [C in ColumnName<S, U>]?: ColumnName<S, T> } };
}[To];

type MoreRelations<S extends Schema> = {
  readonly [T in TableName<S>]?: Record<string, RelationFrom<S, T>>;
};

type RelationFrom<S extends Schema, T extends TableName<S>> =
  | (Step<S, T> & { one?: boolean; via?: undefined })
  | {
      [J in TableName<S>]: {
        table: TableName<S>;
        on: Readonly<Record<string, ColumnName<S, J>>>;
        one?: boolean;
        via: Step<S, T, J>;
      };
    }[TableName<S>];

/** Adds relations that no foreign key declares. */
export function withRelations<S extends Schema, const R extends MoreRelations<S>>(schema: S, more: R) {
  const tables = Object.entries(schema).map(([name, table]) => [
    name,
    { ...table, relations: { ...table.relations, ...more[name] } },
  ]);
  return Object.fromEntries(tables) as {
    readonly [T in keyof S]: T extends keyof R ? S[T] & { relations: R[T] } : S[T];
  };
}

export type TableName<S extends Schema> = keyof S & string;
export type ColumnName<S extends Schema, T extends keyof S> = keyof S[T]["columns"] & string;
export type Flat<T> = { [K in keyof T]: T[K] } & {};

interface Values {
  bool: boolean;
  int: number;
  float: number;
  /** Every digit, as Postgres prints it. */
  numeric: string;
  text: string;
  uuid: string;
  /** `2026-01-31` */
  date: string;
  /** `13:45:00.500000` */
  time: string;
  /** `2026-01-31T13:45:00.000001Z`: always UTC and six digits, so that `<` orders them. `new Date` reads it. */
  timestamp: string;
  json: Json;
  bytes: Uint8Array;
  /** Any other type, such as `interval`, `inet` or `tsvector`, as Postgres prints it. */
  other: string;
}

type Present<C> = C extends { narrowed: infer T } ? T : Plain<C>;

type Plain<C> = C extends { name: "int8" }
  ? bigint
  : C extends { labels: readonly (infer Label)[] }
    ? Label
    : C extends { elem: infer Element }
      ? readonly (Present<Element> | null)[]
      : C extends { kind: infer K extends keyof Values }
        ? Values[K]
        : unknown;

/**
 * Gives columns the narrower types that `Rows` has for them, such as the shape of a JSON value, a union of texts, or a
 * branded id. Values stay as they are, so a type that does not fit them, such as `Date`, is ignored. Nothing checks a row.
 *
 *     const typed = schema as WithTypes<typeof schema, { todo: { priority: "low" | "high" } }>;
 */
export type WithTypes<S extends Schema, Rows> = {
  readonly [T in keyof S]: T extends keyof Rows
    ? Omit<S[T], "columns"> & { readonly columns: NarrowedColumns<S[T]["columns"], Rows[T]> }
    : S[T];
};

type NarrowedColumns<Columns, R> = {
  readonly [C in keyof Columns]: C extends keyof R ? Narrowed<Columns[C], Exclude<R[C], null | undefined>> : Columns[C];
};

type Narrowed<C, T> = unknown extends T
  ? C
  : C extends { kind: "json" }
    ? C & { narrowed: T }
    : [T] extends [Plain<C>]
      ? C extends { kind: "bytes" }
        ? C
        : C & { narrowed: C extends { kind: "array" } ? Readonly<T> : T }
      : C;

type AlsoAccepted<C> = C extends { name: "int8" }
  ? number
  : C extends { kind: "numeric" }
    ? number | bigint
    : C extends { kind: "timestamp" }
      ? Date
      : never;

type Null<C> = C extends { nullable: true } ? null : never;

/** What reading a column gives. Nothing is rounded: an `int8` is a bigint, and a `numeric` or a time is a string. */
export type Value<C> = Present<C> | Null<C>;

/** What may be written to a column, or compared with it. */
export type Input<C> = Value<C> | AlsoAccepted<C>;

type Hidden<C> = C extends { guarded: true } ? undefined : never;

type ColumnsLike<S extends Schema, T extends keyof S, Trait> = {
  [C in keyof S[T]["columns"]]: S[T]["columns"][C] extends Trait ? C : never;
}[keyof S[T]["columns"]];

type Filled = { nullable: true } | { default: {} } | { generated: true } | { triggered: true };

/** The columns that a pending row may lack. A row is shown only with its whole key. */
type Absent<S extends Schema, T extends keyof S> = Exclude<
  ColumnsLike<S, T, Filled>,
  S[T]["key"][number] | ColumnsLike<S, T, { required: true }>
>;

/** A row as Postgres has it. */
export type SavedRow<S extends Schema, T extends keyof S> = {
  readonly [C in keyof S[T]["columns"]]: Value<S[T]["columns"][C]> | Hidden<S[T]["columns"][C]>;
} & {};

/** A row as a client shows it. While its insert is pending, a column that the insert left out is `undefined`. */
export type Row<S extends Schema, T extends keyof S> = Flat<
  Omit<SavedRow<S, T>, Absent<S, T>> & Partial<Pick<SavedRow<S, T>, Absent<S, T>>>
>;

type AnyColumn<S extends Schema> = { [T in keyof S]: keyof S[T]["columns"] }[keyof S];

/** A query's answer as Postgres gives it: none of its rows, or of their related rows, is pending. */
export type Saved<S extends Schema, Data> = Data extends Uint8Array | string | number | bigint
  ? Data
  : Data extends readonly (infer R)[]
    ? readonly Saved<S, R>[]
    : Data extends object
      ? { [F in keyof Data]-?: F extends AnyColumn<S> ? Data[F] : Saved<S, Data[F]> }
      : Data;

/**
 * Makes inserts and upserts give these columns, though Postgres could fill them in. A pending row then always has them, so
 * their types do not allow `undefined`. The table's rule must let an insert set them.
 *
 *     export const schema = withRequiredColumns(generated, { issue: ["status", "assignee_id"] });
 */
export function withRequiredColumns<
  S extends Schema,
  const Names extends {
    [T in keyof S]?: readonly Exclude<keyof S[T]["columns"], ColumnsLike<S, T, { generated: true }>>[];
  },
>(schema: S, _columns: Names) {
  return schema as unknown as {
    readonly [T in keyof S]: Names[T] extends readonly (infer Name)[]
      ? Omit<S[T], "columns"> & { readonly columns: RequiredColumns<S[T]["columns"], Name> }
      : S[T];
  };
}

type RequiredColumns<Columns, Name> = {
  readonly [C in keyof Columns]: C extends Name ? Columns[C] & { required: true } : Columns[C];
};

type Inputs<S extends Schema, T extends keyof S> = { [C in keyof S[T]["columns"]]: Input<S[T]["columns"][C]> };

type Needed<Columns> = {
  [C in keyof Columns]: Columns[C] extends { nullable: true } | { default: {} } | { generated: true } ? never : C;
}[keyof Columns];

/** A row's primary key. */
export type Key<S extends Schema, T extends keyof S> = Pick<Inputs<S, T>, S[T]["key"][number]>;

/** The key, and any other columns. One that is `undefined` is left as it is. */
export type Update<S extends Schema, T extends keyof S> = Flat<Key<S, T> & Partial<Inputs<S, T>>>;

/** The key, and every column that Postgres cannot fill in. */
export type PartialUpsert<S extends Schema, T extends keyof S> = Flat<
  Update<S, T> & Pick<Inputs<S, T>, Needed<S[T]["columns"]>>
>;

type Promised<S extends Schema, T extends keyof S> = Pick<Inputs<S, T>, ColumnsLike<S, T, { required: true }>>;

/** The key, every column that Postgres cannot fill in, and those of `withRequiredColumns`. */
export type Upsert<S extends Schema, T extends keyof S> = Flat<PartialUpsert<S, T> & Promised<S, T>>;

type Serial<Columns> = { [C in keyof Columns]: Columns[C] extends { serial: true } ? C : never }[keyof Columns];

/** The name of the serial or identity column in a table's key, if it has one. */
export type SerialColumn<S extends Schema, T extends keyof S> = Serial<S[T]["columns"]>;

/** The key but for a serial or identity column, and every column that Postgres cannot fill in. */
export type PartialInsert<S extends Schema, T extends keyof S> = Flat<
  Partial<Inputs<S, T>> &
    Pick<Inputs<S, T>, Exclude<S[T]["key"][number], Serial<S[T]["columns"]>> | Needed<S[T]["columns"]>>
>;

/** As `Upsert`, but it may leave out a serial or identity column of the key. */
export type Insert<S extends Schema, T extends keyof S> = Flat<PartialInsert<S, T> & Promised<S, T>>;

/** The value of the serial or identity column in a table's key. A table without one has `undefined`. */
export type Id<S extends Schema, T extends keyof S> = string extends keyof S
  ? unknown
  : [Serial<S[T]["columns"]>] extends [never]
    ? undefined
    : Value<S[T]["columns"][Serial<S[T]["columns"]>]>;
