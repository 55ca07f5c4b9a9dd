/** A connection beside the mutators', for what a transaction cannot see by itself. */
import { Session, type Pool } from "./session.ts";

/** A lookout gives up its connection after this long without use. */
const lingerMs = 1000;

/** This transaction has no snapshot and no lock while it is idle. Postgres keeps the time too, in case this process freezes. */
const begin = `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = ${5 * lingerMs}`;

const ignore = () => undefined;

/** Mutators may hold all of a pool's connections. So a `pg.Pool` gets another beside it, with the same options. */
function beside(pool: Pool): Pool {
  const { options, Client, constructor: Like, listeners } = pool as any;
  if (!options || !Client) return pool;
  const own = { password: options.password, min: 0, max: 1, idleTimeoutMillis: lingerMs, allowExitOnIdle: true };
  const side = new Like({ ...options, ...own }).on("error", ignore);
  for (const listener of listeners.call(pool, "connect")) side.on("connect", listener);
  return side;
}

/** Gives nothing if the work fails or is late. */
function within<T>(ms: number, work: Promise<T>): Promise<T | undefined> {
  let timer: ReturnType<typeof setTimeout>;
  const late = new Promise<undefined>((resolve) => (timer = setTimeout(() => resolve(undefined), ms)));
  return Promise.race([work.catch(ignore), late]).finally(() => clearTimeout(timer));
}

/**
 * The other connection, which all mutators of a pool share. It stays in a transaction between their questions. Otherwise a pooler
 * would give its place to one more mutator, until all places were held by mutators that wait for it.
 */
class Lookout {
  /** It has been asked since it last reserved a connection. */
  #wanted = false;
  readonly #pool: Pool;
  #opening: Promise<Session> | undefined;
  #users = 0;
  #idle: ReturnType<typeof setTimeout> | undefined;

  constructor(pool: Pool) {
    this.#pool = pool;
  }

  async reserve(patienceMs: number): Promise<void> {
    if (this.#wanted) {
      this.#wanted = false;
      await this.#use(patienceMs, async () => true);
    } else if (this.#opening) await within(patienceMs, this.#opening);
  }

  /** Whether a query has a row. Gives nothing if it cannot tell. */
  finds(query: string, patienceMs: number): Promise<boolean | undefined> {
    this.#wanted = true;
    return this.#use(patienceMs, async (session) => {
      const results = await session.query(`${query}; ROLLBACK; ${begin}`);
      return [results].flat().some(({ rows }) => rows.length > 0);
    });
  }

  /** A connection that is late keeps its place in the line, for the next mutator. */
  async #use(patienceMs: number, ask: (session: Session) => Promise<boolean>): Promise<boolean | undefined> {
    clearTimeout(this.#idle);
    this.#users++;
    const opening = (this.#opening ??= this.#open());
    opening.catch(() => this.#close(opening, false));
    const session = await within(patienceMs, opening);
    const answer = session && (await within(patienceMs, ask(session)));
    if (session && answer === undefined) void this.#close(opening, false);
    if (--this.#users === 0) this.#idle = setTimeout(() => this.#close(this.#opening, true), lingerMs);
    return answer;
  }

  async #open(): Promise<Session> {
    const session = new Session(await this.#pool.connect());
    await session.query(begin).catch((error) => (session.end(false), Promise.reject(error)));
    return session;
  }

  async #close(opening: Promise<Session> | undefined, sound: boolean): Promise<void> {
    if (opening !== this.#opening) return;
    this.#opening = undefined;
    const session = await opening?.catch(ignore);
    session?.end(sound && !!(await within(lingerMs, session.query("ROLLBACK"))));
  }
}

const lookouts = new WeakMap<Pool, Lookout>();

/** If earlier mutators have needed the other connection, this takes it before a burst of new ones can take all. */
export const reserveLookout = (pool: Pool, patienceMs: number) => lookouts.get(pool)?.reserve(patienceMs);

export function lookoutOf(pool: Pool): Lookout {
  if (!lookouts.has(pool)) lookouts.set(pool, new Lookout(beside(pool)));
  return lookouts.get(pool)!;
}
