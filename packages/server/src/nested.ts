/**
 * Runs the app's own SQL. Only the handler may begin or end the write's transaction, since that must commit together with its entry
 * in the ledger. So a transaction inside the mutator is a savepoint, whose settings and modes end with it.
 */
import { Constraints } from "./constraints.ts";
import { Mistake, RetryLater } from "./failure.ts";
import { isolationLevels, type Isolation } from "./isolation.ts";
import type { Command } from "./script.ts";
import type { QueryConfig, QueryResult, Session } from "./session.ts";
import { Settings, type Values } from "./settings.ts";
import type { Turn, Turns } from "./turns.ts";

/** A connection that a library has taken from a mutator's pool. */
export interface Borrower {
  /** That of its transaction, from its BEGIN until it sends COMMIT or ROLLBACK. */
  turn?: Turn;
  /** It has begun a transaction, so a ROLLBACK after a failed COMMIT is in order. */
  hasBegun?: boolean;
  /** Its library runs none of the app's code between a BEGIN and its end, other than in a callback that we wrap. */
  readonly accounted?: boolean;
}

/** Returns a function that forgets what has been noted of the mutator's work since this call. */
export type Mark = () => () => void;

interface Open {
  readonly name: string;
  readonly turn: Turn;
  /** A transaction without one has no turn of its own, and is never rolled back. It only bounds settings and modes. */
  readonly borrower: Borrower | undefined;
  readonly forget: () => void;
  readonly outerSettings: Values;
  /** The library's own, oldest first. */
  readonly savepoints: { readonly name: string; readonly forget: () => void }[];
}

export const noResult: QueryResult = { command: "", rowCount: null, rows: [] };

export const rolledBack = () => new TypeError("this call was made in a transaction that has been rolled back");

const bareSavepoint =
  "a savepoint in a mutator could undo what its other parts did meanwhile: use transaction(tx, work) from @levada/server";

export class NestedTransactions {
  /** Why the write must be rejected, even if its mutator goes on and returns. */
  doom: TypeError | undefined;
  readonly #session: Session;
  readonly #turns: Turns;
  readonly #isolation: Isolation;
  readonly #mark: Mark;
  readonly #settings: Settings;
  readonly #constraints: Constraints;
  readonly #open: Open[] = [];
  /**
   * The savepoint of a transaction that has rolled back. It is undone only if the mutator goes on: if the mutator throws instead,
   * the handler needs Postgres's error and locks as they are, to explain the failure and to look for a migration.
   */
  #toUndo: string | undefined;

  constructor(session: Session, turns: Turns, isolation: Isolation, mark: Mark) {
    this.#session = session;
    this.#turns = turns;
    this.#isolation = isolation;
    this.#mark = mark;
    this.#settings = new Settings(session);
    this.#constraints = new Constraints(session);
  }

  /** Runs one statement, or stands in for it. Unless it is a ROLLBACK, its `turn` owns the connection or has been undone. */
  async run(command: Command, config: QueryConfig, values: unknown[] | undefined, turn: Turn, by?: Borrower) {
    const { kind, words } = command;
    if (by?.turn && /^(commit|rollback)$/.test(kind) && words.endsWith(" and chain"))
      this.#refuse("a transaction inside a mutator cannot be chained: send another BEGIN");
    if (kind === "rollback") return this.#rollBack(by);
    if (turn.state === "undone") throw rolledBack();
    await this.finishRollback();
    if (kind === "prepare") throw (this.doom ??= new TypeError("a mutator cannot prepare its transaction"));
    if (kind === "begin" || kind === "savepoint") this.#expectUnspoiled();
    if (kind === "begin" || kind === "configure") return this.#begin(command, by);
    if (kind === "commit") return this.#commit(by);
    this.#expectFitting(command, by);
    this.#settings.hear(command.text, values ?? config.values);
    this.#session.fit.hear(command.names);
    // The extended protocol takes only one statement, so Postgres refuses what was split wrongly. A named statement would stay
    // on the pooled connection, and fail there once a migration has changed its result.
    const unnamed = { ...config, name: undefined, text: command.text, queryMode: "extended" };
    const result = await this.#session.forApp(unnamed, values);
    if (words.startsWith("set constraints ")) this.#constraints.hear(command);
    else if (kind !== "other") this.#noteSavepoint(command);
    return result;
  }

  /** Must come before any statement. */
  async finishRollback(): Promise<void> {
    const name = this.#toUndo;
    this.#toUndo = undefined;
    if (name) await this.#session.forApp(`ROLLBACK TO ${name}; RELEASE ${name}`);
  }

  /** Ends the transactions that were begun in the owner's turn with no connection of their own. */
  async commitBare(): Promise<void> {
    while (this.#innermostIsBare) await this.#release(this.#open.at(-1)!);
  }

  get #innermostIsBare(): boolean {
    const innermost = this.#open.at(-1);
    return innermost?.turn === this.#turns.owner && !innermost.borrower;
  }

  #refuse(advice: string): never {
    throw this.#session.fail(new Mistake(advice));
  }

  /** An app's own retry would keep the snapshot that has lost, and so lose until the time is up. This error is none that it retries. */
  #expectUnspoiled(): void {
    if (!this.#session.trouble) return;
    this.#session.skippedStatement = true;
    throw new RetryLater("the whole mutator will run again, so no transaction begins in this run");
  }

  /** Refuses a savepoint that is not a library's, and a lock that comes too late for the snapshot. */
  #expectFitting({ kind, name, locks }: Command, by: Borrower | undefined): void {
    const isOwn = kind === "savepoint" || this.#open.at(-1)?.savepoints.some((savepoint) => savepoint.name === name);
    if (kind !== "other" && !(by?.turn && isOwn) && !(by?.turn && this.#session.lastError)) this.#refuse(bareSavepoint);
    if (this.#isolation === "read committed" || !locks || (locks === "other" && this.#isolation === "serializable"))
      return;
    const others = locks === "other" ? ', or "serializable" if all writers of those rows use that' : "";
    this.#refuse(
      `at ${this.#isolation}, a mutator that has waited for a lock still sees the rows from before: ` +
        `give it the isolation "read committed"${others}`,
    );
  }

  #noteSavepoint({ kind, name }: Command): void {
    const { savepoints } = this.#open.at(-1)!;
    const at = savepoints.findLastIndex((savepoint) => savepoint.name === name);
    this.#turns.owner.reserved = false;
    if (kind === "savepoint") savepoints.push({ name, forget: this.#markAll() });
    else if (kind === "release") savepoints.length = at;
    else {
      savepoints.length = at + 1;
      savepoints[at]!.forget();
    }
  }

  #markAll(): () => void {
    const marks = [this.#mark(), this.#constraints.mark()];
    return () => marks.forEach((forget) => forget());
  }

  async #begin({ kind, words }: Command, by: Borrower | undefined): Promise<QueryResult> {
    const asked = isolationLevels.findLast((level) => words.includes(level)) ?? this.#isolation;
    if (isolationLevels.indexOf(asked) > isolationLevels.indexOf(this.#isolation))
      this.#refuse(
        `a transaction asks for more than the mutator's ${this.#isolation}: give it the isolation: "${asked}"`,
      );
    const readOnly = words.includes("read only");
    // A mode that is set outside any transaction must still end before the write's own statements.
    if (kind === "begin" ? (by ? !by.turn : !this.#innermostIsBare) : readOnly && !this.#open[0]) {
      const [name, borrower] = [`levada_nested_${this.#open.length}`, kind === "begin" ? by : undefined];
      await this.#constraints.runTriggers();
      const outerSettings = await this.#settings.read();
      await this.#session.forApp(`SAVEPOINT ${name}`);
      const turn = borrower && !this.#turns.owner.reserved ? this.#turns.open() : this.#turns.owner;
      if (borrower) turn.reserved = false;
      this.#open.push({ name, turn, borrower, outerSettings, forget: this.#markAll(), savepoints: [] });
      this.#constraints.begin();
      if (borrower) Object.assign(borrower, { turn, hasBegun: true });
    }
    if (readOnly) await this.#session.forApp("SET TRANSACTION READ ONLY");
    return noResult;
  }

  async #commit(by: Borrower | undefined): Promise<QueryResult> {
    const own = by?.turn && this.#open.find(({ borrower }) => borrower === by);
    if (!own) {
      if (!by && this.#innermostIsBare) await this.#release(this.#open.at(-1)!);
      return noResult;
    }
    if (own.turn !== this.#turns.owner) this.#refuse("a transaction cannot commit inside another that it has begun");
    by.turn = undefined;
    try {
      await this.commitBare();
      await this.#release(own);
    } catch (error) {
      this.#undo(own);
      throw error;
    }
    this.#turns.close(own.turn, "ended");
    return noResult;
  }

  /** After an error this fails, where Postgres's COMMIT would quietly roll back. */
  async #release({ name, outerSettings }: Open): Promise<void> {
    await this.finishRollback();
    await this.#constraints.runTriggers();
    await this.#settings.restore(outerSettings);
    await this.#constraints.end();
    await this.#session.forApp(`RELEASE ${name}`);
    this.#open.pop();
  }

  #rollBack(by: Borrower | undefined): QueryResult {
    const own = by?.turn && this.#open.find(({ borrower }) => borrower === by);
    if (own) this.#undo(own);
    if (by?.hasBegun) by.turn = undefined;
    else this.doom ??= new TypeError("a ROLLBACK in the mutator undoes the whole write: use transaction(tx, work)");
    return noResult;
  }

  #undo(open: Open): void {
    this.#open.length = this.#open.indexOf(open);
    this.#toUndo = open.name;
    open.forget();
    this.#turns.close(open.turn, "undone");
  }
}
