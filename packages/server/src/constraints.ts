/**
 * Gives a transaction inside a mutator the deferred triggers and the `SET CONSTRAINTS` that it would have by itself. The app's
 * triggers run at its BEGIN and at its COMMIT, so each row is seen with the settings under which it was written. Keys stay deferred.
 */
import type { Command } from "./script.ts";
import type { Session } from "./session.ts";

/** The app's deferrable constraints, by the names that `SET CONSTRAINTS` takes. Tables of one schema can share such a name. */
const deferrable = `
  SELECT format('%s.%I', connamespace::regnamespace, conname) AS name, conname AS bare, bool_or(condeferred) AS defers,
    bool_or(contype = 't') AS triggers, has_schema_privilege(connamespace, 'USAGE') AND every(condeferrable) AS nameable
  FROM pg_catalog.pg_constraint
  WHERE (connamespace, conname) IN (
    SELECT connamespace, conname FROM pg_catalog.pg_constraint
    WHERE condeferrable AND connamespace <> 'levada'::regnamespace AND NOT pg_is_other_temp_schema(connamespace))
  GROUP BY connamespace, conname`;

type Row = { name: string; bare: string; defers: boolean; triggers: boolean; nameable: boolean };

const set = (rows: Row[], mode: string) => (rows[0] ? [`SET CONSTRAINTS ${rows.map(({ name }) => name)} ${mode}`] : []);

const isForAll = ({ words }: Command) => words.startsWith("set constraints all ");

export class Constraints {
  readonly #session: Session;
  /** The app's `SET CONSTRAINTS` that are in force, in order. */
  readonly #modes: Command[] = [];
  /** How many of those each open transaction began with. */
  readonly #begun: number[] = [];
  #hasTriggers = true;

  constructor(session: Session) {
    this.#session = session;
  }

  hear(command: Command): void {
    this.#modes.push(command);
  }

  /** Returns what to call after a rollback to this point. */
  mark(): () => void {
    const lengths = [this.#modes.length, this.#begun.length] as const;
    return () => void ([this.#modes.length, this.#begun.length] = lengths);
  }

  begin(): void {
    this.#begun.push(this.#modes.length);
  }

  /** Ends the modes that the innermost transaction has set. */
  async end(): Promise<void> {
    if (this.#modes.splice(this.#begun.pop()!).length > 0) await this.#send(this.#modesAnew(await this.#list()));
  }

  async runTriggers(): Promise<void> {
    if (!this.#hasTriggers) return;
    const all = await this.#list();
    const triggers = all.filter((row) => row.triggers);
    this.#hasTriggers = triggers.length > 0;
    if (!this.#hasTriggers) return;
    const defer = set(
      triggers.filter((row) => row.defers),
      "DEFERRED",
    );
    await this.#send(
      triggers.every((row) => row.nameable)
        ? [...set(triggers, "IMMEDIATE"), ...defer, ...this.#inForce.map(({ text }) => text)]
        : ["SET CONSTRAINTS ALL IMMEDIATE", ...this.#modesAnew(all)], // the only way to run one that cannot be named
    );
  }

  get #inForce(): Command[] {
    return this.#modes.slice(Math.max(this.#modes.findLastIndex(isForAll), 0));
  }

  /** Postgres cannot go back to a constraint's initial mode. On the way, no key may be checked that the app has deferred. */
  #modesAnew(all: Row[]): string[] {
    const isUnset = ({ bare }: Row) => !this.#modes.some((mode) => isForAll(mode) || mode.words.includes(` ${bare} `));
    const immediate = all.filter((row) => row.nameable && !row.defers && isUnset(row));
    return ["SET CONSTRAINTS ALL DEFERRED", ...set(immediate, "IMMEDIATE"), ...this.#inForce.map(({ text }) => text)];
  }

  async #list(): Promise<Row[]> {
    return (await this.#session.query(deferrable)).rows as Row[];
  }

  /** The app's text may end in a comment. */
  async #send(statements: string[]): Promise<void> {
    await this.#session.forApp(statements.join("\n;"));
  }
}
