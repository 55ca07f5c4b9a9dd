/**
 * Gives each transaction inside a mutator its own settings, as it would have on a connection of its own. In Postgres, a role or a
 * tenant that is set inside a savepoint outlasts it. So the settings are exchanged whenever the next statement is another's.
 *
 * Postgres lists its own settings, but not an app's, such as `app.tenant`. Those are found by their names: in the statements and
 * their values, in the app's functions and, if a function computes the name that it sets, in its policies, views and defaults.
 * A statement that computes a name reports it as it runs.
 */
import { DeferredTriggers } from "./deferred.ts";
import { wrapSettingNames } from "./script.ts";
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
      UNION ALL SELECT pg_get_expr(adbin, 0) FROM pg_catalog.pg_attrdef WHERE adbin::text !~ '[{]VAR '
      UNION ALL SELECT pg_get_ruledef(oid) FROM pg_catalog.pg_rewrite WHERE oid >= 16384) readers (body)
    WHERE EXISTS (SELECT FROM functions WHERE body ~* $$set_config\s*\((?!\s*'[^']*'(::text)?\s*,)|execute[^;]*'\s*set\s$$)
  ) bodies, regexp_matches(replace(body, '"', ''), $$(?:'|set\s+(?:(?:local|session)\s+)?)(\w+(?:\.[\w$]+)+)$$, 'gi') part
  WHERE body ~* $$set_config|current_setting|set\s+(local\s|session\s|\S+\.)$$`;

/** Gives the same name, and adds it to `levada.before` with the value that its setting has, unless it is there. */
const reporting = (name: string) => `nullif(split_part(concat(set_config('levada.name', (${name})::text, true), chr(1),
  set_config('levada.before', (
    jsonb_build_object(lower(current_setting('levada.name')), current_setting(current_setting('levada.name'), true))
    || coalesce(nullif(current_setting('levada.before', true), ''), '{}')::jsonb)::text, true)), chr(1), 1), '')`;

/** In this order they are given up first, and taken on last, since the others may need the backend's own rights. */
const identity = ["session_authorization", "role"];

export class Settings {
  readonly #session: Session;
  readonly #names = new Set(identity);
  /** What looked like a name in the holder's statements. Most is data, so only what Postgres comes to know joins `#names`. */
  readonly #candidates = new Set<string>();
  readonly #deferred: DeferredTriggers;
  /** The transactions with settings of their own whose deferred triggers still wait. */
  readonly #waiting = new Set<object>();
  #hasReadDefinitions = false;
  /** The transaction whose settings are in force. With none, the mutator's own are. */
  #holder: object | undefined;
  /** The mutator's own, while there is a holder. */
  #own: Values = new Map();
  /** How each transaction's differ from those. */
  readonly #changes = new WeakMap<object, Values>();

  constructor(session: Session) {
    this.#session = session;
    this.#deferred = new DeferredTriggers(session);
  }

  /** Puts a transaction's settings in force, or the mutator's own. After an error, only a rollback can run anyway. */
  async enter(transaction: object | undefined): Promise<void> {
    if (transaction === this.#holder || this.#session.lastError) return;
    await this.#deferred.note(this.#holder);
    if (this.#holder) {
      const changed = await this.#changed();
      this.#changes.set(this.#holder, new Map(changed));
      await this.#set(new Map(changed.map(([name]) => [name, this.#own.get(name) ?? null])), "first");
    }
    this.#holder = transaction;
    await this.#deferred.beginTurn(transaction);
    if (!transaction) return;
    if (!this.#hasReadDefinitions)
      for (const { name } of (await this.#session.query(inDefinitions)).rows) this.#names.add(name as string);
    this.#hasReadDefinitions = true;
    this.#candidates.clear();
    this.#own = await this.#read();
    await this.#set(this.#changes.get(transaction) ?? new Map(), "last");
  }

  /** Runs a transaction's deferred triggers while its settings are in force, if it has any of its own. */
  async commit(transaction: object | undefined): Promise<void> {
    if (!transaction || this.#session.lastError) return;
    await this.enter(transaction);
    await this.#deferred.endModes(transaction, true);
    const changed = await this.#changed();
    if (changed.length === 0) {
      await this.#deferred.note(transaction);
      this.#holder = undefined;
    } else if (!(await this.#deferred.run(transaction))) {
      await this.enter(undefined);
      this.#waiting.add(transaction);
    }
  }

  /** The mutator has ended. Triggers that had to wait get their transactions' settings. */
  async finish(transaction: object | undefined): Promise<void> {
    await this.enter(transaction);
    if (this.#waiting.size > 0 && !this.#session.lastError) await this.#prepareTriggers([...this.#waiting], true);
  }

  /** Runs a SET CONSTRAINTS. Only one for ALL runs the marks between the waiting triggers, and the first of those is the mutator's. */
  async setConstraints<T>(words: string, send: () => Promise<T>): Promise<T> {
    if (this.#session.lastError) return send();
    const changes: Values = new Map(this.#holder && (await this.#changed()));
    if (this.#holder) this.#changes.set(this.#holder, changes);
    const writers = [...this.#waiting, ...(changes.size > 0 ? [this.#holder!] : [])];
    const own =
      writers[0] && words === "set constraints all immediate" && (await this.#prepareTriggers(writers, false));
    if (own) await this.#set(own, "first");
    else if (writers[0] && !words.endsWith(" deferred")) await this.#deferred.expectOwn(this.#holder, words);
    const result = await send();
    if (own) {
      await this.#deferred.runWith(new Map(), false);
      await this.#set(own, "first");
      await this.#set(changes, "last");
    }
    await this.#deferred.noteModes(this.#holder, words);
    return result;
  }

  /** Returns the mutator's own values of what these writers have changed. */
  async #prepareTriggers(writers: object[], atCommit: boolean): Promise<Values> {
    if (atCommit || !this.#holder) this.#own = await this.#read();
    const changed = writers.flatMap((writer) => [...this.#changes.get(writer)!.keys()]);
    const own = new Map(changed.map((name) => [name, this.#own.get(name) ?? null]));
    const back = this.#inOrder(own, "first");
    const lists = new Map<object | undefined, object[]>([[undefined, back]]);
    for (const writer of writers) lists.set(writer, [...back, ...this.#inOrder(this.#changes.get(writer)!, "last")]);
    await this.#deferred.runWith(lists, atCommit);
    return own;
  }

  /** A transaction begins with the settings of the one that encloses it. The mutator's own must be in force. */
  inherit(transaction: object, outer: object | undefined): void {
    this.#changes.set(transaction, new Map(outer && this.#changes.get(outer)));
  }

  /** Postgres has gone back to a savepoint that was made under this transaction's settings, or the mutator's own. */
  async rolledBackTo(transaction: object | undefined): Promise<void> {
    if (this.#holder && !transaction) {
      await this.#deferred.endModes(this.#holder, false);
      await this.#deferred.note("undone");
    }
    this.#holder = transaction;
  }

  /** Runs a statement of the app's, and learns which settings it may have changed. */
  async watch<T>(text: string, values: readonly unknown[] = [], send: (text: string) => Promise<T>): Promise<T> {
    if (!this.#holder || this.#session.lastError) return send(text);
    await this.#expect(text, values);
    const sent = wrapSettingNames(text, reporting);
    const result = await send(sent);
    if (sent === text) return result;
    const { rows } = await this.#session.query(
      "SELECT current_setting('levada.before', true) AS before, set_config('levada.before', '', true)",
    );
    for (const [name, value] of Object.entries<string | null>(JSON.parse((rows[0]!.before as string) || "{}"))) {
      if (!this.#own.has(name)) this.#own.set(name, value);
      this.#names.add(name);
    }
    return result;
  }

  async #expect(text: string, values: readonly unknown[]): Promise<void> {
    const named = Array.from(text.replaceAll('"', "").matchAll(inText), (found) => found[1]!);
    const given = values.flat().filter((value): value is string => typeof value === "string" && asValue.test(value));
    const fresh = [...named, ...given]
      .map((name) => name.toLowerCase())
      .filter((name) => !this.#names.has(name) && !this.#candidates.has(name));
    if (fresh.length === 0) return;
    const { rows } = await this.#session.query("SELECT current_setting(unnest($1::text[]), true) AS value", [fresh]);
    for (const [at, name] of fresh.entries()) {
      this.#candidates.add(name);
      this.#own.set(name, rows[at]!.value as string | null);
    }
  }

  async #changed() {
    return [...(await this.#read())].filter(([name, value]) => value !== this.#own.get(name));
  }

  async #read(): Promise<Values> {
    const { rows } = await this.#session.query(
      `SELECT name, current_setting(name, true) AS value FROM (
         SELECT lower(name) FROM pg_catalog.pg_show_all_settings() WHERE source = 'session' AND setting IS DISTINCT FROM reset_val
         UNION SELECT unnest($1::text[])
       ) known (name) WHERE name !~ '^(transaction_(isolation|read_only|deferrable)$|levada[.])'`,
      [[...this.#names, ...this.#candidates]],
    );
    for (const { name, value } of rows) if (value !== null) this.#names.add(name as string);
    return new Map(rows.map(({ name, value }) => [name as string, value as string | null]));
  }

  #inOrder(values: Values, placeOfIdentity: "first" | "last") {
    // A change of the login resets the role.
    const who = values.has(identity[0]!) ? identity : identity.filter((name) => values.has(name));
    const others = [...values.keys()].filter((name) => !identity.includes(name));
    const names = placeOfIdentity === "first" ? [...who, ...others] : [...others, ...who];
    return names.map((name) => ({ name, value: (values.has(name) ? values : this.#own).get(name) }));
  }

  async #set(values: Values, placeOfIdentity: "first" | "last"): Promise<void> {
    if (values.size === 0) return;
    const list = this.#inOrder(values, placeOfIdentity);
    // A function may have left a setting that the backend has no right to change. Waiting would not mend that.
    await this.#session.forApp(
      "SELECT set_config(name, value, true) FROM unnest($1::text[], $2::text[]) s (name, value)",
      [list.map(({ name }) => name), list.map(({ value }) => value)],
    );
  }
}
