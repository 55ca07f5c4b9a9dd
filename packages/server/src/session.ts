/** One borrowed connection, for one write. */
import { followsFailure, isMomentary, isOfLevada, mayBeStalePlan, mayBeStaleType, RetryLater } from "./failure.ts";
import { verdictOf, type Failure } from "./failure.ts";
import { Fit } from "./fit.ts";
import type { Baseline } from "./settings.ts";

export interface QueryResult {
  readonly command: string;
  readonly rowCount: number | null;
  readonly rows: Record<string, unknown>[];
}

/** A statement with options for the driver, such as how to parse its rows. They are passed on unread. */
export interface QueryConfig {
  readonly text: string;
  readonly values?: unknown[];
  readonly queryMode?: string;
}

/** What is needed of a `pg.PoolClient`. */
export interface Connection {
  query(query: string | QueryConfig, values?: unknown[]): Promise<QueryResult>;
  release(destroy?: boolean): void;
  on(event: "error", listener: () => void): unknown;
  on(event: "notice", listener: (notice: { message?: string | undefined }) => void): unknown;
  off(event: "error" | "notice", listener: (...args: any[]) => void): unknown;
  removeAllListeners(event: "error"): this;
}

/** What is needed of a `pg.Pool`. */
export interface Pool {
  connect(): Promise<Connection>;
}

type Counted = { options?: { max: number }; totalCount: number; idleCount: number; waitingCount: number };

/** Whether so many wait for a `pg.Pool` that the last must outwait a whole round of its connections. */
export function hasLine(pool: Pool): boolean {
  const { options: { max = Infinity } = {}, waitingCount } = pool as Pool & Counted;
  return waitingCount >= max;
}

/** Whether a `pg.Pool` can give a connection to a write that may hang, and still has a quarter, and at least six, for the others. */
export function hasRoom(pool: Pool): boolean {
  const { options: { max = 0 } = {}, totalCount, idleCount, waitingCount } = pool as Pool & Counted;
  return max - totalCount + idleCount - waitingCount > Math.max(6, max / 4);
}

/** Whose statement has failed. */
type Whose = "levada" | "rules" | "app";

const wear = new WeakMap<Connection, number>();
const mostWear = 64;

const now = performance.now.bind(performance);

/** A borrowed connection that breaks ends the process unless someone listens. Its statements fail all the same. */
const ignore = () => {};

/**
 * Runs statements in the order in which they were asked for, and none once the connection has been given back.
 * Only a statement that goes through `forApp` can reject the write. The failure of any other is `trouble`, and the write waits.
 */
export class Session {
  /** The first error that makes this attempt worthless, whether or not the mutator caught it. */
  trouble: unknown;
  /** That trouble is of one of Levada's own statements, so it never counts against the write. */
  blameless = false;
  /** The error that last aborted the transaction. */
  lastError: unknown;
  /** The write's id has been claimed, so what goes wrong may be the mutator's fault. */
  claimed = false;
  /** Postgres's process for the present transaction. */
  pid = 0;
  /** The connection's own settings, if it is to run mutators. */
  baseline: Baseline | undefined;
  /** Each transaction begins by discarding the connection's plans, so that none of them can be stale. */
  replans = false;
  /** A statement has failed in a way that it might not on a new connection. */
  doubtsTypes = false;
  /** An upsert has failed in a way that it might not in a new transaction. */
  mayHaveRaced = false;
  /** A statement of the app's came after the transaction had failed. It may have been meant to free a lock of the session. */
  skippedStatement = false;
  /** The present transaction has ended in a COMMIT that failed. */
  commitFailed = false;
  /** The driver has not reported the connection as lost. */
  connected = true;
  /** That of the present transaction. */
  fit = new Fit(this);
  /** The statements of the rules that the present transaction has prepared. */
  prepared = new Set<string>();
  /** The names under which those note rows, for the rules' last look. */
  notes = new Set<string>();
  /** One of the statements has failed in the present transaction, which rejects the write even if the mutator catches that. */
  failure: Failure | undefined;
  /** They are run one at a time. */
  stepwise = false;
  #began = now();
  /** The time that the statements which have ended took, and when the one that is running began. */
  #busyMs = 0;
  #busySince: number | undefined;
  readonly #lost = () => void (this.connected = false);
  #connection: Connection | undefined;
  #queue: Promise<unknown> = Promise.resolve();

  constructor(connection: Connection) {
    this.#connection = connection;
    connection.on("error", this.#lost);
  }

  /** Runs a statement of Levada's own. */
  query(query: string | QueryConfig, values?: unknown[]): Promise<QueryResult> {
    return this.#inTurn(() => this.#run(query, values, "levada"));
  }

  /** Runs a statement that the mutator has asked for, or one that sets off the app's deferred constraints. */
  forApp(query: string | QueryConfig, values?: unknown[]): Promise<QueryResult> {
    return this.#inTurn(() => this.#run(query, values, "app"));
  }

  /** Runs statements of the rules, in which one of Levada's functions fails to give a verdict. */
  forRules(script: string): Promise<QueryResult> {
    return this.#inTurn(() => this.#run(script, undefined, "rules"));
  }

  /** Runs some statements and a COMMIT in one message. Only a failure before the COMMIT leaves a transaction open. */
  commitAfter(before: string, commit: string, whose: "levada" | "rules" = "levada"): Promise<QueryResult> {
    const whoseWas = async (connection: Connection, error: unknown): Promise<Whose> => {
      this.commitFailed = !(await connection.query("SELECT").then(() => false, followsFailure));
      return !this.commitFailed || (whose === "rules" && verdictOf(error)) ? whose : "app";
    };
    return this.#inTurn(() => this.#run(`${before}; ${commit}`, undefined, whoseWas));
  }

  /** Passes on the text of each notice that Postgres sends during some work. */
  async hearing<T>(hear: (message: string | undefined) => void, work: () => Promise<T>): Promise<T> {
    const [connection, listener] = [this.#connection, ({ message }: { message?: string | undefined }) => hear(message)];
    connection?.on("notice", listener);
    return work().finally(() => connection?.off("notice", listener));
  }

  /** Notes a failure of Levada's own, and returns the error for which the write waits. */
  fail(error: unknown): unknown {
    this.blameless ||= this.trouble === undefined;
    return (this.trouble ??= error);
  }

  /** Ends the transaction, so that the write can run again. */
  async startOver(): Promise<void> {
    await this.query("ROLLBACK");
    [this.trouble, this.blameless] = [undefined, false];
  }

  #inTurn(run: () => Promise<QueryResult>): Promise<QueryResult> {
    const result = this.#queue.then(run);
    this.#queue = result.catch(ignore);
    return result;
  }

  async #run(
    query: string | QueryConfig,
    values: unknown[] | undefined,
    author: Whose | ((connection: Connection, error: unknown) => Promise<Whose>),
  ): Promise<QueryResult> {
    const connection = this.#connection;
    if (!connection) throw new RetryLater("the transaction has ended");
    this.#busySince = now();
    try {
      const result = await connection.query(query, values);
      this.lastError = undefined;
      return result;
    } catch (error) {
      const whose = typeof author !== "function" ? author : this.#connection ? await author(connection, error) : "app";
      this.lastError ??= error;
      this.skippedStatement ||= whose !== "levada" && followsFailure(error);
      if (whose === "levada" ? !followsFailure(error) : whose === "app" && isOfLevada(error)) this.fail(error);
      this.doubtsTypes ||= mayBeStaleType(error);
      if (isMomentary(error) || (mayBeStalePlan(error) && !this.replans)) this.trouble ??= error;
      throw error;
    } finally {
      this.#busyMs += now() - this.#busySince;
      this.#busySince = undefined;
    }
  }

  /** The mutator begins. The time before, as that of a wait for the claim, is not its own. */
  restartClock(): void {
    [this.#began, this.#busyMs] = [now(), 0];
  }

  /** Most of the time so far went to statements, and not to whatever else the mutator waits for. */
  get mostlyBusy(): boolean {
    const at = now();
    return 2 * (this.#busyMs + at - (this.#busySince ?? at)) > at - this.#began;
  }

  /** Notes a run of which Postgres keeps something for as long as the connection lasts. */
  wear(): void {
    if (this.#connection) wear.set(this.#connection, (wear.get(this.#connection) ?? 0) + 1);
  }

  /** Only a connection that is known to be outside a transaction may be used again. */
  end(outside: boolean): void {
    const clean = outside && !(wear.get(this.#connection!)! >= mostWear);
    this.#connection?.release(!clean);
    // A pool would raise a discarded connection's last words, such as Postgres's own timeout, as an error of its own.
    if (!clean) this.#connection?.removeAllListeners("error").on("error", ignore);
    else this.#connection?.off("error", this.#lost);
    this.#connection = undefined;
  }
}
