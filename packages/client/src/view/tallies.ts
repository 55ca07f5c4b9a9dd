/** Keeps an aggregate's tallies in step with the replica: of what the pending writes add and remove, and of the held rows. */
import type { Sortable } from "../replica/decode.ts";
import type { Move } from "../replica/replica.ts";
import { combine, knownCells, type Row } from "../replica/table.ts";
import { certainty, rowsFor } from "./evidence.ts";
import type { Plan } from "./plan.ts";
import { Tally, knownBytes, type Measure } from "./tally.ts";

/** The matching rows that are shown but not confirmed, and the reverse. */
interface Pending {
  readonly added: Tally;
  readonly removed: Tally;
  /** Whether the device can tell if a row matches. Any other row is in neither tally. */
  readonly isCertain: (row: Row) => boolean;
  /** The values of the join that have such a row. */
  readonly uncertain: ReadonlySet<Sortable>;
}

/** Each tally is made when it is first read, and dropped when `follow` cannot bring it up to date by the moves alone. */
export class Tallies {
  readonly #plan: Plan;
  readonly #measure: Measure;
  /** With an `exists`, whether a confirmed row matches is known only while all guesses are taken back. */
  readonly #readsOthers: boolean;
  #pending: Pending | undefined;
  /** All matching rows, for just those values of the join. */
  #held: { readonly tally: Tally; readonly joins: Set<Sortable> } | undefined;
  /** The replica's, at the last `follow`. */
  #round: number;
  #rebases: number | undefined;

  constructor(plan: Plan, measure: Measure, readsOthers: boolean) {
    this.#plan = plan;
    this.#measure = measure;
    this.#readsOthers = readsOthers;
    this.#round = plan.replica.round;
  }

  /**
   * To be called with the plan's affected rows after each `takeMoves`. `wanted` has the values of the join that are still
   * shown. Returns whether the pending writes may have changed a total that has none of those rows.
   */
  follow(affected: readonly Move[], wanted: ReadonlyMap<Sortable, unknown>): boolean {
    const { replica, table, columns, matches } = this.#plan;
    this.#round++;
    this.#dropIfBehind();
    if (this.#held && this.#held.joins.size > 2 * wanted.size) this.#held = undefined;
    const anew = this.#rebases !== replica.rebases || (this.#readsOthers && replica.mark > 0);
    if (anew) this.#pending = undefined;
    this.#rebases = replica.rebases;
    for (const [before, after] of affected) {
      const shown = Boolean(after && matches(after));
      this.#held?.tally.set(before, false);
      this.#held?.tally.set(after, shown && this.#held.joins.has(combine(knownCells(after), columns)));
      const id = table.idOf((before ?? after)!);
      if (!this.#pending || !table.beneath.has(id)) continue;
      const confirmed = table.beneath.get(id);
      this.#pending.added.set(before, false);
      this.#pending.added.set(after, shown);
      this.#pending.removed.set(confirmed, Boolean(confirmed && matches(confirmed)));
    }
    return anew;
  }

  /** False for an update that leaves a row's part in the totals as it was, as most do. */
  isMovedBy([before, after]: Move): boolean {
    if (!before || !after || before.absent || after.absent || this.#readsOthers) return true;
    if (this.#plan.matches(before) !== this.#plan.matches(after)) return true;
    const { column, by, join } = this.#measure;
    return [column, ...by, ...join].some((at) => knownBytes(before, at) !== knownBytes(after, at));
  }

  /** A plan hears of no moves while no parent shows it. */
  #dropIfBehind(): void {
    const { round } = this.#plan.replica;
    if (this.#round !== round) this.#pending = this.#held = undefined;
    this.#round = round;
  }

  pending(): Pending {
    this.#dropIfBehind();
    if (this.#pending) return this.#pending;
    const { replica, matches } = this.#plan;
    const moves = new Map(
      Array.from(replica.allTables, (table) => [
        table,
        Array.from(table.beneath, ([id, confirmed]): Move => [confirmed, table.rows.get(id)]),
      ]),
    );
    const { table } = this.#plan;
    const confirmedAt = replica.confirmedIn(table);
    let ids = this.#plan.affected(moves).map(([before, after]) => table.idOf((before ?? after)!));
    let isCertain: Pending["isCertain"] = () => true;
    const uncertain = new Set<Sortable>();
    if (this.#readsOthers) {
      const certainAt = (rowAt: (id: Sortable) => Row | undefined) =>
        ids.filter((id) => {
          const row = rowAt(id);
          if (!row || isCertain(row)) return true;
          for (const version of [confirmedAt(id), table.rows.get(id)])
            if (version) uncertain.add(combine(knownCells(version), this.#plan.columns));
          return false;
        });
      replica.confirmed(() => {
        isCertain = certainty(this.#plan);
        ids = certainAt(confirmedAt);
      });
      ids = certainAt((id) => table.rows.get(id));
    }
    const tallyOf = (rowAt: (id: Sortable) => Row | undefined) => {
      const tally = new Tally(this.#measure);
      for (const row of ids.map(rowAt)) if (row) tally.set(row, matches(row));
      return tally;
    };
    const removed = this.#readsOthers ? replica.confirmed(() => tallyOf(confirmedAt)) : tallyOf(confirmedAt);
    return (this.#pending = { added: tallyOf((id) => table.rows.get(id)), removed, isCertain, uncertain });
  }

  held(parent: Row | undefined, join: Sortable): Tally {
    this.#dropIfBehind();
    const { tally, joins } = (this.#held ??= { tally: new Tally(this.#measure), joins: new Set() });
    if (!joins.has(join)) for (const row of rowsFor(this.#plan, parent)) tally.set(row, true);
    joins.add(join);
    return tally;
  }
}
