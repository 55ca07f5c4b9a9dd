/** A node states aggregates and assertions as rows of table 0. protocol/README.md describes those. */
import type { QueryAst } from "../query/ast.ts";
import { toWire } from "../query/names.ts";
import { fromText, type Bytes } from "../replica/bytes.ts";
import type { Replica } from "../replica/replica.ts";
import { fingerprint } from "../sync/content.ts";

/** The start of the key of each of a statement's rows: a hash of its place and of the query as the node gets it. */
export function nameOf({ schema }: Replica, root: QueryAst, path: string): Bytes {
  const { text, params } = toWire(schema, root);
  const values = Object.entries(JSON.parse(params)).sort(([a], [b]) => (a < b ? -1 : 1));
  const halves = fingerprint(
    fromText(path),
    fromText([text, ...values.map(([, value]) => JSON.stringify(value))].join("\0")),
  );
  return String.fromCharCode(...halves.flatMap((half) => [24, 16, 8, 0].map((shift) => (half >> shift) & 255)));
}
