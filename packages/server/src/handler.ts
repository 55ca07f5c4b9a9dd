/** The backend's half of the contract in docs/writes.md. */
import { decodeArgs, type Schema } from "@levada/client";
import { readCall, type Call } from "./call.ts";
import {
  explain,
  explainClaim,
  isConflict,
  isDeadlock,
  isLockedOut,
  isRefusal,
  isTimeout,
  judgesWrite,
  mayBeStalePlan,
} from "./failure.ts";
import { OutOfStep, RetryLater, statusOf, TableRewritten, TookTooLong, UnknownColumn } from "./failure.ts";
import type { BackendMutators } from "./mutators.ts";
import { handlerOf, type Reply, type Responder } from "./node.ts";
import { PassedRows } from "./passed.ts";
import { catalogueReads, Rewrites, type Snapshot } from "./rewrites.ts";
import { Session, type Pool } from "./session.ts";
import { expectFresh, StaleConnection } from "./stale.ts";
import { literal } from "./statement.ts";
import { countsSoFar, LockBudget, tablesTouched } from "./tables.ts";
import { PostgresTransaction, isolationLevels, type Isolation } from "./transaction.ts";
import { conceal, Trial } from "./trial.ts";

export interface HandlerOptions<S extends Schema> {
  readonly schema: S;
  readonly mutators: BackendMutators<S>;
  /** A `pg.Pool` of the database that Levada syncs. */
  readonly pool: Pool;
  /** The `mutators.secret` of the nodes' configuration. */
  readonly secret: string;
  /** With `repeatable read`, the default, a mutator that changes a row that it read never loses another's change. */
  readonly isolation?: Isolation;
  /** After this long, the mutator is rolled back and the node sends the write again, until it gives up. By default 20 s. */
  readonly timeoutMs?: number;
  /** Hears of each failure but a mutator's own refusal, and of work that one leaves running. By default, `console.error`. */
  readonly onError?: (error: unknown, write: { mutator: string; client: string; id: number }) => void;
}

type Verdict =
  | { outcome: "done"; committed?: boolean; leftRunning?: boolean }
  | { outcome: "rejected"; message: string; error: unknown; refused?: boolean };

/** What the node is told. It is about the write after the `committed` ones, if it is a rejection. */
interface Answer {
  readonly outcome: Verdict["outcome"];
  readonly committed: number;
  readonly message?: string;
  readonly unknown?: UnknownColumn["names"];
  readonly refused?: boolean;
}

/** After this long, a request begins no more of its client's writes. */
const longestSeriesMs = 250;

const defaultIsolation = "repeatable read";

/** A mutator that has lost so many conflicts, or more than one over so long, locks its tables. */
const mostConflicts = 5;
const longestConflictsMs = 2000;

/** Postgres fails the loser of a race only once the winner has committed, so the next run finds the row. */
const mostRaces = 2;

/** A mutator that waits longer for a lock frees its connection, and the node sends it again. */
const lockTimeoutMs = 2000;

/** Other writers queue behind a wait for a table. It ends before Postgres, after 1 s, would end one of them for a deadlock. */
const tableTimeoutMs = 500;

const leftRunningAdvice =
  "the write was saved while work that its mutator began was still running: " +
  "await that work, or begin it with setTimeout(work).unref() if it does not use tx";

/** A node keeps only the first 200 characters of a message, and reads only so much of an answer. */
const longestMessage = 1000;

/** Returns the handler of the nodes' `mutators.url`, for any server that speaks `Request` and `Response`. */
export function createMutatorHandler<S extends Schema>(
  options: HandlerOptions<S>,
): (request: Request) => Promise<Response> {
  if (!options.secret) throw new TypeError("give createMutatorHandler the secret of the nodes' configuration");
  if (options.isolation && !isolationLevels.includes(options.isolation)) {
    throw new TypeError(`isolation must be one of: ${isolationLevels.join(", ")}`);
  }
  const report = options.onError ?? ((error, write) => console.error(`levada: mutator ${write.mutator}:`, error));
  const budget = new LockBudget();

  /** Runs one write, and gives its answer or the response for a failure. */
  async function serve(call: Call, deadline: number): Promise<Answer | Reply> {
    const write = { mutator: call.mutator, client: call.client, id: call.id };
    let verdict: Verdict;
    let used: Session | undefined;
    const run = (again: boolean): Promise<Verdict> =>
      inSession(options, async (session, restart) => {
        used = session;
        if (again) await expectFresh(options.pool, session);
        const verdict = await decide(options, call, session, restart, budget, deadline);
        if (verdict.outcome === "rejected" && session.doubtsTypes) await expectFresh(options.pool, session);
        return verdict;
      }).catch((error) => (error instanceof StaleConnection ? run(true) : Promise.reject(error)));
    try {
      verdict = await run(false);
    } catch (error) {
      report(error, write);
      const status = used?.claimed ? statusOf(error, used.connected) : 503;
      // Postgres hides from the node what another role's transaction is doing.
      const headers = status === 504 && used?.mostlyBusy ? { "Levada-Time-In": "postgres" } : undefined;
      return { status, headers, text: "try again" };
    }
    if (verdict.outcome === "done") {
      if (verdict.leftRunning) report(new TypeError(leftRunningAdvice), write);
      return { outcome: "done", committed: verdict.committed ? 1 : 0 };
    }
    if (!isRefusal(verdict.error)) report(verdict.error, write);
    const unknown = verdict.error instanceof UnknownColumn ? verdict.error.names : undefined;
    const message = verdict.message.slice(0, longestMessage);
    return { outcome: "rejected", message, unknown, refused: verdict.refused || undefined, committed: 0 };
  }

  const respond: Responder = async (authorization, read) => {
    const began = Date.now();
    if (!sameText(authorization, `Bearer ${options.secret}`)) {
      return { status: 401, text: "the secret is not the one in this backend's options" };
    }
    const call = readCall(await read().catch(() => ""));
    if (!call) return { status: 400, text: "post a write, as a Levada node does" };
    const deadline = began + timeoutOf(options);
    const first = await serve(call, deadline);
    if ("status" in first) return first;
    let answer = first;
    // The node sends again whatever is not answered here.
    for (const [before, text] of (call.more ?? []).entries()) {
      const next = answer.committed > before && Date.now() - began < longestSeriesMs && readCall(text);
      const served = next && (await serve(next, deadline));
      if (!served || "status" in served) break;
      answer = { ...served, committed: answer.committed + served.committed };
    }
    const text = JSON.stringify({ ...answer, committed: call.more ? answer.committed : undefined });
    return { status: 200, headers: { "content-type": "application/json" }, text };
  };
  return handlerOf(respond);
}

/** Takes a time that depends only on the length of what was given. */
function sameText(given: string, secret: string): boolean {
  let difference = given.length ^ secret.length;
  for (let i = 0; i < given.length; i++) difference |= given.charCodeAt(i) ^ secret.charCodeAt(i % secret.length);
  return difference === 0;
}

const timeoutOf = (options: { timeoutMs?: number }) => Math.ceil(options.timeoutMs ?? 20_000);
const lockTimeoutOf = (options: { timeoutMs?: number }) => Math.min(lockTimeoutMs, Math.ceil(timeoutOf(options) / 2));

/**
 * A mutator that hangs holds its client's ledger row, so its connection is closed under it. The work restarts the clock
 * when the mutator begins, so that time in the pool's line is not taken from it.
 */
async function inSession<T>(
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
  const opening = (async () => new Session(await options.pool.connect()))();
  let started = false;
  let clean = false;
  try {
    const session = await Promise.race([opening, late]);
    started = true;
    const result = await Promise.race([work(session, restart), late]);
    clean = true;
    return result;
  } catch (error) {
    if (error instanceof OutOfStep) {
      await Promise.race([(await opening).query("ROLLBACK"), late]);
      clean = true;
    }
    throw error;
  } finally {
    clearTimeout(timer);
    opening.then((session) => session.end(clean || !started)).catch(() => {});
  }
}

/** How one run of a mutator differs from the usual. */
interface Plan {
  /** It only finds out which tables the mutator changes or locks rows of, and is rolled back. No conflict stops it. */
  readonly rehearsal?: boolean;
  /** These are locked before the snapshot is taken, so that nobody can change them after it. */
  readonly tables?: string;
  /** Statements that lock tables before the snapshot too, but only against a rewrite. */
  readonly held?: string;
}

/** A conflict that is left at the end goes to the node, which tries again and frees the connection meanwhile. */
async function decide<S extends Schema>(
  options: HandlerOptions<S>,
  call: Call,
  session: Session,
  restartClock: () => void,
  budget: LockBudget,
  deadline: number,
): Promise<Verdict> {
  const rewrites = new Rewrites(session, options.isolation !== "read committed");
  let conflict: unknown;
  let races = 0;
  const trial = new Trial();
  /** Gives nothing after a conflict. */
  async function run(plan: Plan): Promise<Verdict | undefined> {
    try {
      const held = await rewrites.locksToHold(lockTimeoutOf(options));
      const claimed = await claim(options, call, session, { ...plan, held });
      if (claimed === undefined) return { outcome: "done" };
      await rewrites.lockLate();
      if (rewrites.tentative) await session.query("SET LOCAL lock_timeout = 1");
      restartClock();
      if (trial.wanted) {
        await trial.hold(() => tryOut(options, call, session, trial));
        return run(plan);
      }
      session.mayHaveRaced = false;
      const started = Date.now();
      const verdict = await attempt(options, call, session, claimed, rewrites, trial);
      if (trial.wanted) return run(plan);
      // The node stops waiting for an answer, and its next request would count the races from 0.
      const anotherFits = Date.now() - started < deadline - Date.now();
      return verdict.outcome === "rejected" && session.mayHaveRaced && anotherFits && races++ < mostRaces
        ? run(plan)
        : verdict;
    } catch (error) {
      const stale = mayBeStalePlan(error) && !session.replans;
      if (!stale && !isConflict(error) && !(rewrites.tentative && isLockedOut(error))) throw error;
      await session.query("ROLLBACK");
      session.trouble = undefined;
      if (stale) {
        session.replans = true;
        return run(plan);
      }
      conflict = error;
      return undefined;
    }
  }

  const began = Date.now();
  const promising = () => conflict instanceof TableRewritten || Date.now() - began < longestConflictsMs;
  for (let runs = 0; runs < 2 || (runs < mostConflicts && promising()); runs++) {
    const verdict = await run({});
    if (verdict) return verdict;
  }
  if (isDeadlock(conflict) || options.isolation === "read committed" || !budget.free) throw conflict;

  if ((await claim(options, call, session, { rehearsal: true })) === undefined) return { outcome: "done" };
  restartClock();
  const choices = await rehearse(options, call, session, trial);
  if (!budget.free) throw conflict;
  return budget.spend(timeoutOf(options), async () => {
    for (const tables of choices) {
      const verdict = await run({ tables });
      if (verdict) return verdict;
    }
    throw conflict;
  });
}

/** Returns the lists of tables to try with. A failure at this weaker isolation says nothing of the write. */
async function rehearse<S extends Schema>(options: HandlerOptions<S>, call: Call, session: Session, trial: Trial) {
  const before = await countsSoFar(session);
  await session.query("SAVEPOINT levada_rehearsal");
  await runMutator(options, call, session, trial)
    .then(() => session.query("SET CONSTRAINTS ALL IMMEDIATE")) // deferred triggers change rows too
    .catch(() => {});
  if (session.trouble) throw session.trouble;
  const failed = session.lastError !== undefined;
  if (failed) await session.query("ROLLBACK TO levada_rehearsal");
  const choices = await tablesTouched(session, before, failed);
  await session.query("ROLLBACK");
  return choices;
}

/** The run of a `Trial`. If the mutator fails here, its next run says why. */
async function tryOut<S extends Schema>(options: HandlerOptions<S>, call: Call, session: Session, trial: Trial) {
  await runMutator(options, call, session, trial, new PassedRows(call).doubtful(options.schema)).catch((error) => {
    if (error instanceof RetryLater || isTimeout(error)) throw error;
  });
  if (session.trouble) throw session.trouble;
  await session.query("ROLLBACK");
}

async function runMutator<S extends Schema>(
  options: HandlerOptions<S>,
  call: Call,
  session: Session,
  trial: Trial,
  concealed = new Set<string>(),
) {
  if (!Object.hasOwn(options.mutators, call.mutator)) throw new Error(`there is no mutator called ${call.mutator}`);
  const isolation = options.isolation ?? defaultIsolation;
  const tx = new PostgresTransaction(options.schema, session, call.claims, isolation, new PassedRows(call, trial));
  const args = decodeArgs(call.args);
  conceal(args, concealed);
  const start = () => options.mutators[call.mutator]!(tx as never, args as never);
  const result = await tx.run(options.mutators[call.mutator]!, start, timeoutOf(options));
  return { result, leftRunning: tx.leftRunning };
}

/** Whose rights a connection has. */
type Identity = { readonly login: string; readonly role: string };
const identity = "current_setting('session_authorization') AS login, current_setting('role') AS role";

/** Its identity is the backend's own, which may use the schema `levada`. */
interface Claimed extends Identity, Snapshot {
  /** The database's. */
  readonly encoding: string;
}

/** Begins the transaction. Returns nothing, and ends it, if the write is not the next. */
async function claim<S extends Schema>(options: HandlerOptions<S>, call: Call, session: Session, plan: Plan) {
  const timeout = timeoutOf(options);
  const lockTimeout = lockTimeoutOf(options);
  const holds = plan.held ? `; SET LOCAL lock_timeout = ${lockTimeout}; ${plan.held}` : "";
  const locks = plan.tables
    ? `; SET LOCAL lock_timeout = ${tableTimeoutMs}; LOCK ${plan.tables} IN EXCLUSIVE MODE`
    : "";
  const discard = session.replans ? "; DISCARD PLANS" : ""; // it takes the snapshot, so it comes after the locks
  session.claimed = false;
  const isolation = plan.rehearsal ? "read committed" : (options.isolation ?? defaultIsolation);
  // Postgres keeps the time too, in case this process freezes.
  const results = await session
    .query(
      `BEGIN; SELECT (${catalogueReads})::text AS reads; COMMIT; BEGIN ISOLATION LEVEL ${isolation};
       SET LOCAL statement_timeout = ${timeout};
       SET LOCAL levada.timeout_ms = ${timeout}${holds}${locks}${discard};
       SELECT current_setting('server_encoding') AS encoding, ${identity},
         pg_snapshot_xmin(pg_current_snapshot())::text AS oldest,
         concat(set_config('idle_in_transaction_session_timeout', '${timeout}', true), set_config('bytea_output', 'hex', true),
           set_config('extra_float_digits', '1', true), set_config('array_nulls', 'on', true)) AS settings,
         nullif(levada.claim(${literal(call.ticket)}::text), true)::text AS refused, set_config('lock_timeout', '${lockTimeout}', true)`,
    )
    .catch(explainClaim);
  const rows = [results].flat().flatMap((result) => result.rows);
  session.claimed = !rows.at(-1)!.refused;
  if (session.claimed) return { ...rows[0], ...rows.at(-1) } as unknown as Claimed;
  await session.query("ROLLBACK");
  return undefined;
}

/** Spells JSON so that a database of any encoding can store it. */
const inAscii = (json: string) =>
  json.replace(/[\x80-\uffff]/g, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`);

/**
 * A mutator may have taken another identity. The backend's own reports the result, and is what the connection has after
 * the commit. Until then the mutator gets its identity back, for its deferred triggers.
 */
function finish(own: Identity, ticket: string, result: string | undefined): string {
  const become = (login: string, role: string, untilCommit: boolean) =>
    `set_config('session_authorization', ${login}, ${untilCommit}), set_config('role', ${role}, ${untilCommit})`;
  const report = result ? `; SELECT levada.report(${literal(ticket)}::text, ${literal(result)}::text)` : "";
  // This restores even an identity that looks unchanged, since SET LOCAL can hide an earlier SET.
  return `SELECT set_config('levada.login', current_setting('session_authorization'), true),
    set_config('levada.role', current_setting('role'), true), ${become(literal(own.login), literal(own.role), false)}${report},
    ${become("current_setting('levada.login')", "current_setting('levada.role')", true)}`;
}

/** Ends the transaction and gives a verdict, or throws if the write must be tried again. */
async function attempt<S extends Schema>(
  options: HandlerOptions<S>,
  call: Call,
  session: Session,
  claimed: Claimed,
  rewrites: Rewrites,
  trial: Trial,
): Promise<Verdict> {
  let committing = false;
  try {
    const { result, leftRunning } = await runMutator(options, call, session, trial);
    if (trial.wanted) throw new TypeError("the mutator has caught the refusal of a field that has yet to be judged");

    // A mutator may have caught the error that aborted its transaction, and then COMMIT would quietly roll back.
    if (session.trouble ?? session.lastError) throw session.lastError;
    const last = finish(claimed, call.ticket, result && claimed.encoding !== "UTF8" ? inAscii(result) : result);
    await rewrites.failAsCommitDid();
    committing = true;
    await rewrites.commit(claimed, last);
    return { outcome: "done", committed: true, leftRunning };
  } catch (error) {
    if (session.trouble) throw session.trouble;
    if (error instanceof RetryLater || isTimeout(error)) throw error;
    // An ORM throws an error of its own in the place of Postgres's, which alone names the constraint.
    const reason = isRefusal(error) ? error : (session.lastError ?? error);
    await rewrites.rollBackAndCheck(claimed, committing ? error : undefined);
    return { outcome: "rejected", message: explain(reason), error, refused: judgesWrite(reason) };
  }
}
