/**
 * Mutators that check their arguments, and act as their user. Both only wrap a function, so any mutator may call
 * another.
 */
import type { Schema } from "../query/schema.ts";
import { idsIn } from "./ids.ts";
import type { Transaction } from "./mutators.ts";

/**
 * A `tx` that reads and writes as the user's own client would: under the read rules, the write rules and their lists of
 * columns.
 */
export interface UserTransaction<S extends Schema> extends Transaction<S> {
  /** The same transaction with no rules, for what the user may not do. On the backend, `sql` and an ORM need it. */
  readonly trusted: Transaction<S>;
}

type Unwrapped<S extends Schema, F> = F extends (tx: never, ...args: infer Args) => infer Value
  ? (tx: Transaction<S>, ...args: Args) => Value
  : never;

/** The backend's `tx` has a method of this name. */
const asUser = Symbol.for("levada.asUser");

function userOf(tx: Transaction<Schema> & { [asUser]?(): unknown }): unknown {
  if ("trusted" in tx) return tx;
  if (tx.location === "client") return { ...tx, trusted: tx }; // the replica has only what the user may read
  if (!tx[asUser]) throw new TypeError("safeMutators needs the @levada/server of the same release");
  return tx[asUser]();
}

/**
 * Defines mutators whose `tx` acts as the user. If the rules refuse one of its operations, the whole write is rejected
 * as a row write would be, even if the mutator catches the error.
 */
export function safeMutators<
  S extends Schema,
  M extends Readonly<Record<string, (tx: UserTransaction<S>, args: never) => unknown>>,
>(_schema: S, mutators: M): { readonly [N in keyof M]: Unwrapped<S, M[N]> } {
  const safe = (run: (tx: never, args: never) => unknown) =>
    Object.assign((tx: Transaction<Schema>, args: never) => run(userOf(tx) as never, args), run);
  return Object.fromEntries(Object.entries(mutators).map(([name, run]) => [name, safe(run)])) as never;
}

type Validation<Output> =
  | { readonly value: Output; readonly issues?: undefined }
  | {
      readonly issues: readonly {
        readonly message: string;
        readonly path?: readonly (PropertyKey | { readonly key: PropertyKey })[] | undefined;
      }[];
    };

/** A schema of Zod, Valibot, ArkType or any other library that follows standardschema.dev. */
export interface StandardSchema<Input = unknown, Output = Input> {
  readonly "~standard": {
    readonly validate: (value: unknown) => Validation<Output> | Promise<Validation<Output>>;
    readonly types?: { readonly input: Input; readonly output: Output } | undefined;
  };
}

function complaint({ issues }: Validation<unknown>): string | undefined {
  const names = (path: readonly unknown[] = []) => path.map((part) => String(Object(part).key ?? part)).join(".");
  const lines = issues?.map(({ path, message }) => [names(path), message].filter(Boolean).join(": "));
  return lines && `invalid arguments: ${lines.join("; ")}`;
}

type Path = readonly PropertyKey[];

const valueAt = (value: unknown, path: Path) => path.reduce((part, key) => Object(part)[key], value);

function withValue(value: unknown, [key, ...rest]: Path, leaf: unknown): unknown {
  if (key === undefined) return leaf;
  const copy = Array.isArray(value) ? [...value] : { ...(value as object) };
  return Object.assign(copy, { [key]: withValue(Object(value)[key], rest, leaf) });
}

/**
 * A temporary id has 16 digits, which the schema of an `int4` refuses. For the device's guess, the schema is given 1 in
 * the place of each such id, and the id is put back afterwards. Gives nothing if the schema refuses more, or changes
 * that value.
 */
async function despiteIds<Output>(
  args: unknown,
  { issues = [] }: Validation<Output>,
  validate: (args: unknown) => Validation<Output> | Promise<Validation<Output>>,
): Promise<Validation<Output> | undefined> {
  const ids = issues.map(({ path = [] }) => {
    const keys = path.map((part) => Object(part).key ?? part);
    const id = valueAt(args, keys);
    return { keys, id, one: typeof id === "bigint" ? 1n : 1 };
  });
  if (!ids.every(({ id, one }) => typeof id === typeof one && idsIn(String(id))[0])) return undefined;
  const result = await validate(ids.reduce((all, { keys, one }) => withValue(all, keys, one), args));
  if (result.issues || ids.some(({ keys, one }) => valueAt(result.value, keys) !== one)) return undefined;
  return { value: ids.reduce((all, { keys, id }) => withValue(all, keys, id), result.value as unknown) as Output };
}

/**
 * Gives a mutator a schema for its arguments, and the type that this implies. A write that fails it is rejected as
 * `mutator`: at once on the device unless it has a temporary id, and in any case on the backend. The schema gets the
 * arguments as they are sent, so a `Date` is a string. A call without any gives it `null`, and `undefined` if it
 * refuses that.
 */
export function withArgs<Tx, Input, Output, Value>(
  schema: StandardSchema<Input, Output>,
  run: (tx: Tx, args: Output) => Value,
): (tx: Tx, args: Input) => Promise<Awaited<Value>> {
  function validate(args: unknown) {
    const { "~standard": standard } = schema;
    const orMissing = (result: Validation<Output>) =>
      result.issues && args === null ? standard.validate(undefined) : result;
    const result = standard.validate(args);
    return "then" in result ? result.then(orMissing) : orMissing(result);
  }
  async function validated(tx: Tx, args: Input): Promise<Awaited<Value>> {
    let result = await validate(args);
    if (result.issues && Object(tx).location === "client")
      result = (await despiteIds(args, result, validate)) ?? result;
    if (result.issues) throw new Error(complaint(result));
    return await run(tx, result.value);
  }
  function objection(args: unknown): string | undefined {
    const result = validate(args);
    return "then" in result ? void result.catch(() => {}) : complaint(result);
  }
  return Object.assign(validated, { objection });
}
