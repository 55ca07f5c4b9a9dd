/** The parts of a plan that only some apps load. */
import type { ColumnType } from "../query/schema.ts";
import type { Sortable } from "../replica/decode.ts";
import type { Moves } from "../replica/replica.ts";
import type { Row } from "../replica/table.ts";
import type { Predicate } from "./test.ts";

/** Answers an aggregate for a parent row. It returns `before` if the answer is the same. */
export type Aggregate = (parent: Row | undefined, before?: unknown) => unknown;

/** One of a plan's computed columns. */
export interface Computed {
  readonly column: number;
  /** It goes by the device's own rules for a time zone, since the node has not sent Postgres's. */
  readonly isGuess: boolean;
  /** Whether those rules have come, gone or changed. */
  isStale(): boolean;
}

/** The aggregates of relations by which a list is ordered or filtered. */
export interface Measures {
  /** The one that has a name in the order, if any does. */
  column(name: string): readonly [type: ColumnType, read: (row: Row) => Sortable] | undefined;
  /** Whether the device knows a row's totals, and those pass the list's `having`. */
  readonly passes: Predicate;
  /** Whether any may have changed since the last call. */
  haveMoved(moves: Moves): boolean;
}
