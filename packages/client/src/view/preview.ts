/** Chooses what the next start is to show while it reads a large replica: the first few open queries, and their rows. */
import type { Row, Table } from "../replica/table.ts";
import type { Level, View } from "./view.ts";

// Each commit looks up all these rows, and a change to any stores them all. So no query is added once there are enough.
const ENOUGH_BYTES = 16_384;
const MOST_BYTES = 131_072;
/** Looking up a row costs about as much as storing this many bytes. */
const BYTES_PER_ROW = 64;

/**
 * A query is taken with all its related rows, or not at all. Those must be all that its answer depends on, which is not so
 * with an aggregate or an `exists`.
 */
export function toPreview(watches: Iterable<{ readonly key: string; readonly view?: View | undefined }>) {
  const taken: [Table, Row][] = [];
  const keys: string[] = [];
  const tables = new Set<number>();
  let bytes = 0;
  const fits = ({ plan, lists, below }: Level): boolean =>
    !plan.aggregate &&
    !plan.subqueries[0] &&
    tables.add(plan.table.layout.id) &&
    [...lists.values()].every(({ window }) =>
      window.rows.every(
        (row, i) =>
          i >= plan.limit ||
          (taken.push([plan.table, row]) && (bytes += row.bytes.length + BYTES_PER_ROW) < MOST_BYTES),
      ),
    ) &&
    below.every(fits);
  for (const { key, view } of watches) {
    const before = [taken.length, bytes] as const;
    bytes += key.length;
    if (view && fits(view.root.level)) keys.push(key);
    else [taken.length, bytes] = before;
    if (bytes > ENOUGH_BYTES) break;
  }
  return [taken, keys, tables] as const;
}
