/**
 * A measure is an aggregate of a relation by which a list is ordered or filtered. Its name is the like of `billed.sum`.
 *
 * The node sends the totals of the listed rows only. Any other row's total is known only if Postgres can have no children of that
 * row, or the device has all children. A row whose totals are not known is left out, and a pending write that could bring it in
 * puts the answer in doubt.
 */
import { malformed, relatedSort, type ConditionAst, type QueryAst, type TopAst } from "../query/ast.ts";
import type { ColumnType } from "../query/schema.ts";
import { cell, type Bytes } from "../replica/bytes.ts";
import { sortable, type Sortable } from "../replica/decode.ts";
import { Replica, type Moves } from "../replica/replica.ts";
import { combine, knownCells, type Row } from "../replica/table.ts";
import { hasOnlyPendingChildren, holdsEveryRow } from "./evidence.ts";
import type { Measures } from "./extensions.ts";
import { Plan } from "./plan.ts";
import type { ClaimValues } from "./test.ts";

/** How a list reads an aggregate without groups. Each function gives the cell of the value that an answer would show. */
export interface Gauge {
  readonly type: ColumnType;
  /** As the relation itself has it, and whether that is only an estimate. */
  shown(parent: Row): readonly [value: Bytes | null, inDoubt: boolean];
  /** From the rows on the device alone. */
  held(parent: Row): Bytes | null;
}

export const gauges = new WeakMap<Plan, Gauge>();

/** Whether the device can work out an aggregate for any parent. */
export const holdsAllTerms = (plan: Plan): boolean => !plan.subqueries[0] && holdsEveryRow(plan);

/** The names that a `having` tests. It throws unless that only compares them with values. */
export function namesInHaving(having: ConditionAst = true): string[] {
  if (typeof having === "boolean") return [];
  if ("not" in having) return namesInHaving(having.not);
  if ("and" in having || "or" in having) return ("and" in having ? having.and : having.or).flatMap(namesInHaving);
  const [name, test, operand] = "exists" in having ? [] : having;
  if (typeof name !== "string" || !/^([<>!=]+|in|is|is not)$/.test(test!) || Object(operand).expr)
    throw new TypeError("having can only compare a total with a value");
  return [name];
}

/** The aggregates that a list is ordered or filtered by: each one's name, the field of its relation, and that relation. */
export function measuresOf(query: QueryAst): [name: string, field: string, relation: QueryAst][] {
  const tested = namesInHaving(query.having);
  return [...new Set([...(query.order ?? []).map(([name]) => name), ...tested])].flatMap((name) => {
    const [field, relation, value] = relatedSort(query, name) ?? [];
    if (!relation?.aggregate && !tested.includes(name)) return [];
    if (value !== relation?.aggregate?.[0] || !relation || relation.group || relation.limit !== undefined || query.via)
      throw new TypeError(`${name} is no aggregate of a relation without groups or a limit`);
    return [[name, field!, relation]];
  });
}

/** A plan for rows of totals, which are in no replica. The first so many of their columns are the key. */
export function planOfTotals(
  columns: readonly { name: string; type: ColumnType }[],
  keyLength: number,
  { having, ...rest }: TopAst,
  claims: ClaimValues,
): Plan {
  const table = { id: 1, name: "totals", columns, key: [...columns.keys()].slice(0, keyLength) };
  return new Plan(
    new Replica(JSON.stringify({ tables: [table] })),
    { ...rest, from: table.name, where: having },
    claims,
  );
}

/** One measure of a list. What it has worked out lasts until the replica changes. */
class Measure {
  readonly plan: Plan;
  readonly type: ColumnType;
  readonly #list: Plan;
  #state = "";
  #holdsAll = false;
  /** The values of the join that the listed rows have. */
  #listed: ReadonlySet<Sortable> | undefined;
  /** By the value of the join: with the pending writes, and without them. An unknown total is `undefined`. */
  #values: Map<Sortable, readonly [Bytes | null | undefined, boolean]>[] = [];
  #lastSeen = "";

  constructor(list: Plan, plan: Plan) {
    [this.#list, this.plan, this.type] = [list, plan, gauges.get(plan)!.type];
  }

  #follow(): void {
    const { round, digest, rebases, mark } = this.plan.replica;
    const state = `${round} ${digest} ${rebases} ${mark} ${this.#list.assertion?.given}`;
    if (state === this.#state) return;
    [this.#state, this.#listed, this.#values] = [state, undefined, [new Map(), new Map()]];
    this.#holdsAll = holdsAllTerms(this.plan);
  }

  /** Whether totals may have changed since the last call, although no row of theirs has moved. */
  hasTurned(): boolean {
    this.#follow();
    const { rebases, mark } = this.plan.replica;
    const last = this.#lastSeen;
    return last !== (this.#lastSeen = mark > 0 ? `${rebases} ${mark} ${this.#holdsAll}` : "");
  }

  /** Whether a row of the list has come to join other rows, which changes the totals that the node has sent. */
  isRejoined(moves: Moves): boolean {
    const joinOf = (row: Row) => combine(knownCells(row), this.plan.parentColumns);
    return !!moves
      .get(this.#list.table)
      ?.some(([before, after]) => before && after && joinOf(before) !== joinOf(after));
  }

  /** A row's total, which is `undefined` if it is not known, and whether that is only an estimate. */
  of(row: Row): readonly [value: Bytes | null | undefined, inDoubt: boolean] {
    this.#follow();
    const values = this.#values[Number(this.plan.replica.readsConfirmed)]!;
    const join = combine(knownCells(row), this.plan.parentColumns);
    return values.get(join) ?? values.set(join, this.#workOut(row, join)).get(join)!;
  }

  #workOut(row: Row, join: Sortable): readonly [Bytes | null | undefined, boolean] {
    const [{ assertion, table }, { plan }, gauge] = [this.#list, this, gauges.get(this.plan)!];
    if (!assertion?.given) return gauge.shown(row);
    const confirmedAt = plan.replica.confirmedIn(table);
    this.#listed ??= new Set(
      [...assertion.ids].flatMap((id) => confirmedAt(id) ?? []).map((listed) => combine(listed, plan.parentColumns)),
    );
    if (this.#listed.has(join) || plan.parentColumns.some((at) => knownCells(row).at(at) === null))
      return gauge.shown(row);
    if (this.#holdsAll || hasOnlyPendingChildren(table, plan, row))
      return this.#holdsAll ? [gauge.held(row), false] : gauge.shown(row);
    return [undefined, true];
  }
}

/** `relate` makes a further plan of one of the list's relations. */
export function compileMeasures(
  list: Plan,
  claims: ClaimValues,
  relate: (field: string) => Plan,
): Measures | undefined {
  const { ast, assertion, replica } = list;
  if (ast.having !== undefined && ast.aggregate) throw malformed();
  const byName = new Map(measuresOf(ast).map(([name, field]) => [name, new Measure(list, relate(field))]));
  if (byName.size === 0 && ast.having === undefined) return undefined;
  const all = [...byName.values()];
  // A list that is not asserted has all its rows whatever their totals are.
  for (const measure of assertion ? all : []) {
    measure.plan.isLookup = true;
    measure.plan.isExactFor = (row) => !measure.of(row)[1];
    list.subqueries.push(measure.plan);
  }
  const columns = [...byName].map(([name, { type }]) => ({ name, type }));
  const having = planOfTotals(columns, 0, { having: ast.having }, claims);
  return {
    column(name) {
      const measure = byName.get(name);
      return measure && [measure.type, (row) => sortable(measure.type, measure.of(row)[0] ?? null)];
    },
    passes(row) {
      const values = all.map((measure) => measure.of(row)[0]);
      return !values.includes(undefined) && having.mayMatch(having.table.parse(values.map((v) => cell(v!)).join("")));
    },
    haveMoved: (moves) =>
      all.filter((measure) => measure.hasTurned() || measure.isRejoined(moves) || measure.plan.affected(moves)[0])
        .length > 0 || moves.has(replica.table(0)),
  };
}
