/**
 * Keeps `tx` from losing another's change at read committed. `tx.read` remembers the version of each row, and a write of `tx` first
 * locks its row and compares the two. If the row has changed, gone or newly come, the mutator runs again, and its reads then lock
 * that table's rows. A change counts as the mutator's own only if the row, or its whole table, has been locked since the read.
 */
import type { Claims, ColumnType, Json, QueryAst, Schema } from "@levada/client";
import type { Found, Locator, Verb } from "./change.ts";
import { lacksPrivilege, RunAgain, StaleRead } from "./failure.ts";
import { rowsIn } from "./answer.ts";
import { readable, select, type Selected, type Sights } from "./select.ts";
import type { QueryResult, Session } from "./session.ts";
import { literal, rowVersion, rowWriter, Source, type Statement } from "./statement.ts";
import { readCell } from "./values.ts";

/** What the earlier runs of one write have met. */
export class Contested {
  /** Reads lock the rows of these. */
  readonly tables = new Set<string>();
  /** The keys of the rows that had changed. If one changes again, a row lock may be unable to help. */
  readonly rows = new Set<string>();
  /** By key, the rows that had come into a query, perhaps for the mutator's own changes to other rows. Its first read locks them too. */
  readonly entered = new Map<string, { readonly table: string; readonly lock: Statement }>();
  /** By key, the rows whose own change the mutator had read and then undone. They are locked before it begins, where no rollback reaches. */
  readonly undone = new Map<string, Statement>();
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

/** An answer, and its snapshot as Postgres prints that. */
interface Answered {
  readonly text: string;
  readonly snapshot: string;
}

interface Table {
  /** Each with what limited it, if it was read as the user. */
  readonly queries: Map<QueryAst, Sights | undefined>;
  /** The first answers of those that go by rows of this table without listing them, as a count or an `exists` does. */
  readonly unlisted: Map<QueryAst, Answered>;
  /** By key, each row's version as it was first read. It is null if the role may not see that. */
  readonly rows: Map<string, string | null>;
}

const isOwn = (version: string | null | undefined) => !!version?.endsWith("*");

/** The schemas whose mutators have read by a role that has only some columns of a table, and so cannot see its versions. */
const narrowRoles = new WeakSet<Schema>();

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

  /** Comes before the mutator. */
  async begin(): Promise<void> {
    for (const [key, lock] of this.#contested.undone) if ((await this.#ask(lock, []))[0]) this.#held.add(key);
  }

  /** The answer itself is read without locks, since a policy may let a role read rows that it cannot lock. */
  async read(query: QueryAst, selected: Selected, sights?: Sights): Promise<Json> {
    const lockable = new Set<string>();
    for (const { name, qualified } of selected.sources)
      if (this.#contested.tables.has(name) && (await this.#mayLock(qualified))) lockable.add(name);
    for (const [key, { table, lock }] of this.#contested.entered)
      if (lockable.has(table) && !this.has(table) && (await this.#ask(lock, []))[0]) this.#held.add(key);
    const locked = lockable.size > 0 ? this.#parse(query, await this.#answer(query, sights, lockable)) : [];
    for (const { table, key } of locked)
      if (lockable.has(table) && !this.#tables.get(table)?.rows.has(key)) this.#held.add(key);

    const answer = await this.#answer(query, sights, undefined, selected);
    for (const { name, shown } of selected.sources) {
      const { queries, unlisted } = this.#table(name);
      if (!sights || !queries.has(query)) queries.set(query, sights);
      if (!shown && !unlisted.has(query)) unlisted.set(query, answer);
    }
    for (const { table, key, version } of this.#parse(query, answer)) {
      const { rows } = this.#table(table);
      if (!rows.has(key)) rows.set(key, version);
    }
    return JSON.parse(answer.text);
  }

  has(table: string): boolean {
    return this.#tables.has(table);
  }

  /** Locks the row that is about to be written. Throws, and spoils the run, unless it is as the mutator has read it. */
  async check(verb: Verb, name: string, locator: Locator): Promise<Found> {
    const table = this.#table(name);
    const source = new Source(this.#schema, name);
    const cells = `to_json(ARRAY[${source.table.key.map((column) => readable(source, column))}])::text AS cells`;
    const look = async (statement: Statement) => {
      const [row] = await this.#ask(statement, [source]);
      if (!row) return undefined;
      return {
        key: this.#keyOf(name, JSON.parse(row.cells as string)),
        version: row.version as string,
        writer: row.writer as string,
      };
    };
    const find = (lock: string) =>
      look(locator.stored(`${cells}, ${rowVersion} AS version, (${rowWriter})::text AS writer`, lock));
    const mayLock = verb !== "delete" || (await this.#mayLock(source.qualified));
    const locked = mayLock && (await find("FOR NO KEY UPDATE"));
    // If the lock has waited, the row's writer is not in that statement's snapshot, and seems to be this transaction.
    const looksAgain = locked ? isOwn(locked.version) && !this.#held.has(locked.key) : verb === "delete";
    const now = (looksAgain && (await find(""))) || locked;

    if (!now) {
      const key = table.rows.size > 0 && (await look(locator.given(cells)))!.key;
      if (key && table.rows.has(key)) await this.#spoil(source, key);
      return "none";
    }
    const [read, lock] = [table.rows.get(now.key), locator.stored("", "FOR NO KEY UPDATE")];
    if (read === undefined) {
      const mayHaveCome = verb === "upsert" && !isOwn(now.version) && !this.#held.has(now.key);
      const listed = mayHaveCome && (await this.#wouldList(table, now.key));
      if (listed || (mayHaveCome && (await this.#mayHaveCounted(table, BigInt(now.writer))))) {
        this.#contested.entered.set(now.key, { table: name, lock });
        await this.#spoil(source, now.key, listed ? undefined : name);
      }
    } else if (read !== now.version) {
      if (isOwn(read) && locked) this.#contested.undone.set(now.key, lock);
      await this.#spoil(source, now.key);
    }
    if (locked) this.#held.add(now.key);
    return isOwn(now.version) ? "own" : "another's";
  }

  /** Whether a row that the mutator did not see has come into one of its lists since. */
  async #wouldList({ queries }: Table, key: string): Promise<boolean> {
    for (const [query, sights] of queries)
      if (!query.aggregate && this.#parse(query, await this.#answer(query, sights)).some((row) => row.key === key))
        return true;
    return false;
  }

  /** Whether a writer's row may have come after a total or an `exists` over its table, whose answer is now another. */
  async #mayHaveCounted({ queries, unlisted }: Table, writer: bigint): Promise<boolean> {
    for (const [query, { text, snapshot }] of unlisted) {
      if (!(await this.#mayHaveMissed(snapshot, writer))) continue;
      if ((await this.#answer(query, queries.get(query))).text !== text) return true;
    }
    return false;
  }

  /** Takes a writer that has committed. A snapshot lists no subtransaction, but each commits with a parent that has a lower id. */
  async #mayHaveMissed(snapshot: string, writer: bigint): Promise<boolean> {
    const [, next, running] = snapshot.split(":");
    if (writer >= BigInt(next!)) return true;
    const parents = running!.split(",").filter((id) => id && BigInt(id) <= writer);
    const committed = "SELECT 1 FROM unnest($1::xid8[]) id WHERE pg_xact_status(id) = 'committed' LIMIT 1";
    return parents.length > 0 && (await this.#session.query(committed, [parents])).rows.length > 0;
  }

  /** If `what` has spoiled an earlier run too, no lock on a row helps. */
  async #spoil({ name, qualified }: Source, key: string, what = key): Promise<void> {
    const { tables, rows, frozen } = this.#contested;
    if (this.#held.has(key) || frozen.has(name)) return;
    const role = rows.has(what) && (await this.#roleToFreeze(qualified));
    if (role) frozen.set(name, { qualified, role });
    const Failure = role || !tables.has(name) ? RunAgain : StaleRead;
    tables.add(name);
    rows.add(what);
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

  /** No row can be locked in a part of the mutator that is read-only. */
  async #mayLock(table: string): Promise<boolean> {
    const { rows } = await this.#session.forApp(
      "SELECT has_any_column_privilege(to_regclass($1), 'UPDATE') AND NOT current_setting('transaction_read_only')::bool AS may",
      [table],
    );
    return rows[0]!.may === true;
  }

  /** `usual` is the statement that has the versions of all rows. */
  async #answer(query: QueryAst, sights: Sights | undefined, locks?: Set<string>, usual?: Selected): Promise<Answered> {
    const make = (versioned: (table: string) => boolean) =>
      select(this.#schema, query, this.#claims, { sights, locks, versioned });
    let selected = usual ?? make(() => true);
    const asksFirst = narrowRoles.has(this.#schema);
    if (asksFirst) {
      const narrow = await this.#withoutVersions(selected.sources);
      selected = make((table) => !narrow.has(table));
    }
    try {
      const [row] = await this.#ask(selected, selected.sources);
      return { text: row!.answer as string, snapshot: row!.snapshot as string };
    } catch (error) {
      if (asksFirst || !lacksPrivilege(error)) throw error;
      narrowRoles.add(this.#schema);
      throw this.#session.fail(new RunAgain("the role may lack the versions of a table's rows"));
    }
  }

  async #withoutVersions(sources: Source[]): Promise<Set<string>> {
    const { rows } = await this.#session.forApp(
      `SELECT name FROM unnest($1::text[], $2::text[]) AS t (name, qualified)
       WHERE NOT has_column_privilege(to_regclass(qualified), 'xmin', 'SELECT')`,
      [sources.map(({ name }) => name), sources.map(({ qualified }) => qualified)],
    );
    return new Set(rows.map(({ name }) => name as string));
  }

  #parse(query: QueryAst, { text }: Answered) {
    return rowsIn(this.#schema, query, JSON.parse(text)).map((row) => ({
      ...row,
      key: this.#keyOf(row.table, row.key),
    }));
  }

  #keyOf(table: string, cells: Json[]): string {
    const { columns, key } = this.#schema[table]!;
    return `${table} ${key.map((column, i) => spell(columns[column]!, cells[i]!))}`;
  }

  #table(name: string): Table {
    if (!this.#tables.has(name)) this.#tables.set(name, { queries: new Map(), unlisted: new Map(), rows: new Map() });
    return this.#tables.get(name)!;
  }
}
