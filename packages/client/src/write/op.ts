import type { Json } from "../query/schema.ts";

export type Verb = "insert" | "update" | "upsert" | "delete";

/** A row operation, as the protocol has it. `serial` names the column of an insert whose value is a temporary id. */
export type Op = { readonly [verb in Verb]?: string } & {
  /** In place of a verb: it changes nothing, and the write is rejected unless the row has these values. */
  readonly expect?: string;
  /** The pending writes that a condition was made on. */
  readonly after?: readonly string[];
  /** The values beneath those writes, for its short columns. */
  readonly confirmed?: Record<string, Json>;
  readonly row: Record<string, Json>;
  readonly serial?: string;
  /** The JSON columns whose present text the device does not know. If that reads the same, the node is to leave it. */
  readonly keep?: readonly string[];
  /** The columns whose values are those that the device had synced. The node leaves out any that the user may not write. */
  readonly same?: readonly string[];
  /** By column, the type for which its value was made. An entry also holds for the write's later operations on the table. */
  readonly types?: Readonly<Record<string, string>>;
};

export const tableOf = (op: Op): string => op.insert ?? op.update ?? op.upsert ?? op.delete ?? op.expect ?? "";

/** A node that does not know `after` would pass over it. So it is sent with a condition on no row, which such a node rejects. */
export function guarded<Body extends { readonly ops?: readonly Op[] }>(body: Body): Body {
  const naming = body.ops?.find((op) => op.after);
  return naming ? { ...body, ops: [...body.ops!, { expect: naming.expect, row: {} }] } : body;
}
