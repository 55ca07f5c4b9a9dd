/** The parameters of declared queries. */
import type { Json } from "./schema.ts";

/**
 * Stands for a value that the caller of a declared query gives. A declaration's function runs once with placeholders,
 * to make the declaration, and again for each call, with that call's values. It cannot look at a value, so both runs
 * build the same query.
 */
export class Param<T, Optional extends boolean = false> {
  /** Only a type; it is never set. */
  declare readonly types?: { readonly value: T; readonly optional: Optional };
  readonly #state: ParamState;

  constructor(state: ParamState) {
    this.#state = state;
  }

  /** Bounds the length of a list for `in`, or the number for `limit`. */
  max(most: number): Param<T, Optional> {
    return new Param({ ...this.#state, max: most });
  }

  /** For the builder only. */
  static stateOf(param: Param<unknown, boolean>): ParamState {
    return param.#state;
  }
}

export interface ParamState {
  readonly name: string;
  readonly max?: number;
  /** Unset while the declaration is being made. Its value is `undefined` if the caller left the param out. */
  readonly call?: { readonly value: unknown };
}

/** Returns the caller's value, or else the param as a declaration spells it. */
export function valueOrReference(param: Param<unknown, boolean>): unknown {
  const { name, max, call } = Param.stateOf(param);
  if (!call) return (max === undefined ? { param: name } : { param: name, max }) satisfies Json;
  if (call.value === undefined) throw new TypeError(`the query needs a value for ${name}`);
  return call.value;
}
