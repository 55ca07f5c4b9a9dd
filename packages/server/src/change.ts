/** The four row operations, as a mutator runs them. They mean what those of a client do in internal/write. */
import type { ColumnType, Schema } from "@levada/client";
import { holdsJson, originOf, serialColumn, writtenFields, writtenLiteral, type Stored } from "@levada/client/internal";
import { mayBeLostRace, UnknownColumn } from "./failure.ts";
import { PassedRows } from "./passed.ts";
import { readable } from "./select.ts";
import type { QueryResult } from "./session.ts";
import { ownRow, Parameters, Source, type Statement } from "./statement.ts";
import { keepsSpaces, storedIn, writtenText } from "./values.ts";

export type Verb = "insert" | "update" | "upsert" | "delete";

/** Postgres has no name this long, and a node reads only so much of an answer. */
const longestName = 200;

/** Tells the place that one update has noted from that of an earlier one. */
let updates = 0;

type Run = (statement: Statement) => Promise<QueryResult>;

/** Makes statements that select a list of expressions, in which the row is called `t`. */
export interface Locator {
  /** From the row that has the change's key. */
  stored(list: string, lock: string): Statement;
  /** From a row that has nothing but that key. */
  given(list: string): Statement;
}

/** Who wrote the present version of a row, if there is one. */
export type Found = "none" | "own" | "another's";

/** Throws if the row has changed since the mutator read it. See reads.ts. */
export type Check = (locator: Locator) => Promise<Found>;

/** The statement that makes the change, if no trigger is in the way and no stored value has to be kept. */
export interface Change extends Statement {
  /** By field: the values that it writes, and Postgres's input for them. */
  readonly given: ReadonlyMap<string, unknown>;
  readonly texts: ReadonlyMap<string, string | null>;
  readonly locator: Locator;
  /** Why it may not make a new row. */
  readonly ifNew: TypeError | undefined;
  /**
   * Makes the change in any case. For an insert, it gives the row's serial column as text, if it has one.
   * Unless the transaction has `oneSnapshot`, another's change of the row does not fail it, and could pass for a trigger's.
   */
  make(run: Run, oneSnapshot: boolean, check?: Check): Promise<string | undefined>;
}

/** Tests whether a table has a trigger that could skip a new row, or has partitions, which may. */
const hasSkipper = (name: string) => `(SELECT relkind = 'p' OR EXISTS (
    SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = c.oid AND tgtype & 7 = 7)
  FROM pg_catalog.pg_class c WHERE oid = to_regclass(${name}))`;

/** A test of whether a stored value would be read as the given one, though it has more to it. internal/write has the like. */
function readsAs(type: ColumnType, stored: string, given: string): string | undefined {
  if (!type.elem || holdsJson(type)) return undefined;
  const butForBounds = `${stored}::text = array_dims(${stored}) || '=' || ${given}::text`;
  if (type.elem.name === "bpchar" && !keepsSpaces(type))
    return `${butForBounds} OR to_jsonb(${stored}::text[]) = to_jsonb(${given})`;
  return butForBounds;
}

/** A `bpchar` without a length stores the trailing spaces that tests leave out. `char(n)` pads anew. */
function writtenAs(type: ColumnType): ColumnType {
  if (type.elem) return { ...type, elem: writtenAs(type.elem) };
  return type.name === "bpchar" && !type.width ? { ...type, name: "text" } : type;
}

/**
 * The fields to write, or an error for one that the schema lacks. What the app has left unchanged need not be written to the row
 * that it came from, but a new row would lose it. So there may be an error `ifNew`.
 */
function knownFields(schema: Schema, name: string, verb: Verb, row: object, passed: PassedRows) {
  const table = schema[name]!;
  const given = new Map(writtenFields(table, verb, row));
  const sqlName = table.sqlName ?? name;
  const known = Object.entries(table.columns).map(([field, column]) => column.sqlName ?? field);
  const refusal = (field: string) => {
    const column = passed.column(sqlName, field);
    // No release would bring a column that the backend has under another name, so the node must not wait for one.
    if (known.includes(column)) return new TypeError(`${name} has no column ${field.slice(0, longestName)}`);
    return new UnknownColumn(sqlName, column.slice(0, longestName), known);
  };
  const operation = `${verb} ${name} ${Object.keys(table.columns).filter((field) => given.has(field))}`;
  let ifNew: TypeError | undefined;
  for (const field of given.keys()) {
    if (Object.hasOwn(table.columns, field)) continue;
    if (!passed.isRelated(sqlName, known, field, given)) {
      if (verb === "insert" || !passed.isLeftOver(sqlName, table.key, known, field, given)) throw refusal(field);
      ifNew ??= refusal(field);
    }
    if (!passed.isSpare(sqlName, field) && !passed.trial.hasCleared(operation)) throw refusal(field);
    given.delete(field);
  }
  passed.trial.note(operation);
  return { given, ifNew };
}

export function change(schema: Schema, verb: Verb, table: string, row: object, passed = new PassedRows()): Change {
  const target = new Source(schema, table);
  const { key } = target.table;
  const { given, ifNew } = knownFields(schema, table, verb, row, passed);
  const serial = verb === "insert" ? serialColumn(schema, table) : undefined;
  const missing = key.find((column) => !given.has(column) && column !== serial);
  if (missing !== undefined) throw new TypeError(`a row of ${table} needs its key column ${missing}`);

  const columns = [...given.keys()];
  const others = columns.filter((column) => !key.includes(column));
  const origins = new Map(columns.map((column) => [column, originOf(row, column)]));
  const json = others.filter((column) => holdsJson(target.type(column)) && !origins.get(column));
  const textOf = (column: string, before: Stored | undefined) =>
    writtenText(writtenAs(target.type(column)), writtenLiteral(target.type(column), given.get(column), before));
  const texts = new Map(columns.map((column) => [column, textOf(column, origins.get(column))]));
  const findable = key.every((column) => given.has(column) && !/json|array/.test(target.type(column).kind));

  const skipped = () => new Error(`a trigger skipped the row of ${table}`);

  let parameters = new Parameters();
  /** Takes the parameters that its text has just added. */
  const statement = (text: string): Statement => {
    const { values } = parameters;
    parameters = new Parameters();
    return { text, values };
  };
  const value = (column: string) => parameters.add(texts.get(column)!);
  const typed = (column: string, to: string) => `CASE WHEN false THEN ${target.column(column)} ELSE ${to} END`;
  const assign = (column: string, to: string) => {
    const stored = target.column(column);
    const same = readsAs(target.type(column), stored, typed(column, to));
    return `${target.bare(column)} = ${same ? `CASE WHEN ${same} THEN ${stored} ELSE ${to} END` : to}`;
  };
  const hasValue = (column: string) => {
    const [was, now] = [target.column(column), typed(column, value(column))];
    return `(${was}::text COLLATE "C" IS NOT DISTINCT FROM ${now}::text OR to_jsonb(${was}) = to_jsonb(${now}))`;
  };
  const quote = (column: string) => target.bare(column);
  const list = (names: readonly string[], each = quote) => names.map(each).join(", ");
  // Postgres would take a bare parameter beside a composite value for an anonymous record, which it cannot read.
  const keyValue = (column: string) =>
    target.type(column).kind === "other" ? typed(column, value(column)) : value(column);
  const where = () => `WHERE ${key.map((column) => target.equals(column, () => keyValue(column))).join(" AND ")}`;
  const insert = () =>
    `INSERT INTO ${target} ${columns.length > 0 ? `(${list(columns)}) VALUES (${list(columns, value)})` : "DEFAULT VALUES"}`;
  const id = serial === undefined ? "NULL" : `${target.column(serial)}::text`;

  const sql: Record<Verb, () => string> = {
    insert: () => (serial === undefined ? insert() : `${insert()} RETURNING ${id} AS id`),
    delete: () => `DELETE FROM ${target} ${where()}`,
    update: () =>
      others.length === 0
        ? `SELECT FROM ${target} ${where()} FOR NO KEY UPDATE`
        : `UPDATE ${target} SET ${list(others, (column) => assign(column, value(column)))} ${where()}`,
    upsert: () =>
      `${insert()} ON CONFLICT (${list(key)}) DO ` +
      (others.length === 0 ? "NOTHING" : `UPDATE SET ${list(others, (c) => assign(c, `excluded.${quote(c)}`))}`),
  };

  /** Returns the row's place. The parts of its JSON that are read the same will stay as they are stored. */
  async function find(run: Run): Promise<string | undefined> {
    const read = ["ctid::text AS place", ...json.map((column, i) => `${readable(target, column)}::text AS json${i}`)];
    const lock = others.length > 0 ? "FOR NO KEY UPDATE" : ""; // which a role may take only if it may update
    const { rows } = await run(statement(`SELECT ${read.join(", ")} FROM ${target} ${where()} ${lock}`));
    for (const [i, column] of json.entries()) {
      const before =
        rows[0] && storedIn(target.type(column), JSON.parse((rows[0][`json${i}`] as string | null) ?? "null"));
      // A mutator that does not await its change may have edited the value since.
      if (before && textOf(column, undefined) === texts.get(column)) texts.set(column, textOf(column, before));
    }
    return rows[0]?.place as string | undefined;
  }

  /** A BEFORE trigger may have skipped the row. That is fine if the row is as was asked, or the trigger has changed it. */
  async function judgeUnwritten(run: Run, place: string | undefined) {
    if (place === undefined && verb === "update") throw new Error(`there is no such row in ${table}`);
    if (!findable && (verb === "delete" || (verb === "upsert" && others.length === 0))) return undefined;
    if (findable) {
      const touched = `(ctid::text IS DISTINCT FROM ${parameters.add(place ?? null)} AND ${ownRow})`;
      const asAsked = ["true", ...others.map(hasValue)].join(" AND ");
      const { rows } = await run(
        statement(`SELECT ${touched} OR ${asAsked} AS fine, ${id} AS id FROM ${target} ${where()}`),
      );
      if (rows[0] ? rows[0].fine : place !== undefined) return rows[0];
    }
    throw skipped();
  }

  /**
   * Not every role that may delete a row may lock it. So if the row has been read, the DELETE takes only the version that was checked.
   * If it takes none, and the key now has another's version, that writer was quicker.
   */
  async function remove(run: Run, check?: Check): Promise<undefined> {
    for (;;) {
      const place = (await find(run)) ?? null;
      await check?.(locator);
      const isSame = () => `ctid::text IS NOT DISTINCT FROM ${parameters.add(place)}`;
      if ((await run(statement(check ? `${sql.delete()} AND ${isSame()}` : sql.delete()))).rowCount !== 0) return;
      if (place === null && !check) return;
      const [now] = (await run(statement(`SELECT ${isSame()} AS same, ${ownRow} AS own FROM ${target} ${where()}`)))
        .rows;
      if (now?.same) throw skipped();
      if (now?.own) return; // a trigger has changed it instead
      if (!now && (await check?.(locator)) !== "another's") return;
    }
  }

  /**
   * An upsert of only a key. DO NOTHING does not lock the row that it meets, so another may have deleted that at once. That looks
   * just as if a trigger had skipped the new row, and only a plain INSERT tells the two apart.
   */
  async function upsertKey(run: Run): Promise<undefined> {
    const ask = (text: string) => run(statement(text));
    const look = async () => {
      const skips = hasSkipper(parameters.add(target.qualified));
      return (await ask(`SELECT ${skips} AS skips, EXISTS (SELECT FROM ${target} ${where()}) AS found`)).rows[0]!;
    };
    const leavesRow = async (text: string) => (await ask(text)).rowCount !== 0 || !!(await look()).found;
    const { found, skips } = await look();
    if (found) return;
    if (ifNew) throw ifNew;
    if (!skips) {
      if ((await ask(sql.upsert())).rowCount !== 0) return;
      const now = await look();
      if (now.found || !now.skips) return; // otherwise a migration has just added the trigger
    }
    await ask("SAVEPOINT levada_upsert"); // so that the triggers' work is kept only once
    let written = await leavesRow(sql.upsert());
    if (!written) {
      await ask("ROLLBACK TO levada_upsert");
      written = await leavesRow(insert()).catch(async (error) => {
        if (!mayBeLostRace(error)) throw error;
        await ask("ROLLBACK TO levada_upsert");
        return !!(await ask(sql.upsert())); // the triggers have let the row pass
      });
    }
    await ask("RELEASE levada_upsert");
    if (!written) throw skipped();
  }

  /** Does without `find`. A trigger runs once the new values have been computed, and one of those notes the row's place. */
  async function updateAtOnce(run: Run) {
    const mark = `${++updates} `;
    const noting = (column: string) =>
      `CASE WHEN set_config('levada.place', ${parameters.add(mark)} || ctid::text, true) IS NULL
       THEN ${target.column(column)} ELSE ${value(column)} END`;
    const changes = list(others, (column) => assign(column, column === others[0] ? noting(column) : value(column)));
    if ((await run(statement(`UPDATE ${target} SET ${changes} ${where()}`))).rowCount !== 0) return undefined;
    const noted = String(
      (await run(statement("SELECT current_setting('levada.place', true) AS noted"))).rows[0]!.noted,
    );
    await judgeUnwritten(run, noted.startsWith(mark) ? noted.slice(mark.length) : await find(run));
    return undefined;
  }

  const locator: Locator = {
    stored: (cells, lock) => statement(`SELECT ${cells} FROM ${target} ${where()} ${lock}`),
    given: (cells) =>
      statement(`SELECT ${cells} FROM (SELECT ${list(key, (c) => `${typed(c, value(c))} AS ${quote(c)}`)}
        FROM (SELECT) one LEFT JOIN ${target} ON false) ${target.alias}`),
  };

  /** Returns whether that has made the change. A row that does not exist cannot be locked, so another may insert it first. */
  async function checkFirst(run: Run, check: Check): Promise<boolean> {
    if ((await check(locator)) !== "none" || verb !== "upsert" || ifNew) return false;
    // This locks the row that it meets, and leaves it as it is.
    if ((await run(statement(`${sql.upsert()} WHERE false`))).rowCount !== 0) return true;
    if ((await check(locator)) === "another's") return false;
    await judgeUnwritten(run, undefined);
    return true;
  }

  async function make(run: Run, oneSnapshot: boolean, check?: Check) {
    if (verb === "delete" && findable) return remove(run, check);
    if (verb === "upsert" && findable && others.length === 0) return upsertKey(run);
    const writes = verb !== "insert" && others.length > 0;
    if (check && writes && findable && (await checkFirst(run, check))) return undefined;
    if (verb === "update" && oneSnapshot && findable && others.length > 0 && json.length === 0)
      return updateAtOnce(run);
    const place = verb !== "insert" && findable ? await find(run) : undefined;
    if (verb === "upsert" && !place && ifNew) throw ifNew;
    // Postgres would want a whole row for an INSERT, and one without a column that is GENERATED ALWAYS AS IDENTITY.
    const { rowCount, rows } = await run(statement(sql[verb === "upsert" && place ? "update" : verb]()));
    return (rowCount === 0 ? await judgeUnwritten(run, place) : rows[0])?.id as string | undefined;
  }

  return { ...statement(sql[verb]()), given, texts, locator, ifNew, make };
}
