/** The queries of all tabs as the node knows them: equal ones are opened once. */
import type { WireQuery } from "../ast.ts";
import { fromText } from "../replica/bytes.ts";
import type { Patch, Verdict } from "./patch.ts";

/** A query with its handle, which names one opening in one tab and is never used again. */
export type Interest = readonly [handle: string, query: WireQuery];

/** Leaves room in a message of 1 MiB for its type and its numbers. */
export const MAX_BODY_BYTES = (1 << 20) - 256;

// Each reload without a network adds to the inherited queries, and they count against the node's budget.
const MAX_INHERITED = 256;

export const bodyOf = ({ text, params }: WireQuery) => `"query":${text},"params":${params}`;

interface Opening {
  readonly id: number;
  readonly body: string;
  sent: boolean;
  verdict?: Verdict;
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

  constructor(inherited: readonly string[]) {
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
      if (opening.sent && isAlive(opening)) this.#closing.push(opening.id);
    }
  }

  /** The list for a hello, as JSON. */
  greet(): string {
    this.#closing = [];
    return `[${[...this.#open.values()].filter(isAlive).map(offer)}]`;
  }

  /** The same list for a prepare message, which changes nothing on the present socket. */
  list(): string {
    return `[${[...this.#open.values()].filter(isAlive).map(toJson)}]`;
  }

  /** The messages that bring the node up to date. Queries that share one arrive in one patch. */
  flush(): string[] {
    const messages = this.#closing.length > 0 ? [`{"type":"close","ids":[${this.#closing.splice(0)}]}`] : [];
    const batches: string[][] = [];
    let room = 0;
    for (const opening of this.#open.values()) {
      if (opening.sent) continue;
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
    for (const opening of this.#open.values()) {
      if (isAlive(opening) && (first || queries.has(opening.id))) opening.verdict = queries.get(opening.id);
    }
    this.#inherited = new Set();
    this.#closeUnwanted();
  }

  /** By handle. */
  verdicts(): Record<string, Verdict> {
    const verdicts: Record<string, Verdict> = {};
    for (const [handle, { verdict }] of this.#handles) if (verdict) verdicts[handle] = verdict;
    return verdicts;
  }
}

/** A node forgets a query that it has refused, unless that is only until a migration is done. */
const isAlive = ({ verdict }: Opening) => typeof verdict !== "object" || verdict.code === "migrating";

const toJson = ({ id, body }: Opening) => `{"id":${id},${body}}`;

function offer(opening: Opening): string {
  opening.sent = true;
  return toJson(opening);
}
