/** A query or subquery, checked against a replica's layout and compiled to closures. */
import {
  conjuncts,
  hasExists,
  isAsserted,
  malformed,
  nullsFirst,
  otherColumn,
  relatedSort,
  sortedRelations,
  totalOrder,
  type ComputedAst,
  type ConditionAst,
  type QueryAst,
} from "../query/ast.ts";
import { withSortedRelations } from "../query/sort.ts";
import type { Bytes } from "../replica/bytes.ts";
import type { Sortable } from "../replica/decode.ts";
import { checkJoin, checkSortedRelation, checkTest, checkUse } from "../replica/equality.ts";
import type { Run } from "../replica/ordered.ts";
import type { Move, Moves, Replica } from "../replica/replica.ts";
import { combine, knownCells, storedOf, type Cells, type Row, type Table, type Unknown } from "../replica/table.ts";
import { Assertion } from "./assertion.ts";
import type { Aggregate, Computed, Measures } from "./extensions.ts";
import { compareBy, compareWithCursor, type Sort } from "./order.ts";
import { newSieve, type Sieve } from "./sieve.ts";
import { nameOf } from "./statement.ts";
import { compileTest, operandValue, type ClaimValues, type Predicate } from "./test.ts";

// So few candidates are not worth building another index for.
const FEW_ROWS = 64;

const isRanked = (query: QueryAst) => query.having !== undefined || sortedRelations(query).length > 0;

function all(parts: readonly Predicate[]): Predicate {
  return parts.length === 0 ? () => true : parts.reduce((a, b) => (row) => a(row) && b(row));
}

function any(parts: readonly Predicate[]): Predicate {
  return parts.length === 0 ? () => false : parts.reduce((a, b) => (row) => a(row) || b(row));
}

/**
 * Where a subquery is: the whole query, the names of the relations that lead to it, whether the node has answered that
 * query, and the plans above it, from the root down.
 */
export type Place = readonly [root: QueryAst, path: string, complete?: boolean, above?: readonly Plan[]];

/** What only some apps load. Making an aggregate or an expression sets it. */
export const extensions: {
  aggregate?: (plan: Plan, query: QueryAst, place: Place, claims: ClaimValues) => Aggregate;
  measures?: (plan: Plan, claims: ClaimValues, relate: (field: string) => Plan) => Measures | undefined;
  computed?: (plan: Plan, name: string, ast: ComputedAst, claims: ClaimValues) => Computed;
} = {};

export class Plan {
  readonly ast: QueryAst;
  readonly table: Table;
  /** The join: each of `columns` must equal the parent's column at the same place in `parentColumns`. */
  readonly columns: number[] = [];
  readonly parentColumns: number[] = [];
  readonly limit: number;
  readonly one: boolean;
  readonly related: readonly (readonly [name: string, plan: Plan])[];
  /** It is the junction of a many-to-many relation, and shows the rows of its one relation in the place of its own. */
  readonly junction: boolean;
  readonly computed = new Map<string, Computed>();
  /** The columns that its rows show, unless that is all. */
  readonly select: readonly number[] | undefined;
  /** Set if its answer for a parent is an aggregate, and not a list. */
  readonly aggregate: Aggregate | undefined;
  /** Set if the node says which rows its lists have. */
  readonly assertion: Assertion | undefined;
  /** The whole condition, but for the join. */
  readonly matches: Predicate;
  /** The same, by the rows on the device alone, without the assertion. */
  readonly seemsToMatch: Predicate;
  /** Leaves out some rows of a run that do not match. */
  readonly sieve: Sieve = (run) => run;
  /** That part of the condition which reads no other row. */
  readonly mayMatch: Predicate;
  readonly #order: readonly Sort[];
  /** Reads each of its columns of relations, or totals. */
  readonly #far: ((row: Row) => Sortable)[] = [];
  readonly #measures: Measures | undefined;
  /** It is the subquery that finds such a value, so a change of its rows may move a row of its parent's list either way. */
  isLookup = false;
  /** Set if that value is a total. It tells whether the device has the exact one for a parent. */
  isExactFor: Predicate | undefined;
  readonly #equalities: (readonly [column: number, value: Sortable])[] = [];
  readonly subqueries: Plan[] = [];
  /** Those, and the plans of its relations. */
  readonly #below: readonly Plan[];
  /** The column families without which a held row is none of its rows: those that it uses, and the unguarded that it shows. */
  #needs = 0;
  /** The guarded families that it shows. A row lacks one if that is hidden, or if no query has asked for it. */
  readonly showsGuarded: number = 0;
  /** The columns that decide its answer: what it tests, sorts, joins by or aggregates. */
  readonly #uses: number[] = [];
  /** Those that the parts of its condition with a subquery depend on. */
  readonly #asks: number[] = [];
  /** The parts of its condition that read no other row, with their columns. */
  readonly #tests: (readonly [test: Predicate, columns: readonly number[]])[] = [];
  /** It is an aggregate, or a subquery of that or of an asserted list, so the node leaves out rows that decide the answer. */
  readonly isTotal: boolean;
  /** It is the subquery of a negated `exists`. */
  negated = false;
  /** See `joinedTo`. */
  #back: Plan | undefined;
  readonly replica: Replica;
  readonly #claims: ClaimValues;

  /** Throws if the query does not fit the replica. */
  constructor(replica: Replica, query: QueryAst, claims: ClaimValues, parent?: Table, place: Place = [query, ""]) {
    const { via, ...target } = query;
    if (via)
      query = { ...via, one: query.one, related: { target: { ...target, assert: isAsserted(query) } }, select: [] };
    this.ast = query;
    this.junction = Boolean(via);
    const table = (this.table = replica.table(query.from));
    this.replica = replica;
    this.#claims = claims;
    for (const [name, ast] of Object.entries(query.computed ?? {})) {
      this.computed.set(name, extensions.computed!(this, name, ast, claims));
      this.#need(this.column(name));
    }
    this.isTotal = Boolean(target.aggregate ?? place[0].aggregate);
    const [root, path, complete, above = []] = place;
    const assertion = isAsserted(query) ? new Assertion(this, nameOf(replica, root, path), complete) : undefined;
    this.assertion = assertion;
    this.one = query.one ?? false;
    this.limit = query.limit ?? Infinity;
    if (
      (via && (!parent || isRanked(target))) ||
      (query.top && !query.group) ||
      (query.after && query.start) ||
      this.limit < 0 ||
      this.limit !== Math.floor(this.limit)
    )
      throw malformed();
    // A node keys an aggregate's row by the join's values, in the order of the child's columns in its table.
    const joins = Object.entries(query.on ?? {}).sort(([a], [b]) => table.column(a) - table.column(b));
    for (const [name, parentName] of joins) {
      const [column, parentColumn] = [this.#use(name), parent!.column(parentName)];
      if (column < 0) throw malformed();
      checkJoin(name, table.types[column]!, parentName, parent!.types[parentColumn]!);
      this.columns.push(column);
      this.parentColumns.push(parentColumn);
    }
    const key = table.layout.key.map((column) => table.layout.columns[column]!.name);
    const relate = (name: string) => {
      const below: Place = [root, via ? path : `${path}\0${name}`, complete, [...above, this]];
      return new Plan(replica, query.related![name]!, claims, table, below);
    };
    const measures = (this.#measures = isRanked(query) ? extensions.measures?.(this, claims, relate) : undefined);
    const lookups = new Map<string, Plan>();
    const far = (read: (row: Row) => Sortable) => table.types.length + this.#far.push(read) - 1;
    this.#order = totalOrder(query.order, key).map((sort) => {
      const how = { name: sort[0], sign: sort[1] === "desc" ? -1 : 1, nullSign: nullsFirst(sort) ? -1 : 1 };
      const total = measures?.column(sort[0]);
      if (total) return { ...how, column: far(total[1]), type: total[0] };
      const [field, , name = sort[0]] = relatedSort(query, sort[0]) ?? [];
      if (field && !lookups.has(field)) lookups.set(field, this.#lookup(field));
      const plan = lookups.get(field!) ?? this;
      const at = plan.#use(name);
      const type = plan.table.types[at]!;
      if (query.order?.includes(sort)) checkUse(name, type, "order"); // a key of any type can break ties
      return { ...how, column: plan === this ? at : far((row) => plan.#lookUp(row, at)), type };
    });
    const sorted = this.#order.map(({ column }) => column);
    const cursors = this.#cursor(query.after ?? query.start ?? {}, query.start ? 0 : 1);
    for (const isAfter of query.through?.flatMap((end) => this.#cursor(end, 1)) ?? [])
      cursors.push((row) => !isAfter(row));
    const [local, joined]: [Predicate[], Predicate[]] = this.#far[0] ? [[], cursors] : [cursors, []];
    if (this.#far[0])
      this.#asks.push(
        ...sorted.filter((at) => at < table.types.length),
        ...this.subqueries.flatMap((sub) => sub.parentColumns),
      );
    for (const test of local) this.#tests.push([test, sorted]);
    if (table.families) local.push((row) => this.sees(row));
    for (const part of conjuncts(query.where ?? { and: [] })) {
      const [subqueries, uses] = [this.subqueries.length, this.#uses.length];
      const predicate = this.#condition(part, false);
      if (this.subqueries.length === subqueries) this.#tests.push([predicate, this.#uses.slice(uses)]);
      else this.#asks.push(...this.#uses.slice(uses), ...this.subqueries.flatMap((sub) => sub.parentColumns));
      (this.subqueries.length === subqueries ? local : joined).push(predicate);
      const isByValue = Array.isArray(part) && otherColumn(part[2]) === undefined;
      if (isByValue && (part[1] === "=" || part[1] === "ilike") && typeof part[0] === "string") {
        const column = this.column(part[0]);
        const type = table.types[column]!;
        const value = operandValue(checkTest(part[0], type, part[1], part[2]), part[2], claims);
        if (part[1] === "=") this.#equalities.push([column, value]);
        else this.sieve = newSieve(column, type, value as Bytes | null);
      }
    }
    if (measures) joined.unshift(measures.passes);
    this.mayMatch = all(local);
    this.seemsToMatch = all([...local, ...joined]);
    this.matches = assertion ? all([...local, (row) => !assertion.excludes(row), ...joined]) : this.seemsToMatch;
    this.related = Object.keys(query.related ?? {}).map((name) => [name, relate(name)]);
    this.aggregate =
      (target.aggregate ?? target.group) && extensions.aggregate!(this, { ...target, via }, place, claims);
    this.select = query.select?.map((name) => this.column(name)).concat(sorted);
    this.#below = [...this.subqueries, ...this.related.map(([, plan]) => plan)];
    const joinedBy = this.#below.flatMap((plan) => plan.parentColumns);
    for (const name of this.computed.keys())
      if (query.aggregate?.[1] === name || query.group?.includes(name)) this.#use(name);
    for (const [column, { name, guarded }] of table.layout.columns.entries()) {
      const aggregated = query.aggregate?.[1] === name || query.group?.includes(name);
      const shown = !this.aggregate && (this.select?.includes(column) ?? true);
      if (aggregated || joinedBy.includes(column)) this.#uses.push(column);
      if (aggregated || (shown && !guarded) || joinedBy.includes(column)) this.#needs |= table.familyOf(column);
      if (shown && guarded) this.showsGuarded |= table.familyOf(column);
    }
  }

  /** Whether it reads a table that only the app knew, and that the node has since described, or goes by outdated rules of a time zone. */
  get stale(): boolean {
    for (const { isStale } of this.computed.values()) if (isStale()) return true;
    return this.table !== this.replica.table(this.table.layout.name) || this.#below.some((plan) => plan.stale);
  }

  /** If the node sends only those of this junction's rows that lead to the first few beyond it, the plan of the latter. */
  get rankedBy(): Plan | undefined {
    const far = this.junction ? this.related[0]![1] : undefined;
    return far?.assertion && far.limit < Infinity ? far : undefined;
  }

  /** The plan of a complete query, or of a relation that such a query gives the rows of a table. */
  beside(query: QueryAst, parent?: Table): Plan {
    return new Plan(this.replica, query, this.replica.claims, parent, [query, "", true]);
  }

  /** The plan of a complete query, with no relations but those that it may be ordered or filtered by. */
  static ownRowsOf(replica: Replica, query: QueryAst): Plan {
    const plan = new Plan(replica, withSortedRelations(query), replica.claims, undefined, [query, "", true]);
    plan.#needs = plan.beside(query).#needs; // the join of any relation may hide a row
    return plan;
  }

  /** Whether a rule hides rows from it that another plan of its table has, since it uses a column family which that does not. */
  missesRowsOf(other: Plan): boolean {
    return !!(this.#needs & this.table.guarded & ~other.#needs);
  }

  /** The rows that may match this plan, whatever its subqueries find, as a relation of the rows of one of those. */
  joinedTo(sub: Plan): Plan {
    if (sub.#back) return sub.#back;
    const { from, computed, where = { and: [] }, select } = this.ast;
    const on = Object.fromEntries(Object.entries(sub.ast.on ?? {}).map(([child, parent]) => [parent, child]));
    const and = conjuncts(where).filter((part) => !hasExists(part));
    const back = new Plan(this.replica, { from, on, computed, where: { and }, select }, this.#claims, sub.table);
    back.#needs = this.#needs;
    return (sub.#back = back);
  }

  /** Whether the device has the column families that it needs of a row. */
  sees(row: Row): boolean {
    return !(this.#needs & ~this.table.held(row.bytes));
  }

  /** Its join and its tests fix the whole key. */
  get isSingle(): boolean {
    return this.table.layout.key.every((at) => this.columns.includes(at) || this.#equalities.some(([c]) => c === at));
  }

  /** The id of the only row that it can have for a parent, if it `isSingle`. */
  idFor(parent: Row | undefined): Sortable {
    const cells: Sortable[] = [];
    for (const [column, value] of this.#equalities) cells[column] = value;
    this.columns.forEach((column, i) => (cells[column] = parent!.at(this.parentColumns[i]!)));
    return combine(cells, this.table.layout.key);
  }

  /** Whether two versions of a row differ in a column that decides its answer. */
  tellsApart(a: Row, b: Row): boolean {
    return this.#uses.some((at) => knownCells(a).at(at) !== knownCells(b).at(at));
  }

  /** Whether they differ in one that a part of its condition with a subquery depends on. */
  asksOtherwise(a: Row, b: Row): boolean {
    return this.#asks.some((at) => a.at(at) !== b.at(at));
  }

  /** Notes that a pending write's guess depends on its answer. */
  forGuess(): Plan {
    this.table.reads.push(this.mayMatch);
    if (this.aggregate ?? this.assertion ?? this.ast.computed) this.replica.table(0).reads.push(all([]));
    for (const { isGuess } of this.computed.values()) this.replica.readUnknown ||= isGuess;
    for (const plan of this.#below) plan.forGuess();
    return this;
  }

  /** Finds a column that decides which rows the answer has, or their order. */
  #use(name: string): number {
    const column = this.column(name);
    this.#uses.push(...this.#need(column));
    return column;
  }

  /** Returns the stored columns on which a column depends. */
  #need(column: number): readonly number[] {
    const stored = storedOf(this.table.types, column);
    for (const at of stored) this.#needs |= this.table.familyOf(at);
    return stored;
  }

  /** Finds a stored or a computed column. */
  column(name: string): number {
    return this.computed.get(name)?.column ?? this.table.column(name);
  }

  /** Whether its answer can turn on what is unknown of a row, given the tests that the known values decide. */
  dependsOn({ row, columns, former, held }: Unknown): boolean {
    if ((former && !this.isTotal) || (held !== undefined && !(this.#needs & ~held))) return false;
    if (columns && !columns.some((at) => this.#uses.includes(at))) return false;
    return this.#tests.every(([test, tested]) => tested.some((at) => row.lacks(at)) || test(row));
  }

  #condition(condition: ConditionAst, negated: boolean): Predicate {
    const compile = (part: ConditionAst) => this.#condition(part, negated);
    if (typeof condition === "boolean") return () => condition !== negated;
    if ("not" in condition) return this.#condition(condition.not, !negated);
    if ("and" in condition) return (negated ? any : all)(condition.and.map(compile));
    if ("or" in condition) return (negated ? all : any)(condition.or.map(compile));
    if (!("exists" in condition)) {
      // The subject of a search is its columns. Any other is a column, perhaps with a path.
      for (const name of [condition[0]].flat().slice(0, condition[1] === "search" ? Infinity : 1)) this.#use(name);
      const other = otherColumn(condition[2]);
      if (other !== undefined) this.#use(other);
      return compileTest(
        { types: this.table.types, column: (name) => this.column(name) },
        condition,
        negated,
        this.#claims,
      );
    }
    const { via, ...target } = condition.exists;
    if (target.aggregate) throw malformed();
    const child = this.#subquery(via ? { ...via, where: { exists: target } } : target);
    child.negated = negated;
    return (row) => child.#existsFor(row) !== negated;
  }

  #subquery(query: QueryAst): Plan {
    if (isRanked(query)) throw malformed();
    const root: QueryAst = this.isTotal || this.assertion ? { ...query, aggregate: ["count"] } : query;
    const child = new Plan(this.replica, { ...query, select: [], assert: false }, this.#claims, this.table, [root, ""]);
    this.subqueries.push(child);
    return child;
  }

  /** Makes the subquery through which the order reads a relation. */
  #lookup(field: string): Plan {
    const relation = this.ast.related![field]!;
    const lookup = this.#subquery({ from: relation.from, on: relation.on });
    const { key, columns } = lookup.table.layout;
    checkSortedRelation(
      field,
      relation,
      key.map((at) => columns[at]!.name),
    );
    lookup.isLookup = true;
    return lookup;
  }

  /** A column of the row that such a subquery finds. */
  #lookUp(parent: Row, column: number): Sortable {
    const [found] = [...this.candidates(parent)].filter((row) => this.joins(row, parent) && this.sees(row));
    return found ? found.at(column) : null;
  }

  /** A row's values in the order. Those of its relations are as the replica has them now. */
  placeOf(row: Row): Cells {
    if (!this.#far[0]) return row;
    const own = this.table.types.length;
    const far = this.#far.map((read) => read(row));
    return { at: (column) => (column < own ? row.at(column) : far[column - own]) };
  }

  /** Whether the moves may have put rows in other places although those did not move. */
  isReorderedBy(moves: Moves): boolean {
    return this.#measures?.haveMoved(moves) || this.subqueries.some((sub) => sub.isLookup && moves.has(sub.table));
  }

  #existsFor(parent: Row): boolean {
    if (this.limit === 0) return false;
    for (const row of this.candidates(parent)) if (this.#cellsJoin(row, parent) && this.matches(row)) return true;
    return false;
  }

  /** A row passes if it compares with the cursor as `least` or more. */
  #cursor(after: NonNullable<QueryAst["after"]>, least: number): Predicate[] {
    if (Object.keys(after).length === 0) return [];
    const compare = compareWithCursor(this.#order, after, this.#claims);
    return [(row) => compare(this.placeOf(row)) >= least];
  }

  comparePlaces(a: Cells, b: Cells): number {
    return compareBy(this.#order, a, b);
  }

  readonly compare = (a: Row, b: Row): number => this.comparePlaces(this.placeOf(a), this.placeOf(b));

  /** Its order has values of relations. */
  get hasFarOrder(): boolean {
    return this.#far.length > 0;
  }

  /** Whether a row does not come after a place, such as the end of a list. A list has no end unless it is full. */
  isWithin(row: Row, end: Cells | undefined): boolean {
    return !end || this.comparePlaces(this.placeOf(row), end) <= 0;
  }

  /** Whether a row is listed under a parent. Unlike a filter, a relation would tell the app what a placeholder is. */
  joins(row: Row, parent: Row | undefined): boolean {
    return this.#cellsJoin(knownCells(row), knownCells(parent));
  }

  #cellsJoin(cells: Cells, parent: Cells): boolean {
    return this.columns.every(
      (column, i) => cells.at(column) !== null && cells.at(column) === parent.at(this.parentColumns[i]!),
    );
  }

  /** At least the rows that match and join the parent, from the narrowest index. */
  candidates(parent: Row | undefined): Iterable<Row> {
    let best: readonly Row[] | undefined;
    const joins = this.columns.map((column, i) => [column, parent!.at(this.parentColumns[i]!)] as const);
    for (const [column, value] of [...joins, ...this.#equalities]) {
      const rows = this.table.find(column, value);
      if (!best || rows.length < best.length) best = rows;
      if (best.length <= FEW_ROWS) break;
    }
    return best ?? this.table.rows.values();
  }

  /** The candidates, in runs of which each comes wholly before the next. */
  runs(parent: Row | undefined): Iterable<Run<Row>> {
    const asserted = parent ? undefined : this.assertion?.candidates;
    if (asserted) return [asserted];
    const rows = this.candidates(parent);
    if (this.#measures) return [[...rows]]; // a total may take the guesses back for a moment, which reorders the table and its indexes
    if (this.limit === Infinity || this.#far[0]) return [rows];
    const name = this.#order.map(({ column, sign, nullSign }) => [column, sign, nullSign]).join();
    return this.table.inOrder(rows, name, this.compare);
  }

  /** Whether a glance shows that the moves leave its answer as it is. Most do, where many lists are open. */
  misses(moves: Moves): boolean {
    const [equality] = this.#equalities;
    const hits = (row: Row | undefined) => !equality || row?.at(equality[0]) === equality[1];
    const readsOthers = this.#below[0] ?? this.aggregate ?? this.assertion;
    return !readsOthers && !moves.get(this.table)?.some((move) => move.some(hits));
  }

  /**
   * The rows of this table that may have entered, left or changed in the answer: those that moved themselves, and then
   * those for which an `exists` may have turned. A parent is looked up as it is now; if it was otherwise, it has moved.
   */
  affected(moves: Moves): Move[] {
    const relevant = (move: Move) => (move[0] && this.mayMatch(move[0])) || (move[1] && this.mayMatch(move[1]));
    const affected = moves.get(this.table)?.filter(relevant) ?? [];
    for (const child of this.subqueries) {
      const parents = new Set<Row>();
      const seen = new Set<Sortable>();
      const [column] = child.columns;
      for (const row of child.affected(moves).flat()) {
        const value = row && (column === undefined ? null : row.at(column));
        if (value === undefined || seen.has(value)) continue;
        seen.add(value);
        const rows = column === undefined ? this.table.rows.values() : this.table.find(child.parentColumns[0]!, value);
        for (const parent of rows) if (this.mayMatch(parent)) parents.add(parent);
      }
      for (const parent of parents) affected.push([parent, parent]);
    }
    return affected;
  }
}
