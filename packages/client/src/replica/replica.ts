/** The rows that a tab shows: the confirmed ones, with the guesses of pending writes laid on top. */
import { own, type QueryAst } from "../query/ast.ts";
import { appLayout } from "../query/names.ts";
import type { Schema } from "../query/schema.ts";
import { atOnce, repeating } from "../slices.ts";
import { Reader, detach, hash, type Bytes } from "./bytes.ts";
import type { Sortable } from "./decode.ts";
import { guessLayout, parseLayout, type Change } from "./layout.ts";
import type { ClaimValues } from "../view/test.ts";
import { Table, type Row, type Unknown } from "./table.ts";
import { outOfOrder } from "./unknown.ts";

/** A row as it was and as it is. They are the same if only what the row depends on has changed. */
export type Move = readonly [before: Row | undefined, after: Row | undefined];
export type Moves = ReadonlyMap<Table, readonly Move[]>;

type Undo = readonly [table: Table, id: Sortable, before: Row | undefined];

// Past this many bytes in one change, building the indexes again is cheaper than searching them for each row.
const BULK_BYTES = 256 << 10;
// Past this many, running the pending mutators again is cheaper than testing each row against their queries.
const TESTED_BYTES = 16 << 10;

export class Replica {
  layout = "";
  readonly schema: Schema;
  /** Of the confirmed rows. */
  digest = 0;
  /** Rises with each `takeMoves`. */
  round = 0;
  /** Rises with each `rebase`. In between, guesses are only added, and the confirmed rows beneath them stay. */
  rebases = 0;
  /** So many pending writes are laid on the rows. */
  laid = 0;
  /** Set if it is a preview: the keys of the only queries that it may answer. */
  queries?: readonly string[];
  /** The tab's queries that a node has answered. */
  completeQueries = (): readonly QueryAst[] => [];
  /** Those with which it has answered them. */
  claims: ClaimValues = {};
  /**
   * The pending mutators' queries that need more than held rows by their keys, each with the parts of it that do, and a test of whether a query has all of that part.
   * They outlast a guess that fails, which may be for want of those rows.
   */
  readonly reads = new Map<string, Map<string, (query: QueryAst) => boolean>>();
  /** A pending mutator has read something that an earlier guess left unknown. */
  readUnknown = false;
  /** It is within `confirmed`. */
  readsConfirmed = false;
  readonly #byNameOrId = new Map<string | number, Table>();
  readonly tables: Table[] = [];
  /** The layouts of `tables`, as JSON. */
  #texts: string[] = [];
  #guesses: Undo[] = [];
  /** The table of each unknown, and the `mark` before its guess. */
  /** By table, the highest temporary id that a guess has inserted. */
  readonly #lastTemporary = new Map<Table, Sortable | undefined>();
  #unknowns: (readonly [table: Table, mark: number])[] = [];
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
      const table = new Table(added, own(this.schema, added.name));
      this.tables.push(table);
      this.#byNameOrId.set(added.id, table).set(added.name, table);
    }
    return true;
  }

  /** Takes a preview's own objects for the rows that are the same in both, so that those keep their identity. */
  adopt(preview: Replica): void {
    for (const { layout, rows } of preview.layout === this.layout ? preview.tables : []) {
      const table = this.table(layout.id);
      for (const [id, row] of rows) if (row.equals(table.rows.get(id))) table.swap(id, row);
    }
  }

  find(name: string): Table | undefined {
    return this.#byNameOrId.get(name);
  }

  table(nameOrId: string | number): Table {
    const table = this.#byNameOrId.get(nameOrId);
    if (!table) throw new TypeError(`no synced table is called ${nameOrId}`);
    return table;
  }

  /** Also those that only the app knows, and some twice. */
  get allTables(): Iterable<Table> {
    return this.#byNameOrId.values();
  }

  get size(): number {
    return this.tables.reduce((sum, table) => sum + table.rows.size, 0);
  }

  /** Changes the confirmed rows, and takes back all guesses if any depends on those. If it throws, the replica is of no further use. */
  apply(change: Change): void {
    atOnce(this.applying([change]));
  }

  /** The same, in steps. Nothing may read the replica between the steps. */
  *applying(changes: readonly Change[]): Generator<void> {
    for (const { layout, deletes, puts } of changes) {
      const size = deletes.length + puts.length;
      if (layout || (size > TESTED_BYTES && this.tables.some((table) => table.reads[0]))) this.rebase();
      if (layout) this.digest = 0;
      for (const table of this.tables) {
        if (layout || size > BULK_BYTES) table.dropIndexes();
        if (layout) for (const id of table.rows.keys()) this.#confirm(table, id, undefined);
      }
      yield* this.#visiting(deletes, (table, key) => {
        const id = table.idOfKey(table.families ? key.slice(0, -2) : key);
        const old = this.#release(table, id, key);
        const left = table.held(old?.bytes) & ~table.held(key);
        this.#confirm(table, id, left ? table.parse(table.join(old!.bytes, left)) : undefined);
      });
      yield* this.#visiting(puts, (table, bytes) => {
        const row = table.parse(layout || !this.#edits ? bytes : detach(bytes));
        const id = table.idOf(row);
        const old = this.#release(table, id, bytes);
        this.#confirm(table, id, table.families && old ? table.parse(table.join(bytes, table.held(bytes), old)) : row);
        this.digest = (this.digest + hash(table.layout.id, bytes)) | 0;
      });
    }
  }

  #visiting(items: Bytes, visit: (table: Table, bytes: Bytes) => void): Generator<void> {
    const reader = new Reader(items);
    return repeating(
      () => !reader.done,
      () => visit(this.table(reader.varint()), reader.take(reader.varint())),
    );
  }

  /** Returns the confirmed row that a key or a put names, once no guess covers it and the digest lacks its old piece. */
  #release(table: Table, id: Sortable, named: Bytes): Row | undefined {
    if (table.beneath.has(id)) this.rebase();
    const old = table.rows.get(id);
    if (old)
      for (const piece of table.pieces(old, table.held(named)))
        this.digest = (this.digest - hash(table.layout.id, piece)) | 0;
    return old;
  }

  /** Returns what puts the confirmed rows back as they are now. After that, the replica can be shown, but takes no more changes. */
  undoer(): () => void {
    const [mark, guesses] = [this.#edits?.length, [...this.#guesses]];
    return () => {
      for (const [table, id, before] of this.#edits?.splice(mark!).reverse() ?? []) {
        table.dropIndexes(); // a damaged row may not sort
        table.swap(id, before);
      }
      this.#guesses = guesses;
      this.rebase();
    };
  }

  #confirm(table: Table, id: Sortable, row: Row | undefined): void {
    const old = this.#edit(table, id, row);
    if (old) table.depart(id, old, row);
    if (table.reads[0] && table.reads.some((read) => (old && read(old)) || (row && read(row)))) this.rebase();
  }

  #edit(table: Table, id: Sortable, row: Row | undefined): Row | undefined {
    const old = table.swap(id, row);
    this.#edits?.push([table, id, old]);
    return old;
  }

  guess(table: Table, id: Sortable, row: Row | undefined, unseen: readonly Unknown[] = []): void {
    const serial = row && !table.rows.has(id) ? table.temporary.get(id) : undefined;
    if (serial !== undefined) {
      const made = row!.at(serial);
      const last = this.#lastTemporary.get(table) ?? made;
      if (made! < last!) unseen = [...unseen, outOfOrder(table, serial)];
      else this.#lastTemporary.set(table, made);
    }
    for (const unknown of row?.absent ? [...unseen, { row, columns: row.absent, shownAs: id }] : unseen) {
      table.unknowns.push(unknown);
      this.#unknowns.push([table, this.mark]);
    }
    const before = this.#edit(table, id, row);
    this.#guesses.push([table, id, before]);
    table.guesses.push([before, row]);
  }

  /** The present number of guesses, for `rewind`. */
  get mark(): number {
    return this.#guesses.length;
  }

  guessesSince(mark: number): readonly Undo[] {
    return this.#guesses.slice(mark);
  }

  rewind(mark: number): void {
    const undone = this.#guesses.splice(mark).reverse();
    for (const undo of undone) this.#edit(...undo);
    const gone = this.#unknowns.splice(this.#unknowns.findLastIndex(([, at]) => at < mark) + 1);
    for (const [table] of gone) table.unknowns.pop();
    for (const [table] of undone) table.guesses.pop();
    for (const table of new Set(undone.map(([table]) => table)))
      [table.unknowns, table.guesses] = [[...table.unknowns], [...table.guesses]];
  }

  /** Takes back all guesses. To be called when the pending writes change other than at their end. */
  rebase(): void {
    this.rewind((this.laid = 0));
    this.rebases++;
    this.reads.clear();
    this.#lastTemporary.clear();
    this.readUnknown = false;
    for (const table of this.allTables) {
      if (table.beneath.size > 0) [table.beneath, table.pending] = [new Map(), new Map()];
      table.temporary.clear();
      table.reads = [];
    }
  }

  /** Returns the net effect of all edits since the last call. A row that came back unchanged keeps its identity. */
  takeMoves(): Moves {
    const first = new Map<Table, Map<Sortable, Row | undefined>>();
    for (const [table, id, before] of this.#edits?.reverse() ?? []) {
      first.set(table, (first.get(table) ?? new Map()).set(id, before));
    }
    this.#edits = [];
    this.round++;
    const moves = new Map<Table, Move[]>();
    for (const [table, rows] of first) {
      const list: Move[] = [];
      for (const [id, before] of rows) {
        const after = table.rows.get(id);
        if (before?.equals(after)) {
          if (before !== after) table.swap(id, before);
        } else if (before || after) list.push([before, after]);
      }
      if (list.length > 0) moves.set(table, list);
    }
    return moves;
  }

  /** Runs `read` on the rows as `takeMoves` last left them: a mutator that is being replayed may be half way. */
  shown<T>(read: () => T): T {
    return undone(this.#edits ?? [], read);
  }

  /** Runs `read` on the rows without the guesses. No walk of a table or an index may be under way, since it reorders those. */
  confirmed<T>(read: () => T): T {
    if (this.readsConfirmed) return read();
    this.readsConfirmed = true;
    try {
      return undone(this.#guesses, read);
    } finally {
      this.readsConfirmed = false;
    }
  }

  /** Looks up a table's rows without the guesses. Unlike `confirmed`, it moves no row in any index. */
  confirmedIn(table: Table): (id: Sortable) => Row | undefined {
    return (id) => (table.beneath.has(id) ? table.beneath : table.rows).get(id);
  }

  /** Visits the confirmed rows as they are at its first step. */
  *visitingConfirmed(visit: (table: number, row: Bytes) => void): Generator<void> {
    const lists = this.confirmed(() => this.tables.map((table) => [table, [...table.rows.values()]] as const));
    for (const [table, rows] of lists)
      yield* repeating(
        (i) => i < rows.length,
        (i) => table.pieces(rows[i]!).forEach((bytes) => visit(table.layout.id, bytes)),
      );
  }
}

function undone<T>(edits: readonly Undo[], read: () => T): T {
  const redo = [...edits].reverse().map(([table, id, before]): Undo => [table, id, table.swap(id, before)]);
  try {
    return read();
  } finally {
    for (const [table, id, after] of redo.reverse()) table.swap(id, after);
  }
}
