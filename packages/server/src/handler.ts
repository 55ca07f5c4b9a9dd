/** The backend's half of the contract in docs/writes.md. */
import { decodeArgs, type Claims, type Json, type Mutators, type Schema } from "@levada/client";
import { explain, explainClaim, isConflict, isRefusal, isTimeout, RetryLater } from "./failure.ts";
import { Session, type Pool } from "./session.ts";
import { PostgresTransaction, isolationLevels, type Isolation } from "./transaction.ts";

export interface HandlerOptions<S extends Schema> {
  readonly schema: S;
  readonly mutators: Mutators<S>;
  /** A `pg.Pool` of the database that Levada syncs. */
  readonly pool: Pool;
  /** The `mutators.secret` of the nodes' configuration. */
  readonly secret: string;
  /** With `repeatable read`, the default, a mutator that changes a row that it read never loses another's change. */
  readonly isolation?: Isolation;
  /** After this long, the transaction is given up and the node sends the write again, until it gives up. By default 20 s. */
  readonly timeoutMs?: number;
  /** Hears of each failure but a mutator's own refusal. By default, `console.error`. */
  readonly onError?: (error: unknown, write: { mutator: string; client: string; id: number }) => void;
}

interface Call {
  readonly mutator: string;
  readonly args?: Json;
  readonly claims: Claims;
  readonly client: string;
  readonly id: number;
  readonly ticket: string;
}

type Verdict = { outcome: "done" } | { outcome: "rejected"; message: string; error: unknown };

/** Beyond these the node tries again, which frees the connection meanwhile. */
const mostAttempts = 5;

/** Returns the handler of the nodes' `mutators.url`, for any server that speaks `Request` and `Response`. */
export function createMutatorHandler<S extends Schema>(
  options: HandlerOptions<S>,
): (request: Request) => Promise<Response> {
  if (!options.secret) throw new TypeError("give createMutatorHandler the secret of the nodes' configuration");
  if (options.isolation && !isolationLevels.includes(options.isolation)) {
    throw new TypeError(`isolation must be one of: ${isolationLevels.join(", ")}`);
  }
  const report = options.onError ?? ((error, write) => console.error(`levada: mutator ${write.mutator}:`, error));

  return async (request) => {
    if (!sameText(request.headers.get("authorization") ?? "", `Bearer ${options.secret}`)) {
      return new Response("the secret is not the one in this backend's options", { status: 401 });
    }
    const call = (await request.json().catch(() => null)) as Call | null;
    if (typeof call?.mutator !== "string" || typeof call.ticket !== "string") {
      return new Response("post a write, as a Levada node does", { status: 400 });
    }
    const write = { mutator: call.mutator, client: call.client, id: call.id };
    let verdict: Verdict;
    try {
      verdict = await inSession(options, (session) => decide(options, call, session));
    } catch (error) {
      report(error, write);
      // A node gives up a write that takes too long again and again, but waits out any outage.
      return new Response("try again", { status: error instanceof TookTooLong || isTimeout(error) ? 504 : 503 });
    }
    if (verdict.outcome === "done") return Response.json(verdict);
    if (!isRefusal(verdict.error)) report(verdict.error, write);
    return Response.json({ outcome: "rejected", message: verdict.message });
  };
}

/** Takes a time that depends only on the length of what was given. */
function sameText(given: string, secret: string): boolean {
  let difference = given.length ^ secret.length;
  for (let i = 0; i < given.length; i++) difference |= given.charCodeAt(i) ^ secret.charCodeAt(i % secret.length);
  return difference === 0;
}

const timeoutOf = (options: { timeoutMs?: number }) => Math.ceil(options.timeoutMs ?? 20_000);

class TookTooLong extends RetryLater {}

/** A mutator that hangs holds its client's ledger row, so its connection is closed under it. */
async function inSession<T>(options: { pool: Pool; timeoutMs?: number }, work: (session: Session) => Promise<T>) {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const late = new Promise<never>((_, reject) => {
    timer = setTimeout(() => {
      reject(new (started ? TookTooLong : RetryLater)(`not done in ${timeoutOf(options)} ms`));
    }, timeoutOf(options));
  });
  const opening = (async () => new Session(await options.pool.connect()))();
  let started = false;
  let clean = false;
  try {
    const session = await Promise.race([opening, late]);
    started = true;
    const result = await Promise.race([work(session), late]);
    clean = true;
    return result;
  } finally {
    clearTimeout(timer);
    opening.then((session) => session.end(clean || !started)).catch(() => {});
  }
}

async function decide<S extends Schema>(options: HandlerOptions<S>, call: Call, session: Session): Promise<Verdict> {
  for (let attempts = 1; ; attempts++) {
    try {
      return await attempt(options, call, session);
    } catch (error) {
      if (!isConflict(error) || attempts === mostAttempts) throw error;
      await session.query("ROLLBACK");
      session.trouble = undefined;
    }
  }
}

/** Ends its transaction and gives a verdict, or throws if the write must be tried again. */
async function attempt<S extends Schema>(options: HandlerOptions<S>, call: Call, session: Session): Promise<Verdict> {
  const { isolation = "repeatable read" } = options;
  // Postgres keeps the time too, in case this process freezes.
  await session.query(
    `BEGIN ISOLATION LEVEL ${isolation};
     SET LOCAL statement_timeout = ${timeoutOf(options)};
     SET LOCAL idle_in_transaction_session_timeout = ${timeoutOf(options)};
     SET LOCAL bytea_output = hex; SET LOCAL extra_float_digits = 1`,
  );
  const { rowCount: claimed } = await session
    .query("SELECT WHERE levada.claim($1::text)", [call.ticket])
    .catch(explainClaim);
  if (!claimed) {
    await session.query("ROLLBACK");
    return { outcome: "done" };
  }
  try {
    if (!Object.hasOwn(options.mutators, call.mutator)) throw new Error(`there is no mutator called ${call.mutator}`);
    const tx = new PostgresTransaction(options.schema, session, call.claims, isolation);
    const result = await tx.run(() => options.mutators[call.mutator]!(tx, decodeArgs(call.args) as never));

    // A mutator may have caught the error that aborted its transaction, and then COMMIT would quietly roll back.
    if (session.trouble ?? session.lastError) throw session.lastError;
    if (result) await session.query("SELECT levada.report($1::text, $2::text)", [call.ticket, result]);
    await session.query("COMMIT");
    return { outcome: "done" };
  } catch (error) {
    if (session.trouble) throw session.trouble;
    if (error instanceof RetryLater) throw error;
    // An ORM throws an error of its own in the place of Postgres's, which alone names the constraint.
    const message = explain(isRefusal(error) ? error : (session.lastError ?? error));
    await session.query("ROLLBACK");
    return { outcome: "rejected", message, error };
  }
}
