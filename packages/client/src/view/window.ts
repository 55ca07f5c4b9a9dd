/** The first rows of a plan for one parent, in order, with spare ones past the limit so that most deletes need no scan. */
import { placeIn } from "../replica/ordered.ts";
import type { Cells, Row } from "../replica/table.ts";
import type { Plan } from "./plan.ts";

const LEAST_SPARE = 16;
/** Most new lists never lose a row, and an ordered index can give the next ones with no scan. */
const INDEXED_SPARE = 4;

export class Window {
  /** Every matching row up to `#edge`, or all of them if there is no edge. */
  rows: Row[] = [];
  #edge: Row | undefined;
  readonly #plan: Plan;
  readonly parent: Row | undefined;
  #capacity!: number;
  /** If the order has values of relations: where each row was placed. A row that has left the replica could not be ranked again. */
  #places: WeakMap<Row, Cells> | undefined;
  readonly #compare: (a: Row, b: Row) => number;

  constructor(plan: Plan, parent: Row | undefined) {
    this.#plan = plan;
    this.parent = parent;
    this.#compare = plan.hasFarOrder ? (a, b) => plan.comparePlaces(this.#placeOf(a), this.#placeOf(b)) : plan.compare;
    this.fill(true);
  }

  /** Scans runs of candidates until it has enough rows, and sorts only those that beat the edge so far. */
  fill(first?: boolean): void {
    const plan = this.#plan;
    const rows: Row[] = (this.rows = []);
    this.#edge = this.#places = undefined;
    this.#capacity = plan.limit + Math.max(plan.limit, LEAST_SPARE);
    if (plan.aggregate) return;
    for (const run of plan.runs(this.parent)) {
      if (first && run.notes) this.#capacity = plan.limit + INDEXED_SPARE;
      for (const row of plan.sieve(run)) {
        if (this.#belongs(row) && rows.push(row) > 2 * this.#capacity) {
          rows.sort(this.#compare);
          this.#trim();
        }
      }
      if (this.#edge || rows.length > this.#capacity) break;
    }
    rows.sort(this.#compare);
    this.#trim();
  }

  /** True if it has lost more rows than it had to spare, and must be filled again. */
  get short(): boolean {
    return this.#edge !== undefined && this.rows.length < this.#plan.limit;
  }

  /** Returns whether the rows within the limit changed, as does `add`. */
  remove(row: Row): boolean {
    const at = placeIn(this.rows, row, this.#compare);
    if (this.rows[at] !== row) return false;
    this.rows.splice(at, 1);
    return at < this.#plan.limit;
  }

  /** Takes a row that it does not have, if it belongs. */
  add(row: Row): boolean {
    if (!this.#belongs(row)) return false;
    const at = placeIn(this.rows, row, this.#compare);
    this.rows.splice(at, 0, row);
    this.#trim();
    return at < this.#plan.limit;
  }

  #placeOf(row: Row): Cells {
    const places = (this.#places ??= new WeakMap());
    return places.get(row) ?? places.set(row, this.#plan.placeOf(row)).get(row)!;
  }

  #belongs(row: Row): boolean {
    const plan = this.#plan;
    return (!this.#edge || this.#compare(row, this.#edge) <= 0) && plan.joins(row, this.parent) && plan.matches(row);
  }

  #trim(): void {
    if (this.rows.length <= this.#capacity) return;
    this.rows.length = this.#capacity;
    this.#edge = this.rows.at(-1);
  }
}
