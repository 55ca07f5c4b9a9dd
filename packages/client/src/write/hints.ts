/**
 * An app may pass a whole row to a mutator that saves it, and that row may have fields which the backend does not know. Only
 * the device can tell where they came from, so it says that beside the arguments.
 */
import { own } from "../query/ast.ts";
import { decodeArgs, encodeArgs } from "./mutators.ts";
import { relatedFields, sqlColumn, sqlTable } from "../query/names.ts";
import type { Replica } from "../replica/replica.ts";
import type { Row, Table } from "../replica/table.ts";
import type { Sortable } from "../replica/decode.ts";
import type { Json, Schema, TableSchema } from "../query/schema.ts";

/** What the device knows of the fields in a mutator's arguments, if they are saved to one table. */
export interface Hint {
  /** Those that hold related rows, and are no columns. */
  readonly related?: readonly string[];
  /** Those that occur only in whole rows, and with the values that the device both showed and had confirmed for those rows. */
  readonly unchanged?: readonly string[];
  /** Postgres's names for those that the app calls otherwise. */
  readonly columns?: Readonly<Record<string, string>>;
}

/** By Postgres's names for the tables. */
export type Hints = Readonly<Record<string, Hint>>;

type Fields = Readonly<Record<string, Json>>;

/** All the objects in some JSON, at any depth. */
export function objectsIn(json: Json): Fields[] {
  const found: Fields[] = [];
  JSON.stringify(json, (_, part) => (part === Object(part) && !Array.isArray(part) && found.push(part), part));
  return found;
}

const has = (object: Fields, fields: readonly string[]) => fields.every((field) => Object.hasOwn(object, field));

function unchangedFields(
  { key, columns }: TableSchema,
  replica: Replica,
  table: Table,
  objects: Fields[],
  given: Set<string>,
) {
  const synced = table.layout.columns.map((column) => column.name);
  const whole = synced.filter((column) => own(columns, column) && !columns[column]!.guarded);
  if (!whole.every((column) => given.has(column))) return [];
  let unchanged = synced.filter((column) => given.has(column) && !key.includes(column));
  const compare = (rowOf: (id: Sortable) => Row | undefined) => {
    for (const object of objects) {
      // A row that is not held rules out all its fields, so few lookups can fail.
      if (!unchanged.some((field) => Object.hasOwn(object, field)) || !has(object, key)) continue;
      let shown: Fields | undefined;
      try {
        // The app may have edited the value that it was given, so this makes a new one.
        if (has(object, whole))
          shown = encodeArgs(table.pick(rowOf(table.idIn(decodeArgs(object) as object))!)) as Fields;
      } catch {
        // The device has no such row.
      }
      const same = (field: string) => JSON.stringify(object[field]) === JSON.stringify(own(shown, field));
      unchanged = unchanged.filter((field) => !has(object, [field]) || same(field));
    }
  };
  replica.shown(() => compare((id) => table.rows.get(id)));
  // What is shown may be the user's own edit, by a write that has yet to be saved.
  if (unchanged.length > 0) compare(replica.confirmedIn(table));
  return unchanged;
}

/** A node can match a column by itself if the names differ only in case and underscores. */
export const bare = (name: string) => name.replaceAll("_", "").toLowerCase();

/** Returns nothing if there is nothing to say. */
export function hintsFor(schema: Schema, replica: Replica, args: Json): Hints | undefined {
  const objects = objectsIn(args);
  const given = new Set(objects.flatMap(Object.keys));
  const hints = Object.entries(schema).flatMap(([name, table]) => {
    const related = [...Object.keys(table.relations ?? {}), ...(relatedFields.get(table) ?? [])].filter(
      (field) => given.has(field) && !own(table.columns, field),
    );
    const unchanged = unchangedFields(table, replica, replica.table(name), objects, given);
    const columns = Object.keys(table.columns).flatMap((field) => {
      const column = sqlColumn(schema, name, field);
      const needed = unchanged.includes(field) ? column !== field : given.has(field) && bare(column) !== bare(field);
      return needed ? [[field, column]] : [];
    });
    if (related.length + unchanged.length + columns.length === 0) return [];
    return [[sqlTable(schema, name), { related, unchanged, columns: Object.fromEntries(columns) }]];
  });
  return hints.length > 0 ? Object.fromEntries(hints) : undefined;
}
