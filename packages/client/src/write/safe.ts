/** Mutators that check their arguments, and act as their user. Both only wrap a function, so any mutator may call another. */
import type { Schema } from "../query/schema.ts";
import type { Transaction } from "./mutators.ts";

/** A `tx` that reads and writes as the user's own client would: under the read rules, the write rules and their lists of columns. */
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
 * Defines mutators whose `tx` acts as the user. If the rules refuse one of its operations, the whole write is rejected as a
 * row write would be, even if the mutator catches the error.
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

/**
 * Gives a mutator a schema for its arguments, and the type that this implies. A write that fails it is rejected as `mutator`:
 * at once on the device, and in any case on the backend. The schema gets the arguments as they are sent, so a `Date` is a string.
 * A call without any gives it `null`, and `undefined` if it refuses that.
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
    const result = await validate(args);
    if (result.issues) throw new Error(complaint(result));
    return await run(tx, result.value);
  }
  function objection(args: unknown): string | undefined {
    const result = validate(args);
    return "then" in result ? void result.catch(() => {}) : complaint(result);
  }
  return Object.assign(validated, { objection });
}
