/** Which tables to lock for a mutator that keeps losing conflicts, and how often the other writers can be made to wait. */
import type { Session } from "./session.ts";

/** Postgres's counts for a transaction include those of the connection's last few, so only their growth tells. */
const counts = `SELECT relid, n_tup_upd + n_tup_del AS changes, seq_scan + coalesce(idx_scan, 0) AS scans
  FROM pg_catalog.pg_stat_xact_user_tables`;

export async function countsSoFar(session: Session): Promise<unknown> {
  const { rows } = await session.query(
    `SELECT jsonb_agg(c)::text AS counts FROM (${counts}) c WHERE changes + scans > 0`,
  );
  return rows[0]!.counts;
}

/**
 * Returns the lists of tables to lock, the better first: those in which the transaction has updated or deleted rows, and
 * then also those in which it has inserted or locked any. A foreign key locks rows, so the second may hold up much more.
 * A transaction that has failed has no locks left to show, so for it any table that it has read counts as locked.
 */
export async function tablesTouched(session: Session, before: unknown, failed: boolean): Promise<string[]> {
  const { rows } = await session.query(
    `SELECT string_agg(name, ', ' ORDER BY name) FILTER (WHERE changed) AS changed, string_agg(name, ', ' ORDER BY name) AS touched
     FROM (${counts}) now JOIN pg_catalog.pg_class c ON c.oid = relid
       LEFT JOIN jsonb_to_recordset($1::text::jsonb) was (relid oid, changes int8, scans int8) USING (relid),
       LATERAL (SELECT 'ONLY ' || relid::regclass::text AS name, now.changes > coalesce(was.changes, 0) AS changed) AS found
     WHERE (changed OR $2::boolean AND now.scans > coalesce(was.scans, 0) OR relid IN (
         SELECT relation FROM pg_catalog.pg_locks WHERE pid = pg_backend_pid() AND mode IN ('RowShareLock', 'RowExclusiveLock')))
       AND relkind = 'r' AND relpersistence <> 't' AND relnamespace <> 'levada'::regnamespace
       AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(relid, 'UPDATE, DELETE, TRUNCATE')`,
    [before, failed],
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
