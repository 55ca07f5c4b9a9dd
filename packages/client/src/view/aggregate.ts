/**
 * The answer of an aggregate is the node's, plus what the pending writes add to the held rows and minus what they take from
 * them. A write stops being pending in the patch that brings the node's new answer, so it is never counted twice. Until the
 * node has answered, the held rows are aggregated. protocol/README.md describes the node's rows, under "Aggregates".
 */
import { hasExists, toLiteral, type QueryAst } from "../query/ast.ts";
import { cell, splitCells, type Bytes } from "../replica/bytes.ts";
import { appValue, type Sortable } from "../replica/decode.ts";
import { checkUse } from "../replica/equality.ts";
import { parseLiteral } from "../replica/literal.ts";
import type { Move, Moves } from "../replica/replica.ts";
import { combine, knownCells, type Row } from "../replica/table.ts";
import type { ColumnType } from "../query/schema.ts";
import { hasOnlyPendingChildren, rowsFor } from "./evidence.ts";
import { divide, trimScale } from "./decimal.ts";
import { compileMeasures, gauges, holdsAllTerms } from "./measure.ts";
import { extensions, type Place, type Plan } from "./plan.ts";
import { nameOf } from "./statement.ts";
import { Tallies } from "./tallies.ts";
import { Tally, Total, isSum, knownBytes } from "./tally.ts";
import type { ClaimValues } from "./test.ts";
import { Top, among, checkTop, differBeyond, type Totals } from "./top.ts";
import { markStale, viewExtensions, type Level } from "./view.ts";

export function enableAggregates(): void {
  extensions.aggregate = compileAggregate;
  extensions.measures = compileMeasures;
  viewExtensions.recount = recount;
  viewExtensions.isInDoubt = isInDoubt;
}

const talliesOf = new WeakMap<Plan, Tallies>();
/** The values of the join for which the pending writes have made a total that the device cannot work out. */
const doubtsOf = new WeakMap<Plan, Set<Sortable>>();
/** The plans whose last totals relied on other queries to have all their rows. Those may have closed since. */
const covered = new WeakSet<Plan>();

function isInDoubt({ plan, lists }: Level): boolean {
  const doubts = doubtsOf.get(plan)!;
  for (const join of doubts) if (!lists.has(join)) doubts.delete(join);
  return doubts.size > 0;
}

function recount({ plan, lists }: Level, moves: Moves, affected: readonly Move[]): void {
  const tallies = talliesOf.get(plan)!;
  const wasCovered = covered.delete(plan);
  const all = tallies.follow(affected, lists) || wasCovered || moves.has(plan.replica.table(0));
  const joinOf = (row: Row | undefined) => (row ? combine(knownCells(row), plan.columns) : []);
  const touched = all
    ? lists.keys()
    : affected.flatMap((move) => (tallies.isMovedBy(move) ? move.flatMap(joinOf) : []));
  for (const id of new Set(touched)) {
    const list = lists.get(id);
    const total = list && plan.aggregate!(list.window.parent, list.total);
    if (!list || Object.is(total, list.total)) continue;
    list.total = total;
    markStale(list);
  }
}

/**
 * Divides a sum. For a type that a number cannot hold, it gives a decimal that is rounded as Postgres divides numerics: to
 * at least 16 significant digits, and to no fewer decimals than the sum has.
 */
export function average(type: ColumnType, sum: string, count: number): number | string {
  // The sum may be more than a double holds, and the quotient must be rounded only once.
  if (type.kind === "int" && type.name !== "int8") return Number(`${(BigInt(sum) * 10n ** 80n) / BigInt(count)}e-80`);
  return trimScale(divide(sum, String(count))!);
}

/** The type in which an answer shows an aggregate of a column. A count has no column. */
export function resultType(name: string, column: ColumnType | undefined): ColumnType {
  if (!isSum(name)) return column ?? { kind: "int", name: "int8" };
  const fitsNumber = name === "avg" && column!.kind === "int" && column!.name !== "int8";
  return fitsNumber ? { kind: "float", name: "float8" } : { kind: "numeric", name: "numeric" };
}

/** Throws if the aggregate is none that a node would answer. */
export function checkAggregate(query: QueryAst, typeOf: (column: string) => ColumnType): void {
  const { aggregate: [name, column] = [], group = [], on = {} } = query;
  checkTop(query);
  if (query.via) throw new TypeError("a many-to-many relation cannot be an aggregate; aggregate its junction instead");
  for (const used of column ? [column, ...group] : group) checkUse(used, typeOf(used), "order");
  const spelledManyWays = ({ kind, fold, compares, computed }: ColumnType) =>
    kind === "float" || (kind === "numeric" && !computed) || fold || compares === "order";
  if (
    (name === "count"
      ? column
      : !column || !(isSum(name) ? /int|numeric/.test(typeOf(column).kind) : /^(min|max)$/.test(name!))) ||
    [...group, ...Object.keys(on)].map(typeOf).some(spelledManyWays) ||
    query.related ||
    query.having !== undefined ||
    query.select ||
    (query.limit !== undefined && (column || query.group))
  )
    throw new TypeError("there is no such aggregate");
}

/** The rows that an answer has of the last of these plans, each of which is a relation of the one before. */
function rowsShown(plans: readonly Plan[]): (Row | undefined)[] {
  // The parents that share one list: a single row, or all of a junction's rows for one parent.
  let lists: (Row | undefined)[][] = [[undefined]];
  for (const plan of plans) {
    const next = lists.map((parents) =>
      [...new Set(parents.flatMap((parent) => rowsFor(plan, parent)))].sort(plan.compare).slice(0, plan.limit),
    );
    lists = plan.junction ? next : [...new Set(next.flat())].map((row) => [row]);
  }
  return lists.flat();
}

/**
 * Returns a test of whether the node's answer has a parent, or another that joins the same rows. For one that only a
 * pending write has brought in, the node has sent nothing because it was not asked.
 */
function confirmedParents({ replica, parentColumns }: Plan, [, , , above = []]: Place) {
  const join = (parent: Row | undefined) => combine(knownCells(parent), parentColumns);
  let confirmed: { digest: number; joins: Set<Sortable> } | undefined;
  return (parent: Row | undefined): boolean => {
    if (confirmed?.digest !== replica.digest)
      confirmed = { digest: replica.digest, joins: new Set(replica.confirmed(() => rowsShown(above)).map(join)) };
    return confirmed.joins.has(join(parent));
  };
}

const rowsIn = (totals: Totals) => [...totals.values()].reduce((sum, total) => sum + total.rows, 0);

/** Returns the function that answers an aggregate for a parent row. An answer that is as before keeps its identity. */
function compileAggregate(plan: Plan, query: QueryAst, place: Place, claims: ClaimValues) {
  const { replica, table, limit } = plan;
  checkAggregate(query, (name) => table.types[plan.column(name)]!);
  const { aggregate: [name, columnName] = [], group } = query;
  const column = columnName ? plan.column(columnName) : -1;
  const type = table.types[column]!;
  const by = group?.map((name) => plan.column(name)) ?? [];
  const measure = { name: name!, column, type, by, join: plan.columns };
  const tallies = new Tallies(plan, measure, hasExists(query.where ?? true));
  talliesOf.set(plan, tallies);
  const doubts = new Set<Sortable>();
  doubtsOf.set(plan, doubts);
  const ownName = nameOf(replica, place[0], place[1]);
  const isConfirmed = confirmedParents(plan, place);

  /** Whether a pending write has brought in a parent that may have rows in Postgres. */
  const isUnasked = (parent: Row | undefined): boolean => {
    if (!parent || hasOnlyPendingChildren(place[3]!.at(-1)!.table, plan, parent)) return false;
    return plan.parentColumns.every((at) => knownCells(parent).at(at) !== null) && !isConfirmed(parent);
  };

  const valueOf = ({ rows, values, value }: Total): unknown => {
    if (name === "count") return Math.max(Math.min(rows, limit), 0);
    if (value === null) return null;
    if (name === "avg") return average(type, value, values);
    return name === "sum" ? (type.kind === "int" ? BigInt : trimScale)(value) : appValue(type, value);
  };

  const shownType = resultType(name!, type);
  const cellOf = (total: Total) =>
    name === "count" || isSum(name) ? parseLiteral(shownType, toLiteral(valueOf(total))) : total.value;
  const top = group && new Top(query, [...by.map((at) => table.types[at]!), shownType], cellOf, claims);

  const sentFor = (parent: Row | undefined): Totals => {
    const joinCells = plan.parentColumns.map((at) => cell(knownBytes(parent!, at)));
    const rows = place[0].local ? [] : replica.table(0).find(0, ownName + joinCells.join(""));
    return new Map(
      rows.map((row) => {
        const total = new Total(measure);
        total.add(Number(row.at(2)), Number(row.at(3)), row.at(4) as Bytes | null);
        return [row.at(1) as Bytes, total];
      }),
    );
  };

  const isCovered = () => holdsAllTerms(plan) && !!covered.add(plan);

  /** Works out the totals of a parent's groups, and whether they are in doubt. */
  const totalsFor = (parent: Row | undefined): Totals => {
    const totals = new Map<Bytes, Total>();
    const totalOf = (key: Bytes) => totals.get(key) ?? totals.set(key, new Total(measure)).get(key)!;
    const merge = (others: Totals, sign: number) =>
      others.forEach((other, key) => key !== undefined && totalOf(key).merge(other, sign));
    const join = combine(knownCells(parent), plan.parentColumns);
    doubts.delete(join);

    const sent = sentFor(parent);
    const sentRows = rowsIn(sent);
    const answered = place[2] || sentRows > 0; // the node sends nothing for an aggregate of no rows
    const pending = answered && replica.mark > 0 ? tallies.pending() : undefined;
    const unasked = pending && sentRows === 0 && isUnasked(parent);
    const lacksGroups = pending && !unasked && top?.mayLackGroups(sent.size);
    if (!answered || ((unasked || lacksGroups) && isCovered())) {
      merge(tallies.held(parent, join).of(join), 1);
      return totals;
    }
    if (!pending) return sent;
    if (unasked || pending.uncertain.has(join)) doubts.add(join);
    if (lacksGroups && differBeyond(pending.added.of(join), pending.removed.of(join), sent)) doubts.add(join);
    const within = (tally: Tally) => (lacksGroups ? among(tally.of(join), sent) : tally.of(join));
    const [added, removed] = [within(pending.added), within(pending.removed)];
    const held = () => within(tallies.held(parent, join));
    // Nobody knows how far beyond its cap a count is. So it stays there, and is in doubt if it may have fallen below.
    if (sentRows >= limit) {
      if (rowsIn(removed) > rowsIn(added)) doubts.add(join);
      return sent;
    }
    const heldConfirmed = () => rowsIn(held()) - rowsIn(added) + rowsIn(removed);
    if (
      (sentRows === 0 && heldConfirmed() > 0 && !isConfirmed(parent)) ||
      // If every row is held, even a min whose row has gone is known.
      ([...removed.values()].some((total) => !total.reversible) &&
        heldConfirmed() === sentRows &&
        rowsFor(plan, parent).every(pending.isCertain))
    ) {
      merge(held(), 1);
    } else {
      merge(sent, 1);
      const lost = [...totals].filter(([key, sent]) => {
        const gone = removed.get(key);
        return gone && !gone.reversible && (isSum(name) || gone.reaches(sent)) && !added.get(key)?.reaches(sent);
      });
      merge(removed, -1);
      merge(added, 1);
      for (const [key, total] of lost) {
        const known = new Total(measure);
        known.merge(held().get(key) ?? new Total(measure), 1);
        const exact = known.values === total.values || known.reaches(total);
        if (total.values === 0) continue;
        if (!exact || !rowsFor(plan, parent).every(pending.isCertain)) doubts.add(join);
        known.rows = total.rows;
        totals.set(key, known);
      }
    }
    if (lacksGroups && top!.passesEnd(sent, totals)) doubts.add(join);
    return totals;
  };

  const whole = (totals: Totals) => totals.get("") ?? new Total(measure);
  const heldFor = (parent: Row) => {
    const tally = new Tally(measure);
    for (const row of rowsFor(plan, parent)) tally.set(row, true);
    return cellOf(whole(tally.of(combine(knownCells(parent), plan.parentColumns))));
  };
  gauges.set(plan, {
    type: shownType,
    held: heldFor,
    shown(parent) {
      if (!replica.readsConfirmed)
        return [cellOf(whole(totalsFor(parent))), doubts.delete(combine(knownCells(parent), plan.parentColumns))];
      const sent = sentFor(parent); // the tallies have the pending writes
      return [place[2] || sent.size > 0 ? cellOf(whole(sent)) : heldFor(parent), false];
    },
  });

  const answer = (parent: Row | undefined): unknown => {
    if (!top) return valueOf(whole(totalsFor(parent)));
    return top.choose(totalsFor(parent)).map(([key, total]) => {
      const cells = splitCells(key);
      return {
        ...Object.fromEntries(by.map((at, i) => [group[i], appValue(table.types[at]!, cells[i]!)])),
        [name!]: valueOf(total),
      };
    });
  };

  return (parent: Row | undefined, before?: unknown): unknown => {
    const now = answer(parent);
    return sameAnswer(now, before) ? before : now;
  };
}

/** Whether two answers of an aggregate, or parts of them, are the same. */
function sameAnswer(a: unknown, b: unknown): boolean {
  if (typeof a !== "object" || typeof b !== "object" || !a || !b) return Object.is(a, b);
  const [left, right] = [Object.values(a), Object.values(b)];
  return left.length === right.length && left.every((part, i) => sameAnswer(part, right[i]));
}
