/**
 * Tests a session again before the commit, if `levada.claim` has asked for that. A ban that is a new row waits for no lock, and the
 * mutator's snapshot hides it, so only another connection can tell.
 */
import { RetryLater, RunAgain } from "./failure.ts";
import { lookoutOf } from "./lookout.ts";
import type { Pool } from "./session.ts";
import { literal } from "./statement.ts";

/**
 * Throws unless the session still holds. With no other connection to be had, the mutator runs again, and holds off bans by a lock.
 * That is added to the statements that come `early` in its runs.
 */
export async function lookAgain(pool: Pool, look: string, early: Set<string>, patienceMs: number): Promise<void> {
  const { ticket, tables } = JSON.parse(look) as { ticket: string; tables: string[] };
  const lock = `LOCK ${tables} IN SHARE MODE`;
  if (early.has(lock)) return;
  const holds = await lookoutOf(pool).finds(`SELECT 1 WHERE levada.claim(${literal(ticket)}::text)`, patienceMs);
  if (holds) return;
  if (holds === false)
    throw new RetryLater("the session of this write's user has ended, so the write waits on its device");
  early.add(lock);
  throw new RunAgain("no second connection could test the session");
}
