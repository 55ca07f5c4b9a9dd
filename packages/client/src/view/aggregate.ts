/**
 * The answer of an aggregate is the node's, plus what the pending writes add to the held rows and minus what they take from
 * them. A write stops being pending in the patch that brings the node's new answer, so it is never counted twice. Until the
 * node has answered, the held rows are aggregated. protocol/README.md describes the node's rows, under "Aggregates".
 */
import type { QueryAst } from "../query/ast.ts";
import { toWire } from "../query/names.ts";
import { cell, fromText, splitCells, type Bytes } from "../replica/bytes.ts";
import { appValue, compare, sortable, type Sortable } from "../replica/decode.ts";
import { checkUse } from "../replica/equality.ts";
import type { Replica } from "../replica/replica.ts";
import { combine, knownCells, type Row } from "../replica/table.ts";
import type { ColumnType } from "../query/schema.ts";
import { fingerprint } from "../sync/content.ts";
import { extensions, type Place, type Plan } from "./plan.ts";
import { recount, viewExtensions } from "./view.ts";

export function enableAggregates(): void {
  extensions.aggregate = compileAggregate;
  viewExtensions.recount = recount;
}

/** A value that is added, with the sign 1, or taken away. For a sum it is a number's text, and otherwise a cell. */
type Term = readonly [value: Bytes, sign: number];

interface Total {
  rows: number;
  values: number;
  readonly terms: Term[];
}

/** The start of the key of each of an aggregate's rows: a hash of its place and of the query as the node gets it. */
function nameOf({ schema }: Replica, [root, path]: Place): Bytes {
  const { text, params } = toWire(schema, root);
  const values = Object.entries(JSON.parse(params)).sort(([a], [b]) => (a < b ? -1 : 1));
  const halves = fingerprint(path, fromText([text, ...values.map(([, value]) => JSON.stringify(value))].join("\0")));
  return String.fromCharCode(...halves.flatMap((half) => [24, 16, 8, 0].map((shift) => (half >> shift) & 255)));
}

/** Adds up exactly. What is left without a NaN or an infinity is not known here, so those stay until the node says. */
function addUp(terms: readonly Term[]): string {
  let [sum, scale, special] = [0n, 0, 0];
  for (const [text, sign] of terms) {
    const [whole, fraction = ""] = text.split(".");
    for (; scale < fraction.length; scale++) sum *= 10n;
    if (/\d/.test(text)) sum += BigInt(whole + fraction.padEnd(scale, "0")) * BigInt(sign);
    else special += Number(text);
  }
  if (special !== 0) return String(special);
  return decimal(sum, scale);
}

/** Spells a number that has so many decimals, without trailing zeros. */
function decimal(units: bigint, scale: number): string {
  const digits = String(units < 0 ? -units : units).padStart(scale + 1, "0");
  const point = digits.length - scale;
  return `${units < 0 ? "-" : ""}${digits.slice(0, point)}.${digits.slice(point)}`.replace(/\.0*$|(?<!0)0+$/, "");
}

/** The place and the value of a number's first digit in base 10,000, in which Postgres keeps numerics. */
function leadingGroup(whole: string, fraction = ""): [weight: number, group: number] {
  const padding = "0".repeat(-whole.length & 3);
  const groups = `${padding}${whole}${fraction}000`.match(/..../g)!.map(Number);
  const at = groups.findIndex(Boolean);
  return at < 0 ? [0, 0] : [(padding.length + whole.length) / 4 - 1 - at, groups[at]!];
}

/**
 * Divides a sum. For a type that a number cannot hold, it gives a decimal that is rounded as Postgres divides numerics: to
 * at least 16 significant digits, and to no fewer decimals than the sum has.
 */
export function average(type: ColumnType, sum: string, count: number): number | string {
  // The sum may be more than a double holds, and the quotient must be rounded only once.
  if (type.kind === "int" && type.name !== "int8") return Number(`${(BigInt(sum) * 10n ** 80n) / BigInt(count)}e-80`);
  if (!/\d/.test(sum)) return sum;
  const [whole, fraction = ""] = sum.replace("-", "").split(".") as [string, string?];
  const [[weight, first], [countWeight, countFirst]] = [leadingGroup(whole, fraction), leadingGroup(String(count))];
  const scale = Math.min(
    Math.max(16 - 4 * (weight - countWeight - Number(first <= countFirst)), fraction.length),
    1000,
  );
  const divisor = BigInt(count) * 10n ** BigInt(fraction.length);
  const rounded = (2n * BigInt(whole + fraction) * 10n ** BigInt(scale) + divisor) / (2n * divisor);
  return decimal(sum[0] === "-" ? -rounded : rounded, scale);
}

const compareCells = (type: ColumnType, a: Bytes | null, b: Bytes | null) =>
  compare(type, a === null ? a : sortable(type, a), b === null ? b : sortable(type, b));

/** Throws if the aggregate is none that a node would answer. */
export function checkAggregate(query: QueryAst, typeOf: (column: string) => ColumnType): void {
  const { aggregate: [name, column] = [], group = [], on = {} } = query;
  if (query.via) throw new TypeError("a many-to-many relation cannot be an aggregate; aggregate its junction instead");
  const adds = name === "sum" || name === "avg";
  for (const used of column ? [column, ...group] : group) checkUse(used, typeOf(used), "order");
  const spelledManyWays = ({ kind, fold, compares }: ColumnType) =>
    kind === "float" || kind === "numeric" || fold || compares === "order";
  if (
    (name === "count"
      ? column
      : !column || !(adds ? /int|numeric/.test(typeOf(column).kind) : /^(min|max)$/.test(name!))) ||
    [...group, ...Object.keys(on)].map(typeOf).some(spelledManyWays) ||
    query.related ||
    query.select ||
    (query.limit !== undefined && (column || query.group))
  )
    throw new TypeError("there is no such aggregate");
}

/** An absent value counts for nothing, as NULL does. */
const knownBytes = ({ bytes, absent }: Row) => splitCells(bytes).map((c, at) => (absent?.includes(at) ? null : c));

/** A plan's own rows for a parent, in no order and beyond any limit. */
const rowsFor = (plan: Plan, parent: Row | undefined): Row[] =>
  [...plan.candidates(parent)].filter((row) => plan.joins(row, parent) && plan.matches(row));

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

/** Returns the function that answers an aggregate for a parent row. An answer that is as before keeps its identity. */
function compileAggregate(plan: Plan, query: QueryAst, place: Place) {
  const { replica, table, limit } = plan;
  checkAggregate(query, (name) => table.types[table.column(name)]!);
  const { aggregate: [name, columnName] = [], group } = query;
  const column = columnName ? table.column(columnName) : -1;
  const type = table.types[column]!;
  const by = group?.map((name) => table.column(name)) ?? [];
  const adds = name === "sum" || name === "avg";
  const ownName = nameOf(replica, place);
  const isConfirmed = confirmedParents(plan, place);

  const valueOf = ({ rows, values, terms }: Total): unknown => {
    if (name === "count") return Math.max(Math.min(rows, limit), 0);
    if (values <= 0) return null;
    if (name === "avg") return average(type, addUp(terms), values);
    if (adds) return (type.kind === "int" ? BigInt : String)(addUp(terms));
    // What is left without a min or a max is not known here, so it stays until the node says.
    const candidates = terms.flatMap(([value, sign]) => (sign > 0 ? value : []));
    const direction = name === "min" ? 1 : -1;
    const best = (a: Bytes, b: Bytes) => ((direction * compareCells(type, a, b) || (a < b ? -1 : 1)) < 0 ? a : b);
    return appValue(type, candidates.reduce(best));
  };

  const answer = (parent: Row | undefined): unknown => {
    const totals = new Map<Bytes, Total>();
    const add = (key: Bytes, rows: number, values: number, value?: Bytes | null) => {
      const total = totals.get(key) ?? { rows: 0, values: 0, terms: [] };
      totals.set(key, total);
      total.rows += rows;
      if (value == null) return;
      total.values += values;
      total.terms.push([value, Math.sign(values)]);
    };
    const addRow = (row: Row, sign: number) => {
      if (by.some((at) => row.absent?.includes(at))) return; // its group is not known yet
      const cells = knownBytes(row);
      const value = cells[column] ?? null;
      const term = adds && value !== null ? String(appValue(type, value)) : value;
      add(by.map((at) => cell(cells[at]!)).join(""), sign, sign, term);
    };
    const matching = () => new Set(rowsFor(plan, parent));

    const joinCells = plan.parentColumns.map((at) => cell(knownBytes(parent!)[at]!));
    const sent = replica.table(0).find(0, ownName + joinCells.join(""));
    const sentRows = sent.reduce((sum, { cells }) => sum + Number(cells[2]), 0);
    const answered = place[2] || sentRows > 0; // the node sends nothing for an aggregate of no rows
    // Nobody knows how far beyond its cap a count is, so pending writes do not move one that has reached it.
    const guessing = replica.mark > 0 && sentRows < limit;
    const shown = guessing || !answered ? matching() : new Set<Row>();
    const before = guessing && answered ? replica.confirmed(matching) : new Set<Row>();
    if (sentRows === 0 && before.size > 0 && !isConfirmed(parent)) before.clear(); // so the held rows are aggregated
    const removed = [...before].filter((row) => !shown.has(row));
    // If every row is held, even a min whose row has gone is known.
    if (removed.length > 0 && before.size === sentRows) before.clear();
    else {
      for (const { cells } of sent) add(...(cells.slice(1) as [Bytes, number, number, Bytes | null]));
      for (const row of removed) addRow(row, -1);
    }
    for (const row of shown) if (!before.has(row)) addRow(row, 1);

    add("", 0, 0);
    if (!group) return valueOf(totals.get("")!);
    return [...totals]
      .flatMap(([key, total]) => (total.rows > 0 ? { cells: splitCells(key), total } : []))
      .sort((a, b) => by.reduce((order, at, i) => order || compareCells(table.types[at]!, a.cells[i]!, b.cells[i]!), 0))
      .map(({ cells, total }) => ({
        ...Object.fromEntries(by.map((at, i) => [group[i], appValue(table.types[at]!, cells[i]!)])),
        [name!]: valueOf(total),
      }));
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
