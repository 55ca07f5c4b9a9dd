/** What a write leaves unknown, beyond the values that it leaves out. */
import { cell, splitCells, type Bytes } from "./bytes.ts";
import type { Row, Table, Unknown } from "./table.ts";

function rowKnowing(table: Table, given: ReadonlyMap<number, Bytes | null>, known: readonly number[]): Row {
  const all = [...table.layout.columns.keys()];
  return table.parse(
    all.map((at) => cell(known.includes(at) ? given.get(at)! : null)).join(""),
    all.filter((at) => !known.includes(at)),
  );
}

/** A value that is synced as text is shown as it was written. Postgres may print it otherwise, and queries compare that. */
export function respelled(table: Table, given: ReadonlyMap<number, Bytes | null>, old: Row | undefined): Unknown[] {
  const columns = [...given].flatMap(([at, bytes]) => {
    const { compares } = table.types[at]!.elem ?? table.types[at]!;
    return compares && bytes !== null && bytes !== (old && splitCells(old.bytes)[at]) ? at : [];
  });
  return columns.length > 0 ? [{ row: rowKnowing(table, given, []), columns }] : [];
}

/** For a pending row whose temporary id is below an earlier one's, where its real id will be above. */
export const outOfOrder = (table: Table, serial: number): Unknown => ({
  row: rowKnowing(table, new Map(), []),
  columns: [serial],
});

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
  const knowing = (known: readonly number[]) => rowKnowing(table, given, known);
  const held = old ? { held: table.held(old.bytes) } : {};
  if (!isUpdate) return [{ row: knowing(key), former: true, ...held }];
  const isSet = (at: number) => named.includes(at) && !key.includes(at);
  const changed = all.filter((at) => isSet(at) || columns[at]!.sources?.some((name) => isSet(table.column(name))));
  return [
    { row: knowing(key), columns: changed, former: true, ...held },
    { row: knowing([...given.keys()]), columns: changed, ...held },
  ];
}
