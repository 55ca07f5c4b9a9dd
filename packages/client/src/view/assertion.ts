/**
 * Of an asserted list, the node sends the keys of the rows, and no evidence against any other. So a row that another query has
 * brought may seem to pass although it does not. Without pending writes, the list has just the asserted rows. With them it may
 * need others, so it leaves out only those that are denied: they seem to pass and to be within the list, but are not asserted.
 */
import type { Bytes } from "../replica/bytes.ts";
import type { Sortable } from "../replica/decode.ts";
import type { Move, Moves, Replica } from "../replica/replica.ts";
import type { Row, Table } from "../replica/table.ts";

/** What an assertion reads of the plan that owns it. */
interface Plan {
  readonly replica: Replica;
  readonly table: Table;
  asksOtherwise(a: Row, b: Row): boolean;
}

export class Assertion {
  /** The node has stated the list. It sends nothing for one without rows. */
  given = false;
  readonly #plan: Plan;
  readonly #name: Bytes;
  #complete: boolean;
  #ids: ReadonlySet<Sortable> = new Set();
  /** The confirmed versions of the denied rows, while there are pending writes. */
  #denied: ReadonlyMap<Sortable, Row> | undefined;
  /** The ids of the rows for which `excludes` may have turned since `takeTurned`, unless that is any. */
  #turned: Set<Sortable> | undefined;

  constructor(plan: Plan, name: Bytes, complete = false) {
    this.#plan = plan;
    this.#name = name;
    this.#complete = complete;
    this.follow();
    this.takeTurned();
  }

  /** Takes in what the node has stated. `complete` says that it has answered the whole query. */
  follow(moves?: Moves, complete = this.#complete): void {
    const { replica, table } = this.#plan;
    const statements = replica.table(0);
    if (!moves || moves.has(statements)) {
      const ids = new Set(statements.find(0, this.#name).map((row) => table.idOfKey(row.at(1) as Bytes)));
      for (const id of [...ids, ...this.#ids]) if (ids.has(id) !== this.#ids.has(id)) this.#turned?.add(id);
      this.#ids = ids;
    }
    const given = (this.#complete = complete) || this.#ids.size > 0;
    if (given !== this.given) [this.given, this.#turned] = [given, undefined];
  }

  deny(denied: ReadonlyMap<Sortable, Row> | undefined): void {
    if (denied !== this.#denied) [this.#denied, this.#turned] = [denied, undefined];
  }

  /** The rows that may have entered or left the list although they did not move, or `undefined` for any. */
  takeTurned(): Move[] | undefined {
    const turned = this.#turned && this.#rows(this.#turned).map((row): Move => [row, row]);
    this.#turned = new Set();
    return turned;
  }

  #rows(ids: Iterable<Sortable>): Row[] {
    return [...ids].flatMap((id) => this.#plan.table.rows.get(id) ?? []);
  }

  get #goesByDenials(): boolean {
    return !!this.#denied && !this.#plan.replica.readsConfirmed;
  }

  /** The only rows that the list can have, if those are known. */
  get candidates(): Row[] | undefined {
    return this.given && !this.#goesByDenials ? this.#rows(this.#ids) : undefined;
  }

  /** Those of the rows that the node has listed. */
  get ids(): ReadonlySet<Sortable> {
    return this.#ids;
  }

  has(row: Row): boolean {
    return this.#ids.has(this.#plan.table.idOf(row));
  }

  /** Whether the list leaves out a row that seems to pass. */
  excludes(row: Row): boolean {
    if (!this.given || !this.#goesByDenials) return this.given && !this.has(row);
    const denied = this.#denied!.get(this.#plan.table.idOf(row));
    return !!denied && !this.#plan.asksOtherwise(denied, row);
  }
}
