/**
 * Temporary ids. A row whose id Postgres will make is shown under one, and later writes may use it anywhere in their
 * values or arguments. Such a write is sent only once the real id is known, and has taken the temporary one's place.
 *
 * Each write that may insert such rows owns a block of a million numbers, and a row's id follows from the block, its table
 * and how many rows of that table came before it. So every tab, in every replay of a mutator, comes to the same ids
 * without storing them. The ids have 16 digits: they fit in a double, and sort last, as the real ones will.
 */
import { own } from "./ast.ts";
import { fromText, hash } from "./replica/bytes.ts";
import type { Schema } from "./schema.ts";

/** How many ids one write may have Postgres make. */
export const MAX_IDS = 1000;
const BLOCK = 1e6;
const TEMPORARY = /\b[5-8]\d{15}\b/g;

/** The real ids of one write, in decimal, by the temporary ones. */
export type RealIds = Readonly<Record<string, string>>;

/** What became of the ids of settled writes, by block, oldest first. A write that was not saved has null. */
export type SettledIds = Readonly<Record<string, RealIds | null>>;

// Tabs do not agree on their blocks. Each starts at one of two billion places.
let lastBlock = 5e15 + Math.floor(Math.random() * 2e9) * BLOCK;

export const newBlock = (): number => (lastBlock += BLOCK);

const blockOf = (id: string): number => Number(id) - (Number(id) % BLOCK);

/** The blocks that the numbers in some JSON would be in, if they are temporary ids. */
export const blocksIn = (json: string): number[] => (json.match(TEMPORARY) ?? []).map(blockOf);

/** Returns the function that gives a write's next temporary id, for a table as Postgres names it. */
export function idsOf(block: number): (table: string) => number {
  const counts: number[] = [];
  return (table) => {
    const slot = (hash(0, fromText(table)) >>> 0) % (BLOCK / MAX_IDS);
    const count = counts[slot] ?? 0;
    if (count === MAX_IDS) throw new RangeError(`a write may have Postgres make ${MAX_IDS} ids`);
    counts[slot] = count + 1;
    return block + slot * MAX_IDS + count;
  };
}

/** Puts the real ids in some JSON. Returns undefined if it has the temporary id of a row that was not saved. */
export function withRealIds(json: string, settled: SettledIds = {}): string | undefined {
  let missing = false;
  const replaced = json.replace(TEMPORARY, (id) => {
    const ids = settled[blockOf(id)];
    missing ||= ids !== undefined && !ids?.[id];
    return ids?.[id] ?? id;
  });
  return missing ? undefined : replaced;
}

/** The column of a table's key that Postgres fills in from a sequence, if there is one. */
export function serialColumn(schema: Schema, table: string): string | undefined {
  const { key, columns } = own(schema, table) ?? {};
  return key?.find((column) => columns![column]?.serial);
}

/** The id of a row, given as a literal, as the app reads it. It is undefined if the table has no serial column. */
export function readId(schema: Schema, table: string, literal: unknown): number | bigint | undefined {
  const column = serialColumn(schema, table);
  if (column === undefined) return undefined;
  return schema[table]!.columns[column]!.name === "int8" ? BigInt(literal as string) : Number(literal);
}
