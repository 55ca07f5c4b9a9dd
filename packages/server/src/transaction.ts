/** A mutator's `tx` on the backend. It sees every row: neither read rules nor write rules apply. */
import { encodeArgs, type AnyQuery, type Claims, type Schema, type Transaction } from "@levada/client";
import { MAX_IDS, readId, serialColumn } from "@levada/client/internal";
import { change, type Verb } from "./change.ts";
import { readAnswer, select } from "./select.ts";
import type { QueryConfig, QueryResult, Session } from "./session.ts";

/** From the weakest to the strongest. */
export const isolationLevels = ["read committed", "repeatable read", "serializable"] as const;
export type Isolation = (typeof isolationLevels)[number];

const leftOut = (row: object, column: string) => (row as Record<string, unknown>)[column] === undefined;

export class PostgresTransaction implements Transaction<Schema> {
  readonly location = "server";
  readonly claims: Claims;
  readonly isolation: Isolation;
  readonly #schema: Schema;
  readonly #session: Session;
  readonly #running = new Set<Promise<unknown>>();
  /** A table and an id, for each row whose id Postgres has made. */
  readonly #ids: [string, string][] = [];
  #finished = false;
  #rollbackOnly = false;

  constructor(schema: Schema, session: Session, claims: Claims, isolation: Isolation) {
    this.#schema = schema;
    this.#session = session;
    this.claims = claims;
    this.isolation = isolation;
  }

  read<Data>({ ast }: AnyQuery<Data>): Promise<Data> {
    return this.#start(
      () => select(this.#schema, ast, this.claims),
      ({ rows }) => readAnswer(this.#schema, ast, JSON.parse(rows[0]!.answer as string)) as Data,
    );
  }

  readonly insert = (table: string, row: object): Promise<never> =>
    this.#start(
      () => change(this.#schema, "insert", table, row),
      ({ rows: [inserted] }) => {
        const serial = serialColumn(this.#schema, table);
        if (serial === undefined) return undefined as never;
        if (!inserted) throw new TypeError(`a trigger dropped the new row of ${table}, so it has no id`);
        if (leftOut(row, serial) && this.#ids.length < MAX_IDS) {
          this.#ids.push([this.#schema[table]!.sqlName ?? table, inserted.id as string]);
        }
        return readId(this.#schema, table, inserted.id) as never;
      },
    );
  readonly update = this.#operation("update");
  readonly upsert = this.#operation("upsert");
  readonly delete = this.#operation("delete");

  #operation(verb: Verb) {
    return (table: string, row: object): Promise<void> =>
      this.#start(
        () => change(this.#schema, verb, table, row),
        ({ rowCount }) => {
          if (verb === "update" && rowCount === 0) throw new Error(`there is no such row in ${table}`);
        },
      );
  }

  sql(text: string, values: unknown[]): Promise<QueryResult["rows"]> {
    return this.#start(
      () => ({ text, values }),
      ({ rows }) => rows,
    );
  }

  query(text: string | QueryConfig, values: unknown[] | undefined): Promise<QueryResult> {
    return this.#start(
      () => ({ text, values }),
      (result) => result,
    );
  }

  /** Makes the write fail even if its mutator goes on and returns. */
  setRollbackOnly(): void {
    this.#rollbackOnly = true;
  }

  /** A mistake in making the statement is thrown at once, so that it fails the mutator even without an `await`. */
  #start<T>(
    make: () => { text: string | QueryConfig; values?: unknown[] },
    read: (result: QueryResult) => T,
  ): Promise<T> {
    if (this.#finished) throw new TypeError("tx was used after its mutator had returned: an await is missing");
    const { text, values } = make();
    const result = this.#session.query(text, values).then(read);
    const forget = () => this.#running.delete(result);
    this.#running.add(result);
    result.then(forget, forget);
    return result;
  }

  /** Runs a mutator, and then waits for any operations that it did not wait for. Returns the result for `levada.report`, if any. */
  async run(mutator: () => unknown): Promise<string | undefined> {
    try {
      const value = await mutator();
      while (this.#running.size > 0) await Promise.all(this.#running);
      if (this.#rollbackOnly)
        throw new TypeError("a transaction inside the mutator rolled back, which undoes the whole write");
      if (value === undefined && this.#ids.length === 0) return undefined;
      return JSON.stringify({ ids: this.#ids, value: value === undefined ? undefined : encodeArgs(value) });
    } finally {
      this.#finished = true;
    }
  }
}

export function onBackend(tx: object, caller: string): PostgresTransaction {
  if (!(tx instanceof PostgresTransaction)) throw new TypeError(`${caller} needs the tx of a mutator on the backend`);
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
