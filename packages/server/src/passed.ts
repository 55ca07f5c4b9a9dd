/**
 * Judges the fields of a row that the backend's schema lacks, by what the device has said of the mutator's arguments. A field is
 * left out only while it has the value that it has there. A client that lies can guess a value that the mutator itself sets, so
 * no hint counts for a field that is named like a synced column which the backend has yet to learn of.
 */
import { encodeArgs, type Json, type TableSchema } from "@levada/client";
import { bare, objectsIn, own } from "@levada/client/internal";
import type { Call } from "./call.ts";

type Row = ReadonlyMap<string, unknown>;

const noKey: TableSchema["key"] = [];

/** How many characters of JSON one run may have compared, its arguments included. */
const MOST_CHARACTERS = 512 << 10;

function once<K, V>(known: Map<K, V>, key: K, make: () => V): V {
  if (!known.has(key)) known.set(key, make());
  return known.get(key)!;
}

/** A client chooses how many fields there are, so the work for one field must not grow with the hints or the arguments. */
export class PassedRows {
  readonly #call: Pick<Call, "args" | "hints" | "synced">;
  /** The lists of the hints. */
  readonly #sets = new Map<readonly string[], Set<string>>();
  /** For a table, the bare names of the synced columns that the backend does not know. */
  readonly #newer = new Map<string, Set<string>>();
  /** For a table's key, each field of each object in the arguments that has that key, with the numbers of both values. */
  readonly #passed = new Map<TableSchema["key"], Set<string>>();
  /** The numbers of the keys of the rows that were judged. */
  readonly #ids = new Map<Row, number>();
  /** By a value's text, and by the object itself once it has been seen. */
  readonly #numbers = new Map<string | object, number>();
  /** What may still be compared. A mutator can give one value to any number of rows; past this, no hint counts. */
  #characters: number | undefined;

  constructor(call: Pick<Call, "args" | "hints" | "synced"> = {}) {
    this.#call = call;
  }

  /** Postgres's name for what the app calls `field`, as far as the device has told. */
  column(table: string, field: string): string {
    return own(own(this.#call.hints, table)?.columns, field) ?? field;
  }

  /** Whether a field has the related rows that the app's query gave it. */
  isRelated(table: string, known: string[], field: string, row: Row): boolean {
    return (
      this.#isListed(table, "related", field) &&
      !this.#mayBeNewer(table, known, field) &&
      this.#wasPassed(noKey, field, row)
    );
  }

  /**
   * Whether a field only repeats what the device showed for this row, and no release of the backend would bring it. That is so
   * if its column is no longer synced, or is `known` under another name.
   */
  isLeftOver(table: string, key: TableSchema["key"], known: string[], field: string, row: Row) {
    if (!this.#isListed(table, "unchanged", field) || this.#mayBeNewer(table, known, field)) return false;
    const column = this.column(table, field);
    const gone = own(this.#call.synced, table)?.includes(column) === false;
    return (gone || known.includes(column)) && this.#wasPassed(key, field, row);
  }

  /** Whether the field is named like a synced column that is not `known`, or the node cannot tell. This asks no hint. */
  #mayBeNewer(table: string, known: string[], field: string): boolean {
    const synced = own(this.#call.synced, table);
    const newer = () => new Set(synced!.filter((column) => !known.includes(column)).map(bare));
    return !synced || once(this.#newer, table, newer).has(bare(field));
  }

  #isListed(table: string, list: "related" | "unchanged", field: string): boolean {
    const fields = own(this.#call.hints, table)?.[list];
    return !!fields && once(this.#sets, fields, () => new Set(fields)).has(field);
  }

  /** Whether one object of the arguments has the row's values both for `key` and for `field`. */
  #wasPassed(key: TableSchema["key"], field: string, row: Row): boolean {
    this.#characters ??= MOST_CHARACTERS - JSON.stringify(this.#call.args ?? null).length;
    if (this.#characters < 0) return false;
    const passed = once(this.#passed, key, () => {
      const found = new Set<string>();
      for (const object of objectsIn(this.#call.args ?? null)) {
        if (!key.every((column) => Object.hasOwn(object, column))) continue;
        const id = this.#number(key.map((column) => object[column]!));
        for (const [name, value] of Object.entries(object)) found.add(`${id} ${this.#number(value)} ${name}`);
      }
      return found;
    });
    const idOfRow = () => this.#number(key.map((column) => this.#encode(row, column)));
    const id = key === noKey ? idOfRow() : once(this.#ids, row, idOfRow);
    return passed.has(`${id} ${this.#number(this.#encode(row, field))} ${field}`);
  }

  #encode(row: Row, field: string): Json {
    const value = encodeArgs(row.get(field));
    this.#characters! -= field.length + JSON.stringify(value).length;
    return value;
  }

  /** Gives equal values the same number. Spelling them out would repeat a value for each object that encloses it. */
  #number(value: Json): number {
    const numberOf = (text: string) => once(this.#numbers, text, () => this.#numbers.size);
    if (typeof value !== "object" || value === null) return numberOf(JSON.stringify(value));
    return once(this.#numbers, value, () => {
      const parts = Object.entries(value).map(([name, part]) => [name, this.#number(part)]);
      return numberOf(JSON.stringify([Array.isArray(value), parts]));
    });
  }
}
