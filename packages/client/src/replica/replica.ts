/** The rows that a tab shows: the confirmed ones, with the guesses of pending writes laid on top. */
import { appLayout } from "../query/names.ts";
import type { Schema } from "../query/schema.ts";
import { detach, forEachItem, hash, type Bytes } from "./bytes.ts";
import type { Sortable } from "./decode.ts";
import { guessLayout, parseLayout, type Change } from "./layout.ts";
import { Table, type Row } from "./table.ts";

/** A row as it was and as it is. They are the same if only what the row depends on has changed. */
export type Move = readonly [before: Row | undefined, after: Row | undefined];
export type Moves = ReadonlyMap<Table, readonly Move[]>;

type Undo = readonly [table: Table, id: Sortable, before: Row | undefined];

// Past this many bytes in one change, building the indexes again is cheaper than searching them for each row.
const BULK_BYTES = 256 << 10;

export class Replica {
  layout = "";
  readonly schema: Schema;
  /** Of the confirmed rows. */
  digest = 0;
  /** Each `rewind` begins a round. Within one, the confirmed rows stay the same, and guesses are only added. */
  round = 1;
  readonly #byNameOrId = new Map<string | number, Table>();
  readonly tables: Table[] = [];
  /** The layouts of `tables`, as JSON. */
  #texts: string[] = [];
  #guesses: Undo[] = [];
  /** Every edit since `takeMoves`. Nobody has seen a replica before the first such call, so its load is not kept. */
  #edits: Undo[] | undefined;

  /** With a schema, its tables and columns go by that schema's names for them. */
  constructor(layout: string, schema: Schema = {}) {
    this.schema = schema;
    // A table that only the app knows so far can have pending rows.
    for (const table of parseLayout(guessLayout(schema)))
      this.#byNameOrId.set(table.name, new Table({ ...table, id: -table.id }));
    this.extend(layout);
  }

  /**
   * Takes a layout that only adds tables, so that the others' rows and views stay the same objects. It returns false, and
   * changes nothing, for any other.
   */
  extend(layout: string): boolean {
    const tables = appLayout(this.schema, parseLayout(layout));
    const texts = new Set(tables.map((table) => JSON.stringify(table)));
    if (!this.#texts.every((text) => texts.has(text))) return false;
    this.layout = layout;
    this.#texts = [...texts];
    for (const added of tables) {
      if (this.#byNameOrId.has(added.id)) continue;
      const table = new Table(added);
      this.tables.push(table);
      this.#byNameOrId.set(added.id, table).set(added.name, table);
    }
    return true;
  }

  has(name: string): boolean {
    return this.#byNameOrId.has(name);
  }

  table(nameOrId: string | number): Table {
    const table = this.#byNameOrId.get(nameOrId);
    if (!table) throw new TypeError(`no synced table is called ${nameOrId}`);
    return table;
  }

  get size(): number {
    return this.tables.reduce((sum, table) => sum + table.rows.size, 0);
  }

  /** Takes back all guesses, and changes the confirmed rows. If it throws, the replica is of no further use. */
  apply({ layout, deletes, puts }: Change): void {
    this.rewind();
    for (const table of this.tables) {
      if (layout || deletes.length + puts.length > BULK_BYTES) table.indexes.clear();
      if (layout) for (const id of table.rows.keys()) this.#confirm(table, id, undefined);
    }
    forEachItem(deletes, (id, key) => {
      const table = this.table(id);
      const rowId = table.idOfKey(table.families ? key.slice(0, -2) : key);
      const old = table.families ? table.rows.get(rowId) : undefined;
      const left = table.held(old) & ~key.charCodeAt(key.length - 1);
      this.#confirm(table, rowId, left ? table.parse(table.join(old!.bytes, left)) : undefined);
    });
    forEachItem(puts, (id, bytes) => {
      const table = this.table(id);
      const row = table.parse(layout ? bytes : detach(bytes));
      const rowId = table.idOf(row);
      const old = table.families && table.rows.get(rowId);
      this.#confirm(table, rowId, old ? table.parse(table.join(bytes, table.held(row), old)) : row);
    });
  }

  /** Returns what puts the rows back as they are now. After that, the replica can be shown, but takes no more changes. */
  undoer(): () => void {
    const mark = this.#edits?.length;
    return () => {
      for (const [table, id, before] of this.#edits?.splice(mark!).reverse() ?? []) {
        table.indexes.clear(); // a damaged row may not sort
        table.swap(id, before);
      }
    };
  }

  #confirm(table: Table, id: Sortable, row: Row | undefined): void {
    const old = this.#edit(table, id, row);
    if (old) table.depart(id, old, row);
    for (const bytes of table.pieces(old)) this.digest = (this.digest - hash(table.layout.id, bytes)) | 0;
    for (const bytes of table.pieces(row)) this.digest = (this.digest + hash(table.layout.id, bytes)) | 0;
  }

  #edit(table: Table, id: Sortable, row: Row | undefined): Row | undefined {
    const old = table.swap(id, row);
    this.#edits?.push([table, id, old]);
    return old;
  }

  guess(table: Table, id: Sortable, row: Row | undefined): void {
    this.#guesses.push([table, id, this.#edit(table, id, row)]);
  }

  /** The present number of guesses, for `rewind`. */
  get mark(): number {
    return this.#guesses.length;
  }

  rewind(mark = 0): void {
    this.round++;
    for (const undo of this.#guesses.splice(mark).reverse()) this.#edit(...undo);
  }

  /** Returns the net effect of all edits since the last call. A row that came back unchanged keeps its identity. */
  takeMoves(): Moves {
    const first = new Map<Table, Map<Sortable, Row | undefined>>();
    for (const [table, id, before] of this.#edits?.reverse() ?? []) {
      first.set(table, (first.get(table) ?? new Map()).set(id, before));
    }
    this.#edits = [];
    const moves = new Map<Table, Move[]>();
    for (const [table, rows] of first) {
      const list: Move[] = [];
      for (const [id, before] of rows) {
        const after = table.rows.get(id);
        if (before?.bytes !== after?.bytes || before?.absent?.join() !== after?.absent?.join())
          list.push([before, after]);
        else if (before !== after) table.swap(id, before);
      }
      if (list.length > 0) moves.set(table, list);
    }
    return moves;
  }

  /** Runs `read` on the rows as `takeMoves` last left them: a mutator that is being replayed may be half way. */
  shown<T>(read: () => T): T {
    return undone(this.#edits ?? [], read);
  }

  /** Runs `read` on the rows without the guesses. */
  confirmed<T>(read: () => T): T {
    return undone(this.#guesses, read);
  }

  /** Looks up a table's rows without the guesses. Unlike `confirmed`, it moves no row in any index. */
  confirmedIn(table: Table): (id: Sortable) => Row | undefined {
    const before = new Map<Sortable, Row | undefined>();
    for (const [guessed, id, row] of this.#guesses) if (guessed === table && !before.has(id)) before.set(id, row);
    return (id) => (before.has(id) ? before : table.rows).get(id);
  }

  forEachConfirmed(visit: (table: number, row: Bytes) => void): void {
    this.confirmed(() => {
      for (const table of this.tables)
        for (const row of table.rows.values()) for (const bytes of table.pieces(row)) visit(table.layout.id, bytes);
    });
  }
}

function undone<T>(edits: readonly Undo[], read: () => T): T {
  const redo = edits.toReversed().map(([table, id, before]): Undo => [table, id, table.swap(id, before)]);
  try {
    return read();
  } finally {
    for (const [table, id, after] of redo.reverse()) table.swap(id, after);
  }
}
