/**
 * Tests a session again before the commit, if `levada.claim` has asked for that. A ban that is a new row waits for no lock, and the
 * mutator's snapshot hides it, so only another connection can tell.
 */
import { LockedLate, RetryLater } from "./failure.ts";
import type { Locks } from "./locks.ts";
import { Session, type Pool } from "./session.ts";

const sidePools = new WeakMap<Pool, Pool>();

/** Mutators may hold all of a pool's connections. So a `pg.Pool` gets a small one beside it, with the same options. */
function beside(pool: Pool): Pool {
  const { options, Client, constructor: Like, listeners } = pool as any;
  if (!options || !Client) return pool;
  if (!sidePools.has(pool)) {
    const own = { password: options.password, min: 0, max: 2, idleTimeoutMillis: 1000, allowExitOnIdle: true };
    const side = new Like({ ...options, ...own }).on("error", () => {});
    for (const listener of listeners.call(pool, "connect")) side.on("connect", listener);
    sidePools.set(pool, side);
  }
  return sidePools.get(pool)!;
}

async function hasSession(pool: Pool, ticket: string, late: Promise<undefined>): Promise<boolean | undefined> {
  const session = new Session(await beside(pool).connect());
  const asking = session.query("SELECT 1 WHERE levada.claim($1::text)", [ticket]).catch(() => undefined);
  const answer = await Promise.race([asking, late]);
  session.end(answer !== undefined);
  return answer && answer.rows.length > 0;
}

/** Throws unless the session still holds. With no other connection to be had, the mutator runs again, and holds off bans by a lock. */
export async function lookAgain(pool: Pool, look: string, locks: Locks, patienceMs: number): Promise<void> {
  const { ticket, tables } = JSON.parse(look) as { ticket: string; tables: string[] };
  const lock = `LOCK ${tables} IN SHARE MODE`;
  if (locks.early.has(lock)) return;
  let timer: ReturnType<typeof setTimeout> | undefined;
  const late = new Promise<undefined>((resolve) => (timer = setTimeout(() => resolve(undefined), patienceMs)));
  const holds = await Promise.race([hasSession(pool, ticket, late).catch(() => undefined), late]);
  clearTimeout(timer);
  if (holds) return;
  if (holds === false)
    throw new RetryLater("the session of this write's user has ended, so the write waits on its device");
  locks.early.add(lock);
  throw new LockedLate("no second connection could test the session");
}
