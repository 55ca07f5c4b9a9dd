/**
 * One table's rows, with a hash index on each column that a query has looked rows up by.
 *
 * A row of a table with column families arrives as one piece for each family, and is kept as all its held pieces joined.
 * The last cell of a piece or of such a row is a set of families: those whose cells it has. Bit n stands for family n.
 */
import { fieldOf, toLiteral } from "../query/ast.ts";
import type { ColumnType } from "../query/schema.ts";
import { Reader, cell, detach, splitCells, type Bytes } from "./bytes.ts";
import { appValue, sortable, storedIn, type Sortable } from "./decode.ts";
import type { TableLayout } from "./layout.ts";
import { parseLiteral } from "./literal.ts";
import { fieldsOf, holdsJson } from "./stored.ts";

/** A row's cells never change; an update makes another. */
export interface Row {
  readonly bytes: Bytes;
  readonly cells: readonly Sortable[];
  /** What the app reads, made when it first does. Most rows of a large replica are never shown. */
  value: object | undefined;
  /** The app has read it, or some of its columns. */
  read: boolean;
  /**
   * The columns of a pending row whose values only Postgres can tell. Their cells are placeholders, which may decide whether
   * and where a query lists the row. Nothing else may read them.
   */
  readonly absent?: readonly number[];
}

/** A row's cells with NULL for each absent value, so that the value joins no row. */
export function knownCells(row: Row | undefined): readonly Sortable[] {
  return row?.absent ? row.cells.map((value, at) => (row.absent!.includes(at) ? null : value)) : (row?.cells ?? []);
}

/** One value that is equal for two rows just if these cells are. */
export function combine(cells: readonly Sortable[], columns: readonly number[]): Sortable {
  if (columns.length === 1) return cells[columns[0]!]!;
  let combined = "";
  for (const column of columns) combined += `${cells[column]}${cells[column] === null ? "\u0101" : "\u0100"}`;
  return combined;
}

function readCells(types: readonly ColumnType[], bytes: Bytes): Sortable[] {
  const reader = new Reader(bytes);
  const cells = types.map((type) => {
    const length = reader.varint() - 1;
    if (length < 0) return null;
    reader.skip(length);
    return sortable(type, bytes, reader.at - length, reader.at);
  });
  if (!reader.done) throw new RangeError("a row has too many cells");
  return cells;
}

type Index = Map<Sortable, Row[]>;

function addTo(index: Index, value: Sortable, row: Row): void {
  const rows = index.get(value);
  if (rows) rows.push(row);
  else if (value !== null) index.set(value, [row]);
}

function removeFrom(index: Index, value: Sortable, row: Row): void {
  const rows = index.get(value);
  if (!rows) return;
  const last = rows.pop()!;
  if (last !== row) rows[rows.indexOf(row)] = last;
  if (rows.length === 0) index.delete(value);
}

/** How many bytes a table keeps of rows that it no longer holds. */
const DEPARTED_BYTES = 1 << 20;

const none: readonly Row[] = [];

export class Table {
  readonly layout: TableLayout;
  readonly types: readonly ColumnType[];
  readonly rows = new Map<Sortable, Row>();
  /** By column. Any may be dropped at any time, and is built again when it is wanted. */
  readonly indexes = new Map<number, Index>();

  /** Rows or pieces with JSON that have left, oldest first. The app may still have one, as in a form, and save it back. */
  readonly #departed = new Map<string, Bytes>();
  readonly #jsonFamilies: ReadonlySet<number>;
  #departedBytes = 0;

  /** The set of all its column families, which is empty unless it is divided. */
  readonly families: number;

  constructor(layout: TableLayout) {
    this.families = layout.columns.reduce((all, { family }) => (family ? all | (1 << family) | 1 : all), 0);
    this.layout = this.families ? { ...layout, key: layout.key.slice(0, -1) } : layout;
    this.types = layout.columns.map((column) => column.type);
    this.#jsonFamilies = new Set(this.types.flatMap((type, i) => (holdsJson(type) ? this.familyOf(i) : [])));
  }

  /** The set that has only a column's family, or none if the table is not divided. */
  familyOf(column: number): number {
    return (1 << this.layout.columns[column]!.family!) & this.families;
  }

  /** The families that a row has. */
  held(row: Row | undefined): number {
    return this.families && this.families & (row?.cells.at(-1) as number);
  }

  /** Returns the row with the key and some families from `bytes`, and all others from an older row. */
  join(bytes: Bytes, families: number, older?: Row): Bytes {
    const [taken, kept] = [splitCells(bytes).slice(0, -1), splitCells(older?.bytes ?? "")];
    const cells = taken.map((c, i) => (this.familyOf(i) & families || this.layout.key.includes(i) ? c : kept[i]));
    return [...cells, String.fromCharCode(families | this.held(older))].map((c) => cell(c ?? null)).join("");
  }

  /** What a node has sent of a row: the row itself, or its pieces. */
  pieces(row: Row | undefined): Bytes[] {
    if (!row || !this.families) return row ? [row.bytes] : [];
    return [1, 2, 4, 8, 16, 32, 64].flatMap((family) => (this.held(row) & family ? this.join(row.bytes, family) : []));
  }

  column(name: string): number {
    const column = this.layout.columns.findIndex((c) => c.name === name);
    if (column < 0) throw new TypeError(`${this.layout.name} has no synced column ${name}`);
    return column;
  }

  parse(bytes: Bytes): Row {
    return { bytes, cells: readCells(this.types, bytes), value: undefined, read: false };
  }

  idOf(row: Row): Sortable {
    return combine(row.cells, this.layout.key);
  }

  idOfKey(key: Bytes): Sortable {
    const cells = readCells(
      this.layout.key.map((column) => this.types[column]!),
      key,
    );
    return combine(cells, [...cells.keys()]);
  }

  /** The id of the row that has the same key as an app's object. It throws if the key does not fit. */
  idIn(row: object): Sortable {
    const { key, columns } = this.layout;
    const cellAt = (at: number) => cell(parseLiteral(this.types[at]!, toLiteral(fieldOf(row, columns[at]!.name))));
    return this.idOfKey(key.map(cellAt).join(""));
  }

  valueOf(row: Row): object {
    return (row.value ??= this.pick(row));
  }

  /** Makes a new value with some of a row's columns, or all. It lacks those that are absent, or whose family is not held. */
  pick(row: Row, columns?: readonly number[]): object {
    row.read = true;
    return Object.fromEntries(
      splitCells(row.bytes).flatMap((bytes, i) => {
        const { name } = this.layout.columns[i]!;
        const shown = name && (columns?.includes(i) ?? true) && this.#has(row, this.familyOf(i));
        if (!shown || row.absent?.includes(i)) return [];
        const type = this.types[i]!;
        return fieldsOf(name, type, appValue(type, bytes), storedIn(type, bytes));
      }),
    );
  }

  /** Puts or removes a row, and returns the one that was there. */
  swap(id: Sortable, row: Row | undefined): Row | undefined {
    const old = this.rows.get(id);
    if (row) this.rows.set(id, row);
    else this.rows.delete(id);
    for (const [column, index] of this.indexes) {
      if (old) removeFrom(index, old.cells[column]!, old);
      if (row) addTo(index, row.cells[column]!, row);
    }
    return old;
  }

  #has(row: Row | undefined, family: number): boolean {
    return Boolean(row) && !(family & ~this.held(row));
  }

  /** Notes the JSON that is no longer held, when a confirmed row makes way for another, or for none. */
  depart(id: Sortable, old: Row, next: Row | undefined): void {
    if (!old.read) return;
    if (next) next.read = true; // the pieces of a row come and go one by one
    const forget = (key: string) => {
      this.#departedBytes -= this.#departed.get(key)?.length ?? 0;
      this.#departed.delete(key);
    };
    for (const family of this.#jsonFamilies) {
      if (!this.#has(old, family) || this.#has(next, family)) continue;
      const [key, bytes] = [detach(`${family} ${id}`), family ? this.join(old.bytes, family) : old.bytes];
      forget(key);
      while (this.#departedBytes > DEPARTED_BYTES) forget(this.#departed.keys().next().value!);
      this.#departed.set(key, detach(bytes));
      this.#departedBytes += bytes.length;
    }
  }

  /** A cell of JSON as the device last had it. */
  lastKnown(id: Sortable, column: number): Bytes | null | undefined {
    const [row, family] = [this.rows.get(id), this.familyOf(column)];
    const held = this.#has(row, family) && !row!.absent?.includes(column);
    return splitCells(held ? row!.bytes : (this.#departed.get(`${family} ${id}`) ?? ""))[column];
  }

  /** The rows whose column equals the value, in no order. NULL equals nothing. */
  find(column: number, value: Sortable): readonly Row[] {
    const { key } = this.layout;
    if (key.length === 1 && key[0] === column) {
      const row = this.rows.get(value);
      return row ? [row] : none;
    }
    let index = this.indexes.get(column);
    if (!index) {
      const built: Index = (index = new Map());
      this.rows.forEach((row) => addTo(built, row.cells[column]!, row));
      this.indexes.set(column, built);
    }
    return index.get(value) ?? none;
  }
}
