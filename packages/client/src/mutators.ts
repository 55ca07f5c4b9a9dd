/** Named mutators: one function that guesses on the client, and decides on the app's backend. */
import type { AnyQuery } from "./query.ts";
import type { Insert, Json, Key, Schema, TableName, Update } from "./schema.ts";

/** The claims of the user's token. An integer that a double cannot hold is a string. */
export interface Claims {
  readonly sub: string | number;
  readonly [name: string]: Json;
}

/** The four row operations. Each names the whole key. */
export interface RowWriter<S extends Schema, Returns> {
  insert<T extends TableName<S>>(table: T, row: Insert<S, T>): Returns;
  update<T extends TableName<S>>(table: T, row: Update<S, T>): Returns;
  upsert<T extends TableName<S>>(table: T, row: Insert<S, T>): Returns;
  delete<T extends TableName<S>>(table: T, key: Key<S, T>): Returns;
}

/** All that a mutator may use. On the client it is the replica, and on the backend a Postgres transaction. */
export interface Transaction<S extends Schema> extends RowWriter<S, Promise<void>> {
  readonly location: "client" | "server";
  readonly claims: Claims;
  /** Answers a query, with this transaction's own changes. On the client, only from the rows that happen to be held. */
  read<Data>(query: AnyQuery<Data>): Promise<Data>;
}

/**
 * On the client a mutator runs again after each patch, so it must wait for nothing but `tx` and have no other effect:
 * pass ids and times as arguments. If it throws there, it shows nothing but is still sent. If it throws on the
 * backend, the write is rejected. `args` may hold JSON and bigints, and on the backend cannot be trusted.
 */
export type Mutator<S extends Schema, Args = never> = (tx: Transaction<S>, args: Args) => Promise<void> | void;

export type Mutators<S extends Schema> = Readonly<Record<string, Mutator<S>>>;

/** Types the `tx` of each mutator, and keeps the types of their arguments for `client.mutate`. */
export function defineMutators<S extends Schema, M extends Mutators<S>>(_schema: S, mutators: M): M {
  return mutators;
}

/** Turns a mutator's arguments into the JSON that the backend is sent. A bigint becomes `{"$bigint": "123"}`. */
export function encodeArgs(args: unknown): Json {
  return JSON.parse(JSON.stringify(args ?? null, (_, v) => (typeof v === "bigint" ? { $bigint: String(v) } : v)));
}

/** Undoes `encodeArgs`. */
export function decodeArgs(args: Json | undefined): unknown {
  return JSON.parse(JSON.stringify(args ?? null), (_, v) => (typeof v?.$bigint === "string" ? BigInt(v.$bigint) : v));
}
