/** Which rows the pending writes name. It changes in the same step as the queries, and never shows a replay half way. */
import { callEach, listen } from "../live.ts";
import type { Sortable } from "../replica/decode.ts";
import type { Replica } from "../replica/replica.ts";
import type { Beneath, Table } from "../replica/table.ts";
import { shownIds } from "../write/beneath.ts";
import type { SettledIds } from "../write/ids.ts";

export function newWrittenRows() {
  const listeners = new Set<() => void>();
  let shown = new Map<string, readonly [Table, Table["beneath"], Table["pending"]]>();
  let round = 0;
  let realIds: SettledIds | undefined;
  let stamp: readonly unknown[] = [];
  let changed = false;
  return {
    subscribe: (listener: () => void) => listen(listeners, listener),

    has(name: string, key: object): boolean {
      const [table, written] = shown.get(name) ?? [];
      return !!table && shownIds(table, key, realIds).some((id) => written!.has(id));
    },

    beneath(name: string, id: Sortable): Beneath | undefined {
      let list = shown.get(name)?.[2].get(id);
      while (list?.round === round) list = list.prior; // it has been laid since
      return list;
    },

    /** Takes a replica on which all pending writes are laid. `tell` then calls the listeners. */
    update(replica: Replica, ids: SettledIds | undefined): void {
      const next = replica.laid ? [replica, replica.rebases, replica.laid] : [];
      [realIds, round] = [ids, replica.round];
      if (next.length === stamp.length && next.every((part, i) => part === stamp[i])) return;
      const tables = [...replica.allTables].filter((table) => table.beneath.size > 0);
      shown = new Map(tables.map((table) => [table.layout.name, [table, table.beneath, table.pending]]));
      [stamp, changed] = [next, true];
    },

    tell(): void {
      if (!changed) return;
      changed = false;
      callEach<void>(listeners, () => {});
    },
  };
}
