/** The steps of one transaction, whether it has one write or several. */
import { decodeArgs, type Schema } from "@levada/client";
import { guessedTable, own } from "@levada/client/internal";
import type { Call } from "./call.ts";
import type { Conduct } from "./conduct.ts";
import { explainClaim, NeedsRelease, Referral, TookTooLong } from "./failure.ts";
import { Fit } from "./fit.ts";
import { Guard } from "./guard.ts";
import type { Identity } from "./identity.ts";
import { isolationOf, type Isolation, type IsolationOptions } from "./isolation.ts";
import { reportIds } from "./made.ts";
import type { BackendMutators } from "./mutators.ts";
import { PassedRows } from "./passed.ts";
import { Contested } from "./reads.ts";
import { catalogueReads, type Snapshot } from "./rewrites.ts";
import { hasLine, Session, type Pool } from "./session.ts";
import { baselineOf } from "./settings.ts";
import { literal } from "./statement.ts";
import { PostgresTransaction } from "./transaction.ts";
import { conceal, type Trial } from "./trial.ts";

export interface HandlerOptions<S extends Schema> extends IsolationOptions {
  readonly schema: S;
  readonly mutators: BackendMutators<S>;
  /** A `pg.Pool` of the database that Levada syncs. */
  readonly pool: Pool;
  /** The `mutators.secret` of the nodes' configuration. */
  readonly secret: string;
  /** After this long, the mutator is rolled back and the node sends the write again, until it gives up. By default 20 s. */
  readonly timeoutMs?: number;
  /** Hears of each failure but a mutator's own refusal, and of work that uses `tx` or fails after its mutator has returned. By default, `console.error`. */
  readonly onError?: (error: unknown, write: { mutator: string; client: string; id: number }) => void;
}

/** A mutator that waits longer for a lock frees its connection, and the node sends it again. */
const lockTimeoutMs = 2000;
/** It does so sooner while many wait for a connection, or one locked row would hold up every other user. */
const lockTimeoutInLineMs = 250;

/** Other writers queue behind a wait for a table. It ends before Postgres, after 1 s, would end one of them for a deadlock. */
const tableTimeoutMs = 500;

export const reportOf =
  ({ onError }: Pick<HandlerOptions<Schema>, "onError">, { mutator, client, id }: Call) =>
  (error: unknown) =>
    onError ? onError(error, { mutator, client, id }) : console.error(`levada: mutator ${mutator}:`, error);

export const timeoutOf = (options: { timeoutMs?: number }) => Math.ceil(options.timeoutMs ?? 20_000);
export const lockTimeoutOf = (options: { timeoutMs?: number }) =>
  Math.min(lockTimeoutMs, Math.ceil(timeoutOf(options) / 2));

/**
 * A mutator that hangs holds its client's ledger row, so its connection is closed under it. The work restarts the clock
 * when the mutator begins, so that time in the pool's line is not taken from it.
 */
export async function inSession<T>(
  options: { pool: Pool; timeoutMs?: number },
  work: (session: Session, restart: () => void) => Promise<T>,
) {
  let timer: ReturnType<typeof setTimeout> | undefined;
  let restart!: () => void;
  const late = new Promise<never>((_, reject) => {
    restart = () => {
      clearTimeout(timer);
      timer = setTimeout(() => reject(new TookTooLong(`not done in ${timeoutOf(options)} ms`)), timeoutOf(options));
    };
  });
  restart();
  let session: Session | undefined;
  let [clean, over] = [false, false];
  async function borrow(): Promise<T> {
    const connection = await options.pool.connect();
    const opened = new Session(connection);
    if (over) return (opened.end(true), late);
    session = opened;
    opened.baseline = await baselineOf(options.pool, connection, opened);
    const unlock = "SELECT pg_advisory_unlock_all()";
    try {
      const result = await work(opened, () => (restart(), opened.restartClock()));
      if (opened.skippedStatement) await opened.query(unlock);
      clean = true;
      return result;
    } catch (error) {
      if (!(error instanceof NeedsRelease)) throw error;
      await opened.query(opened.skippedStatement ? `ROLLBACK; ${unlock}` : "ROLLBACK");
      clean = true;
      throw error;
    }
  }
  try {
    return await Promise.race([borrow(), late]);
  } finally {
    over = true;
    clearTimeout(timer);
    session?.end(clean);
  }
}

/** How one run of a mutator differs from the usual. */
export interface Plan {
  /** It only finds out which tables the mutator changes or locks rows of, and is rolled back. No conflict stops it. */
  readonly rehearsal?: boolean;
  /** These are locked before the snapshot is taken, so that nobody can change them after it. */
  readonly tables?: string;
  /** Statements that do the same for tables whose rows `tx.read` could not lock. See reads.ts. */
  readonly freezes?: readonly string[] | undefined;
  /** Statements that lock tables before the snapshot too: against a ban or a rewrite. */
  readonly held?: string;
  readonly isolation?: Isolation;
  readonly lockTimeoutMs?: number;
}

/** What the runs of one write may differ in. */
export interface Circumstances {
  readonly concealed?: Set<string>;
  readonly conduct?: Conduct | undefined;
  readonly contested?: Contested;
  /** Is given by whoever will end it, and then commit. */
  readonly guard?: Guard;
}

const guessedName = (call: Call, table: string) => own(call.called, table) ?? table;

/** Whether the device has guessed a row of a table that this backend lacks, or has under a newer name than the node. */
function guessesStranger(schema: Schema, call: Call): boolean {
  const known = new Set(Object.entries(schema).map(([name, table]) => guessedName(call, table.sqlName ?? name)));
  return (call.guessed ?? []).some((row) => !known.has(guessedTable(row)));
}

/** Returns the text for `levada.report`, if there is anything to report. */
export async function runMutator<S extends Schema>(
  options: HandlerOptions<S>,
  call: Call,
  session: Session,
  trial: Trial,
  {
    concealed = new Set(),
    conduct,
    contested = new Contested(),
    guard = new Guard(call.guard, session),
  }: Circumstances = {},
): Promise<string | undefined> {
  if (!Object.hasOwn(options.mutators, call.mutator)) throw new Error(`there is no mutator called ${call.mutator}`);
  if (call.unsure && guessesStranger(options.schema, call)) throw session.fail(new Referral({ names: true }));
  const tx = new PostgresTransaction(options.schema, session, call.claims, {
    isolation: isolationOf(options, call.mutator),
    timeoutMs: timeoutOf(options),
    passed: new PassedRows(call, trial),
    report: reportOf(options, call),
    contested,
    conduct,
    guard,
  });
  if (call.guard?.begin) await guard.begin();
  const args = decodeArgs(call.args);
  conceal(args, concealed);
  const { made, value } = await tx.run(() => options.mutators[call.mutator]!(tx as never, args as never));
  if (session.failure) throw new Error("the mutator has caught the refusal of an operation");
  if (trial.wanted) throw new TypeError("the mutator has caught the refusal of a field that has yet to be judged");
  if (value === undefined && made.length === 0) return undefined;
  const asGuessed = made.map((row) => ({ ...row, table: guessedName(call, row.table) }));
  return JSON.stringify({ ...reportIds(call.guessed, asGuessed), value });
}

/** Its identity is the backend's own, which may use the schema `levada`. */
export interface Claimed extends Identity, Snapshot {
  /** The database's. */
  readonly encoding: string;
  /** Is set if the session must be tested again. See bans.ts. */
  readonly look: string | null;
}

/** Begins the transaction. Returns nothing, and ends it, if the write is not the next. */
export async function claim<S extends Schema>(
  options: HandlerOptions<S>,
  ticket: string,
  session: Session,
  plan: Plan,
) {
  const timeout = timeoutOf(options);
  const longest = hasLine(options.pool) ? lockTimeoutInLineMs : Infinity;
  const lockTimeout = plan.lockTimeoutMs ?? Math.min(lockTimeoutOf(options), longest);
  const holds = plan.held ? `; SET LOCAL lock_timeout = ${lockTimeout}; ${plan.held}` : "";
  const freezes = plan.tables ? `LOCK ${plan.tables} IN EXCLUSIVE MODE` : plan.freezes?.join("; ");
  const locks = freezes ? `; SET LOCAL lock_timeout = ${tableTimeoutMs}; ${freezes}` : "";
  const discard = session.replans ? "; DISCARD PLANS" : ""; // it takes the snapshot, so it comes after the locks
  session.claimed = session.commitFailed = false;
  [session.fit, session.failure] = [new Fit(session), undefined];
  [session.prepared, session.notes] = [new Set(), new Set()];
  const isolation = plan.rehearsal ? "read committed" : (plan.isolation ?? options.isolation);
  const hasSnapshot = isolation !== "read committed";
  const count = hasSnapshot ? `BEGIN; SELECT (${catalogueReads})::text AS reads; COMMIT; ` : "";
  // Postgres keeps the time too, in case this process freezes. The driver pays for each result and column, so there are few.
  const results = await session
    .query(
      `${count}BEGIN ISOLATION LEVEL ${isolation}; SET LOCAL statement_timeout = ${timeout}${holds}${locks}${discard};
       SELECT to_json(ARRAY[concat(set_config('levada.looks_again', 'on', true), set_config('levada.timeout_ms', '${timeout}', true),
           set_config('idle_in_transaction_session_timeout', '${timeout}', true), set_config('bytea_output', 'hex', true),
           set_config('extra_float_digits', '1', true), set_config('array_nulls', 'on', true)),
         current_setting('server_encoding'), current_setting('session_authorization'), current_setting('role'),
         ${hasSnapshot ? "pg_snapshot_xmin(pg_current_snapshot())::text" : "''"}, levada.claim(${literal(ticket)}::text)::text,
         current_setting('levada.second_look', true), pg_backend_pid()::text, set_config('lock_timeout', '${lockTimeout}', true)])::text AS state`,
    )
    .catch(explainClaim);
  const rows = [results].flat().flatMap((result) => result.rows);
  const [, encoding, login, role, oldest, granted, look, pid] = JSON.parse(rows.at(-1)!.state as string);
  [session.claimed, session.pid] = [granted === "true", Number(pid)];
  if (session.claimed) return { encoding, login, role, oldest, look, reads: rows[0]!.reads } as Claimed;
  await session.query("ROLLBACK");
  return undefined;
}

export const reportStatement = (ticket: string, result: string) =>
  `SELECT levada.report(${literal(ticket)}::text, ${literal(result)}::text)`;
