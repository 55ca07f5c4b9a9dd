/**
 * Of a large schema, a node tells only the tables that the device uses. The others are compared with the app's by their digests,
 * once for each version of either schema. protocol/README.md specifies those, under "Schema, rows and keys".
 */
import { sqlColumn, sqlTable } from "../query/names.ts";
import type { Schema } from "../query/schema.ts";
import { fromArray, fromText, hash } from "../replica/bytes.ts";
import { findMisfit, shape } from "../replica/layout.ts";
import { Replica } from "../replica/replica.ts";
import type { Compared } from "./messages.ts";

/** What came of comparing the node's whole schema with an app's, which is known by a hash. */
export interface Comparison {
  readonly whole: string;
  readonly app: number;
  readonly misfit: string | undefined;
}

const hashOf = (text: string, salt = 0) => hash(salt, fromText(text));

function digestOf(schema: Schema, name: string): number {
  const { key, columns } = schema[name]!;
  const ofKey = key.map((column, place) => hashOf(sqlColumn(schema, name, column), 1 + place));
  const ofColumns = Object.entries(columns).map(([column, type]) => {
    const { sqlName = column, nullable = false, guarded = false, labels = [] } = type;
    return hashOf(`${sqlName} ${shape(type)} ${nullable} ${guarded}\n${labels.join("\n")}`);
  });
  return [...ofKey, ...ofColumns].reduce((sum, term) => (sum + term) | 0, 0);
}

const digests = new WeakMap<Schema, string>();

/** The `tables` of a `compare` message. */
export function digestsOf(schema: Schema): string {
  if (!digests.has(schema)) {
    const words = Object.keys(schema).flatMap((name) => [hashOf(sqlTable(schema, name)), digestOf(schema, name)]);
    digests.set(schema, btoa(fromArray(new Uint8Array(Int32Array.from(words).buffer))));
  }
  return digests.get(schema)!;
}

export const appOf = (schema: Schema): number => hashOf(digestsOf(schema));

/** Tabs may have different versions of the app. */
export const isOf = (schema: Schema, comparison: Comparison | undefined): comparison is Comparison =>
  !!comparison && comparison.app === appOf(schema);

export function comparisonOf(schema: Schema, { id, schema: differing, missing = [] }: Compared): Comparison {
  const gone = Object.keys(schema).find((name) => missing.includes(hashOf(sqlTable(schema, name)) >>> 0));
  const tables = new Replica(JSON.stringify(differing), schema).tables.map(({ layout }) => layout);
  const misfit = gone ? findMisfit({ [gone]: schema[gone]! }, [], false) : findMisfit(schema, tables, true);
  return { whole: id, app: appOf(schema), misfit };
}
