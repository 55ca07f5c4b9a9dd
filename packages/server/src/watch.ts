/**
 * Finds out whether a slow mutator's time goes to its statements. To the driver, a slow or silent link looks the same. So Postgres
 * is asked, on another connection, what the session is doing. internal/write/activity.go asks the same, if its role may.
 */
import { isPostgresError } from "./failure.ts";
import { lookoutOf } from "./lookout.ts";
import type { Pool, Session } from "./session.ts";

/** So many, in the second half of the mutator's time. */
const mostLooks = 5;

const patienceMs = 2000;

/** Postgres shows a session only to those who have its login's rights. */
const atWork = (pid: number) => `SET LOCAL ROLE NONE; SELECT 1 FROM pg_catalog.pg_stat_get_activity(${pid})
  WHERE state_change > clock_timestamp() - interval '100 ms' OR state = 'active' AND wait_event_type IS DISTINCT FROM 'Client'`;

/** Watches one run, from its start. */
export class Watch {
  readonly #session: Session;
  readonly #looks: Promise<boolean | undefined>[] = [];
  #timer: ReturnType<typeof setTimeout>;

  constructor(pool: Pool, session: Session, timeoutMs: number) {
    this.#session = session;
    const look = (left: number) => {
      if (session.mostlyBusy) this.#looks.push(lookoutOf(pool).finds(atWork(session.pid), patienceMs));
      if (left > 0) this.#timer = setTimeout(look, timeoutMs / 2 / mostLooks, left - 1);
    };
    this.#timer = setTimeout(look, timeoutMs / 2, mostLooks - 1);
  }

  stop(): void {
    clearTimeout(this.#timer);
  }

  /** Takes the error with which the run's time has ended. */
  async sawWork(error: unknown): Promise<boolean> {
    this.stop();
    if (!this.#session.mostlyBusy) return false;
    if (isPostgresError(error) && error.code === "57014") return true;
    const looks = await Promise.all(this.#looks);
    return looks.filter((busy) => busy === true).length > looks.filter((busy) => busy === false).length;
  }
}
