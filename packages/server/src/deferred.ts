/**
 * Follows who has work waiting for each of the app's deferred triggers. Postgres can run a trigger early only for all of its
 * waiting rows at once, so a transaction inside a mutator may run just those for which nobody else has any. Keys stay deferred.
 */
import type { Session } from "./session.ts";

/** The counts may include the connection's earlier transactions. So at the first look, $1, the locks tell what this one wrote. */
const triggers = `
  SELECT format('%s.%I', connamespace::regnamespace, conname) AS name, has_schema_privilege(connamespace, 'USAGE') AS usable,
    sum(pg_stat_get_xact_tuples_inserted(conrelid) + pg_stat_get_xact_tuples_updated(conrelid) + pg_stat_get_xact_tuples_deleted(conrelid))
      FILTER (WHERE current_setting('track_counts')::bool)::text AS count,
    $1 AND every($1 AND conrelid NOT IN (
      SELECT relation FROM pg_catalog.pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = 'RowExclusiveLock'
    )) AS untouched
  FROM pg_catalog.pg_constraint
  WHERE (connamespace, conname) IN (
    SELECT connamespace, conname FROM pg_catalog.pg_constraint WHERE contype = 't' AND connamespace <> 'levada'::regnamespace)
  GROUP BY connamespace, conname HAVING every(contype = 't' AND condeferred)`;

type Row = { name: string; usable: boolean; count: string | null; untouched: boolean };

export class DeferredTriggers {
  readonly #session: Session;
  /** By name, as of the last look. A writer is a transaction, or `undefined` for the mutator itself. */
  #triggers: Map<string, Row & { writers: Set<object | undefined> }> | undefined;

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
