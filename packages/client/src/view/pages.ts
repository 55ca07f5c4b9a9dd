/**
 * A list that grows by cursor. Each page but the last is fixed to the rows between two cursors, with no limit. Pages that
 * each kept a limit would, as rows move, push rows into a gap between them or show one twice.
 */
import type { PagedResult, Pages, Result } from "../api.ts";
import type { QueryAst } from "../query/ast.ts";
import { callEach, listen } from "../live.ts";
import { QueryBuilder } from "../query/query.ts";
import type { Schema } from "../query/schema.ts";
import { withSortedRelations } from "../query/sort.ts";
import { cursorAt } from "./cursor.ts";
import { sameItems } from "./sent.ts";
import type { Watched, Watches } from "./watches.ts";

type Page = Watched<readonly object[]>;

/** A page's result, with the status of its rows alone: where it ends does not depend on its aggregates. */
const rowsOf = ({ current, hasAllRows }: Page): Result<readonly object[]> =>
  hasAllRows ? { data: current.data, status: "complete" } : current;

/** `grow` is `loadMore` for a caller that may have the first page from elsewhere. */
export type PagedList<R> = Pages<R> & { grow(firstIsFull?: boolean): void };

export function newPagedList(schema: Schema, ast: QueryAst, watches: Watches): PagedList<object> {
  if (!ast.limit) throw new TypeError("a paged query needs a limit, which is the size of a page");
  const size = ast.limit;
  const listeners = new Set<(value: PagedResult<object>) => void>();
  let moreWanted = false;
  /** A node has accepted all the present cursors. */
  let accepted = false;
  /** The last page without the pending writes. It is kept, since to read it takes all those back. */
  let onNode: readonly [query: QueryAst, digest: number, rows: number] | undefined;
  let lastQuery = ast;
  let pages = [watch(ast)];
  let stops: (() => void)[] = [];
  let lastParts: readonly Result<readonly object[]>[] = [];
  let result: PagedResult<object> = { data: [], status: "partial", hasMore: false };
  let told: PagedResult<object> | undefined;

  function watch(ast: QueryAst): Page {
    return watches.get(ast, true) as Page;
  }

  function follow(): void {
    const old = stops;
    stops = listeners.size > 0 ? pages.map((page) => page.subscribe(() => tell())) : [];
    for (const stop of old) stop();
  }

  function setPages(next: Page[]): void {
    [pages, accepted] = [next, false];
    follow();
  }

  function tell(): void {
    // A migration may have changed a cursor's type, or removed its label.
    if (accepted && pages[1] && list.current.reason?.code === "bad_query") setPages([watch((lastQuery = ast))]);
    accepted ||= pages.every((page) => rowsOf(page).status === "complete");
    if (moreWanted) list.grow();
    announce();
  }

  /** A pending write may have taken a row off a page that is full on the node. */
  function isFull({ data, status }: Result<readonly object[]>): boolean {
    const { digest, mark } = watches.replica;
    if (data.length === size || status !== "complete" || mark === 0) return data.length === size;
    if (onNode?.[0] !== lastQuery || onNode[1] !== digest)
      onNode = [lastQuery, digest, watches.confirmed(lastQuery).length];
    return onNode[2] === size;
  }

  function announce(): void {
    if (told === list.current) return;
    told = list.current;
    callEach(listeners, () => list.current);
  }

  const list = {
    get current(): PagedResult<object> {
      const parts = pages.map((page) => page.current);
      if (sameItems(parts, lastParts)) return result;
      lastParts = parts;
      const rows = parts.flatMap((part) => part.data);
      const worst =
        parts.find((part) => part.status === "refused") ??
        parts.find((part) => part.reason) ??
        parts.find((part) => part.status === "partial") ??
        parts[0]!;
      const data = sameItems(rows, result.data) ? result.data : rows;
      return (result = { ...worst, data, hasMore: isFull(rowsOf(pages.at(-1)!)) });
    },

    subscribe(listener: (value: PagedResult<object>) => void) {
      const stop = listen(listeners, listener);
      follow();
      return () => {
        stop();
        follow();
      };
    },

    loadMore: () => list.grow(),

    /**
     * A page is fixed where it ends on the node, so it must be complete, and its pending writes must not count. Otherwise its last
     * row could be any that the device holds, far past the true one.
     */
    grow(firstIsFull?: boolean): void {
      const { data, status } = rowsOf(pages.at(-1)!);
      moreWanted = status === "partial" && (moreWanted || data.length === size || (!!firstIsFull && !pages[1]));
      if (status === "partial") return;
      const confirmed = status === "complete" ? watches.confirmed(lastQuery) : [];
      if (data.length < size && confirmed.length < size) {
        if (list.current.hasMore) lastParts = []; // a delete that was pending may have been of the last row
        return announce();
      }
      const lastCursor = (rows: readonly object[], of: QueryAst) =>
        rows.map((row) => cursorAt(schema, of, row)).findLast(Boolean);
      const last =
        (confirmed.length < size && lastCursor(data, lastQuery)) ||
        lastCursor(confirmed, withSortedRelations(lastQuery));
      moreWanted = !last; // all its rows are pending, and Postgres has yet to give them their places
      if (!last) return;
      const query = new QueryBuilder(schema, lastQuery);
      const fixed = { ...query.through(last as never).ast, limit: undefined };
      lastQuery = query.after(last as never).ast;
      setPages([...pages.slice(0, -1), watch(fixed), watch(lastQuery)]);
      tell();
    },
  };
  return list;
}
