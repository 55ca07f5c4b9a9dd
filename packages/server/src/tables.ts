/** Which tables to lock for a mutator that keeps losing conflicts, and how often the other writers can be made to wait. */
import type { Session } from "./session.ts";

/** Postgres's counts for a transaction include those of the connection's last few, so only their growth tells. */
export async function changesSoFar(session: Session): Promise<unknown> {
  const { rows } = await session.query(
    `SELECT jsonb_object_agg(relid, n_tup_upd + n_tup_del)::text AS counts
     FROM pg_catalog.pg_stat_xact_user_tables WHERE n_tup_upd + n_tup_del > 0`,
  );
  return rows[0]!.counts;
}

/**
 * Returns the lists of tables to lock, the better first: those in which the transaction has updated or deleted rows, and
 * then also those in which it has inserted or locked any. A foreign key locks rows, so the second may hold up much more.
 */
export async function tablesTouched(session: Session, before: unknown): Promise<string[]> {
  const { rows } = await session.query(
    `SELECT string_agg(DISTINCT name, ', ') FILTER (WHERE changed) AS changed, string_agg(DISTINCT name, ', ') AS touched
     FROM pg_catalog.pg_locks JOIN pg_catalog.pg_class c ON c.oid = relation,
       LATERAL (SELECT 'ONLY ' || relation::regclass::text AS name,
         pg_stat_get_xact_tuples_updated(relation) + pg_stat_get_xact_tuples_deleted(relation)
           > coalesce(($1::text::jsonb ->> relation::text)::int8, 0) AS changed) AS found
     WHERE pid = pg_backend_pid() AND mode IN ('RowShareLock', 'RowExclusiveLock') AND relkind = 'r' AND relpersistence <> 't'
       AND relnamespace NOT IN ('levada'::regnamespace, 'pg_catalog'::regnamespace)
       AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(relation, 'UPDATE, DELETE, TRUNCATE')`,
    [before],
  );
  return [...new Set([rows[0]!.changed, rows[0]!.touched])].filter((list) => typeof list === "string");
}

/** Lets one mutator at a time lock tables, for a tenth of the time at most. Any user can make a mutator lose conflicts. */
export class LockBudget {
  #freeAt = 0;

  get free(): boolean {
    return Date.now() >= this.#freeAt;
  }

  /** The work may never end, but its locks go after `longestMs`. */
  async spend<T>(longestMs: number, work: () => Promise<T>): Promise<T> {
    const began = Date.now();
    this.#freeAt = began + 10 * longestMs;
    try {
      return await work();
    } finally {
      this.#freeAt = began + 10 * Math.min(Date.now() - began, longestMs);
    }
  }
}
