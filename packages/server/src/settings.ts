/**
 * Ends the settings of a transaction inside a mutator. In Postgres, a role or a tenant that is set inside a savepoint outlasts it,
 * and nothing lists an app's settings, such as `app.tenant`. So the transaction ends with `RESET ALL`, which needs no names.
 *
 * What was in force before is then set again: for the connection, what it had when the pool first lent it; and until the commit,
 * the mutator's own and Levada's. Names are needed only for that. They come from the mutator's statements and the app's definitions.
 */
import { nextTask } from "./context.ts";
import { split } from "./script.ts";
import type { Connection, Pool, QueryConfig, Session } from "./session.ts";
import { literal } from "./statement.ts";

export type Values = ReadonlyMap<string, string>;

/** Its parts are bounded, since it is also sought in users' values. */
const dotted = String.raw`[a-z_\u0080-\uffff][\w$\u0080-\uffff]{0,62}(?:\.[a-z_\u0080-\uffff][\w$\u0080-\uffff]{0,62})+`;
const mention = String.raw`(?:['"$]|\bset\s+(?:(?:local|session)\s+)?)(${dotted})`;
const [inText, asValue] = [new RegExp(mention, "gi"), new RegExp(`^${dotted}$`, "i")];

/** It reads pg_proc without an index, since rewrites.ts takes a use of that for a sign of a migration. */
const functions = `SELECT CASE WHEN prosqlbody IS NULL THEN prosrc ELSE pg_get_function_sqlbody(oid) END AS body,
  pronamespace = 'levada'::regnamespace AS own FROM pg_catalog.pg_proc WHERE oid::int8 >= 16384`;

/** The policies, defaults and views that call `current_setting`, whose ids never change. */
const readers = `
  SELECT concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_catalog.pg_policy
    WHERE concat(polqual, polwithcheck) ~ ':funcid (2077|3294) '
  UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_catalog.pg_attrdef WHERE adbin::text ~ ':funcid (2077|3294) '
  UNION ALL SELECT pg_get_ruledef(oid) FROM pg_catalog.pg_rewrite
    WHERE CASE WHEN oid >= 16384 THEN ev_action::text ~ ':funcid (2077|3294) ' END`;

const namesIn = (bodies: string) => String.raw`
  SELECT DISTINCT lower(part[1]) AS name
  FROM (${bodies}) bodies (body), regexp_matches(replace(body, '"', ''), $$(?:'|set\s+(?:(?:local|session)\s+)?)(\w+(?:\.[\w$]+)+)$$, 'gi') part
  WHERE body ~* $$set_config|current_setting|set\s+(local\s|session\s|\S+\.)$$`;

const ofApp = `SELECT body FROM (${functions}) f WHERE NOT own`;

/** The settings that Levada's functions make or read, among a few names of tables. */
const ofLevada = `SELECT 'levada.' || split_part(rest, '''', 1) FROM (${functions}) f,
  unnest((string_to_array(body, '(''levada.'))[2:]) rest WHERE own`;

/** The settings that the statements of the rules make, and those in which `levada.rely` keeps the notes that are named in $2. */
const ofRules = `SELECT 'levada.' || split_part(rest, '''', 1) FROM pg_catalog.pg_prepared_statements,
    unnest((string_to_array(statement, '(''levada.'))[2:]) rest WHERE name = ANY($3::text[])
  UNION SELECT unnest(ARRAY['levada.page_' || note, 'levada.relied_' || note || '_' || page]) FROM unnest($2::text[]) note,
    generate_series(1, coalesce(nullif(current_setting('levada.page_' || note, true), ''), '1')::int) page`;

/** Postgres lists only its own settings. Those of the transaction itself are neither reset nor can they be set. */
const listed = `SELECT lower(name) AS name FROM pg_catalog.pg_show_all_settings()
  WHERE source = 'session' AND name !~ '^transaction_(isolation|read_only|deferrable)$'`;

const array = (texts: Iterable<string>) => `ARRAY[${Array.from(texts, literal)}]::text[]`;

const valuesOf = (names: string) => `SELECT name, current_setting(name, true) AS value FROM (${names}) names (name)`;

const toValues = (rows: Record<string, unknown>[]): Values =>
  new Map(rows.flatMap(({ name, value }) => (value === null ? [] : [[name as string, value as string]])));

const setAll = (values: Values, scope: "session" | "local") =>
  `SELECT count(set_config(name, value, ${scope === "local"})) FROM unnest(${array(values.keys())}, ${array(values.values())}) s (name, value)
   WHERE current_setting(name, true) IS DISTINCT FROM value`;

/** `RESET ALL` leaves these alone. A change of the first resets the second. */
const identity = ["session_authorization", "role"];

/** What a connection has outside any transaction. */
export interface Baseline {
  readonly values: Values;
  /** Those that the app's definitions mention. */
  readonly names: readonly string[];
  /** The statements with which the pool makes a new connection's settings, whatever their names. */
  greeting(): Promise<QueryConfig[]>;
}

const baselines = new WeakMap<Connection, Baseline>();

/** Call it outside a transaction, since a local setting hides the connection's. Postgres is asked once for each connection. */
export async function baselineOf(pool: Pool, connection: Connection, session: Session): Promise<Baseline> {
  if (!baselines.has(connection)) {
    const names = `${listed} UNION ${namesIn(`${ofApp} UNION ALL ${readers}`)}`;
    const { rows } = await session.query(`${valuesOf(names)} WHERE name !~ '^levada[.]'`);
    let greeting: Promise<QueryConfig[]> | undefined;
    baselines.set(connection, {
      values: new Map([...toValues(rows)].filter(([name, value]) => value || !name.includes("."))),
      names: rows.map(({ name }) => name as string),
      greeting: () => (greeting ??= recordGreeting(pool, connection)),
    });
  }
  return baselines.get(connection)!;
}

type Hook = (connection: unknown, done: () => void) => unknown;

/** Calls the hooks of a `pg.Pool` with a stand-in for the connection. What cannot be repeated, such as a PREPARE, is left out. */
async function recordGreeting(pool: Pool, connection: Connection): Promise<QueryConfig[]> {
  const hooked = pool as { options?: { onConnect?: Hook; verify?: Hook }; listeners?(event: string): Hook[] };
  const statements: QueryConfig[] = [];
  async function query(given: string | QueryConfig, ...rest: unknown[]) {
    const { text, values = rest.find(Array.isArray) } =
      typeof given === "string" ? ({ text: given } as QueryConfig) : given;
    for (const command of split(text))
      if (/^(set|select|with|do|call) /.test(command.words)) statements.push({ text: command.text, values });
    const result = { rows: [], rowCount: 0 };
    (rest.find((callback) => typeof callback === "function") as Function | undefined)?.(null, result);
    return result;
  }
  const standIn = Object.assign(Object.create(connection), { query, on: () => standIn, once: () => standIn });
  for (const hook of [hooked.options?.onConnect, ...(hooked.listeners?.("connect") ?? []), hooked.options?.verify]) {
    // It may miss the rows of an answer. What it has set by then is all that can be known.
    await (async () => hook?.(standIn, () => {}))().catch(() => {});
  }
  await nextTask(); // a listener need not return its promise
  return statements;
}

const mostUnsearched = 16;

export class Settings {
  readonly #session: Session;
  readonly #names = new Set(["request.jwt.claims", ...identity]);
  /** What has looked like a name since the last reading. Most is data, so only what Postgres knows joins `#names`. */
  readonly #candidates = new Set<string>();
  /** The latest statements, with their texts. Most mutators begin no transaction, and so never need them searched. */
  readonly #unsearched: [text: string, strings: string[]][] = [];
  /** The names of Levada's own. Its triggers may set them inside a transaction, for the commit. */
  #own: string[] | undefined;

  constructor(session: Session) {
    this.#session = session;
  }

  /** Notes which settings a statement of the app's may make. */
  hear(text: string, values: readonly unknown[] = []): void {
    const strings = values.flat().filter((value) => typeof value === "string");
    if (this.#unsearched.push([text, strings]) > mostUnsearched) this.#search();
  }

  #search(): void {
    for (const [text, strings] of this.#unsearched.splice(0)) this.#searchIn(text, strings);
  }

  #searchIn(text: string, strings: string[]): void {
    for (const value of strings) if (asValue.test(value)) this.#candidates.add(value.toLowerCase());
    for (const source of [text.replaceAll('"', ""), ...(/set_config/i.test(text) ? [text, ...strings] : [])])
      for (const [, name] of source.matchAll(inText)) this.#candidates.add(name!.toLowerCase());
  }

  /** Returns the app's settings that are in force. */
  async read(): Promise<Values> {
    if (!this.#own) {
      const { rows } = await this.#session.query(`${namesIn(ofApp)} UNION ${ofLevada}`);
      const names = [...rows.map(({ name }) => name as string), ...this.#session.baseline!.names];
      this.#own = names.filter((name) => name.startsWith("levada."));
      for (const name of names) this.#names.add(name);
    }
    this.#search();
    const asked = [...this.#names, ...this.#candidates].filter((name) => !name.startsWith("levada."));
    const { rows } = await this.#session.query(valuesOf(`${listed} UNION SELECT unnest($1::text[])`), [asked]);
    const values = toValues(rows);
    this.#candidates.clear();
    for (const name of values.keys()) this.#names.add(name);
    return values;
  }

  /** Ends all that has been set since `read` gave these values. */
  async restore(outer: Values): Promise<void> {
    const { values, greeting } = this.#session.baseline!;
    const { notes, prepared } = this.#session;
    const [more, names] = prepared.size > 0 ? [` UNION ${ofRules}`, [[...notes], [...prepared]]] : ["", []];
    const { rows } = await this.#session.query(valuesOf(`SELECT unnest($1::text[])${more}`), [this.#own, ...names]);
    const kept = [...outer, ...toValues(rows)].filter(([name]) => !identity.includes(name));
    const keep = setAll(new Map(kept), "local");
    // The login has the rights with which the connection got its settings. A function may have left the mutator one that the
    // backend has no right to make, which waiting would not mend.
    await this.#session.forApp(
      `SET LOCAL SESSION AUTHORIZATION DEFAULT; SET LOCAL ROLE NONE; RESET ALL; ${setAll(values, "session")}; ${keep}`,
    );
    const statements = await greeting();
    for (const statement of statements) await this.#session.query(statement);
    const become = identity.map((name) => `set_config('${name}', ${literal(outer.get(name))}, true)`);
    await this.#session.forApp(`${statements[0] ? `${keep}; ` : ""}SELECT ${become}`);
  }
}
