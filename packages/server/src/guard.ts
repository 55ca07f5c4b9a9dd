/**
 * Runs the statements that a node has made of the rules, so that a mutator acts as its user. Nothing here knows what a rule
 * means, or judges a failure: the write is referred back to the node. protocol/README.md has the format.
 */
import type { Schema } from "@levada/client";
import {
  isPostgresError,
  judgesWrite,
  lacksPrivilege,
  misfit,
  Mistake,
  Referral,
  RunAgain,
  verdictOf,
  type Failure,
} from "./failure.ts";
import { asOther, whoAmI, type Identity } from "./identity.ts";
import type { QueryResult, Session } from "./session.ts";
import { literal, type Source } from "./statement.ts";

/** A statement's name, and its arguments: a text, the place of a value, or in a list a text that must be the write's own. */
type Step = readonly [name: string, ...args: (string | null | number | readonly [string])[]];

interface Plan {
  readonly steps?: readonly Step[];
  readonly waits?: string;
  readonly pads?: Readonly<Record<string, number>>;
  readonly rows?: readonly string[];
  readonly columns?: Readonly<Record<string, readonly string[]>>;
  readonly lacks?: readonly string[];
  readonly secret?: readonly string[];
}

/** As in a node's request. */
export interface Plans {
  readonly shapes?: Readonly<Record<string, Plan>>;
  readonly locks?: readonly string[];
  readonly begin?: readonly Step[];
  readonly end?: readonly Step[];
  readonly stepwise?: boolean;
  readonly wears?: boolean;
}

/** An operation without its values, in Postgres's names. */
export interface Shape {
  readonly verb: string;
  readonly table: string;
  readonly columns: readonly string[];
  readonly keep?: readonly string[] | undefined;
  readonly listed?: readonly string[] | undefined;
  readonly serial?: string | undefined;
  readonly snapshot?: true | undefined;
}

/** The SQL conditions on which the user may read a row, and one of its columns. The second gives nothing if it needs no test. */
export interface Sight {
  readonly rows: string;
  column(name: string): string | undefined;
  /** The same for a column that the query goes by. It throws for a secret. */
  steering(name: string): string | undefined;
}

/** A driver keeps no result of a script that fails, but passes on its notices. Postgres sends those of this level to any client. */
const progress = "levada: a step has passed";
const tellProgress = `DO $$ BEGIN RAISE INFO '${progress}'; END $$`;

const firstCell = ({ rows }: QueryResult) => String(Object.values(rows[0] ?? {})[0] ?? "");

/** Gives the error for which the write waits, if the backend's role is what keeps a rule from being tested. */
export function unfitRole(error: unknown): Mistake | undefined {
  if (verdictOf(error) === "row_security")
    return new Mistake("row-level security would hide rows from a rule: give the backend's role BYPASSRLS");
  if (!lacksPrivilege(error) || (error as { where?: string }).where) return undefined;
  return new Mistake(`${error.message}: the backend's role needs SELECT and UPDATE on the tables that the rules read`);
}

/** One run of one write. */
export class Guard {
  readonly #plans: Plans | undefined;
  readonly #session: Session;
  /** Its place among the transaction's writes. */
  readonly #place: number;
  #used = false;
  /** Who made its first operation, if the app's SQL had come before that. */
  #maker: Identity | undefined;

  constructor(plans: Plans | undefined, session: Session, place = 0) {
    this.#plans = plans;
    this.#session = session;
    this.#place = place;
    if (plans?.wears) session.wear();
  }

  /** Throws, and spoils the run, unless the node has sent one. */
  #planOf(key: string): Plan {
    if (!this.#plans) throw this.#session.fail(new Mistake("safeMutators needs nodes of this release: upgrade them"));
    if (this.#session.failure) throw refused;
    const plan = this.#plans.shapes?.[key];
    if (!plan) throw this.#session.fail(new Referral({ needs: key }));
    if (plan.waits) throw this.#session.fail(misfit(plan.waits));
    return plan;
  }

  sight(schema: Schema, { name, alias }: Source): Sight {
    const { sqlName: table = name, columns } = schema[name]!;
    const sqlName = (field: string) => columns[field]!.sqlName ?? field;
    const plan = this.#planOf(JSON.stringify({ verb: "read", table, columns: Object.keys(columns).map(sqlName) }));
    const column = (field: string) => {
      const column = sqlName(field);
      if (plan.lacks?.includes(column)) throw this.#session.fail(misfit(`${table}.${column} is not synced`));
      return Object.hasOwn(plan.columns ?? {}, column) ? plan.columns![column]!.join(alias) : undefined;
    };
    function steering(field: string) {
      if (!plan.secret?.includes(sqlName(field))) return column(field);
      throw new TypeError(`${name}.${field} is secret, so only tx.trusted may test it, join on it or order by it`);
    }
    return { rows: plan.rows!.join(alias), column, steering };
  }

  /** Comes before the mutator, where no rollback of a part of it reaches. The writes of one transaction need each step once. */
  async begin(): Promise<void> {
    const steps = this.#plans?.begin?.filter(([name]) => !this.#session.prepared.has(name)) ?? [];
    if (steps.length > 0) await this.#session.query(this.#script(steps, [])).catch((error) => this.#refer(error));
  }

  /** The n of each of a shape's arrays of `char(n)`, by Postgres's name for the column. */
  padsOf(shape: Shape): Readonly<Record<string, number>> {
    return this.#planOf(JSON.stringify(shape)).pads ?? {};
  }

  /** Makes one operation, and returns the first cell of its last statement. */
  async change(shape: Shape, values: readonly (string | null)[]): Promise<string> {
    const [key, session] = [JSON.stringify(shape), this.#session];
    if (!this.#used && this.#plans?.end && session.fit.hasHeardSql && !session.lastError)
      this.#maker = (await session.query(whoAmI)).rows[0] as Identity;
    this.#used = true;
    return this.#run(key, this.#planOf(key).steps!, values);
  }

  /**
   * Judges again the rules that have read other rows, and commits. That last look goes in one message with the COMMIT. Otherwise a
   * stall between the two would miss a revocation, and keep the turn for which other writes wait.
   *
   * The app's SQL may since have taken a role that cannot see a ban. So the look has the role that the operations were tested for.
   */
  async end<T>(own: Identity, commit: (look?: string) => Promise<T>): Promise<T> {
    const [session, steps] = [this.#session, this.#lastSteps];
    if (!steps) return commit();
    const framed = (script: string) => (session.fit.hasHeardSql ? asOther(this.#maker ?? own, script) : script);
    let passed = -1;
    try {
      if (!this.#stepwise) return await commit(framed(this.#script(steps, [])));
      const told = steps.flatMap((step) => [this.#execute(step, []), tellProgress]);
      const script = [...this.#prepare(steps), tellProgress, ...told].join("; ");
      return await session.hearing(
        (notice) => notice === progress && passed++,
        () => commit(framed(script)),
      );
    } catch (error) {
      if (session.commitFailed) throw error;
      this.#fail(error, "", Array<string>(Math.max(passed, 0)).fill("ok"), passed < 0);
    }
  }

  /** A deferred constraint has the same verdict, whether it fails in `end` or only at the commit. So has a look that is left to that. */
  failedAtCommit(error: unknown): Failure | undefined {
    const passed = this.#lastSteps?.map(() => "ok") ?? [];
    const judged = this.#used && isPostgresError(error) && (judgesWrite(error) || verdictOf(error));
    return judged ? failureOf(error, "", passed, false) : undefined;
  }

  /** Gives `written`: the bytes of the long rows that the operations have left, for which a node charges their user. */
  get weighing(): string {
    return this.#used ? "SELECT current_setting('levada.written', true) AS written" : "";
  }

  /** The last look of a write that shares its transaction. */
  get lastLook(): string[] {
    return this.#lastSteps ? [this.#script(this.#lastSteps, [])] : [];
  }

  get #lastSteps(): readonly Step[] | undefined {
    return this.#used ? this.#plans?.end : undefined;
  }

  get #stepwise(): boolean {
    return this.#session.stepwise || !!this.#plans?.stepwise;
  }

  #prepare(steps: readonly Step[]): string[] {
    const { prepared } = this.#session;
    const [names, isFirst] = [steps.map(([name]) => name).filter((name) => !prepared.has(name)), prepared.size === 0];
    for (const name of names) prepared.add(name);
    return names.length > 0 ? [`SELECT levada.prepare(ARRAY[${names.map(literal)}], ${isFirst})`] : [];
  }

  #execute([name, ...args]: Step, values: readonly (string | null)[]): string {
    const texts = args.map((arg) => {
      const text = typeof arg === "number" ? values[arg]! : Array.isArray(arg) ? this.#note(arg[0]) : arg;
      return text === null ? "NULL" : literal(text);
    });
    return `EXECUTE "${name.replace(/\W/g, "")}"${args.length > 0 ? `(${texts})` : ""}`;
  }

  #note(name: string): string {
    const own = `${this.#place}_${name}`;
    this.#session.notes.add(own);
    return own;
  }

  #script(steps: readonly Step[], values: readonly (string | null)[]): string {
    return [...this.#prepare(steps), ...steps.map((step) => this.#execute(step, values))].join("; ");
  }

  /** Throws if a failure is not the write's. */
  #refer(error: unknown): never {
    const reason = verdictOf(error) === "lost" ? new Referral({ lost: true }) : unfitRole(error);
    if (reason) this.#session.trouble = undefined;
    throw reason ? this.#session.fail(reason) : error;
  }

  /** A driver does not say which statement of a script has failed. So the mutator then runs again, with one at a time. */
  async #run(shape: string, steps: readonly Step[], values: readonly (string | null)[]): Promise<string> {
    const session = this.#session;
    if (session.lastError) throw session.lastError;
    const verdicts: string[] = [];
    let preparing = false;
    try {
      if (!this.#stepwise) return firstCell([await session.forRules(this.#script(steps, values))].flat().at(-1)!);
      for (const step of steps) {
        preparing = true;
        for (const prepare of this.#prepare([step])) await session.forRules(prepare);
        preparing = false;
        verdicts.push(firstCell(await session.forRules(this.#execute(step, values))));
      }
      return verdicts.at(-1)!;
    } catch (error) {
      this.#fail(error, shape, verdicts, preparing);
    }
  }

  #fail(error: unknown, shape: string, verdicts: string[], preparing: boolean): never {
    const [session, wasStepwise] = [this.#session, this.#stepwise];
    if (session.trouble || !isPostgresError(error)) throw error;
    if (verdictOf(error) === "lost" || unfitRole(error)) this.#refer(error);
    session.stepwise = true;
    if (!wasStepwise) throw session.fail(new RunAgain("a statement of the rules has failed"));
    session.failure = failureOf(error, shape, verdicts, preparing);
    throw refused;
  }
}

/** All that the mutator learns. It could otherwise pass on what a rejection must not tell. */
const refused = new Error("an operation was refused, so the write is rejected");

function failureOf(error: Error, shape: string, verdicts: string[], preparing: boolean): Failure {
  const { code, routine, where, schema, table, column, constraint } = error as unknown as Record<string, string>;
  const [message, context] = [error.message.slice(0, 1000), preparing ? undefined : where?.slice(0, 100)];
  const brief = verdicts.map((verdict) => verdict.slice(0, 100));
  return { shape, verdicts: brief, code, message, routine, where: context, schema, table, column, constraint };
}
