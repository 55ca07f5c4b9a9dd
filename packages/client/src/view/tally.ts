/** Running totals of a set of rows, so that an aggregate costs only the rows that enter or leave that set. */
import type { ColumnType } from "../query/schema.ts";
import { cell, type Bytes } from "../replica/bytes.ts";
import { appValue, compare, sortable, type Sortable } from "../replica/decode.ts";
import { combine, knownCells, type Row } from "../replica/table.ts";
import { decimal } from "./decimal.ts";

/** What an aggregate makes of each row. */
export interface Measure {
  readonly name: string;
  /** It is -1 for a count. */
  readonly column: number;
  readonly type: ColumnType;
  readonly by: readonly number[];
  /** The columns that join a row to its parent. */
  readonly join: readonly number[];
}

export const isSum = (name: string | undefined) => name === "sum" || name === "avg";

export const compareCells = (type: ColumnType, a: Bytes | null, b: Bytes | null) =>
  compare(type, sortable(type, a), sortable(type, b));

/** An absent value counts for nothing, as NULL does. So does the column -1. */
export const knownBytes = (row: Row, at: number) => (at === -1 || row.lacks(at) ? null : row.bytesAt(at));

/** One group's total. A value is a number's text for a sum, and otherwise a cell. */
export class Total {
  rows = 0;
  /** How many of the rows have a value. */
  values = 0;
  readonly #measure: Measure;
  /** The exact sum of the finite values. */
  #units = 0n;
  #scale = 0;
  /** How often it has each value that is not in that sum: any for a min or a max, and otherwise NaN and the infinities. */
  readonly #others = new Map<Bytes, number>();
  /** The best of those, once it has been asked for and until it leaves. */
  #best: Bytes | undefined;

  constructor(measure: Measure) {
    this.#measure = measure;
  }

  /** Adds so many rows, whose values come to `value`. With negative numbers it takes them away. */
  add(rows: number, values: number, value: Bytes | null): void {
    this.rows += rows;
    if (value === null) return;
    this.values += values;
    const sign = Math.sign(values);
    if (isSum(this.#measure.name) && /\d/.test(value)) {
      const [whole, fraction = ""] = value.split(".");
      for (; this.#scale < fraction.length; this.#scale++) this.#units *= 10n;
      this.#units += BigInt(whole + fraction.padEnd(this.#scale, "0")) * BigInt(sign);
      return;
    }
    const times = (this.#others.get(value) ?? 0) + sign;
    if (times > 0) this.#others.set(value, times);
    else this.#others.delete(value);
    if (times <= 0 && value === this.#best) this.#best = undefined;
    if (times > 0 && this.#best !== undefined) this.#best = this.#better(value, this.#best);
  }

  /**
   * Adds another total, or with the sign -1 takes it away. What is left without a min, a max, a NaN or an infinity is not known
   * here, so those stay.
   */
  merge(other: Total, sign: number): void {
    const values = this.values + sign * other.values;
    const value = sign > 0 || isSum(this.#measure.name) ? other.value : null;
    this.add(sign * other.rows, /\d/.test(value!) ? sign : 1, value);
    this.values = values;
  }

  /** Whether this alone has the other's min or max, or a better one. For a sum, it is the same NaN or infinity. */
  reaches({ value }: Total): boolean {
    const { name, type } = this.#measure;
    if (this.value === null || value === null || isSum(name)) return this.value === value;
    return (name === "min" ? 1 : -1) * compareCells(type, this.value, value) <= 0;
  }

  /** Whether `merge` can take it away exactly. */
  get reversible(): boolean {
    return this.#others.size === 0;
  }

  /** The sum, or the best value. */
  get value(): Bytes | null {
    if (this.values <= 0) return null;
    if (!isSum(this.#measure.name)) return (this.#best ??= [...this.#others.keys()].reduce(this.#better));
    if (this.reversible) return decimal(this.#units, this.#scale);
    return String([...this.#others.keys()].reduce((sum, text) => sum + Number(text), 0));
  }

  readonly #better = (a: Bytes, b: Bytes): Bytes => {
    const { name, type } = this.#measure;
    return ((name === "min" ? 1 : -1) * compareCells(type, a, b) || (a < b ? -1 : 1)) < 0 ? a : b;
  };
}

export class Tally {
  readonly #measure: Measure;
  readonly #members = new Set<Row>();
  /** By the value of the join, and then by the cells of the group. None is empty. */
  readonly #totals = new Map<Sortable, Map<Bytes | undefined, Total>>();

  constructor(measure: Measure) {
    this.#measure = measure;
  }

  /** The totals for one value of the join, by group. Rows whose group only Postgres can tell are under `undefined`. */
  of(join: Sortable): ReadonlyMap<Bytes | undefined, Total> {
    return this.#totals.get(join) ?? new Map();
  }

  /** Puts a row in the set or takes it out, unless that is so already. */
  set(row: Row | undefined, member: boolean): void {
    if (!row || this.#members.has(row) === member) return;
    const { name, column, type, by, join } = this.#measure;
    if (join.some((at) => knownBytes(row, at) === null)) return;
    if (member) this.#members.add(row);
    else this.#members.delete(row);

    const id = combine(knownCells(row), join);
    const group = by.some((at) => row.lacks(at)) ? undefined : by.map((at) => cell(row.bytesAt(at))).join("");
    const totals = this.#totals.get(id) ?? new Map<Bytes | undefined, Total>();
    const total = totals.get(group) ?? new Total(this.#measure);
    const [sign, value] = [member ? 1 : -1, knownBytes(row, column)];
    total.add(sign, sign, isSum(name) && value !== null ? String(appValue(type, value)) : value);
    this.#totals.set(id, totals.set(group, total));
    if (total.rows === 0) totals.delete(group);
    if (totals.size === 0) this.#totals.delete(id);
  }
}
