/**
 * Of an aggregate with a `top`, the node sends only the groups that the answer has. So a pending write to any other group, or one
 * that takes a group past the end of a full list, puts the answer in doubt.
 */
import type { QueryAst } from "../query/ast.ts";
import type { ColumnType } from "../query/schema.ts";
import { cell, type Bytes } from "../replica/bytes.ts";
import type { Row } from "../replica/table.ts";
import { namesInHaving, planOfTotals } from "./measure.ts";
import type { Plan } from "./plan.ts";
import type { Total } from "./tally.ts";
import type { ClaimValues } from "./test.ts";

/** By the cells of the group. Rows whose group only Postgres can tell are under `undefined`. */
export type Totals = ReadonlyMap<Bytes | undefined, Total>;

/** Throws unless a query that has a `top` is an aggregate with groups, and tests only its value. */
export function checkTop({ top, aggregate, group }: QueryAst): void {
  if (top && (!group || namesInHaving(top.having).some((name) => name !== aggregate![0])))
    throw new TypeError("only groups can be ordered, limited, or filtered by their total");
}

/** Chooses and orders the groups of an aggregate. Without a `top`, those are all, in the order of their columns. */
export class Top {
  readonly #plan: Plan;
  readonly #isBounded: boolean;
  readonly #cellOf: (total: Total) => Bytes | null;

  /** `types` are those of the grouping columns, and then that of the value. */
  constructor(query: QueryAst, types: ColumnType[], cellOf: (total: Total) => Bytes | null, claims: ClaimValues) {
    const { group = [], aggregate, top = {} } = query;
    const columns = [...group, aggregate![0]].map((name, i) => ({ name, type: types[i]! }));
    this.#plan = planOfTotals(columns, group.length, top, claims);
    this.#isBounded = (top.having ?? top.after ?? top.start ?? top.through) !== undefined;
    this.#cellOf = query.top ? cellOf : () => null;
  }

  /** Each chosen group, with its row of the answer. */
  choose(totals: Totals): (readonly [key: Bytes, total: Total, row: Row])[] {
    const { table, mayMatch, compare, limit } = this.#plan;
    return [...totals]
      .flatMap(([key, total]) =>
        total.rows > 0 ? [[key!, total, table.parse(key + cell(this.#cellOf(total)))] as const] : [],
      )
      .filter(([, , row]) => mayMatch(row))
      .sort((a, b) => compare(a[2], b[2]))
      .slice(0, limit);
  }

  /** Whether the node may have left some groups out, given how many it has sent. */
  mayLackGroups(sent: number): boolean {
    return this.#isBounded || sent >= this.#plan.limit;
  }

  /** Whether some group that the node has not sent may belong among these, since one that it has sent is now past its last. */
  passesEnd(sent: Totals, now: Totals): boolean {
    const [end, last] = [sent, now].map((totals) => this.choose(totals)[this.#plan.limit - 1]?.[2]);
    return !!end && (!last || this.#plan.compare(last, end) > 0);
  }
}

/** Returns only the totals of some groups. */
export const among = (totals: Totals, groups: Totals): Totals =>
  new Map([...totals].filter(([key]) => groups.has(key)));

/** Whether two sets of totals differ in any group but some. */
export function differBeyond(a: Totals, b: Totals, groups: Totals): boolean {
  const spell = (total?: Total) => total && [total.rows, total.values, total.value].join();
  return [...a.keys(), ...b.keys()].some((key) => !groups.has(key) && spell(a.get(key)) !== spell(b.get(key)));
}
