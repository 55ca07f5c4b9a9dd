/** The types of mutators that run only on the backend, where no row is pending. */
import type {
  AnyQuery,
  Id,
  Labelled,
  PartialInsert,
  PartialUpsert,
  Saved,
  Schema,
  TableName,
  Transaction,
} from "@levada/client";

/** A `tx` that is known to be Postgres's. It can be passed to a mutator that clients share. */
export type BackendTransaction<S extends Schema> = {
  readonly location: "server";
  /** Answers a query, with this transaction's own changes. Its rows have all the values that Postgres makes. */
  read<Data>(query: AnyQuery<Data>): Promise<Saved<S, Data>>;
  /** Gives the row's id. If Postgres makes that, a device's temporary id stands for the row with the same label. */
  insert<T extends TableName<S>>(table: T, ...row: Labelled<S, T, PartialInsert<S, T>>): Promise<Id<S, T>>;
  /** Updates the row with this key, or inserts it if there is none. */
  upsert<T extends TableName<S>>(table: T, row: PartialUpsert<S, T>): Promise<void>;
} & Transaction<S>;

export type BackendMutators<S extends Schema> = Readonly<
  Record<string, (tx: BackendTransaction<S>, args: never) => unknown>
>;

/** `defineMutators` for the backend's own versions, whose reads need no checks for values that are yet to be made. */
export function defineBackendMutators<S extends Schema, M extends BackendMutators<S>>(_schema: S, mutators: M): M {
  return mutators;
}
