/** A mutator's `tx` on the backend. The trusted one sees every row. The user's is the same transaction, under the rules. */
import { encodeArgs, type AnyQuery, type Claims, type Json, type Schema, type Transaction } from "@levada/client";
import type { UserTransaction } from "@levada/client";
import { MAX_IDS, serialColumn, writtenFields, type NewRow } from "@levada/client/internal";
import { Calls, type CallOptions } from "./calls.ts";
import { change, type Locator, type Verb } from "./change.ts";
import type { Conduct } from "./conduct.ts";
import { Expansion } from "./expansion.ts";
import { lacksArbiter, mayBeLostRace, OutOfStep, outOfStep } from "./failure.ts";
import { unfitRole, type Guard } from "./guard.ts";
import { guardedChange } from "./guarded.ts";
import type { Isolation } from "./isolation.ts";
import { describeRow, refuseRepeat, type MadeRow } from "./made.ts";
import type { Borrower } from "./nested.ts";
import type { PassedRows } from "./passed.ts";
import { Reads, type Contested } from "./reads.ts";
import { readAnswer } from "./answer.ts";
import { select, type Sights } from "./select.ts";
import type { QueryResult, Session } from "./session.ts";
import { Source, type Statement } from "./statement.ts";
import { fromJson } from "./values.ts";

interface Options extends CallOptions {
  readonly passed: PassedRows;
  readonly contested: Contested;
  readonly guard: Guard;
}

const leftOut = (row: object, column: string) => (row as Record<string, unknown>)[column] === undefined;

/** How values are printed for the nodes, and so for clients. */
const nodeStyles = ["ISO", "postgres", "UTC"];

const ignore = () => {};

export class PostgresTransaction implements Transaction<Schema> {
  readonly location = "server";
  readonly claims: Claims;
  readonly isolation: Isolation;
  readonly calls: Calls;
  readonly #schema: Schema;
  readonly #session: Session;
  readonly #passed: PassedRows;
  readonly #guard: Guard;
  readonly #conduct: Conduct | undefined;
  /** At the other levels, Postgres itself fails a write to a row that has changed. */
  readonly #reads: Reads | undefined;
  readonly #expansion = new Expansion();
  /** The rows whose ids Postgres has made. */
  readonly #ids: MadeRow[] = [];

  constructor(schema: Schema, session: Session, claims: Claims, options: Options) {
    this.#schema = schema;
    this.#session = session;
    this.#passed = options.passed;
    this.#guard = options.guard;
    this.#conduct = options.conduct;
    this.claims = claims;
    this.isolation = options.isolation;
    if (this.isolation === "read committed")
      this.#reads = new Reads(schema, claims, session, (...args) => this.#printed(...args), options.contested);
    this.calls = new Calls(session, options, () => {
      const [{ length }, forgetLocks] = [this.#ids, this.#reads?.mark()];
      return () => ((this.#ids.length = length), forgetLocks?.());
    });
  }

  async run(mutator: () => unknown): Promise<{ made: MadeRow[]; value: Json | undefined }> {
    await this.#reads?.begin();
    const value = await this.calls.run(mutator);
    return { made: this.#ids, value: value === undefined ? undefined : encodeArgs(value) };
  }

  /** Gives `safeMutators` the user's `tx`. */
  [Symbol.for("levada.asUser")](): UserTransaction<Schema> {
    const sights: Sights = (rows) => this.#guard.sight(this.#schema, rows);
    return {
      location: this.location,
      claims: this.claims,
      trusted: this,
      read: (query) => this.#read(query, sights),
      insert: (table, row, label?: unknown) => this.#insert(table, row, label, true),
      update: this.#operation("update", true),
      upsert: this.#operation("upsert", true),
      delete: this.#operation("delete", true),
    };
  }

  read<Data>(query: AnyQuery<Data>): Promise<Data> {
    return this.#read(query);
  }

  #read<Data>({ ast }: AnyQuery<Data>, sights?: Sights): Promise<Data> {
    const selected = select(this.#schema, ast, this.claims, { sights, versioned: this.#reads && (() => true) });
    this.#session.fit.note(selected.sources);
    const answer = async () => JSON.parse((await this.#printed(selected, selected.sources))[0]!.answer as string);
    return this.calls.operate(async () => {
      try {
        return readAnswer(this.#schema, ast, await (this.#reads?.read(ast, selected, sights) ?? answer())) as Data;
      } catch (error) {
        const unfit = sights && unfitRole(error);
        if (unfit) throw (this.#session.trouble = unfit);
        throw error instanceof OutOfStep ? this.#session.fail(error) : error;
      }
    });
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

  /** Runs such a statement with its values printed as for clients. */
  async #printed(statement: Statement, sources: Source[]): Promise<QueryResult["rows"]> {
    const before = sources.some((source) => source.styled) && (await this.#setStyles(nodeStyles));
    const { rows } = await this.#generated(statement, sources);
    if (before) await this.#setStyles(before);
    return rows;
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

  readonly insert = (table: string, row: object, label?: unknown) => this.#insert(table, row, label, false);
  readonly update = this.#operation("update", false);
  readonly upsert = this.#operation("upsert", false);
  readonly delete = this.#operation("delete", false);

  #insert(table: string, row: object, label: unknown, asUser: boolean): Promise<never> {
    const serial = serialColumn(this.#schema, table);
    // The mutator may have changed the object by the time that it is inserted.
    const made = serial && leftOut(row, serial) ? describeRow(this.#schema, table, row, label) : undefined;
    const read = (id: string | undefined) => {
      if (made && this.#ids.length < MAX_IDS) this.#ids.push({ ...made, id: id! });
      return (serial && fromJson(this.#schema[table]!.columns[serial]!, id!)) as never;
    };
    return this.#change("insert", table, row, asUser, read, made);
  }

  #operation(verb: Verb, asUser: boolean) {
    return (table: string, row: object, options?: unknown): Promise<void> => {
      if (Object(options).ifUnchanged)
        throw new TypeError("a mutator cannot use ifUnchanged: read the row, and compare");
      return this.#change(verb, table, row, asUser, ignore);
    };
  }

  /** A mistake in the row is thrown at once, so that it fails the mutator even without an `await`. */
  #change<T>(
    verb: Verb,
    table: string,
    row: object,
    asUser: boolean,
    read: (id: string | undefined) => T,
    made?: NewRow,
  ): Promise<T> {
    const target = new Source(this.#schema, table);
    this.#session.fit.note([target.using(writtenFields(target.table, verb, row).map(([field]) => field))]);
    const scene = { schema: this.#schema, guard: this.#guard, session: this.#session, expansion: this.#expansion };
    const { make, texts } = asUser
      ? guardedChange(scene, verb, table, row, this.#passed)
      : change(this.#schema, verb, table, row, this.#passed);
    this.#expansion.add(
      Array.from(texts, ([field, text]) => [target.table.columns[field]!, text]),
      asUser,
    );
    this.#conduct?.written.push({ table: target.qualified, deletes: verb === "delete" });
    const run = (statement: Statement) => this.#generated(statement, [target]);
    const check = (locator: Locator) => this.#reads!.check(verb, table, locator);
    return this.calls.operate(async () => {
      if (made) refuseRepeat(this.#ids, made); // only now, since a rollback frees a label
      try {
        const id = await make(run, !this.#reads, this.#reads?.has(table) ? check : undefined);
        if (asUser) await this.#session.fit.check([target]);
        return read(id);
      } catch (error) {
        this.#session.mayHaveRaced ||= verb === "upsert" && mayBeLostRace(error);
        throw error;
      }
    });
  }
}

/** The `tx` of `safeMutators` is not one, but its `trusted` is. */
export type Trusted = Pick<Transaction<Schema>, "location"> & { readonly trusted?: undefined };

export function onBackend(tx: object, caller: string): Calls {
  if ("trusted" in tx && tx.trusted instanceof PostgresTransaction)
    throw tx.trusted.calls.mistake(`no rule can guard ${caller}, so give it tx.trusted`);
  if (!(tx instanceof PostgresTransaction)) throw new TypeError(`${caller} needs the tx of a mutator on the backend`);
  return tx.calls;
}

/**
 * Runs any SQL in a mutator's transaction, for what only the backend does: locks, outboxes, tables that are not synced.
 *
 *     await sql(tx.trusted, "INSERT INTO outbox (email) VALUES ($1)", [email]);
 */
export function sql<R = Record<string, unknown>>(tx: Trusted, text: string, values: unknown[] = []): Promise<R[]> {
  return onBackend(tx, "sql").sql(text, values) as Promise<R[]>;
}

/**
 * Runs a part of a mutator as a transaction of its own. If `work` throws, all that it did is undone, and the mutator may go on.
 * Its settings end with it. The mutator's other parts wait meanwhile.
 *
 *     await transaction(tx, () => tx.insert("tag", { name })).catch(() => {});
 */
export function transaction<Tx extends Pick<Transaction<Schema>, "location">, T>(
  tx: Tx,
  work: (tx: Tx) => T,
): Promise<Awaited<T>> {
  const calls = onBackend((tx as { trusted?: object }).trusted ?? tx, "transaction");
  const own: Borrower = {};
  return calls.takeTurn(async (): Promise<Awaited<T>> => {
    await calls.query("BEGIN", undefined, own);
    try {
      const value = await work(tx);
      await calls.query("COMMIT", undefined, own);
      return value;
    } catch (error) {
      await calls.query("ROLLBACK", undefined, own);
      throw error;
    }
  });
}
