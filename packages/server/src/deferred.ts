/**
 * Follows who has work waiting for each of the app's deferred triggers. Postgres can run a trigger early only for all of its
 * waiting rows at once, so a transaction inside a mutator may run just those for which nobody else has any. Keys stay deferred.
 * The others wait for the commit, which exchanges the settings between them. See internal/write/sql/69-turns.sql.
 */
import { asBackend } from "./identity.ts";
import type { Session } from "./session.ts";

/** The counts may include the connection's earlier transactions. So at the first look, $1, the locks tell what this one wrote. */
const triggers = `
  SELECT format('%s.%I', connamespace::regnamespace, conname) AS name,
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

type Row = { name: string; usable: boolean; count: string | null; untouched: boolean };

export class DeferredTriggers {
  readonly #session: Session;
  /** By name, as of the last look. A writer is a transaction, or `undefined` for the mutator itself. */
  #triggers: Map<string, Row & { writers: Set<object | undefined> }> | undefined;
  readonly #numbers = new Map<object | undefined, number>([[undefined, 0]]);
  #marks = 0;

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
      const { count = "0", writers = new Set<object | undefined>() } = before?.get(row.name) ?? {};
      if (writer !== "undone" && !row.untouched && (row.count === null || row.count !== count)) writers.add(writer);
      this.#triggers.set(row.name, { ...row, writers });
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

  /** Has the commit make these changes, in order, before each writer's triggers. Any other writer gets the mutator's. */
  async runWith(settings: Map<object | undefined, object[]>): Promise<void> {
    const lines = Array.from(settings, ([writer, list]) => `\n${this.#numbers.get(writer)}\t${JSON.stringify(list)}`);
    const keep = "SELECT set_config('levada.turns', $1, true) IS NULL, set_config('levada.marks', $2, true)";
    await this.#session.query(keep, [lines.join(""), String(this.#marks)]);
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
    for (const name of names) this.#triggers!.get(name)?.writers.clear();
    return done();
  }
}
