/**
 * A form can outlast a restore, and its values can then match another change, or another row with its id. So a tab remembers
 * the rows that the app had read, and that had changed since by the time that Postgres's history did. A condition on such a
 * row is made on the former basis.
 */
import type { Sortable } from "../replica/decode.ts";
import type { Replica } from "../replica/replica.ts";

export function newFormerRows() {
  const bases = new Map<string, string>();
  return {
    basisOf: (table: string, id: Sortable) => bases.get(`${table} ${id}`),
    clear: () => bases.clear(),

    /** Returns what takes the replica once that is in the new history. */
    before(replica: Replica, basis: string): (next: Replica) => void {
      const read = replica.tables.flatMap((table) =>
        [...table.rows].flatMap(([id, row]) =>
          row.read ? { name: table.layout.name, id, row: table.beneath.get(id) ?? row } : [],
        ),
      );
      return (next) => {
        for (const { name, id, row } of read) {
          const table = next.find(name);
          if (row.succeeds || !table || next.confirmedIn(table)(id)?.bytes !== row.bytes)
            bases.set(`${name} ${id}`, basis);
        }
      };
    },
  };
}
