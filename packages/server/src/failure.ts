/** Whether an error is the write's own fault, and what the user may be told of it. */
import { LevadaError } from "@levada/client";

/** Throw this from a mutator when something that it needs is down. The node then sends the write again. */
export class RetryLater extends Error {
  override readonly name = "RetryLater";
}

/** The mutator ran out of time. */
export class TookTooLong extends RetryLater {}

/** The mutator may have seen a table as empty that was not. See rewrites.ts. */
export class TableRewritten extends RetryLater {}

/** The write must run again at once, with locks that this run has shown it to need. */
export class RunAgain extends RetryLater {}

/** A row has changed between a read and a write of `tx`, although the read took locks. See reads.ts. */
export class StaleRead extends RetryLater {}

/** Only a release of the backend, or a migration, can let the write through. Many writes may wait for that at once, and for long. */
export class NeedsRelease extends RetryLater {}

/** The backend's schema has a name or a type that Postgres lacks. */
export class OutOfStep extends NeedsRelease {}

/** The mutator's code does what cannot work inside a write. That is no fault of the user's, so the write is kept. */
export class Mistake extends NeedsRelease {
  constructor(advice: string) {
    super(`${advice}. The write waits for the backend's next release`);
  }
}

/** How far the statements of an operation got that a mutator made as its user. Only a node can tell what that means. */
export interface Failure {
  readonly shape: string;
  readonly verdicts: readonly string[];
  readonly [fieldOfError: string]: unknown;
}

/** As Postgres names it. */
export type NamedColumn = { readonly table: string; readonly column: string };

/** The node must send other statements for the rules, or make sure of its tables' names or columns, and then the write again. See guard.ts. */
export class Referral extends NeedsRelease {
  readonly request:
    | { readonly needs: string }
    | { readonly lost: true }
    | { readonly names: true }
    | { readonly columns: readonly NamedColumn[] };

  constructor(request: Referral["request"]) {
    super("the mutator will run again, once the node has sent the rules for this operation");
    this.request = request;
  }
}

/** A row has a field that this backend's schema lacks. Only a node knows whether that is a column which has been added since. */
export class UnknownColumn extends TypeError {
  /** The field is as the row has it. The table, and the columns that the schema has, are as Postgres names them. */
  readonly names: { readonly table: string; readonly column: string; readonly known: readonly string[] };

  constructor(table: string, column: string, known: readonly string[]) {
    super(`${table} has no column ${column}: if it is synced, ${regenerate}`);
    this.names = { table, column, known };
  }
}

/** A row has a value for which a row write would be rejected as `bad_write`. Its message quotes only the app's own names. */
export class BadValue extends TypeError {}

const regenerate = 'run "levada generate" and release the backend, for which the write waits';

interface PostgresError extends Error {
  readonly code: string;
  readonly severity: string;
  readonly constraint?: string;
  readonly routine?: string;
  readonly file?: string;
  /** The trigger or function in which it arose. */
  readonly where?: string;
}

export function isPostgresError(error: unknown): error is PostgresError {
  return error instanceof Error && "severity" in error && "code" in error && typeof error.code === "string";
}

/** The verdict for which `levada.expect` has ended a transaction. */
export const verdictOf = (error: unknown) =>
  isPostgresError(error) && error.code === "LV001" ? error.message.replace("levada: ", "") : undefined;

/** The statement failed only because an earlier one had. */
export const followsFailure = (error: unknown) => isPostgresError(error) && error.code === "25P02";

/**
 * One of Levada's functions has failed, such as the ledger's trigger, which runs among the app's deferred ones. That trigger
 * also has one verdict on the write, which is no failure: that it uses the id of a row that a restore has lost.
 */
export function isOfLevada(error: unknown): boolean {
  if (!isPostgresError(error) || error.constraint === "levada_row_lost_in_restore") return false;
  const outermost = error.where?.split("\n").at(-1) ?? "";
  return !/["']/.test(outermost) && / levada\.\w+\(/.test(outermost);
}

/** Running the transaction again at once is likely to work. */
export function isConflict(error: unknown): boolean {
  if (error instanceof TableRewritten || error instanceof StaleRead) return true;
  return isPostgresError(error) && (error.code === "40001" || error.code === "40P01");
}

/** PL/pgSQL keeps its plans for the life of a connection, and fails in this way once a type that they read has changed. */
export const mayBeStalePlan = (error: unknown) =>
  isPostgresError(error) && error.code === "42804" && !!error.where && error.routine !== "exec_stmt_raise";

/** A value did not fit in PL/pgSQL, perhaps only for a variable's old type. See stale.ts. */
export const mayBeStaleType = (error: unknown) =>
  isPostgresError(error) &&
  /^(22|23514)/.test(error.code) &&
  !!error.where?.includes("PL/pgSQL") &&
  error.routine !== "exec_stmt_raise";

/** `ON CONFLICT` resolves conflicts only on the key, so the loser of a race for one new row may fail on another index. */
export const mayBeLostRace = (error: unknown) => isPostgresError(error) && /^(23505|23P01)$/.test(error.code);

export const isLockedOut = (error: unknown) => isPostgresError(error) && error.code === "55P03";

export const isDeadlock = (error: unknown) => isPostgresError(error) && error.code === "40P01";

/**
 * Postgres may end a statement or a transaction just before the handler's own timer rings. Prisma has a timer too, for
 * its transactions, and one code for all their errors. An operator's `pg_cancel_backend` is no timeout.
 */
export function isTimeout(error: unknown): boolean {
  if (isPostgresError(error))
    return /^(57014|25P03|25P04)$/.test(error.code) && !error.message.includes("user request");
  if (error instanceof TookTooLong) return true;
  const ofPrismaTransaction = error instanceof Error && "code" in error && error.code === "P2028";
  return ofPrismaTransaction && /on an expired transaction|in the given time/.test(error.message);
}

/** Adds the fix to a failure of `levada.claim` that is for want of a privilege. Until that is mended, every mutator waits. */
export function explainClaim(error: unknown): never {
  if (!lacksPrivilege(error)) throw error;
  const grants =
    "GRANT USAGE ON SCHEMA levada TO backend; " +
    "GRANT EXECUTE ON FUNCTION levada.claim(text), levada.report(text, text) TO backend";
  const fix = `as Levada's role, and with this backend's role for "backend", run ${grants}`;
  throw new Error(`${error.message}: to lock a table, the backend's role needs UPDATE on it. Otherwise, ${fix}`);
}

/**
 * Judges an error of a statement that was made from the schema. If Postgres misses one of its names, then a migration and the
 * backend's release are out of step, which is no fault of the write. Returns the error with which it must wait.
 */
export function outOfStep(error: unknown): OutOfStep | undefined {
  if (!isPostgresError(error) || !/^(42703|42P01)$/.test(error.code) || error.where) return undefined;
  return misfit(error.message, error);
}

export const misfit = (what: string, cause?: unknown) =>
  new OutOfStep(`${what}: unless a migration is about to change that, ${regenerate}`, { cause });

export const lacksPrivilege = (error: unknown): error is Error => isPostgresError(error) && error.code === "42501";

export const lacksTable = (error: unknown) => isPostgresError(error) && error.code === "42P01";

/** A statement names a table or a column that Postgres lacks, or uses one as another type. */
export const mayMeetMigration = (error: unknown): error is Error =>
  isPostgresError(error) && /^42(703|P01|804|846|883)$/.test(error.code) && !error.where;

export const writesInReadOnly = (error: unknown) => isPostgresError(error) && error.code === "25006";

/** The SQLSTATEs that may say more about the moment than about the write. A node uses the same for row operations. */
const momentary = /^(08(?!P01)|25006|25P03|25P04|26|40(?!002)|42P05|53|55P03|55006|57|58|72|F0|XX)/;

/** Those of them that are the write's fault if they keep coming while other writes go through. */
const suspicious = /^(25006|26000|42P05|53200|53400|55006|XX000)$/;

/** The `ON CONFLICT` of a statement that was made from the schema finds no key while a migration replaces that. */
export const lacksArbiter = (error: unknown) =>
  isPostgresError(error) && error.code === "42P10" && error.routine === "infer_arbiter_indexes" && !error.where;

/** Postgres refuses to update a published table while a migration replaces its key. But the table may never have one. */
const isKeyless = (error: PostgresError) => error.code === "55000" && error.routine === "CheckCmdReplicaIdentity";

/**
 * The status for an error of a mutator that has begun. A node waits out any number of 503s. It counts the others against
 * the write, once it has found the backend well, and gives up after some.
 */
export function statusOf(error: unknown, connected: boolean): 500 | 503 | 504 {
  if (isTimeout(error)) return 504;
  if (!isPostgresError(error)) return connected && !(error instanceof RetryLater) ? 500 : 503;
  const raised = error.routine === "exec_stmt_raise" && !/^(55P03|40P01)$/.test(error.code);
  return raised || isKeyless(error) || lacksArbiter(error) || suspicious.test(error.code) ? 500 : 503;
}

/**
 * A type has refused the text of a parameter. An extension may give that any code. The same step can also fail for a lock, a
 * limit, a library that does not load, or a dropped type.
 */
const isUnreadable = (error: PostgresError) =>
  /\$\d+ = '\.\.\.'$/.test(error.where ?? "") &&
  !/^(40|53|57|55P03)/.test(error.code) &&
  error.severity !== "FATAL" &&
  error.file !== "dfmgr.c" &&
  !error.message.startsWith("cache lookup failed");

/**
 * Judges an error of the connection. One that does not come from Postgres may mean that Postgres was not reached, unless it is
 * a `TypeError`, which the driver gives for a value that it cannot send.
 */
export function isMomentary(error: unknown): boolean {
  if (!isPostgresError(error)) return !(error instanceof TypeError);
  if (error.routine === "CheckTableNotInUse") return false; // the mutator's own session is using that table
  if (error.routine === "PreventCommandIfReadOnly") return false; // the claim could write, so the mutator has set that mode
  if (isUnreadable(error)) return false;
  if (error.message.startsWith("invalid memory alloc request size")) return false; // a value of over 1 GB
  return momentary.test(error.code) || isKeyless(error) || error.severity === "FATAL";
}

/** The mutator said no. Anything else is a bug or a constraint, and its text may quote rows or code. */
export function isRefusal(error: unknown): error is Error {
  if (error instanceof LevadaError || error instanceof BadValue) return true;
  return error instanceof Error && error.constructor === Error && !("code" in error);
}

/** The mutator, a value's type, a constraint or a trigger said no. Any other failure may be for want of a dropped table. */
export const judgesWrite = (error: unknown) =>
  isRefusal(error) || (isPostgresError(error) && /^(22|23|P0)/.test(error.code));

export function explain(error: unknown): string {
  if (isRefusal(error)) return error.message;
  if (!isPostgresError(error)) return "the mutator failed; the backend's log says why";
  if (error.constraint) return `it violates the constraint "${error.constraint}"`;
  return `Postgres refused it (SQLSTATE ${error.code})`;
}
