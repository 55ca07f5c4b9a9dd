/** Finds whether an answer depends on something that a pending write has left unknown. Each plan looks at each unknown once. */
import type { Sortable } from "../replica/decode.ts";
import { combine, type Unknown } from "../replica/table.ts";
import type { Plan } from "./plan.ts";
import { needsOtherRows } from "./reach.ts";
import { viewExtensions, type Level } from "./view.ts";

interface Found {
  /** The table's unknowns, of which so many have been looked at. */
  readonly among: readonly Unknown[];
  seen: number;
  /** Those that matter to the plan, by the value of its join, or under `undefined` if that is unknown too. */
  readonly byJoin: Map<Sortable | undefined, Unknown[]>;
}

const foundFor = new WeakMap<Plan, Found>();

function unknownsOf(plan: Plan): Found["byJoin"] {
  const { unknowns } = plan.table;
  let found = foundFor.get(plan);
  if (found?.among !== unknowns) foundFor.set(plan, (found = { among: unknowns, seen: 0, byJoin: new Map() }));
  for (; found.seen < unknowns.length; found.seen++) {
    const unknown = unknowns[found.seen]!;
    if (!plan.dependsOn(unknown)) continue;
    const { row } = unknown;
    const join = plan.columns.some((at) => row.absent!.includes(at)) ? undefined : combine(row, plan.columns);
    (found.byJoin.get(join) ?? found.byJoin.set(join, []).get(join)!).push(unknown);
  }
  return found.byJoin;
}

/** Whether any of them still stands. It drops some of those that do not. */
function anyStands({ table }: Plan, unknowns: Unknown[]): boolean {
  const isReplaced = ({ row, shownAs }: Unknown) => {
    if (shownAs === undefined) return false;
    const now = table.rows.get(shownAs);
    return now?.bytes !== row.bytes || now.absent?.join() !== row.absent!.join();
  };
  while (unknowns[0] && isReplaced(unknowns.at(-1)!)) unknowns.pop();
  return unknowns.length > 0;
}

/** `lists` has the values of the join that are shown. A subquery's parents are not kept, so any counts there. */
function hasUnknown(plan: Plan, lists?: Level["lists"]): boolean {
  if (plan.table.unknowns[0])
    for (const [join, unknowns] of unknownsOf(plan))
      if ((join === undefined || (lists?.has(join) ?? true)) && anyStands(plan, unknowns)) return true;
  return plan.subqueries.some((sub) => hasUnknown(sub));
}

function meetsUnknown(level: Level): boolean {
  const { plan, lists, below } = level;
  if (lists.size === 0) return false;
  if (plan.rankedBy && hasUnknown(plan.rankedBy)) return true; // the device lacks some of the junction's rows
  return hasUnknown(plan, lists) || (!!plan.aggregate && viewExtensions.isInDoubt!(level)) || below.some(meetsUnknown);
}

export const isInDoubt = (root: Level): boolean => meetsUnknown(root) || needsOtherRows(root);
