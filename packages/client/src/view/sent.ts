/** Works out which lists a node has sent for a query, from the rows without the pending writes. */
import type { Sortable } from "../replica/decode.ts";
import { combine, knownCells, type Cells, type Row } from "../replica/table.ts";
import { joinedRows } from "./evidence.ts";
import type { Plan } from "./plan.ts";
import { Window } from "./window.ts";

export const sameItems = (a: readonly unknown[], b: readonly unknown[]) =>
  a.length === b.length && a.every((item, i) => item === b[i]);

/** Computes something of a plan on the confirmed rows, and again only when those, the complete queries or the claims have changed. */
export function onConfirmed<T>(compute: (plan: Plan, above: Plan) => T): (plan: Plan, above?: Plan) => T {
  const kept = new WeakMap<Plan, { given: readonly unknown[]; value: T }>();
  return (plan, above) => {
    const { replica } = plan;
    const [last, given] = [kept.get(plan), [replica.digest, replica.claims, ...replica.completeQueries()]];
    if (last && sameItems(last.given, given)) return last.value;
    const value = replica.confirmed(() => compute(plan, above!));
    kept.set(plan, { given, value });
    return value;
  };
}

interface Sent {
  /** Its lists by their joins, each with the place of its last row if it is full. The list of a ranked junction is that of the rows beyond it. */
  readonly ends: Map<Sortable, Cells | undefined>;
  /** If it is asserted: by their ids, the rows that seem to pass and to be within one of those lists, but are not asserted. */
  readonly denied: Map<Sortable, Row>;
  /** The rows of those lists, if it shows a guarded family. */
  readonly listed: Row[];
}

/** Takes the plan of a whole query, and returns a lookup for each of its plans. */
export const sentFor = onConfirmed((root) => {
  const all = new Map<Plan, Sent>();
  const of = (plan: Plan) =>
    all.get(plan) ?? all.set(plan, { ends: new Map(), denied: new Map(), listed: [] }).get(plan)!;
  const rowsOf = (plan: Plan, parent: Row | undefined) => new Window(plan, parent).rows.slice(0, plan.limit);
  const deny = (plan: Plan, parent: Row | undefined, end: Cells | undefined) => {
    for (const row of plan.assertion?.given && plan.subqueries[0] ? joinedRows(plan, parent) : [])
      if (plan.isWithin(row, end) && plan.seemsToMatch(row) && !plan.assertion!.has(row))
        of(plan).denied.set(plan.table.idOf(row), row);
  };
  const visit = (plan: Plan, parent: Row | undefined) => {
    const [{ ends }, join] = [of(plan), combine(knownCells(parent), plan.parentColumns)];
    if (ends.has(join)) return;
    const [rows, far] = [rowsOf(plan, parent), plan.rankedBy];
    if (!far) {
      const last = plan.isSingle ? undefined : rows[plan.limit - 1];
      ends.set(join, last && plan.placeOf(last));
      deny(plan, parent, ends.get(join));
      if (plan.showsGuarded) for (const row of rows) of(plan).listed.push(row);
      for (const [, child] of plan.related) for (const row of rows) visit(child, row);
      return;
    }
    const beyond = rows.map((row) => rowsOf(far, row));
    const end = [...new Set(beyond.flat())].sort(far.compare)[far.limit - 1];
    ends.set(join, end);
    rows.forEach((row, i) => {
      deny(far, row, end);
      if (beyond[i]![0] && far.isWithin(beyond[i]![0]!, end)) visit(far, row);
    });
  };
  visit(root, undefined);
  return of;
});
