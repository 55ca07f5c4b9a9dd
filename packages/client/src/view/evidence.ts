/**
 * A node sends no evidence for an aggregate. So where the replica has no witness of an `exists`, there may still be one,
 * unless some complete query would have brought it.
 */
import { conjuncts, type QueryAst } from "../query/ast.ts";
import type { Sortable } from "../replica/decode.ts";
import { combine, knownCells, type Row, type Table } from "../replica/table.ts";
import type { Plan } from "./plan.ts";

export const joinedRows = (plan: Plan, parent: Row | undefined): Row[] =>
  [...plan.candidates(parent)].filter((row) => plan.joins(row, parent));

/** A plan's own rows for a parent, in no order and beyond any limit. */
export const rowsFor = (plan: Plan, parent: Row | undefined): Row[] => joinedRows(plan, parent).filter(plan.matches);

const filtersOf = ({ where = { and: [] } }: QueryAst) => conjuncts(where);
const same = (a: unknown, b: unknown) => JSON.stringify(a) === JSON.stringify(b);

/** Whether a query has every row of a subquery, their joins aside. A relation comes with its parents' table. */
export function hasAllOf(query: QueryAst, sub: Plan, parent?: Table): boolean {
  const { from, via, aggregate, limit, after, start, through, select, having } = query;
  const narrowed = via ?? aggregate ?? limit ?? after ?? start ?? through ?? select ?? having;
  const filters = filtersOf(sub.ast);
  const isAlike = from === sub.ast.from && (!query.computed || same(query.computed, sub.ast.computed));
  if (!isAlike || narrowed !== undefined || !filtersOf(query).every((a) => filters.some((b) => same(a, b))))
    return false;
  return !sub.table.guarded || !sub.beside(query, parent).missesRowsOf(sub);
}

/** Whether some complete query has every row of a plan, whatever its join and its limit. */
export const holdsEveryRow = (plan: Plan): boolean =>
  plan.replica.completeQueries().some((query) => hasAllOf(query, plan));

/** The values of a subquery's join for which the replica has a witness if there is one, or true for all. */
function coveredJoins(parent: Plan, sub: Plan): ReadonlySet<Sortable> | true {
  const joins = new Set<Sortable>();
  for (const ast of parent.replica.completeQueries()) {
    if (hasAllOf(ast, sub)) return true;
    const denied = filtersOf(ast).flatMap((filter): QueryAst[] => Object(filter).not?.exists ?? []);
    const covers = (child: QueryAst) => same(child.on, sub.ast.on) && hasAllOf(child, sub, parent.table);
    if (ast.from !== parent.ast.from || ast.aggregate || ![...Object.values(ast.related ?? {}), ...denied].some(covers))
      continue;
    const list = parent.beside(ast);
    for (const row of rowsFor(list, undefined).sort(list.compare).slice(0, list.limit))
      joins.add(combine(row, sub.parentColumns));
  }
  return joins;
}

/**
 * Whether no row in Postgres can join a parent of a plan, since the join has the temporary id of a pending insert. A foreign key
 * shows nothing of the kind: rows that were written with triggers off can break it, and Postgres still calls it valid.
 */
export function hasOnlyPendingChildren(parents: Table, plan: Plan, parent: Row): boolean {
  return plan.parentColumns.includes(parents.temporary.get(parents.idOf(parent))!);
}

/** To be called on the confirmed rows. Returns a test of whether the device has all of a subquery's rows for a row of the plan. */
export function holding(plan: Plan, sub: Plan): (row: Row) => boolean {
  const covered = coveredJoins(plan, sub);
  const toOne = sub.table.layout.key.every((at) => sub.columns.includes(at));
  const isOrWasHeld = (row: Row) => {
    const [child] = joinedRows(sub, row);
    return child ? sub.sees(child) : [...sub.table.beneath.values()].some((child) => child && sub.joins(child, row));
  };
  return (row) =>
    covered === true ||
    covered.has(combine(knownCells(row), sub.parentColumns)) ||
    sub.parentColumns.some((at) => row.at(at) === null) ||
    (toOne && isOrWasHeld(row)) ||
    hasOnlyPendingChildren(plan.table, sub, row);
}

/**
 * To be called on the confirmed rows. Returns a test of whether the held rows decide if a row matches, with or without the
 * pending writes.
 */
export function certainty(plan: Plan): (row: Row) => boolean {
  const tests = plan.subqueries.map((sub) => {
    if (sub.isExactFor) return sub.isExactFor;
    const [hasAll, isCertain] = [holding(plan, sub), certainty(sub)];
    return (row: Row) => {
      const children = joinedRows(sub, row);
      if (children.some((child) => sub.matches(child) && isCertain(child))) return true;
      return hasAll(row) && children.every(isCertain);
    };
  });
  return (row) => !plan.mayMatch(row) || tests.every((test) => test(row));
}
