/**
 * A node sends the rows that a query needs without the pending writes. With them it may need others: the next row of a full
 * list, the relations of a row that has come in, or a row on either side of an `exists`.
 */
import type { QueryAst } from "../query/ast.ts";
import type { Sortable } from "../replica/decode.ts";
import type { Move } from "../replica/replica.ts";
import { combine, knownCells, type Row } from "../replica/table.ts";
import { certainty, holding, holdsEveryRow } from "./evidence.ts";
import type { Plan } from "./plan.ts";
import { sameItems, type Level } from "./view.ts";
import { Window } from "./window.ts";

/** The guesses that have changed something which a plan turns on: the rows that they replaced, and those that they made. */
interface Shifts {
  /** The table's guesses, of which so many have been looked at. */
  readonly among: readonly Move[];
  seen: number;
  readonly before: Row[];
  readonly after: Row[];
}

const shiftsFor = new WeakMap<Plan, Shifts>();

function shiftsOf(plan: Plan): Shifts {
  const { guesses } = plan.table;
  let found = shiftsFor.get(plan);
  if (found?.among !== guesses) shiftsFor.set(plan, (found = { among: guesses, seen: 0, before: [], after: [] }));
  for (; found.seen < guesses.length; found.seen++) {
    const [before, after] = guesses[found.seen]!;
    if (before && after && !plan.tellsApart(before, after)) continue;
    if (before && plan.mayMatch(before)) found.before.push(before);
    if (after && plan.mayMatch(after)) found.after.push(after);
  }
  return found;
}

/** Computes something of a plan on the confirmed rows, and again only when those or the complete queries have changed. */
function onConfirmed<T>(compute: (plan: Plan, above: Plan) => T): (plan: Plan, above?: Plan) => T {
  const kept = new WeakMap<Plan, { digest: number; queries: readonly QueryAst[]; value: T }>();
  return (plan, above) => {
    const { replica } = plan;
    const [last, queries] = [kept.get(plan), replica.completeQueries()];
    if (last?.digest === replica.digest && sameItems(last.queries, queries)) return last.value;
    const value = replica.confirmed(() => compute(plan, above!));
    kept.set(plan, { digest: replica.digest, queries, value });
    return value;
  };
}

const certaintyOf = onConfirmed(certainty);
const holdingOf = onConfirmed((plan, above) => holding(above, plan));

/** The lists that the node has sent for a query, by plan and join, each with its last row if it is full. */
const endsOf = onConfirmed((root) => {
  const ends = new Map<Plan, Map<Sortable, Row | undefined>>();
  const visit = (plan: Plan, parent: Row | undefined) => {
    const lists = ends.get(plan) ?? ends.set(plan, new Map()).get(plan)!;
    const join = combine(knownCells(parent), plan.parentColumns);
    if (lists.has(join)) return;
    const rows = new Window(plan, parent).rows.slice(0, plan.limit);
    lists.set(join, plan.isSingle ? undefined : rows[plan.limit - 1]);
    for (const [, child] of plan.related) for (const row of rows) visit(child, row);
  };
  visit(root, undefined);
  return ends;
});

/**
 * The held rows of a plan for which an `exists` may have turned. It is undefined if a row that is not held may have come to
 * match, or for an aggregate have ceased to.
 */
function turnedRows(plan: Plan): Row[] | undefined {
  const rows = new Set<Row>();
  for (const sub of plan.subqueries) {
    const [deeper, { before, after }] = [turnedRows(sub), shiftsOf(sub)];
    if (!deeper) return undefined;
    const children = [...deeper, ...before, ...after];
    if (children.length === 0) continue;
    const back = plan.joinedTo(sub);
    const gains = sub.isTotal ? children : [...deeper, ...(sub.negated ? before : after)];
    if (gains.length > 0 && !gains.every(holdingOf(back, sub))) return undefined;
    for (const child of new Map(children.map((child) => [combine(child, sub.columns), child])).values())
      for (const row of back.candidates(child)) if (back.joins(row, child) && plan.mayMatch(row)) rows.add(row);
  }
  return [...rows];
}

/** Whether the device has all that a level's lists need. `root` is the whole query's plan. */
function holdsLists(root: Plan, { plan, lists }: Level, above: Plan | undefined): boolean {
  const ends = endsOf(root).get(plan);
  let holds: ((parent: Row) => boolean) | undefined, isCertain: ((row: Row) => boolean) | undefined;
  for (const [join, { window }] of lists) {
    const [end, last, { parent }] = [ends?.get(join), window.rows[plan.limit - 1], window];
    if (ends?.has(join) && (!end || (last && plan.compare(last, end) <= 0))) continue;
    if (!(above ? (holds ??= holdingOf(plan, above))(parent!) : holdsEveryRow(plan))) return false;
    for (const row of plan.subqueries[0] ? plan.candidates(parent) : [])
      if (plan.joins(row, parent) && !(isCertain ??= certaintyOf(plan))(row)) return false;
  }
  return true;
}

/** `moved` says that the level's parents may not be the node's. */
function exceeds(root: Plan, level: Level, above?: Plan, moved = false): boolean {
  const { plan, lists, below } = level;
  if (lists.size === 0) return false;
  const turned = turnedRows(plan);
  if (!turned || plan.aggregate) return !turned; // an aggregate judges the held rows itself
  const { table } = plan;
  const { before, after } = shiftsOf(plan);
  if (plan.subqueries[0]) {
    const rows = [...turned, ...after.flatMap((row) => table.rows.get(table.idOf(row)) ?? [])];
    const listed = rows.filter((row) => lists.has(combine(knownCells(row), plan.columns)));
    if (listed[0] && !listed.every(certaintyOf(plan))) return true;
  }
  const loses = turned.length + before.length > 0;
  if ((moved || (loses && plan.limit < Infinity)) && !holdsLists(root, level, above)) return true;
  return below.some((child) => exceeds(root, child, plan, moved || loses || after.length > 0));
}

/** Whether the pending writes make an answer need rows that the device may lack. */
export const needsOtherRows = (root: Level): boolean => root.plan.replica.mark > 0 && exceeds(root.plan, root);
