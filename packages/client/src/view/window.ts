/** The first rows of a plan for one parent, in order, with spare ones past the limit so that most deletes need no scan. */
import type { Row } from "../replica/table.ts";
import type { Plan } from "./plan.ts";

const LEAST_SPARE = 16;

export class Window {
  /** Every matching row up to `#edge`, or all of them if there is no edge. */
  rows: Row[] = [];
  #edge: Row | undefined;
  readonly #plan: Plan;
  readonly parent: Row | undefined;
  readonly #capacity: number;

  constructor(plan: Plan, parent: Row | undefined) {
    this.#plan = plan;
    this.parent = parent;
    this.#capacity = plan.limit + Math.max(plan.limit, LEAST_SPARE);
    this.fill();
  }

  /** Scans the candidates once, and sorts only those that beat the edge so far. */
  fill(): void {
    const plan = this.#plan;
    this.rows = [];
    this.#edge = undefined;
    if (plan.aggregate) return;
    for (const row of plan.candidates(this.parent)) {
      if (this.#belongs(row) && this.rows.push(row) > 2 * this.#capacity) {
        this.rows.sort(plan.compare);
        this.#trim();
      }
    }
    this.rows.sort(plan.compare);
    this.#trim();
  }

  /** True if it has lost more rows than it had to spare, and must be filled again. */
  get short(): boolean {
    return this.#edge !== undefined && this.rows.length < this.#plan.limit;
  }

  /** Returns whether the rows within the limit changed, as does `add`. */
  remove(row: Row): boolean {
    const at = this.#place(row);
    if (this.rows[at] !== row) return false;
    this.rows.splice(at, 1);
    return at < this.#plan.limit;
  }

  /** Takes a row that it does not have, if it belongs. */
  add(row: Row): boolean {
    if (!this.#belongs(row)) return false;
    const at = this.#place(row);
    this.rows.splice(at, 0, row);
    this.#trim();
    return at < this.#plan.limit;
  }

  #belongs(row: Row): boolean {
    const plan = this.#plan;
    return (!this.#edge || plan.compare(row, this.#edge) <= 0) && plan.joins(row, this.parent) && plan.matches(row);
  }

  #trim(): void {
    if (this.rows.length <= this.#capacity) return;
    this.rows.length = this.#capacity;
    this.#edge = this.rows.at(-1);
  }

  #place(row: Row): number {
    let [low, high] = [0, this.rows.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (this.#plan.compare(this.rows[middle]!, row) < 0) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
