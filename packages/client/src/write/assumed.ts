/**
 * A pending row shows the defaults that the device knows, and Postgres may have others by now. If the app saves such a row
 * whole, nobody can tell whether it has set those values. So the write says which defaults it repeats, and waits for the row's
 * insert. It is rejected if one of them is out of date, and would change the row. So it is for a copy.
 */
import { attempt } from "../attempt.ts";
import { fieldOf, own, toLiteral } from "../query/ast.ts";
import type { Json, Schema } from "../query/schema.ts";
import { splitCells } from "../replica/bytes.ts";
import { appValue } from "../replica/decode.ts";
import { parseLiteral } from "../replica/literal.ts";
import type { Replica } from "../replica/replica.ts";
import { fingerprint } from "../replica/retyped.ts";
import type { Table } from "../replica/table.ts";
import type { Op } from "./op.ts";

/** Beyond so many rows, a write leaves out their keys, so that it stays within its size. */
const MOST_ROWS = 16;

interface Queued {
  readonly body: { readonly name?: string | undefined };
  readonly seenAt: Date;
}

/** A write has no name if it never leaves its tab. Those of one instant share a mark, which only makes for a longer wait. */
export const markOf = ({ body, seenAt }: Queued): string => body.name ?? `${+seenAt}`;

export interface Assumed {
  /** The mark of the last of the writes that insert the rows. */
  readonly after: string | undefined;
  /** Each is an update that has a row's key, and the defaults that the write repeats. */
  readonly ops: readonly Op[];
}

/** Is the `fingerprint` of the value that the app reads. */
function printOf({ types }: Table, at: number, literal: Json): number | undefined {
  return attempt(() => fingerprint(appValue(types[at]!, parseLiteral(types[at]!, literal))));
}

/** An object that a write may save. */
export type Saved = readonly [table: string, row: object, mayInsert: boolean];

/** The defaults that a new row may have copied from any pending row, each with the mark of a write that inserts one. */
function copiable({ latestDefaults, defaulted }: Table) {
  return [...latestDefaults].flatMap(([at, [literal, id]]) =>
    defaulted.has(id) ? [[at, literal, defaulted.get(id)!.by] as const] : [],
  );
}

/** `queue` has the pending writes. */
export function assumedBy(
  schema: Schema,
  replica: Replica,
  saved: readonly Saved[],
  queue: readonly Queued[],
): Assumed | undefined {
  const makers = new Set<string>();
  const rows = saved.flatMap(([name, object, mayInsert]) => {
    const table = replica.find(name);
    if (!table?.defaulted.size) return [];
    const id = attempt(() => table.idIn(object));
    const shown = table.defaulted.get(id!);
    const mayBeCopy = mayInsert && !replica.confirmedIn(table)(id!);
    const { columns, key } = table.layout;
    const valueAt = (at: number) => fieldOf(object, columns[at]!.name);
    const lacks = (at: number) =>
      own(own(schema, name)?.columns, columns[at]!.name) &&
      valueAt(at) === undefined &&
      !table.rows.get(id!)?.absent?.includes(at) &&
      !(mayBeCopy && (key.includes(at) || table.everAbsent.has(at)));
    // An object that has less than any query gives is not a row that was read, so the app has chosen its fields.
    const read = [...table.selections.values()].filter((selection) => !selection.some(lacks)).flat();
    const defaults = [...(shown?.defaults ?? [])]
      .map(([at, literal]) => [at, literal, shown!.by] as const)
      .concat(mayBeCopy ? copiable(table).filter(([at]) => !shown?.defaults.has(at)) : [])
      .filter(([at, literal]) => read.includes(at) && printOf(table, at, literal) === fingerprint(valueAt(at)));
    if (defaults.length === 0) return [];
    for (const [, , by] of defaults) makers.add(by);
    return {
      name,
      defaults: defaults.map(([at, literal]) => [columns[at]!.name, literal]),
      key: shown ? key.map((at) => [columns[at]!.name, toLiteral(valueAt(at))]) : [],
    };
  });
  if (rows.length === 0) return undefined;
  const texts = rows.map(({ name, defaults, key }) =>
    JSON.stringify({ update: name, row: Object.fromEntries(defaults.concat(rows.length > MOST_ROWS ? [] : key)) }),
  );
  const after = queue.map(markOf).findLast((mark) => makers.has(mark));
  return { after, ops: Array.from(new Set(texts), (text) => JSON.parse(text)) };
}

/** Whether an assumed value is neither its column's default nor, for all that the device knows, the row's own. */
export function isOutdated(replica: Replica, { update, row }: Op): boolean {
  const table = replica.find(update!);
  if (!table) return false;
  const confirmed = attempt(() => replica.confirmedIn(table)(table.idIn(row)));
  return table.layout.columns.some(({ name, type, default: now }, at) => {
    if (!now || own(row, name) === undefined || table.layout.key.includes(at)) return false;
    const assumed = printOf(table, at, row[name]!);
    if (now !== true && assumed === printOf(table, at, now.value)) return false;
    return !confirmed || assumed !== fingerprint(appValue(type, splitCells(confirmed.bytes)[at]!));
  });
}
