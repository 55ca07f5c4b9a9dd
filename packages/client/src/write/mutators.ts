/** Named mutators: one function that guesses on the client, and decides on the app's backend. */
import { enter, toLiteral, withClassFields } from "../query/ast.ts";
import type { AnyQuery } from "../query/query.ts";
import { toArray } from "../replica/bytes.ts";
import { checkJson } from "../replica/json.ts";
import { hexBytes, type Claims } from "../replica/literal.ts";
import type { Id, Insert, Json, Key, Schema, SerialColumn, TableName, Update, Upsert } from "../query/schema.ts";
import type { Label } from "./labels.ts";

export type { Claims, Label };

/** The compiler shows this name to whoever has left out the label. */
type NeedsALabelWithout<Column extends string> = { [C in Column]: {} };

/** What a mutator's insert takes after the table: the row, and a label if the row leaves its id to Postgres. */
export type Labelled<S extends Schema, T extends keyof S, R> = [SerialColumn<S, T>] extends [never]
  ? [row: R]
  : [row: R & NeedsALabelWithout<SerialColumn<S, T> & string>] | [row: R, label: Label];

/** The row operations that name the whole key. The fourth is `insert`, which also gives the row's id. */
export interface RowChanger<S extends Schema, Returns> {
  /** Changes the columns that are given. The write is rejected if the row is missing. */
  update<T extends TableName<S>>(table: T, row: Update<S, T>): Returns;
  /** Updates the row with this key, or inserts it if there is none. */
  upsert<T extends TableName<S>>(table: T, row: Upsert<S, T>): Returns;
  /** Deletes the row with this key. */
  delete<T extends TableName<S>>(table: T, key: Key<S, T>): Returns;
}

export interface WriteConditions<Column extends string = string, Seen extends object = object> {
  /**
   * The write is rejected as `changed`, and kept, if somebody else has changed these columns since the app was shown them.
   * If the app has not been shown one of those values, the call throws a `LevadaError` with the code `not_seen`.
   */
  readonly ifUnchanged?: readonly Column[];
  /** The row on which the write was made, such as a form's from when editing began. By default it is the one shown now. */
  readonly seen?: Seen | undefined;
}

type ConditionsOn<S extends Schema, T extends TableName<S>> = WriteConditions<
  keyof S[T]["columns"] & string,
  { readonly [Column in keyof S[T]["columns"]]?: unknown }
>;

/** Outside a mutator, an update or a delete can depend on what the device saw. */
export interface ConditionalChanger<S extends Schema, Returns> extends Pick<RowChanger<S, Returns>, "upsert"> {
  /** Changes the columns that are given. The write is rejected if the row is missing. */
  update<T extends TableName<S>>(table: T, row: Update<S, T>, conditions?: ConditionsOn<S, T>): Returns;
  /** Deletes the row with this key. */
  delete<T extends TableName<S>>(table: T, key: Key<S, T>, conditions?: ConditionsOn<S, T>): Returns;
}

/** The operations of one `client.write`. */
export interface RowWriter<S extends Schema> extends ConditionalChanger<S, void> {
  /** Returns the row's id, which is temporary if Postgres is to make it. Later operations and writes may use it. */
  insert<T extends TableName<S>>(table: T, row: Insert<S, T>): Id<S, T>;
}

/** All that a mutator may use. On the client it is the replica, and on the backend a Postgres transaction. */
export interface Transaction<S extends Schema> extends RowChanger<S, Promise<void>> {
  /**
   * Gives the row's id. One that is left to Postgres is temporary on the client, and the row then needs a label, such as the id
   * of what it is made from. The temporary id stands for the row that the backend inserts into that table with the same label.
   */
  insert<T extends TableName<S>>(table: T, ...row: Labelled<S, T, Insert<S, T>>): Promise<Id<S, T>>;
  readonly location: "client" | "server";
  readonly claims: Claims;
  /** Answers a query, with this transaction's own changes. On the client, only from the rows that happen to be held. */
  read<Data>(query: AnyQuery<Data>): Promise<Data>;
}

/**
 * On the client a mutator runs again after each patch, so it must wait for nothing but `tx` and have no other effect:
 * pass ids and times as arguments. If it throws there, it shows nothing but is still sent. If it throws on the
 * backend, the write is rejected. `args` may hold JSON, bigints and bytes, and on the backend cannot be trusted.
 * What it returns on the backend is sent to the client that made the write, and may hold the same kinds of values.
 */
export type Mutator<S extends Schema, Args = never> = (tx: Transaction<S>, args: Args) => unknown;

export type Mutators<S extends Schema> = Readonly<Record<string, Mutator<S>>>;

/** Defines mutators that are trusted throughout: no rule guards their `tx`. Prefer `safeMutators`. */
export function defineMutators<S extends Schema, M extends Mutators<S>>(_schema: S, mutators: M): M {
  return mutators;
}

/** Renames the fields `$bigint`, `$bytes`, `$$bigint` and so on, if a value has any. */
function escaping(value: unknown, rename: (name: string) => string): unknown {
  const special = (name: string) => /^\$+(bigint|bytes)$/.test(name);
  if (!value || typeof value !== "object" || Array.isArray(value) || !Object.keys(value).some(special)) return value;
  return Object.fromEntries(Object.entries(value).map(([name, v]) => [special(name) ? rename(name) : name, v]));
}

/**
 * Turns a mutator's arguments into the JSON that the backend is sent. A bigint becomes `{"$bigint": "123"}`, and a `Uint8Array`
 * `{"$bytes": "\\x01ff"}`. A field of the app's own that is named so gets a further `$`.
 * It throws for what JSON would lose, such as `NaN` or a `Map`. `check` is given each object first.
 */
export function encodeArgs(args: unknown, check?: (part: object) => void): Json {
  /** The objects that enclose the present field, outermost first: each as the app has it, and as it is encoded. */
  const path: [given: unknown, encoded: unknown][] = [];
  const [around, cut] = [new Set(), new Map()];
  function encode(this: Record<string, unknown>, field: string, v: unknown) {
    if (this[field] instanceof Uint8Array) return { $bytes: toLiteral(this[field]) };
    [this[field], v].forEach(checkJson); // before its `toJSON`, and after
    if (typeof v === "bigint") return { $bigint: String(v) };
    if (!v || typeof v !== "object") return v;
    check?.(v);
    while (path.length > 0 && path.at(-1)![1] !== this) around.delete(path.pop()![0]);
    const [given, encoded] = [this[field], escaping(withClassFields(v, around, cut), (name) => `$${name}`)];
    enter(around, given);
    path.push([given, encoded]);
    return encoded;
  }
  return JSON.parse(JSON.stringify(args ?? null, encode));
}

/** Undoes `encodeArgs`. */
export function decodeArgs(args: Json | undefined): unknown {
  return JSON.parse(JSON.stringify(args ?? null), (_, v) => {
    if (typeof v?.$bigint === "string" && /^-?\d+$/.test(v.$bigint)) return BigInt(v.$bigint);
    const bytes = typeof v?.$bytes === "string" && v.$bytes.startsWith("\\x") ? hexBytes(v.$bytes.slice(2)) : undefined;
    return bytes === undefined ? escaping(v, (name) => name.replace("$$", "$")) : toArray(bytes);
  });
}
