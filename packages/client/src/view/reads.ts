/** Finds whether the device has the whole answer to a mutator's read. If not, the backend may write anything. */
import { conjuncts, hasAssertion, queryKey, type QueryAst } from "../query/ast.ts";
import type { Replica } from "../replica/replica.ts";
import type { Row } from "../replica/table.ts";
import { isInDoubt } from "./doubt.ts";
import { hasAllOf } from "./evidence.ts";
import { mayLackReadable } from "./hidden.ts";
import { Plan } from "./plan.ts";
import type { ClaimValues } from "./test.ts";
import { levelsOf, type Level, type View } from "./view.ts";

const subqueriesOf = (plan: Plan): Plan[] => plan.subqueries.flatMap((sub) => [sub, ...subqueriesOf(sub)]);
const rowsKey = (query: QueryAst) => queryKey({ ...query, one: undefined, local: undefined } as never);

function showsUnknown({ plan, lists }: Level): boolean {
  const lacks = (row: Row) =>
    row.absent?.some((at) => plan.select?.includes(at) ?? true) ||
    [...plan.computed.values()].some(({ column }) => row.lacks(column));
  return [...lists.values()].some(({ window }) => window.rows.slice(0, plan.limit).some(lacks));
}

/** Whether each of a level's lists asks for rows by their whole key, and the device knows those rows. */
function isHeldByKey({ plan, lists }: Level): boolean {
  const { table } = plan;
  const [key, ...more] = table.layout.key;
  const isKnown = (row: Row) =>
    plan.sees(row) && !mayLackReadable(plan, row) && !(row.absent && plan.dependsOn({ row, columns: row.absent }));
  const namesOnly = (rows: readonly Row[]) =>
    conjuncts(plan.ast.where ?? { and: [] }).some((part) => {
      const [column, operator, keys] = Array.isArray(part) ? part : [];
      const isKey = more.length === 0 && column === table.layout.columns[key!]!.name;
      return isKey && operator === "in" && Array.isArray(keys) && keys.length === rows.length;
    });
  return [...lists.values()].every(({ window: { parent, rows } }) => {
    if (parent?.absent?.some((at) => plan.parentColumns.includes(at))) return false;
    if (plan.parentColumns.some((at) => parent!.at(at) === null)) return true;
    if (!plan.isSingle) return namesOnly(rows) && rows.every(isKnown);
    const id = plan.idFor(parent);
    const row = table.rows.get(id);
    return row ? isKnown(row) : !!table.beneath.get(id);
  });
}

/** Plans a read. It goes by the assertions of an open query that is the same. */
export function planRead(replica: Replica, ast: QueryAst, claims: ClaimValues): Plan {
  const complete = hasAssertion(ast) && replica.completeQueries().some((other) => rowsKey(other) === rowsKey(ast));
  return new Plan(replica, ast, claims, undefined, [ast, "", complete]).forGuess();
}

/** To be called at the read, since what is unknown depends on the writes that come before it. */
export function noteRead({ plan: { replica, ast }, root }: View): void {
  const levels = levelsOf(root.level).filter(({ lists }) => lists.size > 0);
  const needs = levels.flatMap((level) => [...(isHeldByKey(level) ? [] : [level.plan]), ...subqueriesOf(level.plan)]);
  if (levels.some(showsUnknown) || (needs[0] && isInDoubt(root.level))) replica.readUnknown = true;
  else if (needs[0]) {
    // Without its assertions it may have read rows too many, even if the same query is complete later.
    const key = levels.some(({ plan }) => plan.assertion?.given === false) ? "" : rowsKey(ast);
    const parts = replica.reads.get(key) ?? replica.reads.set(key, new Map()).get(key)!;
    for (const plan of needs) parts.set(queryKey(plan.ast), (query) => hasAllOf(query, plan));
  }
}

/** Judges the reads by the queries that are complete now. A row that one of those has brought since has caused a replay. */
export function hasUncertainRead(replica: Replica): boolean {
  if (replica.readUnknown || replica.reads.size === 0) return replica.readUnknown;
  const queries = replica.completeQueries();
  const keys = new Set(queries.map(rowsKey));
  return [...replica.reads].some(
    ([key, parts]) => !keys.has(key) && ![...parts.values()].every((isHeldBy) => queries.some(isHeldBy)),
  );
}
