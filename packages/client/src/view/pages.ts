/**
 * A list that grows by cursor. Each page but the last is fixed to the rows between two cursors, with no limit. Pages that
 * each kept a limit would, as rows move, push rows into a gap between them or show one twice.
 */
import type { Live, PagedResult, Pages, Result } from "../api.ts";
import { totalOrder, type QueryAst } from "../query/ast.ts";
import { callEach, listen } from "../live.ts";
import { QueryBuilder } from "../query/query.ts";
import type { Schema } from "../query/schema.ts";
import { sameItems } from "./view.ts";
import type { Watches } from "./watches.ts";

type Page = Live<Result<readonly object[]>>;

export class PagedList implements Pages<object> {
  readonly #schema: Schema;
  readonly #watches: Watches;
  readonly #size: number;
  readonly #listeners = new Set<(value: PagedResult<object>) => void>();
  #moreWanted = false;
  #lastQuery: QueryAst;
  #pages: readonly Page[];
  #stops: (() => void)[] = [];
  #parts: readonly Result<readonly object[]>[] = [];
  #result: PagedResult<object> = { data: [], status: "partial", hasMore: false };
  #told: PagedResult<object> | undefined;

  constructor(schema: Schema, ast: QueryAst, watches: Watches) {
    if (!ast.limit) throw new TypeError("a paged query needs a limit, which is the size of a page");
    this.#schema = schema;
    this.#watches = watches;
    this.#size = ast.limit;
    this.#lastQuery = ast;
    this.#pages = [this.#watch(ast)];
  }

  get current(): PagedResult<object> {
    const parts = this.#pages.map((page) => page.current);
    if (sameItems(parts, this.#parts)) return this.#result;
    this.#parts = parts;
    const rows = parts.flatMap((part) => part.data);
    const worst =
      parts.find((part) => part.status === "refused") ??
      parts.find((part) => part.reason) ??
      parts.find((part) => part.status === "partial") ??
      parts[0]!;
    const data = sameItems(rows, this.#result.data) ? this.#result.data : rows;
    return (this.#result = { ...worst, data, hasMore: parts.at(-1)!.data.length === this.#size });
  }

  readonly subscribe = (listener: (value: PagedResult<object>) => void) => {
    const stop = listen(this.#listeners, listener);
    this.#follow();
    return () => {
      stop();
      this.#follow();
    };
  };

  /**
   * A page is fixed where it ends on the node, so it must be complete, and its pending writes must not count. Otherwise its last
   * row could be any that the device holds, far past the true one.
   */
  readonly loadMore = () => {
    const { data, status } = this.#pages.at(-1)!.current;
    this.#moreWanted = data.length === this.#size && status === "partial";
    if (data.length < this.#size || this.#moreWanted) return;
    const confirmed = status === "complete" ? this.#watches.confirmedRows(this.#lastQuery) : [];
    const order = totalOrder(this.#lastQuery.order, this.#schema[this.#lastQuery.from]!.key);
    const isCursor = (row: object) => order.every(([column]) => Object.hasOwn(row, column));
    const last = confirmed[this.#size - 1] ?? data.findLast(isCursor) ?? confirmed.at(-1);
    this.#moreWanted = !last; // all its rows are pending, and Postgres has yet to give them their places
    if (!last) return;
    const query = new QueryBuilder(this.#schema, this.#lastQuery);
    const fixed = { ...query.through(last as never).ast, limit: undefined };
    this.#lastQuery = query.after(last as never).ast;
    this.#pages = [...this.#pages.slice(0, -1), this.#watch(fixed), this.#watch(this.#lastQuery)];
    this.#follow();
    this.#tell();
  };

  #watch(ast: QueryAst): Page {
    return this.#watches.get(ast, true) as Page;
  }

  #follow(): void {
    const old = this.#stops;
    this.#stops = this.#listeners.size > 0 ? this.#pages.map((page) => page.subscribe(() => this.#tell())) : [];
    for (const stop of old) stop();
  }

  #tell(): void {
    if (this.#moreWanted) this.loadMore();
    if (this.#told === this.current) return;
    this.#told = this.current;
    callEach(this.#listeners, () => this.current);
  }
}
