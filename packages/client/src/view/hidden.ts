/**
 * A row lacks a guarded column family if a rule hides that, but also if no query has asked for it. The device can tell the two
 * apart only in a row that the node has listed for a query which shows the family.
 */
import type { Sortable } from "../replica/decode.ts";
import type { Row } from "../replica/table.ts";
import type { Plan } from "./plan.ts";
import { onConfirmed, sentFor } from "./sent.ts";
import { beyondJunction, type Level } from "./view.ts";

const plansOf = (plan: Plan): Plan[] => [plan, ...plan.related.flatMap(([, child]) => plansOf(child))];

/** The guarded families that some whole queries have asked for, by the id of a table's row. */
function askedBy(roots: readonly Plan[], { table }: Plan): Map<Sortable, number> {
  const asked = new Map<Sortable, number>();
  for (const root of roots)
    for (const plan of plansOf(root))
      for (const row of plan.table === table && plan.showsGuarded ? sentFor(root)(plan).listed : [])
        asked.set(table.idOf(row), (asked.get(table.idOf(row)) ?? 0) | plan.showsGuarded);
  return asked;
}

const askedByOwn = onConfirmed((plan, root) => askedBy([root], plan));
const askedByAny = onConfirmed((plan) =>
  askedBy(
    plan.replica.completeQueries().map((query) => plan.beside(query)),
    plan,
  ),
);

/** Whether a row would seem to have a hidden column which the user may read. `root` is given if the node has answered that. */
export function mayLackReadable(plan: Plan, row: Row, root?: Plan): boolean {
  const lacked = plan.showsGuarded & ~plan.table.held(row.bytes);
  if (!lacked) return false;
  const id = plan.table.idOf(row);
  const isBeyond = (asked: ReadonlyMap<Sortable, number>) => !!(lacked & ~(asked.get(id) ?? 0));
  return (!root || isBeyond(askedByOwn(plan, root))) && isBeyond(askedByAny(plan));
}

/** Whether a level shows such a row, or one below it. */
export function showsUnasked(level: Level, root?: Plan): boolean {
  const { plan, lists, below } = level;
  const [far] = plan.junction ? below : [];
  const shown = far?.plan ?? plan;
  for (const list of shown.showsGuarded ? lists.values() : []) {
    const rows = far ? beyondJunction(list).map(([row]) => row) : list.window.rows.slice(0, plan.limit);
    if (rows.some((row) => mayLackReadable(shown, row, root))) return true;
  }
  return (far?.below ?? below).some((child) => showsUnasked(child, root));
}
