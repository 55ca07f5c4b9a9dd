/**
 * One table's rows, with a hash index on each column that a query has looked rows up by, and an ordered one for each
 * order in which queries keep asking for the first of many rows.
 *
 * A row of a table with column families arrives as one piece for each family, and is kept as all its held pieces joined.
 * The last cell of a piece or of such a row is a set of families: those whose cells it has. Bit n stands for family n.
 */
import { attempt } from "../attempt.ts";
import { fieldOf, own, toLiteral } from "../query/ast.ts";
import type { ColumnType, TableSchema } from "../query/schema.ts";
import { Reader, byteAt, cell, detach, splitCells, type Bytes } from "./bytes.ts";
import { appValue, sortable, storedIn, type Sortable } from "./decode.ts";
import type { TableLayout } from "./layout.ts";
import { parseLiteral } from "./literal.ts";
import { newOrdered, type Ordered } from "./ordered.ts";
import { fingerprint, readValues, typeMark, unconverted } from "./retyped.ts";
import { fieldsOf, holdsJson } from "./stored.ts";

/** A row, or a list of values by column. */
export interface Cells {
  at(column: number): Sortable | undefined;
}

/** A column that a query computes from some stored ones. It has a negative number, under which a table's `types` have this. */
export interface ComputedColumn extends ColumnType {
  readonly from: readonly number[];
  evaluate(row: Row): Bytes | null;
}

/** The stored columns on which a column depends. */
export const storedOf = (types: readonly ColumnType[], column: number): readonly number[] =>
  column < 0 ? (types[column] as ComputedColumn).from : [column];

/** A row's cells never change; an update makes another. Most rows of a large replica are never compared, so none is read early. */
export class Row {
  readonly bytes: Bytes;
  readonly #types: readonly ColumnType[];
  #cells: Sortable[] | undefined;
  /** What the app reads, made when it first does. Most rows of a large replica are never shown. */
  value: object | undefined = undefined;
  /** The app has read it, or some of its columns. */
  read = false;
  /** The app has read an earlier version. */
  succeeds = false;
  /**
   * The columns of a pending row whose values only Postgres can tell. Their cells are placeholders, which may decide whether
   * and where a query lists the row. Nothing else may read them.
   */
  readonly absent: readonly number[] | undefined;
  /**
   * The columns that a pending insert left to a constant default, or to NULL. Queries go by their cells. The app is not shown
   * those: it could save one as its own choice, after the default has changed.
   */
  readonly omitted: readonly number[] | undefined;

  constructor(types: readonly ColumnType[], bytes: Bytes, absent?: readonly number[], omitted?: readonly number[]) {
    this.#types = types;
    this.bytes = bytes;
    this.absent = absent;
    this.omitted = omitted;
  }

  /** Whether queries and the app can make no difference between the two. */
  equals(other: Row | undefined): boolean {
    return (
      this.bytes === other?.bytes &&
      this.absent?.join() === other.absent?.join() &&
      this.omitted?.join() === other.omitted?.join()
    );
  }

  /** A cell as queries compare it. It is made once. */
  at(column: number): Sortable {
    return ((this.#cells ??= Array(this.#types.length))[column] ??= this.cell(column));
  }

  /** The same, for a pass over all rows that need not leave anything in them. */
  cell(column: number): Sortable {
    return sortable(this.#types[column]!, this.bytesAt(column));
  }

  bytesAt(column: number): Bytes | null {
    return column < 0 ? (this.#types[column] as ComputedColumn).evaluate(this) : new Reader(this.bytes).cell(column);
  }

  /** Whether a column is absent, or one that it is computed from. */
  lacks(column: number): boolean {
    return !!this.absent && storedOf(this.#types, column).some((at) => this.absent!.includes(at));
  }
}

/** A row's cells with NULL for each absent value, so that the value joins no row. */
export function knownCells(row: Row | undefined): Cells {
  return row?.absent ? { at: (column) => (row.lacks(column) ? null : row.at(column)) } : row!;
}

/** One value that is equal for two rows just if these cells are. */
export function combine(cells: Cells, columns: readonly number[]): Sortable {
  if (columns.length === 1) return cells.at(columns[0]!)!;
  return columns.map((column) => cells.at(column) ?? "\u0101").join("\u0100");
}

/** Something that a pending write has done, and that the device cannot know. An answer that depends on it is not complete. */
export interface Unknown {
  /** What is known of a row. Its other columns are `absent`. */
  readonly row: Row;
  /** It matters only to a query that depends on one of these. Without them, the whole row may have come or gone. */
  readonly columns?: readonly number[];
  /** Set if `row` is shown under this id. A later write that replaces it ends the doubt. */
  readonly shownAs?: Sortable;
  /** It is about the row before the write. A complete list would have brought that, so it matters only where no evidence is sent. */
  readonly former?: boolean;
  /** The column families that the device has of the row. A query that needs no others sees the write. */
  readonly held?: number;
}

/** The pending writes that a row shows, latest first. It lacks those that a listed one names in its condition. */
export interface Beneath {
  readonly name: string;
  readonly rest: Beneath | undefined;
  /** The row's list before this write was laid, in the replica's round with this number. */
  readonly prior?: Beneath | undefined;
  readonly round?: number;
  /** The first write's name, and the row beneath it. */
  readonly lowest?: string;
  readonly confirmed?: Row | undefined;
  /**
   * The columns in which one of the writes was made on a later row than that, as on a server's snapshot. Their values say
   * nothing of the row's other columns.
   */
  readonly ahead?: readonly string[] | undefined;
  /** The integers that one of the writes has changed without comparing them. Another user may have counted up to the same. */
  readonly counted?: readonly string[] | undefined;
}

/** A function under a symbol passes through the proxies of Vue and the like, and stays out of comparisons. */
const SOURCE = Symbol();
type Source = readonly [Table, Row];

/** The row from which a value was made, if its table had pending writes. */
export const sourceOf = (value: { [SOURCE]?: () => Source }) => value[SOURCE]?.();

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

/** So few rows are quickly scanned, and get no ordered index. */
const FEW_TO_ORDER = 1024;
/** So many orders are kept of one set of rows. */
const MOST_ORDERS = 8;

/** How many bytes a table keeps of rows that it no longer holds. */
const DEPARTED_BYTES = 1 << 20;

const none: readonly Row[] = [];

export class Table {
  readonly layout: TableLayout;
  readonly types: readonly ColumnType[];
  readonly rows = new Map<Sortable, Row>();
  readonly #computed = new Map<string, number>();
  /** By column. */
  #indexes = new Map<number, Index>();
  /** By a list in an index, or by `rows`, and then by an order's name, with the latest used last. One that was used once has no index. */
  #orders = new WeakMap<object, Map<string, Ordered<Row> | undefined>>();

  /** Rows or pieces with JSON that have left, oldest first. The app may still have one, as in a form, and save it back. */
  readonly #departed = new Map<string, Bytes>();
  readonly #jsonFamilies: ReadonlySet<number>;
  #departedBytes = 0;

  /** The confirmed row, or its lack, for each id that a guess has changed or tried to. A rebase replaces the map. */
  beneath = new Map<Sortable, Row | undefined>();
  /** Likewise: the pending writes that each of those ids shows. */
  pending = new Map<Sortable, Beneath>();
  /** Each holds for at least the rows that a query of a pending mutator would have read. */
  reads: ((row: Row) => boolean)[] = [];
  /** In the order of the guesses. It is only added to, and is replaced when guesses are taken back. */
  unknowns: Unknown[] = [];
  /** Likewise: the row before each guess, and after it. */
  guesses: (readonly [before: Row | undefined, after: Row | undefined])[] = [];
  /** The ids that a guess has inserted with a temporary id, each with the column that has it. */
  readonly temporary = new Map<Sortable, number>();

  /** The set of all its column families, which is empty unless it is divided. */
  readonly families: number;
  /** Those of them that have a read rule of their own. */
  readonly guarded: number;

  /** By column. It outlasts the rows, since the app may keep those, as in a form. */
  readonly #readValues: readonly (Set<number> | undefined)[];

  constructor(layout: TableLayout, declared?: TableSchema) {
    this.#readValues = layout.columns.map(({ name, type }) => readValues(type, own(declared?.columns, name)));
    this.families = layout.columns.reduce((all, { family }) => (family ? all | (1 << family) | 1 : all), 0);
    this.layout = this.families ? { ...layout, key: layout.key.slice(0, -1) } : layout;
    this.guarded = layout.columns.reduce((all, { guarded }, i) => (guarded ? all | this.familyOf(i) : all), 0);
    this.types = layout.columns.map((column) => column.type);
    this.#jsonFamilies = new Set(this.types.flatMap((type, i) => (holdsJson(type) ? this.familyOf(i) : [])));
  }

  /** The set that has only a column's family, or none if the table is not divided. */
  familyOf(column: number): number {
    return (1 << this.layout.columns[column]!.family!) & this.families;
  }

  /** The families that a row, a piece or a piece's key has. */
  held(bytes = ""): number {
    return this.families && this.families & byteAt(bytes, bytes.length - 1);
  }

  /** Returns the row with the key and some families from `bytes`, and all others from an older row. */
  join(bytes: Bytes, families: number, older?: Row): Bytes {
    const [taken, kept] = [splitCells(bytes).slice(0, -1), splitCells(older?.bytes ?? "")];
    const cells = taken.map((c, i) => (this.familyOf(i) & families || this.layout.key.includes(i) ? c : kept[i]));
    return [...cells, String.fromCharCode(families | this.held(older?.bytes))].map((c) => cell(c ?? null)).join("");
  }

  /** What a node has sent of a row: the row itself, or its pieces of some families. */
  pieces({ bytes }: Row, families = -1): Bytes[] {
    if (!this.families) return [bytes];
    return [1, 2, 4, 8, 16, 32, 64].flatMap((one) => (this.held(bytes) & families & one ? this.join(bytes, one) : []));
  }

  column(name: string): number {
    const column = this.layout.columns.findIndex((c) => c.name === name);
    if (column < 0) throw new TypeError(`${this.layout.name} has no synced column ${name}`);
    return column;
  }

  /** Numbers a computed column. `key` is the same just for the same values. No column is -1. */
  computedColumn(key: string, make: () => ComputedColumn): number {
    if (!this.#computed.has(key)) {
      const column = -2 - this.#computed.size;
      (this.types as ColumnType[])[column] = make();
      this.#computed.set(key, column);
    }
    return this.#computed.get(key)!;
  }

  parse(bytes: Bytes, absent?: readonly number[], omitted?: readonly number[]): Row {
    return new Row(this.types, bytes, absent, omitted);
  }

  idOf(row: Row): Sortable {
    return combine({ at: (column) => row.cell(column) }, this.layout.key);
  }

  idOfKey(key: Bytes): Sortable {
    const types = this.layout.key.map((column) => this.types[column]!);
    return combine(new Row(types, key), [...types.keys()]);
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

  /** Makes a new value with some of a row's columns, or all. It lacks those that are absent or omitted, or whose family is not held. */
  pick(row: Row, columns?: readonly number[]): object {
    row.read = true;
    const fields: [PropertyKey, unknown][] = [];
    splitCells(row.bytes).forEach((bytes, i) => {
      const { name, type } = this.layout.columns[i]!;
      const shown = name && (columns?.includes(i) ?? true) && this.#has(row, this.familyOf(i));
      if (!shown || row.absent?.includes(i) || row.omitted?.includes(i)) return;
      const value = appValue(type, bytes);
      if (this.#readValues[i] && !unconverted.get(row)?.includes(i)) {
        this.#readValues[i].add(fingerprint(value));
        fields.push(typeMark(name, value, type));
      }
      fields.push(...fieldsOf(name, type, value, storedIn(type, bytes)));
    });
    return this.madeOf(row, Object.fromEntries(fields));
  }

  /** Lets a condition find the row of a value that may show pending writes. */
  madeOf(row: Row, value: object): object {
    if (this.beneath.size > 0) Object.defineProperty(value, SOURCE, { value: () => [this, row], configurable: true });
    return value;
  }

  /** The column's type, if the app has another for it, but has read this very value from it, or the row has it. */
  readAs(row: object, name: string, value: unknown): ColumnType | undefined {
    const at = this.layout.columns.findIndex((column) => column.name === name);
    if (!this.#readValues[at]) return undefined;
    attempt(() => this.valueOf(this.rows.get(this.idIn(row))!)); // the app may have read it in an earlier run
    return this.#readValues[at].has(fingerprint(value)) ? this.types[at] : undefined;
  }

  /** Puts or removes a row, and returns the one that was there. */
  swap(id: Sortable, row: Row | undefined): Row | undefined {
    const old = this.rows.get(id);
    if (row) this.rows.set(id, row);
    else this.rows.delete(id);
    this.#reorder(old, this.rows, row, this.rows);
    for (const [column, index] of this.#indexes) {
      const [from, to] = [old?.cell(column) as Sortable, row?.cell(column) as Sortable];
      if (row) addTo(index, to, row);
      this.#reorder(old, index.get(from)!, row, index.get(to)!);
      if (old) removeFrom(index, from, old);
    }
    return old;
  }

  #reorder(old: Row | undefined, from: object, row: Row | undefined, to: object): void {
    if (old) this.#orders.get(from)?.forEach((ordered) => ordered?.runOf(old).delete(old));
    if (row) this.#orders.get(to)?.forEach((ordered) => ordered?.runOf(row).add(row));
  }

  /** Each is built again when it is wanted. */
  dropIndexes(): void {
    this.#indexes = new Map();
    this.#orders = new WeakMap();
  }

  /** The row that a pending write finds under an id. The write's guess then depends on the confirmed one. */
  forGuess(id: Sortable): Row | undefined {
    const row = this.rows.get(id);
    if (!this.beneath.has(id)) this.beneath.set(id, row);
    return row;
  }

  #has(row: Row | undefined, family: number): boolean {
    return Boolean(row) && !(family & ~this.held(row!.bytes));
  }

  /** Notes the JSON that is no longer held, when a confirmed row makes way for another, or for none. */
  depart(id: Sortable, old: Row, next: Row | undefined): void {
    if (!old.read) return;
    if (next) next.read = next.succeeds = true; // the pieces of a row come and go one by one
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
    const held = this.#has(row, family) && !row!.absent?.includes(column) && !row!.omitted?.includes(column);
    return splitCells(held ? row!.bytes : (this.#departed.get(`${family} ${id}`) ?? ""))[column];
  }

  /** The rows whose column equals the value, in no order. NULL equals nothing. */
  find(column: number, value: Sortable): readonly Row[] {
    const { key } = this.layout;
    if (key.length === 1 && key[0] === column) {
      const row = this.rows.get(value);
      return row ? [row] : none;
    }
    let index = this.#indexes.get(column);
    if (!index) {
      const built: Index = (index = new Map());
      this.rows.forEach((row) => addTo(built, row.cell(column), row));
      this.#indexes.set(column, built);
    }
    return index.get(value) ?? none;
  }

  /** Cuts what `find` gave, or all rows, into runs that are in order. `name` is the same just for the same order. */
  inOrder(rows: Iterable<Row>, name: string, compare: (a: Row, b: Row) => number): Iterable<Iterable<Row>> {
    const [source, size] = Array.isArray(rows) ? [rows, rows.length] : [this.rows, this.rows.size];
    if (size <= FEW_TO_ORDER) return [rows];
    const orders = this.#orders.get(source) ?? new Map<string, Ordered<Row> | undefined>();
    let ordered = orders.get(name);
    if (orders.delete(name)) ordered ??= newOrdered(rows, compare);
    this.#orders.set(source, orders.set(name, ordered));
    if (orders.size > MOST_ORDERS) orders.delete(orders.keys().next().value!);
    return ordered?.runs() ?? [rows];
  }
}
