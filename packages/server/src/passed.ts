/**
 * Judges the fields of a row that the backend's schema lacks, by what the device has said of the mutator's arguments. A field is
 * left out only while it has the value that it has there, so whatever the mutator itself has set or misspelled still fails.
 * A client that lies gains nothing, since it could have left the field out by itself.
 */
import { encodeArgs, type Json, type TableSchema } from "@levada/client";
import { objectsIn, own } from "@levada/client/internal";
import type { Call } from "./call.ts";

export class PassedRows {
  readonly #call: Pick<Call, "args" | "hints" | "synced">;
  /** For a list of fields, the values that they have together in each object of the arguments. */
  readonly #values = new Map<string, Set<string>>();

  constructor(call: Pick<Call, "args" | "hints" | "synced"> = {}) {
    this.#call = call;
  }

  /** Postgres's name for what the app calls `field`, as far as the device has told. */
  column(table: string, field: string): string {
    return own(own(this.#call.hints, table)?.columns, field) ?? field;
  }

  /** Whether a field has the related rows that the app's query gave it. */
  isRelated(table: string, field: string, row: ReadonlyMap<string, unknown>): boolean {
    return !!own(this.#call.hints, table)?.related?.includes(field) && this.#wasPassed([field], row);
  }

  /**
   * Whether a field only repeats what the device showed for this row, and no release of the backend would bring it. That is so
   * if its column is no longer synced, or is `known` under another name.
   */
  isLeftOver(
    table: string,
    key: TableSchema["key"],
    known: string[],
    field: string,
    row: ReadonlyMap<string, unknown>,
  ) {
    if (!own(this.#call.hints, table)?.unchanged?.includes(field)) return false;
    const column = this.column(table, field);
    const gone = own(this.#call.synced, table)?.includes(column) === false;
    return (gone || known.includes(column)) && this.#wasPassed([...key, field], row);
  }

  #wasPassed(fields: string[], row: ReadonlyMap<string, unknown>): boolean {
    const name = JSON.stringify(fields);
    const spell = (value: (field: string) => Json) => JSON.stringify(fields.map(value));
    if (!this.#values.has(name)) {
      const objects = objectsIn(this.#call.args ?? null).filter((o) => fields.every((f) => Object.hasOwn(o, f)));
      this.#values.set(name, new Set(objects.map((object) => spell((field) => object[field]!))));
    }
    return this.#values.get(name)!.has(spell((field) => encodeArgs(row.get(field))));
  }
}
