/**
 * A node sends the rows that a query needs without the pending writes. With them it may need others: the next row of a full
 * list, the relations of a row that has come in, or a row on either side of an `exists`.
 */
import type { Move } from "../replica/replica.ts";
import { combine, knownCells, type Cells, type Row } from "../replica/table.ts";
import { certainty, holding, holdsEveryRow, joinedRows } from "./evidence.ts";
import type { Plan } from "./plan.ts";
import { onConfirmed, sentFor } from "./sent.ts";
import { beyondJunction, type Level, type List } from "./view.ts";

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

const certaintyOf = onConfirmed(certainty);
const holdingOf = onConfirmed((plan, above) => holding(above, plan));

/**
 * The held rows of a plan for which an `exists` may have turned. It is undefined if a row that is not held may have come to
 * match, or have ceased to where the node sends no evidence.
 */
function turnedRows(plan: Plan): Row[] | undefined {
  const rows = new Set<Row>();
  for (const sub of plan.subqueries) {
    const [deeper, { before, after }] = [turnedRows(sub), shiftsOf(sub)];
    if (!deeper) return undefined;
    const children = [...deeper, ...before, ...after];
    if (children.length === 0) continue;
    const back = plan.joinedTo(sub);
    const gains = plan.isTotal || sub.isLookup ? children : [...deeper, ...(sub.negated ? before : after)];
    if (gains.length > 0 && !gains.every(holdingOf(back, sub))) return undefined;
    for (const child of new Map(children.map((child) => [combine(child, sub.columns), child])).values())
      for (const row of back.candidates(child)) if (back.joins(row, child) && plan.mayMatch(row)) rows.add(row);
  }
  return [...rows];
}

const shownNow = ({ table }: Plan, rows: readonly Row[]) =>
  rows.flatMap((row) => table.rows.get(table.idOf(row)) ?? []);

/**
 * Of a ranked junction, the node sends only the rows that lead to what it lists. So a row beyond it that the pending writes have
 * brought forward may be linked to the parent by a row that the device lacks. `end` is where the list ends without those writes.
 */
function mayBeLinked(
  { level: { plan }, window }: List,
  row: Row,
  last: Row | undefined,
  end: Cells | undefined,
): boolean {
  const far = plan.rankedBy!;
  const back = plan.joinedTo(far);
  if (!far.mayMatch(row) || !far.isWithin(row, last)) return false;
  if (joinedRows(back, row).some((link) => plan.joins(link, window.parent))) return false;
  const was = far.replica.confirmedIn(far.table)(far.table.idOf(row));
  const passed = was && (far.subqueries[0] ? far.assertion!.has(was) : far.mayMatch(was));
  if (passed && far.isWithin(was, end) && combine(was, far.columns) === combine(row, far.columns)) return false;
  return !holdingOf(back, far)(row);
}

/** Whether the device has all that a level's lists need. `root` is the whole query's plan, and `gains` are for `mayBeLinked`. */
function holdsLists(root: Plan, { plan, lists }: Level, above: Plan | undefined, gains: readonly Row[]): boolean {
  const [{ ends }, far] = [sentFor(root)(plan), plan.rankedBy];
  let holds: ((parent: Row) => boolean) | undefined, isCertain: ((row: Row) => boolean) | undefined;
  for (const [join, list] of lists) {
    const [end, { parent, rows }] = [ends.get(join), list.window];
    const last = far ? beyondJunction(list)[far.limit - 1]?.[0] : rows[plan.limit - 1];
    const wasSent = ends.has(join) && (!end || (last && (far ?? plan).isWithin(last, end)));
    if (wasSent && !gains.some((row) => mayBeLinked(list, row, last, end))) continue;
    if (!(above ? (holds ??= holdingOf(plan, above))(parent!) : holdsEveryRow(plan))) return false;
    for (const row of plan.subqueries[0] ? joinedRows(plan, parent) : [])
      if (!(isCertain ??= certaintyOf(plan))(row)) return false;
  }
  return true;
}

/** `moved` says that the level's parents may not be the node's. */
function exceeds(root: Plan, level: Level, above?: Plan, moved = false): boolean {
  const { plan, lists, below } = level;
  if (lists.size === 0) return false;
  const turned = turnedRows(plan);
  if (!turned || plan.aggregate) return !turned; // an aggregate judges the held rows itself
  const { before, after } = shiftsOf(plan);
  if (plan.subqueries[0]) {
    const isExcluded = (row: Row) => plan.assertion?.excludes(row);
    const rows = [...turned, ...shownNow(plan, after).filter((row) => !isExcluded(row))];
    const listed = rows.filter((row) => lists.has(combine(knownCells(row), plan.columns)));
    if (listed[0] && !listed.every(certaintyOf(plan))) return true;
    if (listed.some((row) => isExcluded(row) && plan.seemsToMatch(row))) return true;
  }
  const loses = turned.length + before.length > 0;
  const far = plan.rankedBy;
  const gains = far ? turnedRows(far)?.concat(shownNow(far, shiftsOf(far).after)) : [];
  if (!gains) return true;
  if (far) moved ||= loses || gains.length + after.length + shiftsOf(far).before.length > 0;
  if ((moved || (loses && plan.limit < Infinity)) && !holdsLists(root, level, above, gains)) return true;
  return below.some((child) => exceeds(root, child, plan, moved || loses || after.length > 0));
}

/** Whether the pending writes make an answer need rows that the device may lack. */
export const needsOtherRows = (root: Level): boolean => root.plan.replica.mark > 0 && exceeds(root.plan, root);
