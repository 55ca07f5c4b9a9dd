/**
 * Judges the fields of a row that the backend's schema lacks. Such a field is left out only if the node or the schema knows it as
 * a relation or a former column. The device's hints can only narrow that: the field must come from the mutator's arguments, with
 * the value that the device showed.
 */
import { encodeArgs, type Json, type Schema, type TableSchema } from "@levada/client";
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

/** Whether one of a table's relations could have given the value. An app that declares no query may give a relation any name. */
function holdsRelatedRows(schema: Schema, name: string, value: unknown): boolean {
  return Object.values(schema[name]!.relations ?? {}).some(({ table, one }) => {
    const isRow = (row: unknown) => schema[table]!.key.every((column) => Object.hasOwn(Object(row), column));
    return Array.isArray(value) ? !one && value.every(isRow) : isRow(value);
  });
}

/** A client chooses how many fields there are, so the work for one field must not grow with the hints or the arguments. */
export class PassedRows {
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

  constructor(call: Pick<Call, "args" | "hints" | "synced" | "spare"> = {}) {
    this.#call = call;
  }

  /** Postgres's name for what the app calls `field`, as far as the device has told. */
  column(table: string, field: string): string {
    return own(own(this.#call.hints, table)?.columns, field) ?? field;
  }

  /** Whether a field has the related rows that the app's query gave it. */
  isRelated(schema: Schema, name: string, known: string[], field: string, row: Row): boolean {
    const table = schema[name]!.sqlName ?? name;
    const spare = own(this.#call.spare, table);
    if (!spare || !this.#isListed(table, "related", field) || this.#mayBeNewer(table, known, field)) return false;
    const isRelation = spare.relations?.includes(field) ?? holdsRelatedRows(schema, name, row.get(field));
    return isRelation && this.#wasPassed(noKey, field, row);
  }

  /**
   * Whether a field only repeats what the device showed for this row, and no release of the backend would bring it. That is so
   * if its column is no longer synced, or if the backend has another name for that column.
   */
  isLeftOver(table: string, key: TableSchema["key"], known: string[], field: string, row: Row) {
    if (!this.#isListed(table, "unchanged", field) || this.#mayBeNewer(table, known, field)) return false;
    const column = this.column(table, field);
    // Only the device says which column a field stands for, so it may not name just any.
    const gone = bare(column) === bare(field) && own(this.#call.spare, table)?.former?.includes(column);
    return (gone || known.includes(field)) && this.#wasPassed(key, field, row);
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
