/** Chooses the rows that the next start is to show while it reads a large replica: those of the first few open queries. */
import type { Row, Table } from "../replica/table.ts";
import type { Level, View } from "./view.ts";

// Each commit looks up all these rows, and a change to any stores them all. So no query is added once there are enough.
const ENOUGH_BYTES = 16_384;
const MOST_BYTES = 131_072;
/** Looking up a row costs about as much as storing this many bytes. */
const BYTES_PER_ROW = 64;

/** A query is taken with all its related rows, or not at all. */
export function rowsToPreview(watches: Iterable<{ readonly view?: View | undefined }>): [Table, Row][] {
  const taken: [Table, Row][] = [];
  let bytes = 0;
  const fits = ({ plan, lists, below }: Level): boolean =>
    [...lists.values()].every(({ window }) =>
      window.rows.every(
        (row, i) =>
          i >= plan.limit ||
          (taken.push([plan.table, row]) && (bytes += row.bytes.length + BYTES_PER_ROW) < MOST_BYTES),
      ),
    ) && below.every(fits);
  for (const { view } of watches) {
    const before = [taken.length, bytes] as const;
    if (view && !fits(view.root.level)) [taken.length, bytes] = before;
    if (bytes > ENOUGH_BYTES) break;
  }
  return taken;
}
