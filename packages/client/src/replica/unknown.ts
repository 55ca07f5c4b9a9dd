/** What the pending writes have done to a table that the device cannot know. Answers that depend on it are not complete. */
import { cell, type Bytes } from "./bytes.ts";
import type { Sortable } from "./decode.ts";
import type { Row, Table } from "./table.ts";

export interface Unknown {
  /** What is known of a row. Its other columns are `absent`. */
  readonly row: Row;
  /** It matters only to a query that depends on one of these. Without them, the whole row may have come or gone. */
  readonly columns?: readonly number[];
  /** Set if `row` is shown under this id. A later write that replaces it ends the doubt. */
  readonly shownAs?: Sortable;
  /** It is about the row before the write. A complete list would have brought that, so it matters only to an aggregate. */
  readonly former?: boolean;
  /** The column families that the device has of the row. A query that needs no others sees the write. */
  readonly held?: number;
}

/**
 * For a write to a row that the device lacks, in whole or in part. `given` has the key and the values that it sets.
 * An upsert's new row is shown, so only what that replaces is unknown.
 */
export function unseenWrite(
  table: Table,
  isUpdate: boolean,
  given: ReadonlyMap<number, Bytes | null>,
  named: readonly number[],
  old: Row | undefined,
): Unknown[] {
  const { key, columns } = table.layout;
  const all = [...columns.keys()];
  const knowing = (known: readonly number[]) =>
    table.parse(
      all.map((at) => cell(known.includes(at) ? given.get(at)! : null)).join(""),
      all.filter((at) => !known.includes(at)),
    );
  const held = old ? { held: table.held(old.bytes) } : {};
  if (!isUpdate) return [{ row: knowing(key), former: true, ...held }];
  const isSet = (at: number) => named.includes(at) && !key.includes(at);
  const changed = all.filter((at) => isSet(at) || columns[at]!.sources?.some((name) => isSet(table.column(name))));
  return [
    { row: knowing(key), columns: changed, former: true, ...held },
    { row: knowing([...given.keys()]), columns: changed, ...held },
  ];
}
