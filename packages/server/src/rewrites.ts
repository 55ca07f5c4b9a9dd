/**
 * Finds out whether a mutator has seen a table as empty that was not. Postgres shows no rows of a table to a snapshot from
 * before the table was rewritten (by most kinds of ALTER TABLE that change its rows), truncated and filled, or swapped for
 * another, and gives no error. The snapshot is taken before the mutator waits for the migration's lock, so that is likely.
 * REFRESH of a materialized view does no such harm, since every snapshot sees the rows that it writes.
 */
import { TableRewritten } from "./failure.ts";
import type { QueryResult, Session } from "./session.ts";

/** Postgres's own relations have lower ids. */
const firstUserOid = 16384;

/** Whether this transaction, or one of the connection's last few, may have read a table, directly or through an index. */
const scanned = (oid: string) =>
  `(pg_stat_get_xact_numscans(${oid}) + pg_stat_get_xact_blocks_fetched(${oid}) > 0
    OR NOT current_setting('track_counts')::boolean)`;

/** The tables and materialized views as the snapshot knows them. */
const tables = `(SELECT c.oid, c.xmin, c.xmax, relkind, relfilenode, relispartition, relnamespace,
    format('%I.%I', nspname, relname) AS name
  FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
  WHERE c.oid >= ${firstUserOid} AND relkind IN ('r', 'p', 'm') AND relpersistence <> 't')`;

const codeOf = (error: unknown) => (error as { code?: unknown }).code;

/** Watches the runs of one write. Each check throws `TableRewritten` if the run that it ends must be repeated. */
export class Rewrites {
  readonly #session: Session;
  /** False at read committed, where a statement takes its snapshot once it has its locks. */
  readonly #possible: boolean;
  /** States that tables had at the end of an earlier run, and so from before the snapshot of this one. */
  readonly #older = new Set<unknown>();
  /** The names of the tables for which a run has been repeated. */
  readonly #suspects: unknown[] = [];
  /** Those of them that this run has locked before its snapshot. */
  #locked: unknown[] = [];
  /** The error of an earlier run's COMMIT. */
  #commitError: unknown;

  constructor(session: Session, possible: boolean) {
    this.#session = session;
    this.#possible = possible;
  }

  /**
   * Gives the locks that the next run must take before its snapshot, or a job that keeps rewriting a table would always win.
   * Each is the weakest that the role's privilege allows.
   */
  async locksToHold(): Promise<string> {
    if (this.#suspects.length === 0) return "";
    const { rows } = await this.#session.query(
      `SELECT name, CASE WHEN has_table_privilege(oid, 'SELECT') THEN 'ACCESS SHARE' ELSE 'ROW EXCLUSIVE' END AS mode
       FROM ${tables} t WHERE name = ANY ($1::text[]) AND relkind <> 'm'
         AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(oid, 'SELECT, INSERT') ORDER BY name`,
      [this.#suspects],
    );
    this.#locked = rows.map((row) => row.name);
    return rows.map(({ name, mode }) => `LOCK ONLY ${name} IN ${mode} MODE`).join("; ");
  }

  /**
   * Compares each table that was used with what the snapshot knows: its name, its file, and whether it is a partition. The
   * locks tell which were used, even if the snapshot does not know of them. A rollback to a savepoint gives up locks, but
   * keeps the counts of scans, so those are asked of each table that was altered, and of the one that has its name now.
   */
  async checkBeforeCommit(): Promise<void> {
    if (!this.#possible) return;
    if (this.#commitError) await this.#failAsCommitDid();
    const found = await this.#ask(
      `SELECT now.identity AS name FROM (
         SELECT relation FROM pg_catalog.pg_lock_status() WHERE pid = pg_backend_pid() AND relation >= ${firstUserOid}
         UNION SELECT relation FROM ${tables} t,
           unnest(ARRAY[oid, CASE WHEN has_schema_privilege(relnamespace, 'USAGE') THEN to_regclass(name)::oid END]) relation
         WHERE NOT t.xmax = 0 AND ${scanned("relation")}
       ) used, pg_identify_object('pg_catalog.pg_class'::regclass, relation, 0) now
       WHERE now.type IN ('table', 'materialized view') AND now.schema !~ '^pg_temp' AND now.identity <> ALL (
         SELECT name FROM ${tables} t WHERE oid = relation AND (relkind <> 'r'
           OR relfilenode = pg_relation_filenode(oid) AND relispartition = (pg_partition_root(oid) IS NOT NULL)))`,
    );
    this.#suspects.push(...found.map((row) => row.name));
    if (found[0]) throw new TableRewritten(`${found[0].name} was rewritten while the mutator ran`);
  }

  /**
   * Throws the error that COMMIT would give again, while the counts of scans can still tell which tables led to it. Any other
   * result is undone, because a deferred trigger may rely on keys that are still deferred.
   */
  async #failAsCommitDid(): Promise<void> {
    await this.#session.query("SAVEPOINT levada_deferred; SET CONSTRAINTS ALL IMMEDIATE").catch((error) => {
      if (this.#session.trouble || codeOf(error) === codeOf(this.#commitError)) throw error;
    });
    await this.#ask("ROLLBACK TO levada_deferred; RELEASE levada_deferred");
  }

  /**
   * An error takes the snapshot and the locks with it. So this suspects each table that was read, and that has been altered,
   * or whose parent has, by `oldest`, the oldest transaction that the snapshot did not see, or by a later one. The counts of
   * scans last only until the connection is idle, which it has been after a COMMIT that failed.
   */
  async rollBackAndCheck(oldest: number, commitError: unknown): Promise<void> {
    if (!this.#possible) return void (await this.#session.query("ROLLBACK"));
    const altered = await this.#ask(
      `ROLLBACK; SELECT name, (oid, name, relispartition, CASE WHEN relkind = 'r' THEN relfilenode END)::text AS state
       FROM ${tables} t WHERE age(t.xmin) <= age('${oldest}'::xid) AND (${Boolean(commitError)} OR ${scanned("oid")} OR oid IN (
         SELECT pg_partition_ancestors(c.oid) FROM pg_catalog.pg_class c WHERE c.relispartition AND ${scanned("c.oid")}))`,
    );
    const found = altered.filter(({ name, state }) => !this.#older.has(state) && !this.#locked.includes(name));
    for (const { state } of altered) this.#older.add(state);
    if (commitError) this.#commitError = commitError;
    else this.#suspects.push(...found.map((row) => row.name));
    if (found[0]) throw new TableRewritten(`${found[0].name} may have been rewritten while the mutator ran`);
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
