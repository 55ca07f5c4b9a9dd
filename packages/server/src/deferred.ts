/**
 * Follows who has work waiting for each of the app's deferred triggers. Postgres can run a trigger early only for all of its
 * waiting rows at once, so a transaction inside a mutator may run just those for which nobody else has any. Keys stay deferred.
 * The others wait for the commit, which exchanges the settings between them. See internal/write/sql/69-turns.sql.
 */
import { asBackend } from "./identity.ts";
import type { Session } from "./session.ts";

/** The counts may include the connection's earlier transactions. So at the first look, $1, the locks tell what this one wrote. */
const triggers = `
  SELECT format('%s.%I', connamespace::regnamespace, conname) AS name, conname AS bare, bool_or(condeferred) AS defers,
    has_schema_privilege(connamespace, 'USAGE') AND every(contype = 't' AND condeferred) AS usable,
    sum(pg_stat_get_xact_tuples_inserted(conrelid) + pg_stat_get_xact_tuples_updated(conrelid) + pg_stat_get_xact_tuples_deleted(conrelid))
      FILTER (WHERE current_setting('track_counts')::bool)::text AS count,
    $1 AND every($1 AND conrelid NOT IN (
      SELECT relation FROM pg_catalog.pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = 'RowExclusiveLock'
    )) AS untouched
  FROM pg_catalog.pg_constraint
  WHERE (connamespace, conname) IN (
    SELECT connamespace, conname FROM pg_catalog.pg_constraint WHERE contype = 't' AND condeferrable AND connamespace <> 'levada'::regnamespace)
  GROUP BY connamespace, conname`;

/** The deferrable constraints that a transaction begins by checking at once. */
const immediate = `SELECT format('%s.%I', connamespace::regnamespace, conname) AS name FROM pg_catalog.pg_constraint
  WHERE condeferrable AND has_schema_privilege(connamespace, 'USAGE') AND NOT pg_is_other_temp_schema(connamespace)
  GROUP BY connamespace, conname HAVING NOT bool_or(condeferred)`;

type Row = { name: string; bare: string; defers: boolean; usable: boolean; count: string | null; untouched: boolean };

/** A function can defer a trigger unseen, so any writer may have rows waiting. `deferring` has those that are known to. */
type Writers = Record<"writers" | "deferring", Set<object | undefined>>;

const mentions = (words: string, { bare }: Row) => `${words} `.includes(` ${bare} `);

export class DeferredTriggers {
  readonly #session: Session;
  /** By name, as of the last look. A writer is a transaction, or `undefined` for the mutator itself. */
  #triggers: Map<string, Row & Writers> | undefined;
  readonly #numbers = new Map<object | undefined, number>([[undefined, 0]]);
  #marks = 0;
  /** Those who have used SET CONSTRAINTS, and have not ended. */
  readonly #withModes = new Set<object | undefined>();

  constructor(session: Session) {
    this.#session = session;
  }

  /** Notes whose work the changes since the last call are. */
  async note(writer: object | undefined | "undone"): Promise<void> {
    if (this.#triggers?.size === 0) return;
    const before = this.#triggers;
    const { rows } = await this.#session.query(triggers, [!before]);
    this.#triggers = new Map();
    for (const row of rows as Row[]) {
      const last = before?.get(row.name);
      const { writers, deferring }: Writers = last ?? { writers: new Set(), deferring: new Set() };
      if (writer !== "undone" && !row.untouched && (row.count === null || row.count !== (last?.count ?? "0"))) {
        writers.add(writer);
        if (row.defers || this.#withModes.size > 0) deferring.add(writer);
      }
      this.#triggers.set(row.name, { ...row, writers, deferring });
    }
  }

  /** Marks the place in Postgres's queue from which the waiting rows are this writer's. */
  async beginTurn(writer: object | undefined): Promise<void> {
    if (!this.#triggers?.size) return;
    if (!this.#numbers.has(writer)) this.#numbers.set(writer, this.#numbers.size);
    this.#marks++;
    const mark = `SELECT CASE WHEN NOT current_setting('transaction_read_only')::bool
      THEN levada.report('turn', '${this.#numbers.get(writer)}') END`;
    await this.#session.query(asBackend(this.#session.identity!, mark));
  }

  /** Has Postgres make these changes, in order, before each writer's triggers. Any other writer gets the mutator's. */
  async runWith(settings: Map<object | undefined, object[]>, atCommit: boolean): Promise<void> {
    const lines = Array.from(settings, ([writer, list]) => `\n${this.#numbers.get(writer)}\t${JSON.stringify(list)}`);
    const keep = "SELECT set_config('levada.turns', $1, true) IS NULL, set_config('levada.marks', $2, true)";
    await this.#session.query(keep, [lines.join(""), atCommit ? String(this.#marks) : ""]);
  }

  /** A writer has used SET CONSTRAINTS. That may have run the marks, so it needs a new one. */
  async noteModes(writer: object | undefined, words: string): Promise<void> {
    await this.note(writer);
    for (const trigger of this.#triggers!.values())
      if (words === "set constraints all immediate" || (words.endsWith(" immediate") && mentions(words, trigger)))
        trigger.deferring.clear();
    this.#withModes.add(writer);
    await this.beginTurn(writer);
  }

  /** Throws if another writer has rows waiting for a trigger that these words name. */
  async expectOwn(writer: object | undefined, words: string): Promise<void> {
    await this.note(writer);
    for (const trigger of this.#triggers!.values())
      if (mentions(words, trigger) && [...trigger.deferring].some((other) => other !== writer))
        throw new TypeError(
          `${trigger.bare} waits for rows that were written under other settings: use SET CONSTRAINTS ALL`,
        );
  }

  /** Ends what a transaction has done by SET CONSTRAINTS. While others have modes of their own, every check may wait. */
  async endModes(transaction: object, committed: boolean): Promise<void> {
    if (!this.#withModes.delete(transaction) || !committed) return;
    const names = this.#withModes.size > 0 ? [] : (await this.#session.query(immediate)).rows.map(({ name }) => name);
    await this.#session.forApp(
      `SET CONSTRAINTS ALL DEFERRED; ${names[0] ? `SET CONSTRAINTS ${names.join()} IMMEDIATE` : ""}`,
    );
  }

  /** Runs the triggers of the transaction that ran last. Returns false if some must wait for the mutator's end. */
  async run(transaction: object): Promise<boolean> {
    const all = () => [...this.#triggers!.values()];
    const done = () => all().every(({ writers }) => !writers.has(transaction));
    await this.note(transaction);
    if (done()) return true;
    const names = all()
      .filter(({ usable, writers }) => usable && writers.size === (writers.has(transaction) ? 1 : 0))
      .map(({ name }) => name);
    if (names.length === 0) return false;
    await this.#session.forApp(`SET CONSTRAINTS ${names.join()} IMMEDIATE; SET CONSTRAINTS ${names.join()} DEFERRED`);
    await this.note(transaction);
    for (const { writers, deferring } of all().filter(({ name }) => names.includes(name))) {
      writers.clear();
      deferring.clear();
    }
    return done();
  }
}
