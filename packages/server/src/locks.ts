/**
 * Makes a mutator's own locks count. Its snapshot is taken before its first statement, so after a wait for a lock it would still
 * decide on the rows from before. It therefore runs again: with its tables locked before the snapshot, or, since no other lock can
 * be taken that early, as `serializable`, where Postgres fails one of two such runs that have missed each other's rows.
 */
import { LockedLate } from "./failure.ts";
import type { Command } from "./script.ts";
import type { Session } from "./session.ts";
import type { Isolation } from "./isolation.ts";

/** The mutators that have taken an advisory lock or locked rows, so that their later writes need only one run. */
const serialized = new WeakSet<object>();

/** The statements that take the locks which the transaction has on tables of others' making. $1 is the backend's own role. */
const held = `SELECT format('LOCK ONLY %s IN %s MODE', (pg_identify_object(c.tableoid, oid, 0)).identity,
    replace(replace(replace(left(mode, -4), 'Share', ' Share '), 'Row', 'Row '), 'Exclusive', ' Exclusive')) AS lock,
    has_schema_privilege($1::name, relnamespace, 'USAGE') AND has_table_privilege($1::name, oid, 'UPDATE, DELETE, TRUNCATE') AS allowed
  FROM pg_catalog.pg_lock_status() JOIN pg_catalog.pg_class c ON oid = relation
  WHERE pid = pg_backend_pid() AND oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't' AND age(c.xmin) > 0`;

/** What the runs of one write have locked. */
export class Locks {
  /** Statements for the next run, before its snapshot. */
  readonly early = new Set<string>();
  /** The role that runs those. */
  role = "";
  readonly #session: Session;
  readonly #mutator: object;
  isolation: Isolation;

  constructor(session: Session, mutator: object, isolation: Isolation) {
    this.#session = session;
    this.#mutator = mutator;
    this.isolation = isolation === "repeatable read" && serialized.has(mutator) ? "serializable" : isolation;
  }

  /** Runs a statement of the mutator's. Throws, and spoils the run, if that has taken a lock too late. */
  async watch<T>({ locks }: Command, send: () => Promise<T>): Promise<T> {
    if (!locks || this.isolation === "read committed") return send();
    // A run that is given up must not take the lock, since a rollback frees no advisory lock of the session.
    if (locks === "other") return this.#rise() ? this.#runAgain() : send();
    const list = async () => (await this.#session.query(held, [this.role])).rows;
    const before = new Set([...this.early, ...(await list()).map(({ lock }) => lock)]);
    const result = await send();
    const taken = (await list()).filter(({ lock }) => !before.has(lock));
    for (const { lock, allowed } of taken) if (allowed) this.early.add(lock as string);
    const rises = taken.some(({ allowed }) => !allowed) && this.#rise();
    return rises || taken.some(({ allowed }) => allowed) ? this.#runAgain() : result;
  }

  /** Returns false if the run is `serializable` already. */
  #rise(): boolean {
    if (this.isolation === "serializable") return false;
    serialized.add(this.#mutator);
    this.isolation = "serializable";
    return true;
  }

  #runAgain(): never {
    throw this.#session.fail(new LockedLate("the mutator took a lock after its snapshot, and will run again"));
  }
}
