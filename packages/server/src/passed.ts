/**
 * Judges the fields of a row that the backend's schema lacks. Such a field is left out only if the node knows it as a relation or
 * a former column, or a trial shows that the mutator does not set it. The device's hints can only narrow that: the field must come
 * from the mutator's arguments, with the value that the device showed.
 */
import { encodeArgs, type Json, type Schema, type TableSchema } from "@levada/client";
import { bare, objectsIn, own } from "@levada/client/internal";
import type { Call } from "./call.ts";
import { Trial } from "./trial.ts";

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
  readonly trial: Trial;
  readonly #call: Pick<Call, "args" | "hints" | "synced" | "spare">;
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

  constructor(call: Pick<Call, "args" | "hints" | "synced" | "spare"> = {}, trial = new Trial()) {
    this.#call = call;
    this.trial = trial;
  }

  /** Whether the node knows the field as a declared relation, or as a column that is gone. */
  isSpare(table: string, field: string): boolean {
    const { relations = [], former = [] } = own(this.#call.spare, table) ?? {};
    const column = this.column(table, field);
    // Only the device says which column a field stands for, so it may not name just any.
    return relations.includes(field) || (bare(column) === bare(field) && former.includes(column));
  }

  /** The fields that only the hints would have left out. */
  doubtful(schema: Schema): Set<string> {
    return new Set(
      Object.entries(schema).flatMap(([name, { sqlName = name, columns }]) => {
        const { related, unchanged } = own(this.#call.hints, sqlName) ?? {};
        const hinted = [...(related ?? []), ...(unchanged ?? [])];
        return hinted.filter((field) => !Object.hasOwn(columns, field) && !this.isSpare(sqlName, field));
      }),
    );
  }

  /** Postgres's name for what the app calls `field`, as far as the device has told. */
  column(table: string, field: string): string {
    return own(own(this.#call.hints, table)?.columns, field) ?? field;
  }

  /** Whether a field has the related rows that the app's query gave it. */
  isRelated(table: string, known: string[], field: string, row: Row): boolean {
    if (!this.#isListed(table, "related", field) || this.#mayBeNewer(table, known, field)) return false;
    return this.#wasPassed(noKey, field, row);
  }

  /**
   * Whether a field only repeats what the device showed for this row, and no release of the backend would bring it. That is so
   * if its column is no longer synced, or if the backend has another name for that column.
   */
  isLeftOver(table: string, key: TableSchema["key"], known: string[], field: string, row: Row) {
    if (!this.#isListed(table, "unchanged", field) || this.#mayBeNewer(table, known, field)) return false;
    return !this.#mayBeNewer(table, known, this.column(table, field)) && this.#wasPassed(key, field, row);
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
