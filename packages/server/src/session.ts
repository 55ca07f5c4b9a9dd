/** One borrowed connection, for one write. */
import { isMomentary, mayBeStalePlan, mayBeStaleType, RetryLater } from "./failure.ts";

export interface QueryResult {
  readonly command: string;
  readonly rowCount: number | null;
  readonly rows: Record<string, unknown>[];
}

/** A statement with options for the driver, such as how to parse its rows. They are passed on unread. */
export interface QueryConfig {
  readonly text: string;
  readonly queryMode?: string;
}

/** What is needed of a `pg.PoolClient`. */
export interface Connection {
  query(query: string | QueryConfig, values?: unknown[]): Promise<QueryResult>;
  release(destroy?: boolean): void;
  on(event: "error", listener: () => void): unknown;
  off(event: "error", listener: () => void): unknown;
  removeAllListeners(event: "error"): this;
}

/** What is needed of a `pg.Pool`. */
export interface Pool {
  connect(): Promise<Connection>;
}

/** A borrowed connection that breaks ends the process unless someone listens. Its statements fail all the same. */
const ignore = () => {};

/** Runs statements in the order in which they were asked for, and none once the connection has been given back. */
export class Session {
  /** The first error that makes this attempt worthless, whether or not the mutator caught it. */
  trouble: unknown;
  /** The error that last aborted the transaction. */
  lastError: unknown;
  /** The write's id has been claimed, so what goes wrong may be the mutator's fault. */
  claimed = false;
  /** Each transaction begins by discarding the connection's plans, so that none of them can be stale. */
  replans = false;
  /** A statement has failed in a way that it might not on a new connection. */
  doubtsTypes = false;
  /** An upsert has failed in a way that it might not in a new transaction. */
  mayHaveRaced = false;
  /** The driver has not reported the connection as lost. */
  connected = true;
  readonly #began = Date.now();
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

  query(query: string | QueryConfig, values?: unknown[]): Promise<QueryResult> {
    const result = this.#queue.then(() => this.#run(query, values));
    this.#queue = result.catch(ignore);
    return result;
  }

  async #run(query: string | QueryConfig, values?: unknown[]): Promise<QueryResult> {
    if (!this.#connection) throw new RetryLater("the transaction has ended");
    this.#busySince = Date.now();
    try {
      const result = await this.#connection.query(query, values);
      this.lastError = undefined;
      return result;
    } catch (error) {
      this.lastError ??= error;
      this.doubtsTypes ||= mayBeStaleType(error);
      if (isMomentary(error) || (mayBeStalePlan(error) && !this.replans)) this.trouble ??= error;
      throw error;
    } finally {
      this.#busyMs += Date.now() - this.#busySince;
      this.#busySince = undefined;
    }
  }

  /** Most of the time so far went to statements, and not to whatever else the mutator waits for. */
  get mostlyBusy(): boolean {
    const now = Date.now();
    return 2 * (this.#busyMs + now - (this.#busySince ?? now)) > now - this.#began;
  }

  /** Only a connection that is known to be outside a transaction may be used again. */
  end(clean: boolean): void {
    this.#connection?.release(!clean);
    // A pool would raise a discarded connection's last words, such as Postgres's own timeout, as an error of its own.
    if (!clean) this.#connection?.removeAllListeners("error").on("error", ignore);
    else this.#connection?.off("error", this.#lost);
    this.#connection = undefined;
  }
}
