/**
 * Gives each transaction inside a mutator its own settings, as it would have on a connection of its own. In Postgres, a role or a
 * tenant that is set inside a savepoint outlasts it. So the settings are exchanged whenever the next statement is another's.
 *
 * Postgres lists its own settings, but not an app's, such as `app.tenant`. Those are found by their names: in the statements and
 * their values, in the app's functions and, if a function computes the name that it sets, in its policies and views.
 */
import type { Session } from "./session.ts";

type Values = Map<string, string | null>;

const dotted = String.raw`[a-z_\u0080-\uffff][\w$\u0080-\uffff]*(?:\.[a-z_\u0080-\uffff][\w$\u0080-\uffff]*)+`;
const mention = String.raw`(?:['$]|\bset\s+(?:(?:local|session)\s+)?|\breset\s+)(${dotted})`;
const [inText, asValue] = [new RegExp(mention, "gi"), new RegExp(`^${dotted}$`, "i")];

/** It reads pg_proc without an index, since rewrites.ts takes a use of that for a sign of a migration. */
const inDefinitions = String.raw`
  WITH functions AS MATERIALIZED (
    SELECT CASE WHEN prosqlbody IS NULL THEN prosrc ELSE pg_get_function_sqlbody(oid) END AS body FROM pg_catalog.pg_proc
    WHERE oid::int8 >= 16384 AND pronamespace <> 'levada'::regnamespace)
  SELECT DISTINCT lower(part[1]) AS name FROM (
    TABLE functions UNION ALL SELECT body FROM (
      SELECT concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_catalog.pg_policy
      UNION ALL SELECT pg_get_ruledef(oid) FROM pg_catalog.pg_rewrite WHERE oid >= 16384) readers (body)
    WHERE EXISTS (SELECT FROM functions WHERE body ~* $$set_config\s*\((?!\s*'[^']*'(::text)?\s*,)|execute[^;]*'\s*set\s$$)
  ) bodies, regexp_matches(replace(body, '"', ''), $$(?:'|set\s+(?:(?:local|session)\s+)?)(\w+(?:\.[\w$]+)+)$$, 'gi') part
  WHERE body ~* $$set_config|current_setting|set\s+(local\s|session\s|\S+\.)$$`;

const deferredTriggers = `SELECT format('%s.%I', connamespace::regnamespace, conname) AS name FROM pg_catalog.pg_constraint
  WHERE connamespace <> 'levada'::regnamespace GROUP BY connamespace, conname
  HAVING every(contype = 't' AND condeferred AND has_schema_privilege(connamespace, 'USAGE'))`;

/** In this order they are given up first, and taken on last, since the others may need the backend's own rights. */
const identity = ["session_authorization", "role"];

export class Settings {
  readonly #session: Session;
  readonly #names = new Set(identity);
  #hasReadDefinitions = false;
  /** The transaction whose settings are in force. With none, the mutator's own are. */
  #holder: object | undefined;
  /** The mutator's own, while there is a holder. */
  #own: Values = new Map();
  /** How each transaction's differ from those. */
  readonly #changes = new WeakMap<object, Values>();

  constructor(session: Session) {
    this.#session = session;
  }

  /** Puts a transaction's settings in force, or the mutator's own. After an error, only a rollback can run anyway. */
  async enter(transaction: object | undefined): Promise<void> {
    if (transaction === this.#holder || this.#session.lastError) return;
    if (this.#holder) {
      const changed = await this.#changed();
      this.#changes.set(this.#holder, new Map(changed));
      await this.#set(new Map(changed.map(([name]) => [name, this.#own.get(name) ?? null])), "first");
    }
    this.#holder = transaction;
    if (!transaction) return;
    if (!this.#hasReadDefinitions)
      for (const { name } of (await this.#session.query(inDefinitions)).rows) this.#names.add(name as string);
    this.#hasReadDefinitions = true;
    this.#own = await this.#read();
    await this.#set(this.#changes.get(transaction) ?? new Map(), "last");
  }

  /** Runs the deferred triggers while a transaction's settings are in force, if it has any of its own. Keys stay deferred. */
  async commit(transaction: object | undefined): Promise<void> {
    if (!transaction || this.#session.lastError) return;
    await this.enter(transaction);
    if ((await this.#changed()).length === 0) return void (this.#holder = undefined);
    const list = (await this.#session.query(deferredTriggers)).rows.map(({ name }) => name).join();
    if (list) await this.#session.forApp(`SET CONSTRAINTS ${list} IMMEDIATE; SET CONSTRAINTS ${list} DEFERRED`);
  }

  /** A transaction begins with the settings of the one that encloses it. The mutator's own must be in force. */
  inherit(transaction: object, outer: object | undefined): void {
    this.#changes.set(transaction, new Map(outer && this.#changes.get(outer)));
  }

  /** Postgres has gone back to a savepoint that was made under this transaction's settings, or the mutator's own. */
  rolledBackTo(transaction: object | undefined): void {
    this.#holder = transaction;
  }

  /** Learns the settings that a statement may be about to change. */
  async expect(text: string, values: readonly unknown[] = []): Promise<void> {
    if (!this.#holder || this.#session.lastError) return;
    const named = Array.from(text.replaceAll('"', "").matchAll(inText), (found) => found[1]!);
    const given = values.flat().filter((value): value is string => typeof value === "string" && asValue.test(value));
    const fresh = [...named, ...given].map((name) => name.toLowerCase()).filter((name) => !this.#names.has(name));
    if (fresh.length === 0) return;
    for (const name of fresh) this.#names.add(name);
    const before = await this.#read();
    for (const name of fresh) this.#own.set(name, before.get(name) ?? null);
  }

  async #changed() {
    return [...(await this.#read())].filter(([name, value]) => value !== this.#own.get(name));
  }

  async #read(): Promise<Values> {
    const { rows } = await this.#session.query(
      `SELECT name, current_setting(name, true) AS value FROM (
         SELECT lower(name) FROM pg_catalog.pg_show_all_settings() WHERE source = 'session' UNION SELECT unnest($1::text[])
       ) known (name) WHERE name !~ '^(transaction_(isolation|read_only|deferrable)$|levada[.])'`,
      [[...this.#names]],
    );
    for (const { name } of rows) this.#names.add(name as string);
    return new Map(rows.map(({ name, value }) => [name as string, value as string | null]));
  }

  async #set(values: Values, placeOfIdentity: "first" | "last"): Promise<void> {
    if (values.size === 0) return;
    // A change of the login resets the role.
    const who = values.has(identity[0]!) ? identity : identity.filter((name) => values.has(name));
    const others = [...values.keys()].filter((name) => !identity.includes(name));
    const names = placeOfIdentity === "first" ? [...who, ...others] : [...others, ...who];
    await this.#session.query(
      "SELECT set_config(name, value, true) FROM unnest($1::text[], $2::text[]) s (name, value)",
      [names, names.map((name) => (values.has(name) ? values : this.#own).get(name))],
    );
  }
}
