/** A mutator's `tx` on the backend. It sees every row: neither read rules nor write rules apply. */
import { encodeArgs, type AnyQuery, type Claims, type Json, type Schema, type Transaction } from "@levada/client";
import { MAX_IDS, serialColumn, writtenFields, type MadeRow } from "@levada/client/internal";
import { change, type Verb } from "./change.ts";
import type { Conduct } from "./conduct.ts";
import { lacksArbiter, mayBeLostRace, OutOfStep, outOfStep } from "./failure.ts";
import { Helpers, noteUserOfTx, now, pause } from "./helpers.ts";
import { isolationLevels, type Isolation } from "./isolation.ts";
import type { Locks } from "./locks.ts";
import { describeRow } from "./made.ts";
import { Operation } from "./operation.ts";
import type { PassedRows } from "./passed.ts";
import { Held, Precedence, type Intent } from "./precedence.ts";
import { Savepoints, type Origin } from "./savepoints.ts";
import { split, type Command } from "./script.ts";
import { readAnswer, select } from "./select.ts";
import type { QueryConfig, QueryResult, Session } from "./session.ts";
import { Settings } from "./settings.ts";
import { Source, type Statement } from "./statement.ts";
import { afterMicrotasks, nextTurn, Trace } from "./trace.ts";
import { fromJson } from "./values.ts";

type Ran = { readonly made: MadeRow[]; readonly value: Json | undefined };

const leftOut = (row: object, column: string) => (row as Record<string, unknown>)[column] === undefined;

/** A connection that a library has taken from `poolOf`. */
export interface Borrower {
  /** Stands for the library's transaction, from its BEGIN to its end. */
  transaction?: object;
}

const undoneByAnother =
  "a rollback to a savepoint has also undone what another part of the mutator did meanwhile: run the two one after the other";

const notUndone =
  "a ROLLBACK in the mutator could not undo its transaction alone, and so undoes the whole write: " +
  "use your ORM's transactions or savepoints, one after the other";

const lockedByItself =
  "a transaction of the mutator kept waiting for another that had taken a lock: run the two one after the other";

/** How values are printed for the nodes, and so for clients. */
const nodeStyles = ["ISO", "postgres", "UTC"];

/** The mutators of which a helper has used `tx` after the wait for it had ended. */
const careless = new WeakSet<object>();

const ignore = () => {};
const noResult: QueryResult = { command: "", rowCount: null, rows: [] };

/**
 * Only the handler may begin or end the transaction, since the write must commit together with its entry in the ledger.
 * So a library's transaction is nested in that one, as a savepoint.
 */
export class PostgresTransaction implements Transaction<Schema> {
  readonly location = "server";
  readonly claims: Claims;
  readonly isolation: Isolation;
  /** Some work that the mutator did not await has outlasted the wait for it. */
  leftRunning = false;
  readonly #schema: Schema;
  readonly #session: Session;
  readonly #passed: PassedRows | undefined;
  readonly #locks: Locks | undefined;
  readonly #savepoints = new Savepoints();
  readonly #precedence: Precedence;
  readonly #settings: Settings;
  /** Stands for a transaction that was begun without a connection of its own. It has settings and a mode, but no savepoint. */
  #bare: object | undefined;
  readonly #readOnly = new WeakSet<object>();
  readonly #trace = new Trace();
  readonly #running = new Set<Promise<unknown>>();
  readonly #failures: { error: unknown; attention: { handled: boolean } }[] = [];
  /**
   * The savepoint of a library's transaction that has rolled back. It is undone only if the mutator goes on: if the mutator
   * throws instead, the handler needs Postgres's error and locks as they are, to explain the failure and to look for a migration.
   */
  #rolledBack: string | undefined;
  /** The rows whose ids Postgres has made. */
  readonly #ids: MadeRow[] = [];
  #mutator: object | undefined;
  /** When its time is up. */
  #end = 0;
  #returned = false;
  #finished = false;
  /** When the mutator or its latest operation ended. */
  #quietSince = 0;
  #queue: Promise<unknown> = Promise.resolve();
  /** Why the write must fail, even if its mutator goes on and returns. */
  #doom: TypeError | undefined;

  constructor(
    schema: Schema,
    session: Session,
    claims: Claims,
    isolation: Isolation,
    passed?: PassedRows,
    locks?: Locks,
  ) {
    this.#locks = locks;
    this.#settings = new Settings(session);
    this.#precedence = new Precedence(session);
    this.#passed = passed;
    this.#schema = schema;
    this.#session = session;
    this.claims = claims;
    this.isolation = isolation;
  }

  read<Data>({ ast }: AnyQuery<Data>): Promise<Data> {
    const { sources, ...statement } = select(this.#schema, ast, this.claims);
    this.#expect(sources);
    return this.#start([], undefined, async () => {
      await this.#settings.enter(this.#bare);
      const before = sources.some((source) => source.styled) && (await this.#setStyles(nodeStyles));
      const { rows } = await this.#generated(statement, sources);
      if (before) await this.#setStyles(before);
      try {
        return readAnswer(this.#schema, ast, JSON.parse(rows[0]!.answer as string)) as Data;
      } catch (error) {
        throw error instanceof OutOfStep ? this.#session.fail(error) : error;
      }
    });
  }

  /** Notes an operation that the mutator is asking for. */
  #expect(sources: Source[]): void {
    this.#session.fit.note(sources);
    if (!this.#trace.conduct?.abandon) noteUserOfTx();
  }

  /** Runs a statement that was made from the schema. */
  async #generated({ text, values }: Statement, sources: Source[]): Promise<QueryResult> {
    try {
      const result = await this.#session.forApp(text, values);
      await this.#session.fit.check(sources);
      return result;
    } catch (error) {
      this.#session.trouble ??= lacksArbiter(error) ? error : outOfStep(error);
      throw error;
    }
  }

  /** Returns the styles that it has replaced, which the app's own SQL and defaults must get back. */
  async #setStyles(styles: unknown[]): Promise<unknown[]> {
    const { rows } = await this.#session.query(
      `SELECT current_setting(name) AS before, set_config(name, value, true)
       FROM unnest('{DateStyle,IntervalStyle,TimeZone}'::text[], $1::text[]) AS style (name, value)`,
      [styles],
    );
    return rows.map((row) => row.before);
  }

  readonly insert = (table: string, row: object): Promise<never> => {
    const serial = serialColumn(this.#schema, table);
    // The mutator may have changed the object by the time that it is inserted.
    const made = serial !== undefined && leftOut(row, serial) && describeRow(this.#schema, table, row);
    return this.#change("insert", table, row, (id) => {
      if (made && this.#ids.length < MAX_IDS) this.#ids.push({ ...made, id: id! });
      return (serial && fromJson(this.#schema[table]!.columns[serial]!, id!)) as never;
    });
  };
  readonly update = this.#operation("update");
  readonly upsert = this.#operation("upsert");
  readonly delete = this.#operation("delete");

  #operation(verb: Verb) {
    return (table: string, row: object): Promise<void> => this.#change(verb, table, row, ignore);
  }

  /** A mistake in the row is thrown at once, so that it fails the mutator even without an `await`. */
  #change<T>(verb: Verb, table: string, row: object, read: (id: string | undefined) => T): Promise<T> {
    const target = new Source(this.#schema, table);
    this.#expect([target.using(writtenFields(target.table, verb, row).map(([field]) => field))]);
    const { make } = change(this.#schema, verb, table, row, this.#passed);
    this.#trace.conduct?.written.push({ table: target.qualified, deletes: verb === "delete" });
    return this.#start([{ kind: "other", changes: verb !== "insert" || undefined }], undefined, async (origin) => {
      this.#savepoints.ran(origin);
      try {
        await this.#settings.enter(this.#bare);
        return read(
          await make((statement) => this.#generated(statement, [target]), this.isolation !== "read committed"),
        );
      } catch (error) {
        this.#session.mayHaveRaced ||= verb === "upsert" && mayBeLostRace(error);
        throw error;
      }
    });
  }

  sql(text: string, values: unknown[]): Promise<QueryResult["rows"]> {
    const commands = split(text);
    return this.#start(commands, undefined, async (origin) => {
      const results = await this.#script(commands, { text }, values, undefined, origin);
      return results.at(-1)?.rows ?? [];
    });
  }

  /** Gives a list of results for a text of several statements, as the driver does. */
  query(
    query: string | QueryConfig,
    values: unknown[] | undefined,
    borrower?: Borrower,
  ): Promise<QueryResult | QueryResult[]> {
    if (typeof query === "object" && "submit" in query)
      throw new TypeError("a mutator cannot use a cursor or a stream");
    const config = typeof query === "string" ? { text: query } : query;
    const commands = split(config.text);
    return this.#start(commands, borrower, async (origin) => {
      const results = await this.#script(commands, config, values, borrower, origin);
      return results.length > 1 ? results : (results[0] ?? noResult);
    });
  }

  /** Sends each statement by the extended protocol, which takes only one. So Postgres refuses what was split wrongly. */
  async #script(
    commands: Command[],
    config: QueryConfig,
    values: unknown[] | undefined,
    borrower: Borrower | undefined,
    origin: Origin,
  ) {
    const results: QueryResult[] = [];
    this.#trace.conduct?.stray();
    for (const command of commands) {
      // A named statement would stay on the pooled connection, and fail there once a migration has changed its result.
      const unnamed = { ...config, name: undefined, text: command.text, queryMode: "extended" };
      const send = () => this.#forApp(command, unnamed, values, origin.owner ?? this.#bare);
      await this.#finishRollback();
      origin.owner = borrower?.transaction;
      if (origin.owner && (command.locks || this.#precedence.isFirst(origin.owner)))
        origin.after = Math.max(origin.after, this.#precedence.lock(origin.owner, this.#savepoints.step));
      try {
        results.push((await this.#nests(command, borrower)) ? noResult : await this.#send(command, origin, send));
      } catch (error) {
        this.#savepoints.ran(origin); // it may have failed only for another part's error, whose rollback would hide that
        throw error;
      }
    }
    return results;
  }

  /** Runs a statement of the app's, with the settings and the mode of the transaction that it is in. */
  async #forApp(command: Command, config: QueryConfig, values: unknown[] | undefined, transaction?: object) {
    await this.#settings.enter(transaction);
    const run = (text: string) => this.#session.forApp({ ...config, text }, values);
    const plainly = () => this.#settings.watch(command.text, values ?? config.values, run);
    const readOnly = command.kind === "other" && this.#readOnly.has(transaction!);
    const send = readOnly ? () => this.#session.readOnly(plainly) : plainly;
    if (command.words.startsWith("set constraints ")) return this.#settings.setConstraints(command.words, plainly);
    const result = await (this.#locks?.watch(command, send) ?? send());
    if (command.kind === "undo") await this.#settings.rolledBackTo(transaction);
    return result;
  }

  /** Stands in for a statement that would begin or end a transaction, and returns false for any other. */
  async #nests({ kind, words }: Command, borrower: Borrower | undefined): Promise<boolean> {
    const send = (text: string) => this.#session.forApp(text);
    if (kind === "prepare") throw (this.#doom ??= new TypeError("a mutator cannot prepare its transaction"));
    if (kind === "begin" || kind === "configure") {
      const asked = isolationLevels.findLast((level) => words.includes(level)) ?? this.isolation;
      if (isolationLevels.indexOf(asked) > isolationLevels.indexOf(this.isolation)) {
        const fix = `give createMutatorHandler the option isolation: "${asked}"`;
        throw new TypeError(`a mutator runs at ${this.isolation}: ${fix}`);
      }
      if (kind === "begin" && borrower && !borrower.transaction) {
        await this.#settings.enter(undefined);
        borrower.transaction = await this.#savepoints.begin(this.#ids.length, send);
        this.#settings.inherit(borrower.transaction, this.#bare);
      }
      const [readOnly, readWrite] = [words.includes("read only"), words.includes("read write")];
      if (!borrower?.transaction && (kind === "begin" || readOnly)) this.#bare ??= {};
      if (readOnly || readWrite) this.#readOnly[readOnly ? "add" : "delete"](borrower?.transaction ?? this.#bare!);
      return true;
    }
    if (kind !== "commit" && kind !== "rollback") return false;
    if (kind === "rollback") {
      const savepoint = this.#savepoints.rollBack(borrower?.transaction);
      if (savepoint) [this.#rolledBack, this.#ids.length] = [savepoint.name, savepoint.ids];
    } else {
      await this.#settings.commit(borrower?.transaction ?? this.#bare);
      if (borrower?.transaction) await this.#savepoints.commit(borrower.transaction, send);
    }
    this.#precedence.end(borrower?.transaction);
    if (borrower?.transaction) borrower.transaction = undefined;
    else this.#bare = undefined;
    return true;
  }

  async #finishRollback(): Promise<void> {
    const name = this.#rolledBack;
    this.#rolledBack = undefined;
    if (!name) return;
    await this.#session.forApp(`ROLLBACK TO ${name}; RELEASE ${name}`);
    await this.#settings.rolledBackTo(undefined);
  }

  async #send({ kind, name }: Command, origin: Origin, send: () => Promise<QueryResult>): Promise<QueryResult> {
    if (kind === "other") this.#savepoints.ran(origin);
    if (kind === "release" && !this.#session.lastError && !this.#savepoints.mayRelease(name, origin)) return noResult;
    const result = await send();
    if (kind === "savepoint") origin.after = this.#savepoints.add(name, origin, this.#ids.length);
    if (kind === "release") this.#savepoints.release(name);
    if (kind === "undo") {
      const ids = this.#savepoints.undo(name, origin);
      if (ids !== undefined) this.#ids.length = ids;
      else this.#doom ??= new TypeError(undoneByAnother);
    }
    return result;
  }

  /** Throws `Held` if another part of the mutator must go first. */
  async #inTurn<T>(intents: Intent[], owner: object | undefined, origin: Origin, work: (origin: Origin) => Promise<T>) {
    await this.#finishRollback();
    const [verdict, ids] = [this.#precedence.judge(owner, origin.after, intents), this.#ids.length];
    if (verdict === "wait") throw new Held();
    if (verdict === "run" || this.#session.lastError) return work(origin);
    await this.#settings.enter(owner ?? this.#bare);
    return this.#precedence
      .tryOut(() => work(origin))
      .catch((error) => ((this.#ids.length = ids), Promise.reject(error)));
  }

  /** Runs operations one at a time, in the order in which they were asked for, but for those that are `Held`. */
  #start<T>(intents: Intent[], borrower: Borrower | undefined, work: (origin: Origin) => Promise<T>): Promise<T> {
    if (this.#finished && !this.#trace.conduct?.abandoned) {
      if (this.leftRunning) careless.add(this.#mutator!);
      throw new TypeError("tx was used after its mutator had returned: an await is missing");
    }
    const origin: Origin = { owner: undefined, after: this.#trace.savepoint };
    this.#trace.inner = true;
    this.#trace.conduct?.noteOperation();
    let settle!: (result: Promise<T>) => void;
    const operation = new Operation<T>((resolve) => (settle = resolve));
    Promise.prototype.then.call(operation, undefined, ignore); // its failure is the write's, and not the process's
    const submit = (came: boolean) => {
      const result = this.#queue.then(() => {
        if (!came) throw (this.#doom ??= new TypeError(lockedByItself));
        return this.#inTurn(intents, borrower?.transaction, origin, work);
      });
      const end = () => (this.#expectProgress(), this.#trace.resume(origin.after, () => settle(result)));
      const again = (came: boolean) => this.#finished || submit(came);
      let held = false;
      this.#running.add(result);
      this.#queue = result
        .catch(
          (error) => (held = error instanceof Held) || this.#failures.push({ error, attention: operation.attention }),
        )
        .then(() => (this.#running.delete(result), (this.#quietSince = now())))
        .then(() => (held ? this.#precedence.wait(borrower?.transaction, (this.#end - now()) / 2, again) : end()));
    };
    submit(true);
    this.#trace.inner = false;
    return operation;
  }

  /**
   * Runs a mutator, and then waits for any operations and helpers that it did not wait for.
   *
   * Work that leaves `tx` alone for a tenth of the timeout is taken to be forgotten on purpose, as a call to a service for
   * statistics is. The write must not fail, or keep its locks for long, because such a service is down. Once that has
   * proved wrong for a mutator, its helpers get half of the time that is left, and its write is saved only if they end.
   */
  run(mutator: object, start: () => unknown, timeoutMs: number, conduct?: Conduct): Promise<Ran> {
    this.#mutator = mutator;
    this.#trace.conduct = conduct;
    return this.#trace.run(() => {
      const end = (this.#end = now() + timeoutMs);
      if (!conduct?.abandon) this.#trace.helpers = new Helpers();
      const returning = this.#call(start);
      return this.#trace.own(() => this.#finish(returning, end, timeoutMs));
    });
  }

  async #call(start: () => unknown): Promise<unknown> {
    try {
      return await start();
    } finally {
      this.#returned = true;
    }
  }

  /** A mutator that has neither returned nor begun another operation waits for something else. */
  #expectProgress(): void {
    const { conduct } = this.#trace;
    if (conduct) afterMicrotasks(() => this.#returned || this.#running.size > 0 || conduct.stray());
  }

  async #finish(returning: Promise<unknown>, end: number, timeoutMs: number): Promise<Ran> {
    const { helpers, conduct } = this.#trace;
    const untilTheEnd = () => new Promise((resolve) => setTimeout(resolve, end - now()).unref?.());
    try {
      this.#expectProgress();
      const value = await returning;
      const returnedAt = now();
      for (this.#quietSince = returnedAt; ; await pause()) {
        do {
          await this.#queue;
          await nextTurn(); // a library may begin a statement a little after its call
        } while (this.#running.size > 0);
        const mayBeBusy = conduct?.hasLeftWork();
        const busy = helpers ? helpers.busy : mayBeBusy;
        if (this.#trace.unhandled.size > 0 || this.#doom || !busy) break;
        const quiet = now() - this.#quietSince;
        if (careless.has(this.#mutator!) && busy !== "library") {
          if (quiet > end - now()) throw new TypeError("a helper of the mutator has not ended: an await is missing");
        } else if (quiet > Math.min(timeoutMs / 10, end - now())) {
          this.leftRunning = busy !== "library";
          break;
        }
      }
      if (this.#quietSince === returnedAt) helpers?.excuseLibraries();
      const unheard = this.#failures.find(({ attention }) => !attention.handled);
      if (unheard) throw unheard.error;
      if (this.#trace.unhandled.size > 0) throw this.#trace.unhandled.values().next().value;
      if (this.#savepoints.keepsAbandonedWork) throw new TypeError(notUndone);
      if (this.#doom) throw this.#doom;
      if (this.#savepoints.inTransaction)
        throw new TypeError("a transaction inside the mutator has not ended: an await is missing");
      this.#finished = true;
      await this.#finishRollback();
      await this.#settings.finish(this.#bare);
      return { made: this.#ids, value: value === undefined ? undefined : encodeArgs(value) };
    } catch (error) {
      this.#finished = true;
      await this.#queue; // or what is left of it would run after the handler's ROLLBACK, and commit by itself
      await nextTurn(); // or a helper that fails with it would end the process
      if (helpers?.busy) void this.#trace.run(untilTheEnd); // as would one that finds tx closed later
      throw error;
    } finally {
      this.#finished = true;
      // Its helpers will find the connection closed. They are followed until then, so that their failures end no process.
      if (conduct?.abandoned) await untilTheEnd();
    }
  }
}

export function onBackend(tx: object, caller: string): PostgresTransaction {
  if (!(tx instanceof PostgresTransaction)) throw new TypeError(`${caller} needs the tx of a mutator on the backend`);
  noteUserOfTx();
  return tx;
}

/**
 * Runs any SQL in a mutator's transaction, for what only the backend does: locks, outboxes, tables that are not synced.
 *
 *     await sql(tx, "INSERT INTO outbox (email) VALUES ($1)", [email]);
 */
export function sql<R = Record<string, unknown>>(
  tx: Pick<Transaction<Schema>, "location">,
  text: string,
  values: unknown[] = [],
): Promise<R[]> {
  return onBackend(tx, "sql").sql(text, values) as Promise<R[]>;
}
