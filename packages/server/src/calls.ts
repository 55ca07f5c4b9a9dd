/**
 * The calls that one run of a mutator makes on its connection, from the first until the commit. That waits for the mutator, and
 * for the calls that have been made by then. Work that the mutator did not await is no further part of its write.
 */
import type { Conduct } from "./conduct.ts";
import { later, nextTask, turnIn, within, type Run } from "./context.ts";
import { Mistake } from "./failure.ts";
import type { Isolation } from "./isolation.ts";
import { NestedTransactions, noResult, rolledBack, type Borrower, type Mark } from "./nested.ts";
import { Operation } from "./operation.ts";
import { split } from "./script.ts";
import type { QueryConfig, QueryResult, Session } from "./session.ts";
import { Turns, type Job, type Turn } from "./turns.ts";

export interface CallOptions {
  readonly isolation: Isolation;
  readonly timeoutMs: number;
  readonly conduct: Conduct | undefined;
  /** Hears of what fails after the mutator has returned. */
  readonly report: (error: unknown) => void;
}

const ambiguous =
  "a call was made during a transaction that may or may not be waiting for it: make your ORM with ormOf(tx, (pool) => …), " +
  "and in a transaction that has no callback, use only its own object, or put all of it inside transaction(tx, work)";

const stalled =
  "a part of the mutator kept waiting for an open transaction: that transaction must not await work which was begun outside it";

const ignore = () => {};

export class Calls implements Run {
  readonly #session: Session;
  readonly #options: CallOptions;
  readonly #turns: Turns;
  readonly #nested: NestedTransactions;
  /** Once the run is `over` or has `failed`, no call is taken. */
  #state: "running" | "returned" | "over" | "failed" = "running";
  readonly #failures: { error: unknown; attention: { handled: boolean } }[] = [];
  /** The mutator's promises that have failed and have no handler, with their errors. */
  readonly #unhandled = new Map<Promise<unknown>, unknown>();
  /** The transactions with callbacks that have been asked for, and have not ended. */
  readonly #callbacks = new Set<Promise<unknown>>();
  /** What a call gets once the run has ended. */
  #late: TypeError | undefined;

  constructor(session: Session, options: CallOptions, mark: Mark) {
    this.#session = session;
    this.#options = options;
    this.#turns = new Turns(options.timeoutMs);
    this.#nested = new NestedTransactions(session, this.#turns, options.isolation, mark);
  }

  /** Returns the mutator's value once its write is ready to commit. Even if this throws, no statement of its is left running. */
  async run(mutator: () => unknown): Promise<unknown> {
    try {
      this.#expectProgress();
      const value = await within(this, this.#turns.root, async () => await mutator());
      this.#state = "returned";
      do {
        await Promise.all([this.#turns.rest(), ...this.#callbacks]);
        await nextTask(); // a library may begin a statement a little after its call
      } while (this.#turns.busy || this.#callbacks.size > 0);
      const unheard = this.#failures.find(({ attention }) => !attention.handled);
      if (unheard) throw unheard.error;
      if (this.#unhandled.size > 0) throw this.#unhandled.values().next().value;
      if (this.#nested.doom) throw this.#nested.doom;
      if (this.#turns.owner !== this.#turns.root)
        throw this.mistake("a transaction inside the mutator has not ended: an await is missing");
      this.#state = "over";
      await this.#nested.finishRollback();
      if (!this.#session.lastError) await this.#nested.commitBare();
      return value;
    } catch (error) {
      this.#state = "failed";
      this.#turns.dropAll("failed");
      await this.#turns.rest();
      throw error;
    }
  }

  unhandled(error: unknown, promise: Promise<unknown>): void {
    if (this.#state === "running" || this.#state === "returned") this.#unhandled.set(promise, error);
    else if (error !== this.#late) this.#options.report(error);
  }

  handled(promise: Promise<unknown>): void {
    this.#unhandled.delete(promise);
  }

  /** Runs one of the operations of `tx`. */
  operate<T>(work: () => Promise<T>): Promise<T> {
    this.#options.conduct?.noteOperation();
    const turn = this.#turnOf(undefined);
    return this.#add({ turn }, async () => {
      if (turn().state === "undone") throw rolledBack();
      await this.#nested.finishRollback();
      return work();
    });
  }

  sql(text: string, values: unknown[]): Promise<QueryResult["rows"]> {
    return this.#script({ text }, values, undefined, (results) => results.at(-1)?.rows ?? []);
  }

  /** Gives a list of results for a text of several statements, as the driver does. */
  query(query: string | QueryConfig, values: unknown[] | undefined, by?: Borrower) {
    if (typeof query === "object" && "submit" in query)
      throw new TypeError("a mutator cannot use a cursor or a stream");
    const config = typeof query === "string" ? { text: query } : query;
    return this.#script(config, values, by, (results) => (results.length > 1 ? results : (results[0] ?? noResult)));
  }

  /** Runs work that begins a transaction, once that can own the connection. Whatever the work calls is inside that transaction. */
  takeTurn<T>(work: () => Promise<T>): Promise<T> {
    this.#options.conduct?.stray();
    const outer = this.#turnOf(undefined);
    const taking = this.#add({ turn: outer, opens: true }, async () => {
      if (outer().state === "undone") throw rolledBack();
      return Object.assign(this.#turns.open(), { scoped: true, reserved: true });
    });
    const result = (async () => {
      const turn = await taking;
      // The end of its transaction has closed it, unless it had none, or was a library's savepoint.
      const close = (state: "ended" | "undone") =>
        turn.state === "open" ? this.#add({ turn: () => turn }, () => this.#close(turn, state)) : undefined;
      try {
        const value = await within(this, turn, work);
        await close("ended");
        return value;
      } catch (error) {
        await close("undone");
        throw error;
      }
    })();
    const ended: Promise<unknown> = result.then(ignore, ignore).then(() => this.#callbacks.delete(ended));
    this.#callbacks.add(ended);
    return this.#operation((settle) => settle(result));
  }

  async #close(turn: Turn, state: "ended" | "undone"): Promise<void> {
    if (turn.state === "open") await this.#nested.commitBare().finally(() => this.#turns.close(turn, state));
  }

  #script<T>(
    config: QueryConfig,
    values: unknown[] | undefined,
    by: Borrower | undefined,
    read: (results: QueryResult[]) => T,
  ) {
    this.#options.conduct?.stray();
    const commands = split(config.text);
    const turn = this.#turnOf(by);
    const unwinds = !!by?.turn && commands.length === 1 && commands[0]!.kind === "rollback";
    return this.#add({ turn, unwinds }, async () => {
      const results: QueryResult[] = [];
      try {
        for (const command of commands) results.push(await this.#nested.run(command, config, values, turn(), by));
      } finally {
        if (by?.turn) by.turn.opaque = !by.turn.scoped && !by.accounted;
      }
      return read(results);
    });
  }

  /** An ORM has left a field out of a row of the table that SQL calls so. */
  noteLeftOut(table: string, field: string): void {
    this.#session.fit.noteLeftOut(table, field);
  }

  /** Spoils the run, even if the mutator catches this. */
  mistake(advice: string): unknown {
    return this.#session.fail(new Mistake(advice));
  }

  /** The turn of the running code. */
  get turn(): Turn {
    return turnIn(this) ?? this.#turns.root;
  }

  /** A call is in the turn of the code that makes it, or in that of its connection's transaction, whichever is further in. */
  #turnOf(by: Borrower | undefined): () => Turn {
    const ofCode = this.turn;
    return () => (by?.turn && !ofCode.live.isWithin(by.turn) ? by.turn : ofCode.live);
  }

  #add<T>(job: Pick<Job, "turn" | "unwinds" | "opens">, work: () => Promise<T>): Promise<T> {
    return this.#operation((settle) => {
      const fail = (error: unknown) => settle(Promise.reject(error));
      const refuse = (advice: string) => ((this.#session.skippedStatement = true), fail(this.mistake(advice)));
      if (this.#state === "over" || this.#state === "failed" || this.#options.conduct?.abandoned)
        return fail(this.#tooLate());
      if (!job.unwinds && this.#turns.isAmbiguous(job.turn())) return refuse(ambiguous);
      this.#turns.add({
        ...job,
        start: () => {
          const result = work();
          settle(result);
          return result.then(ignore, ignore).then(() => this.#expectProgress());
        },
        drop: (reason) =>
          reason === "stalled" ? refuse(stalled) : ((this.#session.skippedStatement = true), fail(this.#tooLate())),
      });
    });
  }

  /** Its failure is the write's, and not the process's. */
  #operation<T>(start: (settle: (result: Promise<T>) => void) => void): Promise<T> {
    const operation: Operation<T> = new Operation<T>((resolve) => start(resolve));
    Promise.prototype.then.call(operation, undefined, (error) =>
      this.#failures.push({ error, attention: operation.attention }),
    );
    return operation;
  }

  /** The write has been saved without such a call, so the app hears of the first even if nobody awaits it. */
  #tooLate(): TypeError {
    if (this.#late) return this.#late;
    this.#late = new TypeError("tx was used after its mutator had returned: an await is missing");
    if (this.#state === "over") this.#options.report(this.#late);
    return this.#late;
  }

  /** A mutator that has neither returned nor made another call waits for something else. */
  #expectProgress(): void {
    const { conduct } = this.#options;
    if (conduct?.plain) later(() => this.#state !== "running" || this.#turns.busy || conduct.stray());
  }
}
