/**
 * Finds out whether a mutator has seen a table as empty that was not. Postgres shows no rows of a table to a snapshot from
 * before the table was rewritten (by most kinds of ALTER TABLE that change its rows), truncated and filled, or swapped for
 * another, and gives no error. The snapshot is taken before the mutator waits for the migration's lock, so that is likely.
 */
import { TableRewritten } from "./failure.ts";
import type { QueryResult, Session } from "./session.ts";

/** Postgres's own relations have lower ids. */
const firstUserOid = 16384;

/** Whether this transaction, or one of the connection's last few, may have read the table or index `c`. */
const scanned = `(pg_stat_get_xact_numscans(c.oid) > 0 OR NOT current_setting('track_counts')::boolean)`;

/** Watches the runs of one write. Each check throws `TableRewritten` if the run that it ends must be repeated. */
export class Rewrites {
  readonly #session: Session;
  /** False at read committed, where a statement takes its snapshot once it has its locks. */
  readonly #possible: boolean;
  /** Files that their relations had at the end of an earlier run, and so from before the snapshot of this one. */
  readonly #older = new Set<unknown>();

  constructor(session: Session, possible: boolean) {
    this.#session = session;
    this.#possible = possible;
  }

  /**
   * Compares the file that each relation has with the one that the snapshot knows. The locks tell which were used, even
   * if the snapshot does not know of them. A rollback to a savepoint gives up locks, but keeps the counts of scans.
   */
  async checkBeforeCommit(): Promise<void> {
    if (!this.#possible) return;
    const [found] = await this.#ask(
      `SELECT relation::regclass::text AS name FROM pg_catalog.pg_lock_status()
       WHERE pid = pg_backend_pid() AND relation >= ${firstUserOid} AND pg_relation_filenode(relation) <>
         ALL (SELECT relfilenode FROM pg_catalog.pg_class c WHERE c.oid = relation)
         AND pg_relation_filenode(relation) IS NOT NULL
       UNION ALL SELECT c.oid::regclass::text FROM pg_catalog.pg_class c
       WHERE CASE WHEN c.oid >= ${firstUserOid} AND NOT c.xmax = 0 THEN relfilenode <> pg_relation_filenode(c.oid) AND ${scanned} END`,
    );
    if (found) throw new TableRewritten(`${found.name} was rewritten while the mutator ran`);
  }

  /**
   * An error takes the snapshot and the locks with it. So this suspects each relation that was read, and that has been
   * altered by `oldest`, the oldest transaction that the snapshot did not see, or by a later one. The counts of scans
   * last only until the connection is idle, which it has been after a COMMIT that failed.
   */
  async rollBackAndCheck(oldest: number, commitFailed: boolean): Promise<void> {
    if (!this.#possible) return void (await this.#session.query("ROLLBACK"));
    const altered = await this.#ask(
      `ROLLBACK; SELECT c.oid::regclass::text AS name, relfilenode::text AS file FROM pg_catalog.pg_class c
       WHERE c.oid >= ${firstUserOid} AND relkind IN ('r', 'i', 'm') AND relpersistence <> 't'
         AND age(c.xmin) <= age('${oldest}'::xid) AND ${commitFailed || scanned}`,
    );
    const found = altered.find(({ file }) => !this.#older.has(file));
    for (const { file } of altered) this.#older.add(file);
    if (found) throw new TableRewritten(`${found.name} may have been rewritten while the mutator ran`);
  }

  /** Gives the rows of the last statement. A failure here is never the write's. */
  async #ask(text: string): Promise<QueryResult["rows"]> {
    try {
      return [await this.#session.query(text)].flat().at(-1)!.rows;
    } catch (error) {
      throw (this.#session.trouble ??= error);
    }
  }
}
