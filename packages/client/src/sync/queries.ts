/** The queries of all tabs as the node knows them: equal ones are opened once. */
import type { Problem } from "../api.ts";
import type { WireQuery } from "../query/ast.ts";
import { fromText } from "../replica/bytes.ts";
import { between } from "./link.ts";
import type { Patch, Verdict } from "./patch.ts";

/** A query with its handle, which names one opening in one tab and is never used again. */
export type Interest = readonly [handle: string, query: WireQuery];

/** Leaves room in a message of 1 MiB for its type and its numbers. */
export const MAX_BODY_BYTES = (1 << 20) - 256;

// A node closes a socket that has more queries without an answer, or whose hello has over 16 MiB with its replica.
const MAX_UNANSWERED = 3000;
const MAX_HELLO_BYTES = 8 << 20;

// Each reload without a network adds to the inherited queries, and they count against the node's budget.
const MAX_INHERITED = 256;

// A refused query is tried again after a random delay that doubles each time. The delay does not start
// anew when the query completes, so one that the node keeps evicting cannot make a tight loop.
const FIRST_RETRY_MS = 250;
const MAX_RETRY_MS = 10_000;
// A node must run a query to find it over its budget, so the delay is then so many times as long.
const OVER_BUDGET_FACTOR = 3;
// Each query that is already waiting adds this, so that a client retries about ten a second at most.
const RETRY_SPACING_MS = 100;

export const bodyOf = ({ text, params }: WireQuery) => `"query":${text},"params":${params}`;

interface Opening {
  id: number;
  readonly body: string;
  sent: boolean;
  /** A refusal stays while the query is tried again, so that the app can say why it waits. */
  verdict?: Verdict;
  retries?: number;
  /** Set while it waits to be tried again. The node has forgotten it. */
  retry?: ReturnType<typeof setTimeout>;
}

export class SyncedQueries {
  /** By body. */
  readonly #open = new Map<string, Opening>();
  #handles = new Map<string, Opening>();
  /**
   * What the group had open when this session began. It goes into the hello, since the node would otherwise delete the
   * rows of every query that the app or another tab has not yet asked for again, only to resend them a moment later.
   */
  #inherited: ReadonlySet<string>;
  #closing: number[] = [];
  #lastId = 0;
  #changed = false;

  readonly #retrying: () => void;

  /** `retrying` is called when `flush` has a query to try again. */
  constructor(inherited: readonly string[], retrying: () => void) {
    this.#retrying = retrying;
    this.#inherited = new Set(inherited.slice(-MAX_INHERITED));
    this.set([]);
  }

  /** Returns the open queries, unless neither they nor their verdicts can have changed since the last call. */
  takeChanged(): string[] | undefined {
    if (!this.#changed) return undefined;
    this.#changed = false;
    return [...this.#open.values()].filter(isAlive).map((opening) => opening.body);
  }

  set(interests: readonly Interest[]): void {
    const opening = (body: string) => {
      if (!this.#open.has(body)) this.#open.set(body, { id: ++this.#lastId, body, sent: false });
      return this.#open.get(body)!;
    };
    this.#inherited.forEach(opening);
    this.#handles = new Map(interests.map(([handle, query]) => [handle, opening(bodyOf(query))]));
    this.#closeUnwanted();
  }

  #closeUnwanted(): void {
    this.#changed = true;
    const wanted = new Set(this.#handles.values());
    for (const opening of this.#open.values()) {
      if (wanted.has(opening) || this.#inherited.has(opening.body)) continue;
      this.#open.delete(opening.body);
      clearTimeout(opening.retry);
      if (opening.sent && isAlive(opening)) this.#closing.push(opening.id);
    }
  }

  /** The list for a hello, as JSON. Those that it has no room for are opened later. */
  forHello(): string {
    this.#closing = [];
    for (const opening of this.#open.values()) opening.sent = !isAlive(opening);
    return `[${this.#first().map(offer)}]`;
  }

  /** The same list for a prepare message, which changes nothing on the present socket. */
  list(): string {
    return `[${this.#first().map(toJson)}]`;
  }

  #first(): Opening[] {
    let [room, bytes] = [MAX_UNANSWERED, MAX_HELLO_BYTES];
    // A node that is short of budget refuses the last ones, so those that are only inherited come last.
    return [...new Set([...this.#handles.values(), ...this.#open.values()])].filter(
      (opening) =>
        isAlive(opening) && (opening.verdict === true || room-- > 0) && (bytes -= fromText(opening.body).length) > 0,
    );
  }

  /** The messages that bring the node up to date. Queries that share one arrive in one patch. */
  flush(): string[] {
    const messages = this.#closing.length > 0 ? [`{"type":"close","ids":[${this.#closing.splice(0)}]}`] : [];
    const batches: string[][] = [];
    let room = 0;
    const all = [...this.#open.values()];
    let unanswered = all.filter((opening) => opening.sent && opening.verdict !== true && isAlive(opening)).length;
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
  }

  receive({ first, queries }: Patch): void {
    if (!first && queries.size === 0) return;
    const all = [...this.#open.values()];
    let waiting = all.length - all.filter(isAlive).length;
    for (const opening of all) {
      if (!isAlive(opening) || !(first || queries.has(opening.id))) continue;
      opening.verdict = queries.get(opening.id);
      const { code } = Object(opening.verdict) as Partial<Problem>;
      const overBudget = code === "over_budget";
      // Inherited queries may have taken its room, and they are about to be closed.
      if (overBudget && this.#inherited.size > 0) {
        opening.verdict = undefined;
        this.#reopen(opening);
      } else if (code && code !== "migrating") {
        this.#retryLater(opening, overBudget ? OVER_BUDGET_FACTOR : 1, waiting++);
      }
    }
    this.#inherited = new Set();
    this.#closeUnwanted();
  }

  /** An id serves one opening only, so the query gets a new one. */
  #reopen(opening: Opening): void {
    Object.assign(opening, { id: ++this.#lastId, sent: false, retry: undefined });
  }

  /** Any refusal may pass: with a migration, a declaration, other claims, fewer rows or another node. */
  #retryLater(opening: Opening, factor: number, waiting: number): void {
    const { retries = 0 } = opening;
    opening.retries = retries + 1;
    opening.retry = setTimeout(
      () => {
        this.#reopen(opening);
        this.#retrying();
      },
      Math.min(FIRST_RETRY_MS * 2 ** retries, MAX_RETRY_MS) * factor * between(0.5, 1) + waiting * RETRY_SPACING_MS,
    );
  }

  stop(): void {
    for (const { retry } of this.#open.values()) clearTimeout(retry);
  }

  /** By handle. */
  verdicts(): Record<string, Verdict> {
    const verdicts: Record<string, Verdict> = {};
    for (const [handle, { verdict }] of this.#handles) if (verdict) verdicts[handle] = verdict;
    return verdicts;
  }
}

/** The node was too busy for the query. That is no answer: the query stays partial. */
export const isOverloaded = (verdict: Verdict | undefined) =>
  typeof verdict === "object" && verdict.code === "overloaded";

/** Whether the node keeps the query, or is about to be sent it. It forgets one that it refuses, unless as `migrating`. */
const isAlive = ({ retry }: Opening) => retry === undefined;

const toJson = ({ id, body }: Opening) => `{"id":${id},${body}}`;

function offer(opening: Opening): string {
  opening.sent = true;
  return toJson(opening);
}
