/**
 * Keeps `tx` from losing another's change at read committed. `tx.read` remembers its rows, and a write of `tx` first locks its row
 * and compares the two. If the row has changed, gone or newly come, the mutator runs again, and its reads then lock that table's rows.
 * A change counts as the mutator's own only if the row, or its whole table, has been locked since the read.
 */
import type { Claims, ColumnType, Json, QueryAst, Schema } from "@levada/client";
import type { Found, Locator, Verb } from "./change.ts";
import { ownRow } from "./change.ts";
import { RunAgain, StaleRead } from "./failure.ts";
import { readable, rowsIn, select, type Sights } from "./select.ts";
import type { QueryResult, Session } from "./session.ts";
import { literal, Source, type Statement } from "./statement.ts";
import { readCell } from "./values.ts";

/** What the earlier runs of one write have met. */
export class Contested {
  /** Reads lock the rows of these. */
  readonly tables = new Set<string>();
  /** The rows that had changed, as they had been read. If one changes so again, a row lock may be unable to help. */
  readonly rows = new Set<string>();
  /** By key, the rows that had come into a query, perhaps for the mutator's own changes to other rows. Its first read locks them too. */
  readonly entered = new Map<string, { readonly table: string; readonly lock: Statement }>();
  /** These are locked whole before the mutator begins, each with a role that may do so. */
  readonly frozen = new Map<string, { readonly qualified: string; readonly role: string }>();

  /** The statements that take those locks. */
  get freezes(): string[] {
    return Array.from(
      this.frozen.values(),
      ({ qualified, role }) =>
        `SELECT set_config('levada.role', current_setting('role'), true), set_config('role', ${literal(role)}, true);
         LOCK ${qualified} IN EXCLUSIVE MODE; SELECT set_config('role', current_setting('levada.role'), true)`,
    );
  }
}

/** Runs a statement that was made from the schema, with values printed as for clients. */
export type Ask = (statement: Statement, sources: Source[]) => Promise<QueryResult["rows"]>;

/** A row's values by their columns, in a form that is equal if they are. */
type Cells = Map<string, string>;

interface Table {
  /** Each with what limited it, if it was read as the user. */
  readonly queries: Map<QueryAst, Sights | undefined>;
  readonly columns: Set<string>;
  /** By key, each value as it was first read. */
  readonly rows: Map<string, Cells>;
}

/** A time is printed in the session's zone. */
const spell = (type: ColumnType, cell: Json) =>
  JSON.stringify((type.elem ?? type).kind === "timestamp" ? readCell(type, cell)[0] : cell);

/** What one run has read. */
export class Reads {
  readonly #schema: Schema;
  readonly #claims: Claims;
  readonly #session: Session;
  readonly #ask: Ask;
  readonly #contested: Contested;
  readonly #tables = new Map<string, Table>();
  /** The keys of the rows that have been locked while they were as read. Any later change is the mutator's own. */
  readonly #held = new Set<string>();

  constructor(schema: Schema, claims: Claims, session: Session, ask: Ask, contested: Contested) {
    this.#schema = schema;
    this.#claims = claims;
    this.#session = session;
    this.#ask = ask;
    this.#contested = contested;
  }

  /** Returns what to call after a rollback to this point, which frees the later locks. */
  mark(): () => void {
    const { size } = this.#held;
    return () => [...this.#held].slice(size).forEach((key) => this.#held.delete(key));
  }

  /** The answer itself is read without locks, since a policy may let a role read rows that it cannot lock. */
  async read(query: QueryAst, sources: Source[], answer: () => Promise<Json>, sights?: Sights): Promise<Json> {
    const lockable = new Set<string>();
    for (const { name, qualified } of sources)
      if (this.#contested.tables.has(name) && (await this.#mayLock(qualified))) lockable.add(name);
    for (const [key, { table, lock }] of this.#contested.entered)
      if (lockable.has(table) && !this.has(table) && (await this.#ask(lock, []))[0]) this.#held.add(key);
    const locked = lockable.size > 0 ? await this.#rowsOf(query, sights, lockable) : [];
    for (const { table, key } of locked)
      if (lockable.has(table) && !this.#tables.get(table)?.rows.has(key)) this.#held.add(key);

    const given = await answer();
    for (const { queries } of sources.map(({ name }) => this.#table(name)))
      if (!sights || !queries.has(query)) queries.set(query, sights);
    for (const { table, key, cells } of this.#parse(query, given)) {
      const { rows, columns } = this.#table(table);
      rows.set(key, new Map([...cells, ...(rows.get(key) ?? [])]));
      for (const column of cells.keys()) columns.add(column);
    }
    return given;
  }

  has(table: string): boolean {
    return this.#tables.has(table);
  }

  /** Locks the row that is about to be written. Throws, and spoils the run, unless it is as the mutator has read it. */
  async check(verb: Verb, name: string, locator: Locator): Promise<Found> {
    const table = this.#table(name);
    const source = new Source(this.#schema, name);
    const look = async (columns: readonly string[], statement: (list: string) => Statement) => {
      const cells = `to_json(ARRAY[${columns.map((column) => readable(source, column))}])::text AS cells`;
      const [row] = await this.#ask(statement(cells), [source]);
      return row && { own: row.own, ...this.#row(name, columns, JSON.parse(row.cells as string)) };
    };
    const columns = [...new Set([...source.table.key, ...table.columns])];
    const find = (lock: string) => look(columns, (cells) => locator.stored(`${cells}, ${ownRow} AS own`, lock));
    const mayLock = verb !== "delete" || (await this.#mayLock(source.qualified));
    const locked = mayLock && (await find("FOR NO KEY UPDATE"));
    const now = locked || (verb === "delete" && (await find("")));

    if (!now) {
      const key = table.rows.size > 0 && (await look(source.table.key, locator.given))!.key;
      if (key && table.rows.has(key)) await this.#spoil(source, key);
      return "none";
    }
    const read = table.rows.get(now.key);
    const differs = read && [...read].some(([column, value]) => now.cells.get(column) !== value);
    const entered = !read && verb === "upsert" && !now.own && (await this.#wouldRead(table, now.key));
    if (entered) this.#contested.entered.set(now.key, { table: name, lock: locator.stored("", "FOR NO KEY UPDATE") });
    if (differs || entered) await this.#spoil(source, now.key);
    if (locked) this.#held.add(now.key);
    return now.own ? "own" : "another's";
  }

  /** Whether a row that the mutator did not see has come into one of its queries since. */
  async #wouldRead({ queries }: Table, key: string): Promise<boolean> {
    if (this.#held.has(key)) return false;
    for (const [query, sights] of queries)
      if ((await this.#rowsOf(query, sights)).some((row) => row.key === key)) return true;
    return false;
  }

  async #spoil({ name, qualified }: Source, key: string): Promise<void> {
    const { tables, rows, frozen } = this.#contested;
    if (this.#held.has(key) || frozen.has(name)) return;
    const asRead = JSON.stringify([key, ...(this.#table(name).rows.get(key) ?? [])]);
    const role = rows.has(asRead) && (await this.#roleToFreeze(qualified));
    if (role) frozen.set(name, { qualified, role });
    const Failure = role || !tables.has(name) ? RunAgain : StaleRead;
    tables.add(name);
    rows.add(asRead);
    throw this.#session.fail(new Failure(`a row of ${name} has changed since the mutator read it`));
  }

  /** The present one, if it may lock the table. */
  async #roleToFreeze(table: string): Promise<string | undefined> {
    const { rows } = await this.#session.query(
      "SELECT current_user::text AS role WHERE has_table_privilege(to_regclass($1), 'UPDATE, DELETE')",
      [table],
    );
    return rows[0]?.role as string | undefined;
  }

  async #mayLock(table: string): Promise<boolean> {
    const { rows } = await this.#session.forApp("SELECT has_any_column_privilege(to_regclass($1), 'UPDATE') AS may", [
      table,
    ]);
    return rows[0]!.may === true;
  }

  async #rowsOf(query: QueryAst, sights: Sights | undefined, locks?: Set<string>) {
    const { sources, ...statement } = select(this.#schema, query, this.#claims, locks, sights);
    return this.#parse(query, JSON.parse((await this.#ask(statement, sources))[0]!.answer as string));
  }

  #parse(query: QueryAst, answer: Json) {
    return rowsIn(this.#schema, query, answer).map(({ table, columns, cells }) => this.#row(table, columns, cells));
  }

  #row(table: string, names: readonly string[], values: Json[]) {
    const { columns, key } = this.#schema[table]!;
    const cells: Cells = new Map(names.map((name, i) => [name, spell(columns[name]!, values[i]!)]));
    return { table, cells, key: `${table} ${key.map((column) => cells.get(column))}` };
  }

  #table(name: string): Table {
    if (!this.#tables.has(name)) this.#tables.set(name, { queries: new Map(), columns: new Set(), rows: new Map() });
    return this.#tables.get(name)!;
  }
}
