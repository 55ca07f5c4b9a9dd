/**
 * Temporary ids. A row whose id Postgres will make is shown under one, and later writes may use it anywhere in their
 * values or arguments. Such a write is sent only once the real id is known, and has taken the temporary one's place.
 *
 * Each write that may insert such rows owns a block of a million numbers, and a row's id follows from the block, its table
 * and its place among that table's rows. For a mutator, that is the place in its first guess (inserts.ts).
 * The ids have 16 digits: they fit in a double, and sort last, as the real ones will.
 */
import { attempt } from "../attempt.ts";
import { own } from "../query/ast.ts";
import { fromText, hash } from "../replica/bytes.ts";
import type { Schema } from "../query/schema.ts";

/** How many ids one write may have Postgres make. */
export const MAX_IDS = 1000;
const BLOCK = 1e6;
const SLOTS = BLOCK / MAX_IDS;
/** At least so many of the ids that this page has given out are known for what they are. */
const GIVEN_KEPT = 50_000;
/** Older ones are known by their spans: about one for each run of the app, and each table that it inserts into. */
const SPANS_KEPT = 2000;
const SPAN_GAP = 1000 * BLOCK;
const TAB_KEY = "levada ids";

/** An id as a result has it: an integer, or in quotes a key that a migration has made a text. Each is its own JSON. */
export const isRealId = (text: string): boolean => /^(0|-?[1-9]\d{0,18}|"[ !#-[\]-~]{1,64}")$/.test(text);

/** The real ids of one write, by the temporary ones. */
export type RealIds = Readonly<Record<string, string>>;

/** What became of the ids of settled writes, by block, oldest first. A write none of whose ids stands for a row has null. */
export type SettledIds = Readonly<Record<string, RealIds | null>>;

/** The time counts too, since an app may seed `Math.random` alike in each run. */
const randomBelow = (bound: number) =>
  (Math.floor(Math.random() * bound) + (hash(0, String(Date.now())) >>> 0)) % bound;

// Tabs do not agree on their blocks. Each starts at one of two billion places.
let lastBlock = 5e15 + randomBelow(2e9) * BLOCK;

/** The highest block of another page's write that has been read since the last `newBlock`. */
let foreignBlock = 0;

/** Two tabs that pass one block at the same moment land this far apart at most, and the space has room for over a thousand such leaps. */
const LEAP = 1e6;
const HIGHEST_LEAP = 8.9e15;

export const noteForeignBlock = (block = 0): void => void (foreignBlock = Math.max(foreignBlock, block));

/**
 * New rows sort after the pending ones, as they will once they are saved, so this leaps past other pages' pending blocks.
 * The gap is random, since those pages go on from there.
 */
export function newBlock(pending: readonly { readonly body: { readonly block?: number } }[]): number {
  const highest = foreignBlock > lastBlock ? pending.reduce((most, { body }) => Math.max(most, body.block ?? 0), 0) : 0;
  if (highest > lastBlock && highest < HIGHEST_LEAP) lastBlock = highest + (LEAP + randomBelow(LEAP)) * BLOCK;
  foreignBlock = 0;
  return (lastBlock += BLOCK);
}

export const blockOf = (id: string | number): number => Number(id) - (Number(id) % BLOCK);

/** A short name for a block, which does not itself look like a temporary id. */
export const blockName = (block: number): number => block / BLOCK;
export const namedBlock = (name: number): number => name * BLOCK;

// The ids that this page has given out, and their blocks: the latest, and those before them.
let [given, givenBefore] = [new Set<number>(), new Set<number>()];

/**
 * The first and the last of some ids in one slot. It has those between whose places in their blocks are between too. So
 * it covers a run of the app in two numbers, and hardly any number that was not given out.
 */
export type Span = readonly [number, number];

const within = (id: number, [first, last]: Span) =>
  first <= id && id <= last && first % BLOCK <= id % BLOCK && id % BLOCK <= last % BLOCK;

/** Adds to spans, which are oldest first. Returns the same list if that has it all. */
export function withSpan(spans: readonly Span[], [first, last]: Span): readonly Span[] {
  const start = (id: number) => id - (id % MAX_IDS);
  const near = spans.find(
    ([a, b]) => start(a) % BLOCK === start(first) % BLOCK && first <= b + SPAN_GAP && a <= last + SPAN_GAP,
  );
  if (near && within(first, near) && within(last, near)) return spans;
  const [a, b] = near ?? [first, last];
  const joined = [start(Math.min(a, first)), start(Math.max(b, last)) + Math.max(b % MAX_IDS, last % MAX_IDS)] as const;
  return [...spans.filter((span) => span !== near), joined].slice(-SPANS_KEPT);
}

export const noSpans: readonly Span[] = [];
let spans = noSpans;
/** Those of all the pages that have used a storage, by its name. */
const storedSpans = new Map<string, readonly Span[]>();

/** Those of this page. The list is replaced, and never changed. */
export const givenSpans = (): readonly Span[] => spans;
export const noteSpans = (name: string, stored: readonly Span[]): void => void storedSpans.set(name, stored);

/**
 * Keeps this page's spans for other tabs and later pages, and learns theirs. A page without storage has no other way to
 * know an id that the app has given it, as in its URL.
 */
export function shareSpans(): void {
  if (!("location" in globalThis)) return; // Node warns of each use
  try {
    const earlier: Span[] = JSON.parse(localStorage.getItem(TAB_KEY) ?? "[]").filter((s?: Span) => s?.length === 2);
    const all = spans.reduce(withSpan, earlier);
    noteSpans(TAB_KEY, all);
    if (all !== earlier) localStorage.setItem(TAB_KEY, JSON.stringify(all));
  } catch {
    // It is missing, full or forbidden.
  }
}

/** Spans tell how much a user has inserted, so they go at a logout. The page still knows its latest ids. */
export function forgetSpans(): void {
  spans = noSpans;
  storedSpans.delete(TAB_KEY);
  if ("location" in globalThis) attempt(() => localStorage.removeItem(TAB_KEY));
}

/** Whether this device has given out an id, or this page any id of a block. */
export const wasGiven = (id: number): boolean =>
  given.has(id) ||
  givenBefore.has(id) ||
  [spans, ...storedSpans.values()].some((list) => list.some((span) => within(id, span)));

/** Notes an id that the app is about to see. */
export function give(id: number): number {
  if (given.size > 2 * GIVEN_KEPT) [given, givenBefore] = [new Set(), given];
  if (!given.has(id) || id === blockOf(id)) spans = withSpan(spans, [id, id]);
  given.add(blockOf(id)).add(id);
  return id;
}

/**
 * Passes through `replace` each run of digits in some JSON that could be a temporary id. The digits of an escape or of
 * bytes do not count, nor do the decimals of a number. A longer run in a string has many such parts, so there only those count that
 * are known to be ids.
 */
function replaceIds(json: string, replace: (id: string) => string, settled?: SettledIds): string {
  if (!/\d{16}/.test(json)) return json;
  let quoted = false;
  const put = (id: string) => (quoted ? replace(id).replaceAll('"', "") : replace(id));
  return json.replace(/"\\\\x[\da-f]*"|\\u....|\\.|"|\d+/g, (token, at: number) => {
    if (token.startsWith('"\\')) return token;
    if (token === '"') quoted = !quoted;
    if (/^[5-8]\d{15}$/.test(token)) return quoted || json[at - 1] !== "." ? put(token) : token;
    let [replaced, done] = ["", 0];
    for (let from = 0; quoted && from + 16 <= token.length; from++) {
      const id = token.slice(from, from + 16);
      if (from < done || !/^[5-8]/.test(id) || !(wasGiven(Number(id)) || settled?.[blockOf(id)]?.[id])) continue;
      replaced += token.slice(done, from) + put(id);
      done = from + 16;
    }
    return replaced + token.slice(done);
  });
}

/** The numbers in some JSON that could be temporary ids. */
export function idsIn(json: string, settled?: SettledIds): string[] {
  const ids: string[] = [];
  replaceIds(json, (id) => (ids.push(id), id), settled);
  return ids;
}

/** The other writes' blocks whose ids a write may have. A long queue asks at each patch, so the answer is kept. */
export const needsOf = (write: { body: { block?: number; uses?: readonly number[] }; needs?: number[] }): number[] =>
  (write.needs ??= [
    ...(write.body.uses ?? []).map(namedBlock),
    ...idsIn(JSON.stringify(write.body)).map(blockOf),
  ].filter((block) => block !== write.body.block));

/** Returns a write's next temporary id for a table as Postgres names it. */
export type NewId = (table: string) => number;

/**
 * Each table has a slot of its own in the block: the first free one from its hash. `tables` take theirs first, so those
 * do not depend on the order of the inserts, in which a mutator's runs here and on the backend may differ.
 */
export function idsOf({ block = 0, tables = [] }: { block?: number; tables?: readonly string[] }): NewId {
  const slots = new Map<string, number>();
  const counts = new Map<number, number>();
  return (table) => {
    for (const name of slots.size > 0 ? [table] : [...tables, table]) {
      if (slots.has(name) || slots.size === SLOTS) continue;
      let slot = (hash(0, fromText(name)) >>> 0) % SLOTS;
      while (counts.has(slot)) slot = (slot + 1) % SLOTS;
      slots.set(name, slot);
      counts.set(slot, 0);
    }
    const slot = slots.get(table)!;
    const count = counts.has(slot) ? counts.get(slot)! : MAX_IDS;
    if (count >= MAX_IDS) throw new RangeError(`a write may have Postgres make ${MAX_IDS} ids`);
    counts.set(slot, count + 1);
    return give(block + slot * MAX_IDS + count);
  };
}

/** Puts the real ids in some JSON. Returns undefined if it has the temporary id of a row that was not saved, unless that may stay. */
export function withRealIds(json: string, settled: SettledIds = {}, mayStay?: boolean): string | undefined {
  let missing = false;
  const real = (id: string) => {
    const ids = settled[blockOf(id)];
    missing ||= ids !== undefined && !ids?.[id];
    return ids?.[id] ?? id;
  };
  const untagged = json.replace(/\{"\$bigint":"(\d{16})"\}/g, (tag, id: string) => (real(id)[0] === '"' ? id : tag));
  const replaced = replaceIds(untagged, real, settled);
  return missing && !mayStay ? undefined : replaced;
}

/** The column of a table's key that Postgres fills in from a sequence, if there is one. */
export function serialColumn(schema: Schema, table: string): string | undefined {
  const { key, columns } = own(schema, table) ?? {};
  return key?.find((column) => columns![column]?.serial);
}
