/** Reads a node's request, without rounding its long numbers. */
import type { Claims, Json } from "@levada/client";
import {
  exactClaims,
  longNumber,
  parseJson,
  replaceNumbers,
  type GuessedRow,
  type Hints,
} from "@levada/client/internal";
import type { NamedColumn } from "./failure.ts";
import type { Plans } from "./guard.ts";

export interface Call {
  readonly mutator: string;
  readonly args?: Json;
  /** The rows that the device has shown under temporary ids. */
  readonly guessed?: readonly GuessedRow[];
  /** The names by which `guessed` has tables that have been renamed, by their present ones. */
  readonly called?: Readonly<Record<string, string>>;
  /** The node has not made sure that it has heard of every rename, and will if it is asked to. */
  readonly unsure?: boolean;
  /** What the device says of the fields in `args`. */
  readonly hints?: Hints;
  /** For the tables in `hints`, the columns that are synced, as far as the node can tell. */
  readonly synced?: Readonly<Record<string, readonly string[]>>;
  /** For those tables, the columns that were once synced, and the names of relations in the declared queries, if there are any. */
  readonly spare?: Readonly<
    Record<string, { readonly former?: readonly string[]; readonly relations?: readonly string[] }>
  >;
  /** The columns of which the node has been asked, and that are not synced. A node that cannot be asked sends no list. */
  readonly unsynced?: readonly NamedColumn[];
  /** The rules, for a mutator that acts as its user. A node that is too old sends none. */
  readonly guard?: Plans;
  /** Stands for `guard` in a request that was too large otherwise. */
  readonly deflated?: string;
  readonly claims: Claims;
  readonly client: string;
  readonly id: number;
  readonly ticket: string;
  /** The write has hung before, and is to run only if a connection is spare. */
  readonly optional?: boolean;
  /** The claims and the arguments again, as a text that a framework's parser has left alone. Only if they have a long number. */
  readonly exact?: string;
  /** Inside `exact`: the client is not one of JavaScript, so no long integer of its arguments is a double. */
  readonly bigints?: boolean;
  /** The requests for the client's next writes. A node that sends this, even empty, wants to know how many were committed. */
  readonly more?: readonly string[] | null;
  /** A write that shares its transaction has no ticket of its own. These go into the report of its result instead. */
  readonly origin?: string;
  readonly first_ids?: Json;
  /** Nor does the claim put its claims into the setting `request.jwt.claims`. This is their text. */
  readonly jwt?: string;
}

/** Returns nothing if the text is not a write. */
export function readCall(text: string, shared = false): Call | undefined {
  try {
    const call = JSON.parse(text) as Call;
    if (typeof call.mutator !== "string" || (!shared && typeof call.ticket !== "string")) return undefined;
    const { exact } = call;
    if (exact === undefined) return call;
    const { claims, bigints } = parse(exact, (digits) => `"${digits}"`);
    exactClaims.set(Object(claims), Object(parseJson(exact)).claims);
    const isDouble = (digits: string) => !bigints && String(Number(digits)) === digits;
    const { args } = parse(exact, (digits) => (isDouble(digits) ? digits : `{"$bigint":"${digits}"}`), whole);
    return { ...call, claims, args };
  } catch {
    return undefined;
  }
}

export const inflates = typeof DecompressionStream === "function";

export async function inflated(call: Call): Promise<Call> {
  if (!call.deflated || !inflates) return call;
  const bytes = Uint8Array.from(atob(call.deflated), (character) => character.charCodeAt(0));
  const text = new Blob([bytes]).stream().pipeThrough(new DecompressionStream("deflate"));
  return { ...call, guard: (await new Response(text).json()) as Plans };
}

/** Returns nothing if the text is not a request to run several writes in one transaction. */
export function readTogether(text: string): { tickets: string; calls: Call[] } | undefined {
  try {
    const { tickets, together } = JSON.parse(text) as { tickets: string; together: string[] };
    const calls = together.map((call) => readCall(call, true));
    return calls.every((call) => call !== undefined) ? { tickets, calls } : undefined;
  } catch {
    return undefined;
  }
}

/** A decimal that no double holds becomes what a JavaScript client would have sent for it. */
const whole = ($number: string) => (longNumber({ $number }) ? JSON.stringify({ $number }) : $number);

function parse(text: string, long: (digits: string) => string, other = (token: string) => token): Call {
  const exactly = (token: string) =>
    !/^-?\d+$/.test(token) ? other(token) : Number.isSafeInteger(Number(token)) ? token : long(token);
  return JSON.parse(replaceNumbers(text, exactly));
}
