/** Whether an error is the write's own fault, and what the user may be told of it. */
import { LevadaError } from "@levada/client";

/** Throw this from a mutator when something that it needs is down. The node then sends the write again. */
export class RetryLater extends Error {
  override readonly name = "RetryLater";
}

interface PostgresError extends Error {
  readonly code: string;
  readonly constraint?: string;
}

function isPostgresError(error: unknown): error is PostgresError {
  return error instanceof Error && "severity" in error && "code" in error && typeof error.code === "string";
}

/** Running the transaction again at once is likely to work. */
export function isConflict(error: unknown): boolean {
  return isPostgresError(error) && (error.code === "40001" || error.code === "40P01");
}

/** Postgres has cancelled a statement, or ended an idle transaction. It may do so just before the handler's own timer rings. */
export function isTimeout(error: unknown): boolean {
  return isPostgresError(error) && (error.code === "57014" || error.code === "25P03");
}

/** Adds the fix to a failure of `levada.claim` that is for want of a privilege. Until that is mended, every mutator waits. */
export function explainClaim(error: unknown): never {
  if (!isPostgresError(error) || error.code !== "42501") throw error;
  const grants =
    "GRANT USAGE ON SCHEMA levada TO backend; " +
    "GRANT EXECUTE ON FUNCTION levada.claim(text), levada.report(text, text) TO backend";
  throw new Error(`${error.message}: as Levada's role, and with this backend's role for "backend", run ${grants}`);
}

/** The SQLSTATEs that say more about the moment than about the write. A node uses the same for row operations. */
const momentary = /^(08|25(?!P02)|26|28|40|53|55P03|55006|57|58|72|F0|XX)/;

/**
 * Judges an error of the connection. One that does not come from Postgres means that Postgres was not reached, unless it is
 * a `TypeError`, which the driver gives for a value that it cannot send.
 */
export function isMomentary(error: unknown): boolean {
  return isPostgresError(error) ? momentary.test(error.code) : !(error instanceof TypeError);
}

/** The mutator said no. Anything else is a bug or a constraint, and its text may quote rows or code. */
export function isRefusal(error: unknown): error is Error {
  return error instanceof LevadaError || (error instanceof Error && error.constructor === Error && !("code" in error));
}

export function explain(error: unknown): string {
  if (isRefusal(error)) return error.message;
  if (!isPostgresError(error)) return "the mutator failed; the backend's log says why";
  if (error.constraint) return `it violates the constraint "${error.constraint}"`;
  return `Postgres refused it (SQLSTATE ${error.code})`;
}
