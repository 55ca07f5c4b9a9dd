/**
 * A list that grows by cursor. Each page but the last is fixed to the rows between two cursors, with no limit. Pages that
 * each kept a limit would, as rows move, push rows into a gap between them or show one twice.
 */
import type { Live, PagedResult, Pages, Result } from "./api.ts";
import type { QueryAst } from "./ast.ts";
import { callEach, listen } from "./live.ts";
import { QueryBuilder } from "./query.ts";
import type { Schema } from "./schema.ts";
import { sameItems } from "./view/view.ts";

type Page = Live<Result<readonly object[]>>;

export class PagedList implements Pages<object> {
  readonly #schema: Schema;
  readonly #watch: (ast: QueryAst) => Page;
  readonly #size: number;
  readonly #listeners = new Set<(value: PagedResult<object>) => void>();
  #moreWanted = false;
  #lastQuery: QueryAst;
  #pages: readonly Page[];
  #stops: (() => void)[] = [];
  #parts: readonly Result<readonly object[]>[] = [];
  #result: PagedResult<object> = { data: [], status: "partial", hasMore: false };
  #told: PagedResult<object> | undefined;

  constructor(schema: Schema, ast: QueryAst, watch: (ast: QueryAst) => Page) {
    if (!ast.limit) throw new TypeError("a paged query needs a limit, which is the size of a page");
    this.#schema = schema;
    this.#watch = watch;
    this.#size = ast.limit;
    this.#lastQuery = ast;
    this.#pages = [watch(ast)];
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

  /** It waits for the last page to be complete: a partial one may end far past the true one, and fix too many rows. */
  readonly loadMore = () => {
    const { data, status } = this.#pages.at(-1)!.current;
    this.#moreWanted = data.length === this.#size && status === "partial";
    if (data.length < this.#size || this.#moreWanted) return;
    const query = new QueryBuilder(this.#schema, this.#lastQuery);
    const fixed = { ...query.through(data.at(-1) as never).ast, limit: undefined };
    this.#lastQuery = query.after(data.at(-1) as never).ast;
    this.#pages = [...this.#pages.slice(0, -1), this.#watch(fixed), this.#watch(this.#lastQuery)];
    this.#follow();
    this.#tell();
  };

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
