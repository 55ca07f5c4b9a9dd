/**
 * Finds out whether a mutator has read old rows through new definitions. Postgres always goes by its latest catalogue, but shows
 * a snapshot none of the rows that a later migration wrote. So a table that was rewritten, truncated and filled, or swapped for
 * another looks empty, as does a view that was pointed elsewhere, and no error says so. The snapshot is taken before the mutator
 * waits for the migration's lock, so that is likely. REFRESH of a materialized view does no such harm, since every snapshot sees
 * the rows that it writes.
 */
import { TableRewritten } from "./failure.ts";
import type { QueryResult, Session } from "./session.ts";
import { literal, longLiteral } from "./statement.ts";

/** The indexes by which Postgres reads pg_class, pg_attribute, pg_namespace, pg_proc and pg_inherits. Their ids never change. */
const catalogueIndexes = [2662, 2663, 2658, 2659, 2684, 2685, 2690, 2691, 2187];

/**
 * Counts the connection's reads of the catalogue, or is null. Postgres keeps each definition in a cache, and learns of a new one
 * only by such a read. So while this stands where it stood before the snapshot, every definition in use is older than the snapshot,
 * and the search below is not needed. A table's triggers, rules and policies are read together with its row of pg_class.
 * The count starts again only when the connection is idle outside a transaction.
 */
export const catalogueReads = `CASE WHEN current_setting('track_counts')::boolean THEN
  ${catalogueIndexes.map((oid) => `pg_stat_get_xact_numscans(${oid}::oid)`).join(" + ")} END`;

/** What is known of the time before a run's snapshot. */
export interface Snapshot {
  /** The id of the oldest transaction that the snapshot does not see. */
  readonly oldest: string;
  /** The value of `catalogueReads`. */
  readonly reads: string | null;
}

/** Postgres's own objects have lower ids. */
const firstUserOid = 16384;

/** Whether this transaction, or one of the connection's last few, may have read a table, directly or through an index. */
const scanned = (oid: string) =>
  `(pg_stat_get_xact_numscans(${oid}) + pg_stat_get_xact_blocks_fetched(${oid}) > 0
    OR NOT current_setting('track_counts')::boolean)`;

/** The tables and views as the snapshot knows them. */
const tables = `(SELECT c.oid, c.xmin, c.xmax, n.xmin AS schema_xmin, n.xmax AS schema_xmax, relkind, relnamespace,
    relname, relfilenode, relnatts, reloptions, format('%I.%I', nspname, relname) AS name
  FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
  WHERE c.oid >= ${firstUserOid} AND relkind IN ('r', 'p', 'm', 'v') AND relpersistence <> 't')`;

const functions = `(SELECT p.xmin, p.xmax, format('%I.%I()', nspname, proname) AS name
  FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
  WHERE p.oid >= ${firstUserOid} AND nspname !~ '^pg_temp')`;

/** By how much a transaction's id is above `oldest`, that of the oldest transaction that the snapshot does not see. */
const above = (xid: string, oldest: string) => `(age('${oldest}'::xid8::xid)::int8 - age(${xid}))`;

/** Whether a row that the snapshot sees has since been replaced or deleted, by a transaction that has committed. */
const outdated = (xmax: string, oldest: string) =>
  `(NOT ${xmax} = 0 AND CASE WHEN NOT ${xmax} = 0 AND ${above(xmax, oldest)} >= 0
    THEN pg_xact_status((${oldest} + ${above(xmax, oldest)})::text::xid8) = 'committed' END)`;

/**
 * Whether the table `t` may have traded places with its namesake in another schema, since both schemas have `changed`.
 * Renaming a schema waits for no lock, and once it has been renamed back, it cannot be told from a GRANT.
 */
const swappable = (changed: (table: string) => string) =>
  `(${changed("t")} AND EXISTS (SELECT FROM ${tables} o WHERE o.relname = t.relname AND o.oid <> t.oid AND ${changed("o")}))`;

/** What a rewrite or redefinition of the table or view `t` changes, and a GRANT does not. */
const shape = `(t.oid, name, relfilenode,
  ARRAY(SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = t.oid ORDER BY attnum),
  ARRAY(SELECT xmin FROM pg_catalog.pg_rewrite WHERE ev_class = t.oid ORDER BY rulename))::text`;

/** The name that a column has in the latest catalogue, if there is such a column. */
const latestName = (oid: string, attnum: string) =>
  `(pg_identify_object_as_address('pg_catalog.pg_class'::regclass, ${oid}, ${attnum})).object_names[3]`;

const list = (names: unknown[]) => `ARRAY[${names.map(literal).join(", ")}]::text[]`;

/** Locks tables in the given order. Describing one takes no privilege, and leaves it locked in ACCESS SHARE mode. */
const share = (names: unknown[]) =>
  `SELECT count(table_to_xmlschema(oid, false, false, '')) FROM (
    SELECT oid FROM ${tables} t WHERE name = ANY (${list(names)}) ORDER BY array_position(${list(names)}, name)) t`;

/** Postgres takes these queries to be costly if there are many tables, and compiling one would take far longer than running it. */
const noJit = "SET LOCAL jit = off";

/**
 * Something that has changed since the snapshot. It is not `used` if the mutator only may have used it. The first in a list also
 * has the run's `footprint`, and the `relations` that it had locked.
 */
type Change = {
  readonly name: string;
  readonly used: boolean;
  readonly footprint?: string[] | null;
  readonly relations?: string[] | null;
};

/** The names whose changes count only with a proof of their use. */
type Excused = string[] | "all";

/** The relations that this transaction has locked. An exclusive lock proves no use: a deferred trigger gets one on what it creates. */
const locked = `SELECT relation, every(mode <> 'AccessExclusiveLock') AS used,
    bool_or(mode NOT IN ('AccessShareLock', 'RowShareLock')) AS written
  FROM pg_catalog.pg_lock_status() WHERE pid = pg_backend_pid() AND relation >= ${firstUserOid} GROUP BY relation`;

/**
 * The app's tables that this run has used, and those that it only may have, since a count of scans can be an earlier transaction's.
 * One that it has locked is listed in both ways, because an insert is not always counted. A partition counts as its
 * whole table, since a random key leads each run to another.
 */
const footprint = `ARRAY(SELECT DISTINCT unnest(CASE WHEN used THEN ARRAY['used ' || root, 'maybe ' || root] ELSE ARRAY['maybe ' || root] END)
  FROM (SELECT *, coalesce(CASE WHEN relispartition THEN pg_partition_root(oid)::oid END, oid) AS root FROM pg_catalog.pg_class) c
    LEFT JOIN locked ON relation = oid
  WHERE oid >= ${firstUserOid} AND relkind IN ('r', 'p') AND relpersistence <> 't' AND relnamespace <> 'levada'::regnamespace
    AND coalesce(used, ${scanned("oid")}))`;

/**
 * Keeps those of the changes `found`, a query that may read `locked`, for which a run must be repeated. Nothing is `excused` if
 * the run has used a table that the `earlier` runs did not, since a new definition may have led it there. Without `earlier`, that
 * is not asked.
 */
const unexcused = (found: string, excused: Excused, earlier: string[] | undefined) => `
  WITH locked AS MATERIALIZED (${locked}), this_run AS MATERIALIZED (SELECT ${footprint} AS footprint)
  SELECT *, CASE WHEN row_number() OVER () = 1 THEN (TABLE this_run) END AS footprint,
    CASE WHEN row_number() OVER () = 1 THEN ARRAY(SELECT relation::text FROM locked) END AS relations FROM (${found}) found
  WHERE used OR ${excused === "all" ? "false" : `name <> ALL (${list(excused)})`}
    OR ${earlier ? `NOT (TABLE this_run) <@ ${list(earlier)}` : "false"}`;

/** A run is repeated at most so often for changes that it only may have used, or a long migration would win every run. */
const mostUnprovenRepeats = 2;

/** The bound for a run that has used a further table. It stays below the number of conflicts after which tables are locked. */
const mostRepeatsForTables = 3;

/**
 * Lists the changes that may matter to this transaction. No lock holds off a GRANT, so a table
 * that is `held` goes by its name alone, and one that was locked `late` by its name, file, definition and the names of its columns.
 * One that is `frozen` has the rows that the snapshot shows, whatever its name has become.
 *
 * The locks tell what was used, even if the snapshot does not know of it. A rollback to a savepoint gives up locks, but keeps
 * the counts of scans, so those are asked of each table that was altered, and of the one that has its name now. Views,
 * partitioned tables and functions have no counts. A view goes by its name and definition, since a GRANT alters it too.
 */
const changes = (oldest: string, held: unknown[], late: unknown[], frozen: unknown[]) => `
  WITH late AS (
    SELECT oid FROM ${tables} t WHERE ${late.length > 0} AND name = ANY (${list(late)})
      AND relfilenode = coalesce(pg_relation_filenode(oid), 0) AND ${latestName("oid", "relnatts + 1")} IS NULL
  ), redefined AS (
    SELECT ev_class FROM pg_catalog.pg_rewrite WHERE ${outdated("xmax", oldest)}
    UNION SELECT inhparent FROM pg_catalog.pg_inherits WHERE ${outdated("xmax", oldest)}
    UNION SELECT attrelid FROM pg_catalog.pg_attribute
      WHERE attrelid = ANY (ARRAY(SELECT relation FROM locked UNION SELECT oid FROM ${tables} t WHERE ${scanned("oid")}))
        AND ${outdated("xmax", oldest)}
        AND (attrelid NOT IN (TABLE late) OR attname IS DISTINCT FROM ${latestName("attrelid", "attnum")})
  ), altered AS (
    SELECT oid FROM ${tables} t WHERE ${outdated("xmax", oldest)} OR ${outdated("schema_xmax", oldest)}
    UNION TABLE redefined
  ), candidates AS (
    SELECT relation, used FROM locked
    UNION SELECT relation, ${scanned("relation")} FROM altered JOIN ${tables} t USING (oid),
      unnest(ARRAY[oid, CASE WHEN has_schema_privilege(relnamespace, 'USAGE') THEN to_regclass(name)::oid END]) relation
      WHERE ${scanned("relation")} OR pg_relation_filenode(relation) IS NULL
  )
    SELECT now.identity AS name, used FROM candidates, pg_identify_object('pg_catalog.pg_class'::regclass, relation, 0) now
    WHERE now.type IN ('table', 'materialized view', 'view') AND now.schema !~ '^pg_temp'
      AND relation::text <> ALL (${list(frozen)}) AND now.identity <> ALL (
      SELECT name FROM ${tables} t WHERE oid = relation
        AND (relkind = 'm' OR oid NOT IN (TABLE altered)
          OR (name = ANY (${list(held)}) OR (relkind = 'v' OR oid IN (TABLE late)) AND oid NOT IN (TABLE redefined))
            AND NOT ${swappable((table) => outdated(`${table}.schema_xmax`, oldest))}))
    UNION SELECT name, false FROM ${functions} f WHERE ${outdated("xmax", oldest)}`;

/**
 * Lists the tables in use whose triggers or policies the snapshot does not know as they are. A new one replaces no row of the
 * catalogue, and no query can see it. But Postgres counts the entries that a scan takes from an index, seen or not. The entry of
 * one that is long gone counts too, until a scan finds it dead to all, so this proves nothing. The name has the count, so that
 * a further one is another change.
 */
function attachments(oldest: string): string {
  const unseen = (kind: string, catalogue: string, column: string, index: string, when: string) => {
    const read = `pg_stat_get_xact_tuples_returned('pg_catalog.${index}'::regclass)`;
    return `SELECT format('%s (%s ${kind})', relation::regclass, after - before) AS name, false AS used FROM (
        SELECT relation, ${read} AS before,
          (SELECT count(*) FROM pg_catalog.${catalogue} WHERE ${column} = relation AND NOT ${outdated("xmax", oldest)}) AS seen,
          ${read} AS after
        FROM locked WHERE ${when} OFFSET 0
      ) counts WHERE after - before > seen AND relation IN (SELECT oid FROM pg_catalog.pg_class WHERE oid = relation)`;
  };
  return `${unseen("triggers", "pg_trigger", "tgrelid", "pg_trigger_tgrelid_tgname_index", "written")}
    UNION ALL ${unseen("policies", "pg_policy", "polrelid", "pg_policy_polrelid_polname_index", "true")}`;
}

/** Has Postgres plan plain scans of indexes even for a small table, since only those both count entries and mark the dead ones. */
const byIndexes = `concat(set_config('jit', 'off', true), set_config('random_page_cost', '0', true),
  set_config('enable_bitmapscan', 'off', true), set_config('enable_indexscan', 'on', true))`;

/** A plain query can raise an error only by a cast that fails. This text, and then the changes, are what it fails on. */
const notice = "levada will run a mutator again, because of ";

type SearchError = Error & { where?: string; internalQuery?: string };

const codeOf = (error: unknown) => (error as { code?: unknown }).code;

/** Watches the runs of one write. Each check throws `TableRewritten` if the run that it ends must be repeated. */
export class Rewrites {
  /**
   * This run holds a partition but not its ancestors. It may not wait for a lock, since that could be an ancestor's and end in
   * a deadlock, and it may not be rejected for an error. Either leads to a run that holds the ancestors too.
   */
  tentative = false;
  #wasTentative = false;
  readonly #session: Session;
  /** False at read committed, where a statement takes its snapshot once it has its locks. */
  readonly #possible: boolean;
  /** States that tables had at the end of an earlier run, and so from before the snapshot of this one. */
  readonly #older = new Set<unknown>();
  /** The names of the tables and views that were used, and for which a run has been repeated. */
  readonly #suspects: string[] = [];
  /** Those of them that this run has locked before its snapshot. */
  #locked: unknown[] = [];
  /** The others, which the role may not name in a LOCK, and reaches only through a view or a SECURITY DEFINER function. */
  #lockedLate: unknown[] = [];
  /** The ids of the relations that nobody else could change from before this run's snapshot on. */
  #frozen: unknown[] = [];
  /** The shapes that the suspects have in this run's snapshot. */
  #shapes: unknown[] = [];
  /** The names for which a run has been repeated with no proof of their use. Each gets one repeat, or a job could always win. */
  readonly #unproven: string[] = [];
  /** How many runs have been repeated for such names alone. */
  #unprovenRepeats = 0;
  /** The footprints of the runs that have been repeated. */
  readonly #footprints = new Set<string>();
  /** The ids of the relations that those runs had locked. They are unknown once an error has taken a run's locks with it. */
  #relations: string[] | undefined = [];
  /** The error of an earlier run's COMMIT. */
  #commitError: unknown;

  constructor(session: Session, possible: boolean) {
    this.#session = session;
    this.#possible = possible;
  }

  /**
   * Gives the locks that the next run must take before its snapshot, or a job that keeps rewriting a table would always win.
   * Each is the weakest that the role's privilege allows. If there is a table on which it has none, this waits for the job.
   * So it does for a `security_invoker` view and those over it, since LOCK would ask for privileges on the whole of its tables.
   *
   * A partition comes after its ancestors, as it does for the job, or the two would deadlock. So an ancestor that could only be
   * locked after the partition is left out. So is one that the mutator did not use, since a job may also begin at the partition.
   * After an error nobody knows which were used, so the next run is `tentative`, and does without them all.
   */
  async locksToHold(timeoutMs: number): Promise<string> {
    if (this.#suspects.length === 0) return "";
    const { rows } = await this.#session.query(
      `WITH RECURSIVE invoking AS (
         SELECT oid FROM ${tables} t WHERE reloptions::text ~* 'security_invoker=(t|y|on|1)'
         UNION SELECT ev_class FROM invoking i, pg_catalog.pg_depend, pg_catalog.pg_rewrite r
         WHERE refclassid = 'pg_catalog.pg_class'::regclass AND refobjid = i.oid
           AND classid = 'pg_catalog.pg_rewrite'::regclass AND objid = r.oid AND ev_type = '1'
       ), lockable AS NOT MATERIALIZED (
         SELECT oid, name, CASE WHEN has_table_privilege(oid, 'SELECT') THEN 'ACCESS SHARE' ELSE 'ROW EXCLUSIVE' END AS mode,
           has_schema_privilege(relnamespace, 'USAGE') AND oid NOT IN (TABLE invoking)
             AND has_table_privilege(oid, CASE relkind WHEN 'v' THEN 'SELECT' ELSE 'SELECT, INSERT' END) AS allowed
         FROM ${tables} t WHERE relkind <> 'm'
       ), suspects AS (SELECT * FROM lockable WHERE name = ANY (${list(this.#suspects)}))
       SELECT name, mode, allowed, EXISTS (
         SELECT FROM suspects s, pg_partition_ancestors(s.oid) a WHERE a.relid = t.oid AND s.oid <> t.oid AND s.allowed) AS above FROM (
         TABLE suspects UNION SELECT above.* FROM suspects s, pg_partition_ancestors(s.oid) a, lockable above
         WHERE above.oid = a.relid AND (above.allowed OR NOT s.allowed)
           AND ${this.#relations ? `above.oid::text = ANY (${list(this.#relations)})` : "true"}
       ) t ORDER BY (SELECT count(*) FROM pg_partition_ancestors(oid) a WHERE a.relid <> oid), name`,
    );
    this.tentative = !this.#relations && !this.#wasTentative && rows.some((row) => row.allowed && row.above);
    this.#wasTentative ||= this.tentative;
    const allowed = rows.filter((row) => row.allowed && !(this.tentative && row.above));
    // The lock of a mere ancestor does not hold off a job that attaches a partition, so it excuses nothing.
    this.#locked = allowed.map((row) => row.name).filter((name) => this.#suspects.includes(name as string));
    this.#lockedLate = rows.filter((row) => !row.allowed).map((row) => row.name);
    if (this.#lockedLate.length > 0)
      await this.#ask(`SET LOCAL lock_timeout = ${timeoutMs}; ${share(this.#lockedLate)}`);
    return allowed.map(({ name, mode }) => `LOCK ONLY ${name} IN ${mode} MODE`).join("; ");
  }

  /** Takes the other locks. The run has its snapshot by now, so a job can still win, but only if it has begun in between. */
  async lockLate(): Promise<void> {
    if (this.#suspects.length === 0) return;
    const rows = await this.#ask(
      `${share(this.#lockedLate)};
       SELECT ${shape} AS shape, NULL AS frozen FROM ${tables} t WHERE name = ANY (${list(this.#suspects)}) AND relkind <> 'm'
       UNION ALL SELECT NULL, relation::text FROM pg_catalog.pg_lock_status()
       WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode = 'ExclusiveLock'`,
    );
    this.#shapes = rows.flatMap((row) => row.shape ?? []);
    this.#frozen = rows.flatMap((row) => row.frozen ?? []);
  }

  /**
   * No lock holds off the renaming of a schema. But a name that leads to another table does no harm if nobody has written that
   * table since the snapshot. So this lists the suspects and their namesakes, for a last run that locks them against writers.
   */
  async tablesToFreeze(): Promise<string> {
    const rows = await this.#ask(
      `SELECT name FROM ${tables} t
       WHERE relname IN (SELECT (parse_ident(suspect))[2] FROM unnest(${list(this.#suspects)}) suspect) AND relkind <> 'm'
         AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(oid, 'UPDATE, DELETE, TRUNCATE') ORDER BY oid`,
    );
    return rows.map((row) => row.name).join(", ");
  }

  /**
   * Runs the `last` statements, commits, and gives the results. Deferred triggers read tables too, so the check must run inside COMMIT, after them.
   * That is when Postgres runs the query of a cursor WITH HOLD, and an error of that query undoes the transaction.
   * The search costs far more to plan than a mutator to run. So it is a text for `ts_stat`, the one function that runs a query
   * for any role in any build of Postgres.
   *
   * The rules' last `look` is in the COMMIT's message. If `last` fails unless the written tables are `inert`, nothing is deferred.
   * It reads the catalogue, so the check comes first.
   */
  async commit({ oldest, reads }: Snapshot, last: string, look?: string, tables?: "inert"): Promise<QueryResult[]> {
    const session = this.#session;
    const check = () => {
      const search = `SELECT ('${notice}' || jsonb_agg(c)::text)::int::text::tsvector FROM (${this.#changes(oldest)}) c`;
      return `SELECT pg_catalog.ts_stat(${longLiteral(search)})
        WHERE CASE WHEN ${catalogueReads} = ${reads} THEN false ELSE ${byIndexes} <> '' END`;
    };
    if (tables)
      return [
        await session.forApp([look, this.#possible && check(), last, "COMMIT"].filter(Boolean).join("; ")),
      ].flat();
    // A COMMIT that fails late leaves the cursor, which the connection's next `levada.claim` closes.
    const [own, commit] = this.#possible
      ? [`${last}; DECLARE levada_check NO SCROLL CURSOR WITH HOLD FOR ${check()}`, "COMMIT; CLOSE levada_check"]
      : [last, "COMMIT"];
    const early = look ? await session.query(own) : [];
    const committing = look ? session.commitAfter(look, commit, "rules") : session.commitAfter(own, commit);
    const late = await committing.catch((error: SearchError) => {
      const found = codeOf(error) === "22P02" && new RegExp(`${notice}(\\[.*\\])`, "s").exec(error.message);
      if (found) this.#repeatFor(JSON.parse(found[1]!));
      if (`${error.where}${error.internalQuery}`.includes(notice)) this.#session.fail(error);
      throw error;
    });
    return [early, late].flat();
  }

  /**
   * Throws the error that COMMIT would give again, while the counts of scans can still tell which tables led to it. Any other
   * result is undone, because a deferred trigger may rely on keys that are still deferred.
   */
  async failAsCommitDid(): Promise<void> {
    if (!this.#commitError) return;
    await this.#session.forApp("SAVEPOINT levada_deferred; SET CONSTRAINTS ALL IMMEDIATE").catch((error) => {
      if (this.#session.trouble || codeOf(error) === codeOf(this.#commitError)) throw error;
    });
    await this.#ask("ROLLBACK TO levada_deferred; RELEASE levada_deferred");
  }

  /** Ends a run that is about to be rejected. */
  async rollBackAndCheck({ oldest, reads }: Snapshot, commitError: unknown): Promise<void> {
    const failed = this.#session.lastError;
    if (this.#possible && (commitError || !(await this.#hasReadOnly(reads, failed)))) {
      if (failed && this.tentative)
        throw new TableRewritten("a partition's parent may have been altered while the mutator ran");
      if (failed) return this.#checkAfterError(oldest, commitError);
      this.#repeatFor((await this.#ask(`SELECT ${byIndexes}; ${this.#changes(oldest)}`)) as Change[]);
    }
    await this.#session.query("ROLLBACK");
  }

  /** Leaves the connection inside a transaction, which keeps its counts. */
  async #hasReadOnly(reads: string | null, failed: unknown): Promise<boolean> {
    const [row] = await this.#ask(`${failed ? "ROLLBACK; BEGIN;" : ""} SELECT (${catalogueReads})::text AS reads`);
    return Boolean(reads) && row?.reads === reads;
  }

  /**
   * An error takes the snapshot and the locks with it. So this suspects whatever may have been read, and has been altered by
   * `oldest` or by a later transaction, or is partitioned, since a dropped partition leaves no trace. A suspect that has
   * kept its shape is `intact`.
   *
   * The counts of scans last only until the connection is idle, which it has been after a COMMIT that failed. Then every table
   * may have been read, and is locked if `failAsCommitDid` could not tell either.
   */
  async #checkAfterError(oldest: string, commitError: unknown): Promise<void> {
    const recent = (xmin: string) => `${above(xmin, oldest)} >= 0`;
    const rows = await this.#ask(
      `ROLLBACK; ${noJit}; WITH locked AS (${locked}), read AS (
         SELECT oid FROM ${tables} t WHERE ${Boolean(commitError)} OR relkind = 'v' OR ${scanned("oid")} OR oid IN (
           SELECT pg_partition_ancestors(c.oid) FROM pg_catalog.pg_class c WHERE c.relispartition AND ${scanned("c.oid")})
       ), versions AS (
         SELECT oid, unnest(ARRAY[xmin, schema_xmin]) AS xmin FROM ${tables} t
         UNION ALL SELECT ev_class, xmin FROM pg_catalog.pg_rewrite
         UNION ALL SELECT attrelid, xmin FROM pg_catalog.pg_attribute
       )
       SELECT name, relkind <> 'v' AS used, (oid, name, CASE WHEN relkind <> 'm' THEN v.xmin END)::text AS state,
         CASE WHEN name = ANY (${list(this.#suspects)}) THEN ${shape} = ANY (${list(this.#shapes)})
           AND NOT ${swappable((table) => recent(`${table}.schema_xmin`))} END AS intact
       FROM ${tables} t JOIN versions v USING (oid)
       WHERE oid = ANY (ARRAY(TABLE read)) AND (${recent("v.xmin")} OR relkind = 'p') AND oid::text <> ALL (${list(this.#frozen)})
       UNION SELECT name, false, (name, xmin)::text, false FROM ${functions} f WHERE ${recent("xmin")}
       UNION SELECT format('%s (%s)', relation::regclass, name), false, (relation, name, xmin)::text, false FROM (
         SELECT tgrelid, tgname, xmin FROM pg_catalog.pg_trigger UNION ALL SELECT polrelid, polname, xmin FROM pg_catalog.pg_policy
       ) attached (relation, name, xmin) WHERE ${recent("xmin")}
       UNION ALL SELECT NULL, NULL, unnest(${footprint}), NULL`,
    );
    const altered = rows.filter(({ name }) => name !== null);
    const used = rows.filter(({ name }) => name === null).map(({ state }) => state as string);
    const further = this.#heedsFootprints && used.some((table) => !this.#footprints.has(table));
    const excused = further ? [] : this.#excused;
    for (const table of used) this.#footprints.add(table);
    const found = (altered as (Change & { state: string; intact: boolean | null })[]).filter(
      ({ name, used, state, intact }) =>
        !this.#older.has(state) && !intact && (used || (excused !== "all" && !excused.includes(name))),
    );
    for (const { state } of altered) this.#older.add(state);
    if (found.length > 0) this.#relations = undefined;
    const first = commitError && !this.#commitError;
    if (commitError) this.#commitError = commitError;
    this.#repeatFor(first ? found.map(({ name }) => ({ name, used: false })) : found);
  }

  #changes(oldest: string): string {
    const found = `${changes(oldest, this.#locked, this.#lockedLate, this.#frozen)} UNION ALL ${attachments(oldest)}`;
    return unexcused(found, this.#excused, this.#heedsFootprints ? [...this.#footprints] : undefined);
  }

  get #heedsFootprints(): boolean {
    return this.#unprovenRepeats < mostRepeatsForTables;
  }

  get #excused(): Excused {
    return this.#unprovenRepeats < mostUnprovenRepeats ? this.#unproven : "all";
  }

  #repeatFor(found: Change[]): void {
    if (found.length > 0 && !found.some(({ used }) => used)) this.#unprovenRepeats++;
    for (const table of found.flatMap((change) => change.footprint ?? [])) this.#footprints.add(table);
    this.#relations = this.#relations?.concat(found.flatMap((change) => change.relations ?? []));
    for (const { name, used } of found) (used ? this.#suspects : this.#unproven).push(name);
    if (found[0]) throw new TableRewritten(`${found[0].name} was altered while the mutator ran`);
  }

  /** Gives the rows of the last statement. */
  async #ask(text: string): Promise<QueryResult["rows"]> {
    return [await this.#session.query(text)].flat().at(-1)!.rows;
  }
}
