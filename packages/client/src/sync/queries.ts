/** The queries of all tabs as the node knows them: equal ones are opened once. */
import type { Problem } from "../api.ts";
import type { WireQuery } from "../query/ast.ts";
import { fromText } from "../replica/bytes.ts";
import { between } from "./nodes.ts";
import type { Patch, Verdict } from "./patch.ts";

/** A query with its handle, which names one opening in one tab and is never used again. */
export type Interest = readonly [handle: string, query: WireQuery, preload?: boolean, priority?: number | undefined];
import {
  FIRST_QUERY_RETRY_MS,
  MAX_BODY_BYTES,
  MAX_HELLO_BYTES,
  MAX_INHERITED,
  MAX_QUERY_RETRY_MS,
  MAX_UNANSWERED,
  MAX_OVER_BUDGET_FACTOR,
  OVER_BUDGET_FACTOR,
  RETRY_SPACING_MS,
} from "./limits.ts";

export const bodyOf = ({ text, params }: WireQuery) => `"query":${text},"params":${params}`;

interface Opening {
  id: number;
  readonly body: string;
  sent: boolean;
  /** A refusal stays while the query is tried again, so that the app can say why it waits. */
  verdict?: Verdict;
  /** The highest of its handles. */
  priority?: number;
  retries?: number;
  /** Set while it waits to be tried again. The node has forgotten it. */
  retry?: ReturnType<typeof setTimeout>;
}

export type SyncedQueries = ReturnType<typeof newSyncedQueries>;

/** `retrying` is called when `flush` has a query to try again. */
export function newSyncedQueries(stored: readonly string[], retrying: () => void) {
  /** By body. */
  const open = new Map<string, Opening>();
  let handles = new Map<string, Opening>();
  /**
   * What the group had open when this session began. It goes into the hello, since the node would otherwise delete the
   * rows of every query that the app or another tab has not yet asked for again, only to resend them a moment later.
   */
  let inherited = new Set(stored.slice(-MAX_INHERITED));
  let closing: number[] = [];
  /** Those whose answers some tab shows. */
  let shown = new Set<Opening>();
  let lastId = 0;
  let changed = false;

  function closeUnwanted(): void {
    changed = true;
    const wanted = new Set(handles.values());
    for (const opening of open.values()) {
      if (wanted.has(opening) || inherited.has(opening.body)) continue;
      open.delete(opening.body);
      clearTimeout(opening.retry);
      if (opening.sent && isAlive(opening)) closing.push(opening.id);
    }
  }

  function first(): Opening[] {
    let [room, bytes] = [MAX_UNANSWERED, MAX_HELLO_BYTES];
    // A node that is short of budget refuses the last ones, so those that are only inherited come last.
    return [...new Set([...handles.values(), ...open.values()])].filter(
      (opening) =>
        isAlive(opening) && (opening.verdict === true || room-- > 0) && (bytes -= fromText(opening.body).length) > 0,
    );
  }

  /** An id serves one opening only, so the query gets a new one. */
  function reopen(opening: Opening): void {
    Object.assign(opening, { id: ++lastId, sent: false, retry: undefined });
  }

  /** Any refusal may pass: with a migration, a declaration, other claims, fewer rows or another node. */
  function retryLater(opening: Opening, factor: number, waiting: number): void {
    const { retries = 0 } = opening;
    opening.retries = retries + 1;
    opening.retry = setTimeout(
      () => {
        reopen(opening);
        retrying();
      },
      Math.min(FIRST_QUERY_RETRY_MS * 2 ** retries, MAX_QUERY_RETRY_MS) * factor * between(0.5, 1) +
        waiting * RETRY_SPACING_MS,
    );
  }

  const syncedQueries = {
    /** Returns the open queries, unless neither they nor their verdicts can have changed since the last call. */
    take(): string[] | undefined {
      if (!changed) return undefined;
      changed = false;
      return [...open.values()].filter(isAlive).map((opening) => opening.body);
    },

    set(interests: readonly Interest[]): void {
      const opening = (body: string) => {
        if (!open.has(body)) open.set(body, { id: ++lastId, body, sent: false });
        return open.get(body)!;
      };
      inherited.forEach(opening);
      handles = new Map(interests.map(([handle, query]) => [handle, opening(bodyOf(query))]));
      shown = new Set(interests.flatMap(([handle, , preload]) => (preload ? [] : handles.get(handle)!)));
      for (const opening of handles.values()) opening.priority = -Infinity;
      for (const [handle, , preload, priority] of interests) {
        const opening = handles.get(handle)!;
        opening.priority = Math.max(opening.priority!, priority ?? (preload ? -1 : 0));
      }
      closeUnwanted();
    },

    /**
     * The list for a hello, as JSON. Those that it has no room for are opened later. The first patch waits for the whole list,
     * so the preloads come later too if the replica is `empty`, and has no rows to lose by that.
     *
     * The first patch takes away the rows of a query that it leaves loading. So it may not leave one that is complete, or
     * that may have been so in the last session: an inherited one, if its table is among those that `haveRows`.
     */
    forHello(empty?: boolean, haveRows?: (table: string) => boolean): string {
      const mayLoad = ({ verdict, body }: Opening) => {
        if (empty || !inherited.has(body) || verdict === true) return verdict !== true;
        const { from, aggregate } = JSON.parse(`{${body}}`).query;
        return !aggregate && haveRows?.(from) === false;
      };
      closing = [];
      for (const opening of open.values()) opening.sent = !isAlive(opening);
      return `[${first()
        .filter((opening) => !empty || !shown.size || shown.has(opening))
        .map((opening) => offer(opening, mayLoad(opening)))}]`;
    },

    /** The same list for a prepare message, which changes nothing on the present socket. */
    list(): string {
      return `[${first().map((opening) => toJson(opening))}]`;
    },

    get awaited(): boolean {
      return [...open.values()].some(isUnanswered);
    },

    /** The messages that bring the node up to date. Queries that share one arrive in one patch. */
    flush(): string[] {
      const messages = closing.length > 0 ? [`{"type":"close","ids":[${closing.splice(0)}]}`] : [];
      const batches: string[][] = [];
      let room = 0;
      const all = [...open.values()];
      let unanswered = all.filter(isUnanswered).length;
      for (const opening of all) {
        if (opening.sent || unanswered++ >= MAX_UNANSWERED) continue;
        const json = offer(opening);
        const size = fromText(json).length + 1;
        if (size > room) {
          batches.push([]);
          room = MAX_BODY_BYTES;
        }
        batches.at(-1)!.push(json);
        room -= size;
      }
      return [...messages, ...batches.map((batch) => `{"type":"open","queries":[${batch}]}`)];
    },

    receive({ first, queries }: Patch): void {
      if (!first && queries.size === 0) return;
      const all = [...open.values()];
      let waiting = all.length - all.filter(isAlive).length;
      for (const opening of all) {
        if (!isAlive(opening) || !(first || queries.has(opening.id))) continue;
        const verdict = queries.get(opening.id);
        if (!verdict && opening.retries && opening.verdict !== true) continue;
        opening.verdict = verdict;
        const { code } = Object(opening.verdict) as Partial<Problem>;
        const overBudget = code === "over_budget";
        // Inherited queries may have taken its room, and they are about to be closed.
        if (overBudget && inherited.size > 0) {
          opening.verdict = undefined;
          reopen(opening);
        } else if (code && code !== "migrating") {
          const factor = overBudget ? Math.min(OVER_BUDGET_FACTOR * (1 + waiting), MAX_OVER_BUDGET_FACTOR) : 1;
          retryLater(opening, factor, waiting++);
        }
      }
      inherited = new Set();
      closeUnwanted();
    },

    stop(): void {
      for (const { retry } of open.values()) clearTimeout(retry);
    },

    /** By handle. */
    verdicts(): Record<string, Verdict> {
      const verdicts: Record<string, Verdict> = {};
      for (const [handle, { verdict }] of handles) if (verdict) verdicts[handle] = verdict;
      return verdicts;
    },
  };
  syncedQueries.set([]);
  return syncedQueries;
}

/** The node was too busy for the query. That is no answer: the query stays partial. */
export const isOverloaded = (verdict: Verdict | undefined) =>
  typeof verdict === "object" && verdict.code === "overloaded";

/** Whether the node keeps the query, or is about to be sent it. It forgets one that it refuses, unless as `migrating`. */
const isAlive = ({ retry }: Opening) => retry === undefined;
const isUnanswered = (opening: Opening) => opening.sent && opening.verdict !== true && isAlive(opening);

const toJson = ({ id, body, priority }: Opening, mayLoad?: boolean) =>
  `{"id":${id},${body}${priority ? `,"priority":${priority}` : ""}${mayLoad ? ',"may_load":true' : ""}}`;

function offer(opening: Opening, mayLoad?: boolean): string {
  opening.sent = true;
  return toJson(opening, mayLoad);
}
