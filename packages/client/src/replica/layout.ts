/** The schema as a node describes it, by which rows are laid out, and how it compares with the app's. */
import type { ColumnSchema, ColumnType, Schema } from "../query/schema.ts";
import { Reader, cell, type Bytes } from "./bytes.ts";
import { learnLetters } from "./equality.ts";

export interface TableLayout {
  readonly id: number;
  /** Rises with each migration that changes the table. */
  readonly revision?: number;
  readonly name: string;
  readonly key: readonly number[];
  /** If any has a family, the rows come in pieces. The last column then names the piece's family, and ends the key. */
  readonly columns: readonly ColumnLayout[];
  /** The former names that still stand for it. */
  readonly formerly?: readonly string[];
  /** Has the names of the columns that are away for the moment. */
  readonly lacks?: Readonly<Record<string, unknown>> | undefined;
}

export interface ColumnLayout {
  /** If it is empty, the column is never shown. */
  readonly name: string;
  readonly type: ColumnType;
  readonly nullable?: boolean;
  /** The number of its column family, unless it is in the base family. */
  readonly family?: number;
  /** That family has a read rule of its own. */
  readonly guarded?: boolean;
  /** What an insert that leaves the column out stores there. It is `true` if only Postgres can tell. */
  readonly default?: ColumnSchema["default"];
  /** Postgres rounds a number, or a time's seconds, to so many decimals. */
  readonly scale?: number;
  /** It cuts the blanks off a text that has more characters. */
  readonly length?: number;
  /** The columns from which Postgres generates this one. */
  readonly sources?: readonly string[] | undefined;
  readonly formerly?: readonly string[];
}

/** Takes a replica from one position to the next. Deletes come first. */
export interface Change {
  /** The layout, as JSON. If it is set, the replica holds just `puts` afterwards. */
  readonly layout?: string;
  /** Items that hold keys. */
  readonly deletes: Bytes;
  /** Items that hold rows. */
  readonly puts: Bytes;
}

/** The table in whose rows a node sends aggregates and assertions. Every layout has it, though no node says so. */
const aggregates = {
  id: 0,
  name: "levada.aggregates",
  key: [0, 1],
  columns: ["of", "group", "rows", "values", "value"].map((name) => ({
    name,
    type: { kind: name.endsWith("s") ? "int" : "bytes", name: "" },
  })),
};

export function parseLayout(layout: string): readonly TableLayout[] {
  const { tables, letters } = JSON.parse(layout);
  learnLetters(letters);
  return [...tables, aggregates];
}

/** The cells of a row's key. */
export function keyCells({ key }: TableLayout, row: Bytes): Bytes {
  let cells = "";
  for (const column of key) cells += cell(new Reader(row).cell(column));
  return cells;
}

/** A layout for showing writes on a device that has never reached a node. */
export function guessLayout(schema: Schema): string {
  const tables = Object.entries(schema).map(([name, table], i): TableLayout => {
    const columns = Object.entries(table.columns).map(([name, type]) => ({ name, type, nullable: type.nullable }));
    return {
      id: i + 1,
      name,
      columns,
      key: table.key.map((key) => columns.findIndex((column) => column.name === key)),
    };
  });
  return JSON.stringify({ tables });
}

/** Two types give the app the same kind of value just if this is the same. */
export const shape = (type?: ColumnType): string =>
  type ? `${type.kind} ${type.name === "int8"} ${shape(type.elem)}` : "";

/** Names the first thing that the app's types promise and the node's rows do not keep. The node may have more, or tell only a subset. */
export function findMisfit(schema: Schema, tables: readonly TableLayout[], subset: boolean): string | undefined {
  for (const [name, table] of Object.entries(schema)) {
    const theirs = tables.find((t) => t.name === name);
    if (!theirs && subset) continue;
    if (!theirs) return `the table ${name} is not synced`;
    if (theirs.key.map((i) => theirs.columns[i]!.name).join() !== table.key.join()) return `${name} has another key`;
    for (const [column, type] of Object.entries(table.columns)) {
      const found = theirs.columns.find((c) => c.name === column);
      if (!found && Object.hasOwn(theirs.lacks ?? {}, column)) continue; // no later app would have it either
      if (!found) return `${name}.${column} is not synced`;
      const wider =
        (found.nullable && !type.nullable) ||
        (found.guarded && !type.guarded) ||
        found.type.labels?.some((l) => !type.labels?.includes(l));
      if (shape(found.type) !== shape(type)) return `${name}.${column} has another type`;
      if (wider) return `${name}.${column} allows new values`;
    }
  }
  return undefined;
}
