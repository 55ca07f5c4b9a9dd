/**
 * Finds out that a part of a mutator has passed a lock of a transaction beside it. No SQL text shows the locks of a function, so
 * this goes by what Postgres has counted for each table. It asks whenever the connection passes from one part to another.
 *
 * Postgres does not say which rows are locked. So to pass a possible lock is harmless until the order shows: until its holder
 * uses a table that the other part has written since, or writes one that it has read.
 */
import type { Origin } from "./savepoints.ts";
import type { Session } from "./session.ts";
import { hasAwaited, isBeside, type Nested, type Step } from "./past.ts";

/** The tables that the connection has locks on, but for Levada's. Table 0 stands for any lock that is on no row. */
const counts = `WITH
    held AS MATERIALIZED (SELECT relation, mode, locktype, classid FROM pg_catalog.pg_lock_status() WHERE pid = pg_backend_pid()),
    indexes AS MATERIALIZED (SELECT indrelid AS oid, indexrelid FROM pg_catalog.pg_index),
    tables AS MATERIALIZED (SELECT oid FROM pg_catalog.pg_class
      WHERE relkind = 'r' AND oid::int8 >= 16384 AND relnamespace <> 'levada'::regnamespace)
  SELECT json_agg(counted)::text AS counts FROM (
    SELECT oid::int8 AS id, oid IN (SELECT relation FROM held WHERE mode = 'RowShareLock') AS locked,
      pg_stat_get_xact_numscans(oid) + coalesce(sum(pg_stat_get_xact_numscans(indexrelid)), 0) AS scans,
      pg_stat_get_xact_tuples_inserted(oid) AS inserts,
      pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid) AS changes
    FROM tables LEFT JOIN indexes USING (oid) WHERE oid IN (SELECT relation FROM held) GROUP BY oid
    UNION ALL SELECT 0, true, 0, 0, 0 WHERE EXISTS (
      SELECT FROM held WHERE locktype = 'advisory' AND classid::int8 >> 8 <> x'6c6576'::int
        OR mode !~ '^(AccessShare|Row|SIRead)' AND relation IN (TABLE tables))) counted`;

type Count = Record<"id" | "scans" | "inserts" | "changes", number> & { locked: boolean };

/** The tables that a part has used. */
interface Footprint {
  readonly read: Set<number>;
  readonly written: Set<number>;
}

/** What is known of an open transaction. */
interface Holder {
  /** The tables in which it may have locked rows. */
  readonly locked: Set<number>;
  /** What each part that has passed such a lock has done since, with its latest operation. */
  readonly passers: Map<object, Footprint & { step: Step }>;
}

const meets = (some: Iterable<number>, others: Set<number>) => [...some].some((table) => others.has(table));

/** What a transaction's code asks for outside it counts as its own. */
const transactionOf = ({ owner, within }: Origin) => owner ?? within.findLast(({ ended }) => !ended);

export class Overlaps {
  readonly #session: Session;
  readonly #holders = new Map<Nested, Holder>();
  /** Is called for the first overlap. Without it, none is looked for. */
  #report: (() => void) | undefined;
  #counts = new Map<number, Count>();
  /** Whose statements have run since those counts. */
  #turn: { readonly origin: Origin; readonly transaction: Nested | undefined } | undefined;

  constructor(session: Session, report: (() => void) | undefined) {
    this.#session = session;
    this.#report = report;
  }

  /** Call this before each statement. */
  async enter(origin: Origin): Promise<void> {
    const transaction = transactionOf(origin);
    if (!transaction && this.#holders.size === 0) return void (this.#turn = undefined);
    if (transaction ? transaction !== this.#turn?.transaction : origin.step !== this.#turn?.origin.step)
      await this.#endTurn();
    this.#turn = { origin: { ...origin }, transaction };
    if (!transaction) return;
    if (!this.#holders.has(transaction)) this.#holders.set(transaction, { locked: new Set(), passers: new Map() });
    const { passers } = this.#holders.get(transaction)!;
    // The app has put such a part first itself.
    for (const [part, { step }] of passers) if (hasAwaited(origin.step, step)) passers.delete(part);
  }

  /** Call this at a transaction's end. If that is a failure, a part that has passed its lock may be the cause. */
  async end(transaction: Nested, failed: boolean): Promise<void> {
    if (this.#holders.get(transaction)?.passers.size) await (failed ? this.#found() : this.#endTurn());
    this.#holders.delete(transaction);
  }

  async #endTurn(): Promise<void> {
    if (!this.#report || this.#session.lastError) return;
    const { read, written, changed, locked } = await this.#measure();
    if (!this.#turn) return;
    const { origin, transaction } = this.#turn;
    for (const [other, holder] of this.#holders) {
      if (other === transaction) {
        for (const table of locked) holder.locked.add(table);
        for (const passer of holder.passers.values())
          if (meets(read, passer.written) || meets(written, passer.read)) return this.#found();
      } else if (isBeside(origin, other)) {
        const before = holder.passers.get(transaction ?? origin);
        if (!before && !meets(transaction ? locked : changed, holder.locked)) continue;
        holder.passers.set(transaction ?? origin, {
          read: new Set([...read, ...(before?.read ?? [])]),
          written: new Set([...written, ...(before?.written ?? [])]),
          step: origin.step,
        });
      }
    }
  }

  /** Returns the tables that have been used since its last call. A lock that the connection has already leaves no new trace. */
  async #measure() {
    const { rows } = await this.#session.query(counts);
    const [before, now]: [Map<number, Count>, Count[]] = [this.#counts, JSON.parse(String(rows[0]!.counts ?? "[]"))];
    this.#counts = new Map(now.map((count) => [count.id, count]));
    const grown = (tables: Count[], ...what: ("scans" | "inserts" | "changes")[]) =>
      tables.filter((count) => what.some((key) => count[key] > (before.get(count.id)?.[key] ?? 0))).map(({ id }) => id);
    const [changed, mayBeLocked] = [grown(now, "changes"), now.filter(({ locked }) => locked)];
    const locked = [...changed, ...grown(mayBeLocked, "scans"), ...(this.#counts.has(0) ? [0] : [])];
    return { read: grown(now, "scans", "changes"), written: grown(now, "inserts", "changes"), changed, locked };
  }

  #found(): void {
    this.#report?.();
    this.#report = undefined;
  }
}
