/** The backend's half of the contract in docs/writes.md. */
import type { Schema } from "@levada/client";
import { lookAgain } from "./bans.ts";
import { inflated, inflates, readCall, readTogether, type Call } from "./call.ts";
import { Conduct, Reputations } from "./conduct.ts";
import {
  BadValue,
  explain,
  isConflict,
  isDeadlock,
  isLockedOut,
  isRefusal,
  isTimeout,
  judgesWrite,
  mayBeStalePlan,
  writesInReadOnly,
} from "./failure.ts";
import { Referral, RetryLater, RunAgain, statusOf, TableRewritten, UnknownColumn, type Failure } from "./failure.ts";
import { Guard } from "./guard.ts";
import { asBackend } from "./identity.ts";
import { expectIsolation, isolationOf } from "./isolation.ts";
import { reserveLookout } from "./lookout.ts";
import { handlerOf, type Reply, type Responder } from "./node.ts";
import { PassedRows } from "./passed.ts";
import { Contested } from "./reads.ts";
import { Rewrites } from "./rewrites.ts";
import { claim, inSession, lockTimeoutOf, reportOf, reportStatement, runMutator, timeoutOf } from "./run.ts";
import type { Circumstances, Claimed, HandlerOptions, Plan } from "./run.ts";
import { hasRoom, type Session } from "./session.ts";
import { expectFresh, StaleConnection } from "./stale.ts";
import { countsSoFar, LockBudget, tablesTouched } from "./tables.ts";
import { runTogether } from "./together.ts";
import { Trial } from "./trial.ts";
import { Watch } from "./watch.ts";

export type { HandlerOptions };

type Verdict =
  | { outcome: "done"; committed?: boolean; written?: number }
  | { outcome: "rejected"; message: string; error: unknown; refused?: boolean; failed?: Failure | undefined };

/** What the node is told. It is about the write after the `committed` ones, if it is a rejection. */
interface Answer {
  readonly outcome: Verdict["outcome"];
  readonly committed: number;
  readonly message?: string;
  readonly unknown?: UnknownColumn["names"];
  readonly refused?: boolean;
  readonly unfit?: boolean;
  readonly declined?: boolean;
  readonly written?: number | undefined;
  readonly referral?: object;
}

function referred(request: Referral["request"] | { readonly failed: Failure }): Answer {
  return { outcome: "rejected", committed: 0, referral: { ...request, inflates } };
}

/** After this long, a request begins no more of its client's writes. */
const longestSeriesMs = 250;

/** A mutator that has lost so many conflicts, or more than one over so long, locks its tables. */
const mostConflicts = 5;
const longestConflictsMs = 2000;

/** Postgres fails the loser of a race only once the winner has committed, so the next run finds the row. */
const mostRaces = 2;

/** A node keeps only the first 200 characters of a message, and reads only so much of an answer. */
const longestMessage = 1000;

/** `levada.report` takes no more. */
const mostResultBytes = 128 << 10;

/** Returns the handler of the nodes' `mutators.url`, for any server that speaks `Request` and `Response`. */
export function createMutatorHandler<S extends Schema>(
  options: HandlerOptions<S>,
): (request: Request) => Promise<Response> {
  if (!options.secret) throw new TypeError("give createMutatorHandler the secret of the nodes' configuration");
  expectIsolation(options);
  const budget = new LockBudget();
  const reputations = new Reputations();

  /** Runs one write, and gives its answer or the response for a failure. */
  async function serve(call: Call, deadline: number): Promise<Answer | Reply> {
    const report = reportOf(options, call);
    let verdict: Verdict;
    let used: Session | undefined;
    let watch: Watch | undefined;
    const run = (again: boolean): Promise<Verdict> =>
      inSession(options, async (session, restartClock) => {
        used = session;
        const restart = () => {
          restartClock();
          watch?.stop();
          watch = new Watch(options.pool, session, timeoutOf(options));
        };
        if (again) await expectFresh(options.pool, session);
        const verdict = await decide(options, call, session, restart, { budget, reputations }, deadline);
        if (verdict.outcome === "rejected" && session.doubtsTypes) await expectFresh(options.pool, session);
        return verdict;
      }).catch((error) => (error instanceof StaleConnection ? run(true) : Promise.reject(error)));
    try {
      await reserveLookout(options.pool, lockTimeoutOf(options));
      verdict = await run(false);
    } catch (error) {
      if (error instanceof Referral) return referred(error.request);
      report(error);
      const status = used?.claimed && (!used.blameless || isTimeout(error)) ? statusOf(error, used.connected) : 503;
      // Postgres hides from the node what another role's transaction is doing.
      const headers = status === 504 && (await watch?.sawWork(error)) ? { "Levada-Time-In": "postgres" } : undefined;
      return { status, headers: { ...headers, ...heedsOptional }, text: "try again" };
    } finally {
      watch?.stop();
    }
    return answerOf(verdict, report);
  }

  const respond: Responder = async (authorization, read) => {
    const began = Date.now();
    if (!sameText(authorization, `Bearer ${options.secret}`)) {
      return { status: 401, text: "the secret is not the one in this backend's options" };
    }
    const body = await read().catch(() => "");
    const call = readCall(body);
    const group = call ? undefined : readTogether(body);
    if (group) return json(await runTogether(options, reputations, group.tickets, group.calls));
    if (!call) return { status: 400, text: "post a write, as a Levada node does" };
    if (call.optional && !hasRoom(options.pool)) return { status: 429, text: "no connection is spare" };
    const deadline = began + timeoutOf(options);
    const first = await serve(call.deflated ? await inflated(call) : call, deadline);
    if ("status" in first) return first;
    let answer = first;
    // The node sends again whatever is not answered here.
    for (const [before, text] of (call.more ?? []).entries()) {
      const next = answer.committed > before && Date.now() - began < longestSeriesMs && readCall(text);
      const served = next && (await serve(next, deadline));
      if (!served || "status" in served) break;
      const written = (answer.written ?? 0) + (served.written ?? 0) || undefined;
      answer = { ...served, committed: answer.committed + served.committed, written };
    }
    const plain = call.more && reputations.isPlain(call.mutator) ? true : undefined;
    const { committed, declined } = call.more ? answer : ({} as Partial<Answer>);
    return json({ ...answer, committed, declined, plain });
  };
  return handlerOf(respond);
}

function answerOf(verdict: Verdict, report: (error: unknown) => void): Answer {
  if (verdict.outcome === "done")
    return verdict.committed
      ? { outcome: "done", committed: 1, written: verdict.written || undefined }
      : { outcome: "done", committed: 0, declined: true };
  if (verdict.failed) return referred({ failed: verdict.failed });
  if (!isRefusal(verdict.error)) report(verdict.error);
  const unknown = verdict.error instanceof UnknownColumn ? verdict.error.names : undefined;
  const message = verdict.message.slice(0, longestMessage);
  const unfit = verdict.error instanceof BadValue || undefined;
  return { outcome: "rejected", message, unknown, unfit, refused: verdict.refused || undefined, committed: 0 };
}

const heedsOptional = { "Levada-Heeds": "optional" };

const json = (answer: object): Reply => ({
  status: 200,
  headers: { "content-type": "application/json", ...heedsOptional },
  text: JSON.stringify(answer),
});

/** Takes a time that depends only on the length of what was given. */
function sameText(given: string, secret: string): boolean {
  let difference = given.length ^ secret.length;
  for (let i = 0; i < given.length; i++) difference |= given.charCodeAt(i) ^ secret.charCodeAt(i % secret.length);
  return difference === 0;
}

/** A conflict that is left at the end goes to the node, which tries again and frees the connection meanwhile. */
async function decide<S extends Schema>(
  options: HandlerOptions<S>,
  call: Call,
  session: Session,
  restartClock: () => void,
  { budget, reputations }: { budget: LockBudget; reputations: Reputations },
  deadline: number,
): Promise<Verdict> {
  const isolation = isolationOf(options, call.mutator);
  const rewrites = new Rewrites(session, isolation !== "read committed");
  const early = new Set(call.guard?.locks);
  const contested = new Contested();
  let conflict: unknown;
  let races = 0;
  const trial = new Trial();
  /** Gives nothing after a conflict. */
  async function run(plan: Plan): Promise<Verdict | undefined> {
    try {
      const held = [...early, await rewrites.locksToHold(lockTimeoutOf(options))].filter(Boolean).join("; ");
      const claimed = await claim(options, call.ticket, session, { ...plan, held, isolation });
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
      // A shared transaction has the handler's usual level.
      const mayShare = isolation === options.isolation && !reputations.hasStrayed(call.mutator);
      const conduct = mayShare ? new Conduct() : undefined;
      const verdict = await attempt(options, call, session, claimed, rewrites, trial, { conduct, contested, early });
      if (conduct && verdict.outcome === "done") reputations.note(call.mutator, conduct.plain);
      if (trial.wanted) return run(plan);
      // The node stops waiting for an answer, and its next request would count the races from 0.
      const anotherFits = Date.now() - started < deadline - Date.now();
      return verdict.outcome === "rejected" && session.mayHaveRaced && anotherFits && races++ < mostRaces
        ? run(plan)
        : verdict;
    } catch (error) {
      const stale = mayBeStalePlan(error) && !session.replans;
      const again = stale || error instanceof RunAgain;
      if (!again && !isConflict(error) && !(rewrites.tentative && isLockedOut(error))) throw error;
      await session.startOver();
      session.replans ||= stale;
      const { freezes } = contested;
      if (freezes.length > 0 && !plan.freezes) {
        if (!budget.free) throw error;
        return (await budget.spend(timeoutOf(options), () => run({ freezes }))) ?? Promise.reject(conflict);
      }
      if (again) return run({ ...plan, freezes: plan.freezes && freezes });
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
  if (isDeadlock(conflict) || isolation === "read committed" || !budget.free) throw conflict;

  const frozen = conflict instanceof TableRewritten && (await rewrites.tablesToFreeze());
  const settled = frozen && (await budget.spend(timeoutOf(options), () => run({ tables: frozen })));
  if (settled) return settled;

  if ((await claim(options, call.ticket, session, { rehearsal: true })) === undefined) return { outcome: "done" };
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
    .then(() => session.forApp("SET CONSTRAINTS ALL IMMEDIATE")) // deferred triggers change rows too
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
  await runMutator(options, call, session, trial, { concealed: new PassedRows(call).doubtful(options.schema) }).catch(
    (error) => {
      if (error instanceof RetryLater || isTimeout(error)) throw error;
    },
  );
  if (session.trouble) throw session.trouble;
  await session.query("ROLLBACK");
}

/** Spells JSON so that a database of any encoding can store it. */
const inAscii = (json: string) =>
  json.replace(/[\x80-\uffff]/g, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`);

/** Ends the transaction and gives a verdict, or throws if the write must be tried again. */
async function attempt<S extends Schema>(
  options: HandlerOptions<S>,
  call: Call,
  session: Session,
  claimed: Claimed,
  rewrites: Rewrites,
  trial: Trial,
  { early, ...circumstances }: Circumstances & { early: Set<string> },
): Promise<Verdict> {
  let ending = false;
  const guard = new Guard(call.guard, session);
  try {
    const result = await runMutator(options, call, session, trial, { ...circumstances, guard });

    // A mutator may have caught the error that aborted its transaction, and then COMMIT would quietly roll back.
    if (session.trouble ?? session.lastError) throw session.lastError;
    await session.fit.checkOwnSql(options.schema, call);
    const stored = result && claimed.encoding !== "UTF8" ? inAscii(result) : result;
    if (stored && new TextEncoder().encode(stored).length > mostResultBytes)
      throw new Error(`the result of a write may have ${mostResultBytes} bytes`);
    const last = asBackend(claimed, stored && reportStatement(call.ticket, stored));
    ending = true;
    await rewrites.failAsCommitDid();
    if (claimed.look) await lookAgain(options.pool, claimed.look, early, lockTimeoutOf(options));
    const results = await guard.end(claimed, (look) => rewrites.commit(claimed, `${guard.weighing}; ${last}`, look));
    return { outcome: "done", committed: true, written: Number(results[0]?.rows[0]?.written ?? 0) };
  } catch (error) {
    // The claim has written in this transaction, so only the mutator can have made it read-only.
    const barredLedger = session.blameless && writesInReadOnly(session.trouble);
    if (session.trouble && !barredLedger) throw session.trouble;
    if (error instanceof RetryLater || isTimeout(error)) throw error;
    // An ORM throws an error of its own in the place of Postgres's, which alone names the constraint.
    const reason = isRefusal(error) ? error : (session.lastError ?? error);
    await rewrites.rollBackAndCheck(claimed, session.commitFailed ? error : undefined);
    await session.fit.confirm(options.schema, call, reason);
    const failed = session.failure ?? (ending ? guard.failedAtCommit(reason) : undefined);
    return {
      outcome: "rejected",
      message: explain(reason),
      error,
      refused: judgesWrite(reason),
      failed,
    };
  }
}
