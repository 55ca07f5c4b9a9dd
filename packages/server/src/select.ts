/** A query as one SELECT, which gives the answer that a client with every row would, but with Postgres's order of text. */
import {
  checkComparison,
  checkJoin,
  checkSortedRelation,
  checkTest,
  checkUse,
  claimLiterals,
  conjuncts,
  longNumber,
  measuresOf,
  nullsFirst,
  otherColumn,
  reference,
  relatedSort,
  resultType,
  sortedRelations,
  takesElements,
  totalOrder,
} from "@levada/client/internal";
import type { Claims, ColumnType, ConditionAst, Json, Operand, QueryAst, Schema, Test } from "@levada/client";
import { checkAggregate } from "@levada/client/aggregates";
import { hiddenCell, shownColumns } from "./answer.ts";
import { addComputed } from "./computed.ts";
import type { Sight } from "./guard.ts";
import { searchTest } from "./search.ts";
import { Parameters, rowVersion, Source, type Statement } from "./statement.ts";
import { arrayText, ignoresCase, readingCast, toText } from "./values.ts";

/** Says what the user may read of one use of a table. */
export type Sights = (rows: Source) => Sight;

export interface SelectOptions {
  /** With these, the answer has only the rows in which the user may read all that the query goes by, as a node's does. */
  readonly sights?: Sights | undefined;
  /** The rows that it shows of these tables are locked. */
  readonly locks?: ReadonlySet<string> | undefined;
  /** Says which tables' rows end with their `rowVersion`. The statement then gives its `snapshot` too. */
  readonly versioned?: ((table: string) => boolean) | undefined;
}

export type Selected = Statement & { readonly sources: Source[] };

/** The statement gives one row, whose `answer` is for `readAnswer`. */
export function select(schema: Schema, query: QueryAst, claims: Claims, options: SelectOptions = {}): Selected {
  const compiler = new Compiler(schema, claims, options);
  const answer = compiler.restrict(compiler.answer(query));
  // An unknown zone must fail before any row is met. Otherwise the failure would tell of a hidden row that passed the other tests.
  const zones = compiler.sources.flatMap((rows) => rows.zones.map((zone) => `timezone(${zone}, now())`));
  const snapshot = options.versioned ? ", pg_current_snapshot()::text AS snapshot" : "";
  const text = `SELECT ${answer}::text AS answer${snapshot}${zones.length > 0 ? ` WHERE num_nulls(${zones}) >= 0` : ""}`;
  return { text, values: compiler.parameters.values, sources: compiler.sources };
}

/** A column in the form that `readCell` reads. An array comes after its bounds. */
export function readable(rows: Source, column: string): string {
  const type = rows.type(column);
  const value = `to_json(${type.kind === "other" ? rows.printed(column) : rows.column(column) + readingCast(type)})`;
  return type.elem ? `json_build_array(array_dims(${rows.column(column)}), ${value})` : value;
}

type Sort = NonNullable<QueryAst["order"]>[number];

const backwards = (sort: Sort): Sort => [
  sort[0],
  sort[1] === "asc" ? "desc" : "asc",
  nullsFirst(sort) ? "nulls last" : "nulls first",
];

function equalColumns(rows: Source, column: string, others: Source, other: string): string {
  const type = rows.type(column);
  return rows.equals(column, (exact) => {
    // Postgres would go by the session's zone.
    if (type.kind === "timestamp" && type.name !== others.type(other).name)
      return `timezone('UTC', ${others.column(other)})`;
    if (type.kind === "other") return others.column(other);
    // A subquery's collation yields to that of the column.
    return exact ? others.exact(other) : `(SELECT ${others.column(other)} COLLATE "default")`;
  });
}

/** Compares two columns of one row. */
function compareColumns(rows: Source, column: string, test: Test, other: string): string {
  const equal = equalColumns(rows, column, rows, other);
  if (test === "=" || test === "!=") return test === "=" ? equal : `NOT ${equal}`;
  if (test === "is" || test === "is not")
    return `coalesce(${equal}, num_nulls(${rows.column(column)}, ${rows.column(other)}) = 2) ${test} TRUE`;
  if (!rows.type(column).collated) return `${rows.ordered(column)} ${test} ${rows.ordered(other)}`;
  return `${rows.column(column)} ${rows.operator(column, test)} (SELECT ${rows.column(other)} COLLATE "default")`;
}

/** An aggregate of some rows, as a value that compares as the one in its answer does. */
function totalOf({ aggregate }: QueryAst, rows: Source): { type: ColumnType; sql: string } {
  const [name, column] = aggregate!;
  const type = resultType(name, column === undefined ? undefined : rows.type(column));
  if (column === undefined) return { type, sql: "count(*)" };
  const value = rows.column(column);
  if (type.kind === "float" && name === "avg") return { type, sql: `(sum(${value})::float8 / count(${value}))` };
  if (name === "sum" || name === "avg") return { type, sql: `${name}(${value})::numeric` };
  const order = `${rows.ordered(column)} ${name === "min" ? "ASC" : "DESC"} NULLS LAST`;
  return { type, sql: `(array_agg(${value} ORDER BY ${order}))[1]` };
}

class Compiler {
  readonly parameters = new Parameters();
  readonly sources: Source[] = [];
  readonly #schema: Schema;
  readonly #claims: Claims;
  readonly #options: SelectOptions;
  readonly #sights: Sights | undefined;
  /** How many tests have been spelled that do more than compare stored columns. */
  #intricate = 0;

  constructor(schema: Schema, claims: Claims, options: SelectOptions) {
    this.#sights = options.sights;
    this.#options = options;
    this.#schema = schema;
    this.#claims = claims;
  }

  /** Stands for the test of whether the user may read a row, which depends on all the uses of its columns. No name has a NUL. */
  #visible(rows: Source): string[] {
    return this.#sights ? [`\0${this.sources.indexOf(rows)}\0`] : [];
  }

  /** Puts those tests in their places. */
  restrict(sql: string): string {
    // oxlint-disable-next-line no-control-regex -- see #visible
    return sql.replace(/\0(\d+)\0/g, (_, place: string) => {
      const rows = this.sources[Number(place)]!;
      const sight = this.#sights!(rows);
      return [...new Set([sight.rows, ...Array.from(rows.steering, sight.steering)])].filter(Boolean).join(" AND ");
    });
  }

  #shown(rows: Source, column: string, sight: Sight | undefined): string {
    const [cell, test] = [rows.showing(column, () => readable(rows, column)), sight?.column(column)];
    return test ? `CASE WHEN ${test} THEN ${cell} ELSE ${hiddenCell} END` : cell;
  }

  answer(query: QueryAst, parent?: Source): string {
    const rows = this.#source(query);
    if (query.aggregate ?? query.group ?? query.top) return this.#aggregate(query, rows, parent);
    query.select?.forEach((name) => rows.type(name)); // which throws if there is no such column
    const sight = this.#sights?.(rows);
    const cells = [
      ...shownColumns(this.#schema, query).map((name) => this.#shown(rows, name, sight)),
      ...Object.values(query.related ?? {}).map((child) => this.answer(child, rows)),
      ...Object.keys(query.computed ?? {}).map((name) => readable(rows, name)),
    ];
    const { versioned } = this.#options;
    if (versioned) cells.push(versioned(query.from) ? `to_json(${rowVersion})` : "NULL");
    rows.shown = true;
    for (const [name, , relation] of measuresOf(query)) {
      const terms = this.#source(relation);
      const { type, sql } = totalOf(relation, terms);
      rows.derived.set(name, { type, sql: `(SELECT ${sql} ${this.#from(relation, terms, rows)})` });
    }
    for (const field of sortedRelations(query)) this.#relate(query, rows, field);
    const body = this.#ordered(query, rows, this.#from(query, rows, parent));
    const lock = this.#options.locks?.has(query.from) ? " FOR NO KEY UPDATE" : "";
    return `to_json(ARRAY(SELECT to_json(ARRAY[${cells.join(", ")}]) ${body}${lock}))`;
  }

  /** Adds a query's order and limit to the rest of a statement. */
  #ordered(query: QueryAst, rows: Source, from: string): string {
    for (const [name] of query.order ?? []) checkUse(name, rows.type(name), "order");
    const order = totalOrder(query.order, rows.table.key).map(
      (sort) =>
        `${rows.ordered(sort[0])} ${sort[1] === "desc" ? "DESC" : "ASC"} NULLS ${nullsFirst(sort) ? "FIRST" : "LAST"}`,
    );
    return `${from} ORDER BY ${order.join(", ")}${this.#limit(query)}`;
  }

  /** Gives the rows the columns of a relation that are in the order. If the user may not read one of them, all are NULL. */
  #relate(query: QueryAst, rows: Source, field: string): void {
    const relation = query.related![field]!;
    if (relation.aggregate) return;
    if (query.via) throw new TypeError("a many-to-many relation cannot be ordered by a further relation");
    const far = this.#source({ ...relation, computed: undefined });
    checkSortedRelation(field, relation, far.table.key);
    const tests = [...this.#joins(relation, far, rows), ...this.#visible(far)].join(" AND ");
    for (const [name] of query.order!) {
      const [of, , column] = relatedSort(query, name) ?? [];
      if (of !== field) continue;
      rows.derived.set(name, {
        type: far.type(column!),
        sql: `(SELECT ${far.column(column!)} FROM ${far} WHERE ${tests})`,
      });
    }
  }

  #aggregate(query: QueryAst, rows: Source, parent?: Source): string {
    checkAggregate(query, (column) => rows.type(column));
    const [name, column] = query.aggregate!;
    if (column) checkUse(column, rows.type(column), "order");
    const first = (of: string, direction = "ASC") =>
      `(array_agg(${readable(rows, of)} ORDER BY ${rows.ordered(of)} ${direction} NULLS LAST))[1]`;
    const value = !column
      ? ["to_json(count(*))"]
      : name === "min" || name === "max"
        ? [first(column, name === "min" ? "ASC" : "DESC")]
        : [`to_json(sum(${rows.column(column)})::text)`, `to_json(count(${rows.column(column)}))`];
    const cells = [...(query.group ?? []).map((of) => first(of)), ...value];
    // A nondeterministic collation alone would merge groups that nodes keep apart.
    const by = query.group?.flatMap((of) => [...new Set([rows.ordered(of), rows.exact(of)])]).join(", ");
    const counted = `(SELECT * ${this.#from(query, rows, parent)}${this.#limit(query)}) AS ${rows.alias}`;
    const each = `to_json(ARRAY[${cells.join(", ")}])`;
    if (query.top) return this.#top(query, rows, each, `FROM ${counted} GROUP BY ${by}`);
    return `to_json(ARRAY(SELECT ${each} FROM ${counted}${by ? ` GROUP BY ${by} ORDER BY ${by}` : ""}))`;
  }

  /** Chooses among an aggregate's groups, as among the rows of a table whose key is the grouping columns. */
  #top(query: QueryAst, rows: Source, each: string, from: string): string {
    const [top, key] = [{ ...query.top, from: query.from }, query.group!];
    const groups = new Source({ [top.from]: { columns: {}, key } }, top.from, `${rows.alias}_groups`);
    const columns = [
      ...key.map((name) => [name, { type: rows.type(name), sql: `(array_agg(${rows.column(name)}))[1]` }] as const),
      [query.aggregate![0], totalOf(query, rows)] as const,
    ].map(([name, { type, sql }], i) => {
      groups.derived.set(name, { type, sql: `${groups.alias}.c${i}` });
      return `${sql} AS c${i}`;
    });
    const all = `FROM (SELECT ${each} AS answer, ${columns.join(", ")} ${from}) AS ${groups.alias}`;
    return `to_json(ARRAY(SELECT answer ${this.#ordered(
      top,
      groups,
      `${all} WHERE ${this.#tests(top, groups)
        .map(({ sql }) => sql)
        .join(" AND ")}`,
    )}))`;
  }

  #source(query: QueryAst): Source {
    const source = new Source(this.#schema, query.from, `t${this.sources.length}`);
    this.sources.push(source);
    addComputed(source, query, this.#claims, this.parameters);
    return source;
  }

  #limit({ limit }: QueryAst): string {
    if (limit === undefined) return "";
    if (!Number.isSafeInteger(limit) || limit < 0) throw new TypeError("a limit is a whole number");
    return ` LIMIT ${limit}`;
  }

  #from(query: QueryAst, rows: Source, parent?: Source): string {
    const tests = this.#tests(query, rows);
    const [visible] = this.#visible(rows);
    const guarded = visible
      ? tests.map((test) => (test.plain ? test.sql : `CASE WHEN ${visible} THEN ${test.sql} END`))
      : tests.map(({ sql }) => sql);
    return `FROM ${rows} WHERE ${[...this.#joins(query, rows, parent), ...guarded, ...this.#visible(rows)].join(" AND ") || "true"}`;
  }

  /**
   * Postgres may run a test before the read rule, and one that fails on a hidden row would tell of that row. So only the
   * `plain` ones, which compare stored columns, are left for it to place.
   */
  #tests(query: QueryAst, rows: Source): { sql: string; plain: boolean }[] {
    const { where = true, having, after, start, through = [] } = query;
    if (start && after) throw new TypeError("give either after or start");
    const order = totalOrder(query.order, rows.table.key);
    return [
      ...conjuncts(where).map((part) => () => this.#condition(part, rows)),
      ...(having === undefined ? [] : [() => this.#condition(having, rows)]),
      () => this.#cursor(order, start ?? after ?? {}, start !== undefined, rows),
      ...through.map((end) => () => this.#cursor(order.map(backwards), end, true, rows)),
    ].map((spell) => {
      const before = this.#intricate;
      return { sql: spell(), plain: this.#intricate === before };
    });
  }

  #joins({ via, ...query }: QueryAst, rows: Source, parent?: Source): string[] {
    if (via) {
      if (!parent) throw new TypeError("only a subquery has a junction");
      const junction = this.#source(via);
      const joins = [
        ...this.#joins(via, junction, parent),
        ...this.#joins(query, rows, junction),
        ...this.#visible(junction),
      ];
      return [`EXISTS (SELECT FROM ${junction} WHERE ${joins.join(" AND ") || "true"})`];
    }
    return Object.entries(query.on ?? {}).map(([column, other]) => {
      if (rows.type(column).computed ?? parent!.type(other).computed)
        throw new TypeError("a computed column cannot be joined by");
      checkJoin(column, rows.type(column), other, parent!.type(other));
      return equalColumns(rows, column, parent!, other);
    });
  }

  /** A row is after a cursor if it is beyond it in the first column, or ties there and is after the rest. */
  #cursor(order: readonly Sort[], after: NonNullable<QueryAst["after"]>, orAt: boolean, rows: Source): string {
    const given = Object.keys(after).length;
    const leading = order.slice(0, given);
    if (leading.length < given || leading.some(([column]) => !Object.hasOwn(after, column))) {
      throw new TypeError("a cursor names a leading part of the order");
    }
    const condition = leading.reduceRight<ConditionAst>(
      (rest, sort) => {
        const [column, direction] = sort;
        const value = this.#resolve(rows.type(column), after[column]!);
        const beyond: ConditionAst[] =
          value === null
            ? [nullsFirst(sort) && [column, "is not", null]]
            : [[column, direction === "desc" ? "<" : ">", value], !nullsFirst(sort) && [column, "is", null]];
        return { or: [...beyond, { and: [[column, "is", value], rest] }] };
      },
      given === 0 || orAt,
    );
    return this.#condition(condition, rows, true);
  }

  #condition(condition: ConditionAst, rows: Source, ofCursor = false): string {
    const joined = (parts: readonly ConditionAst[], word: string, ifNone: string) =>
      `(${parts.map((part) => this.#condition(part, rows, ofCursor)).join(word) || ifNone})`;
    if (typeof condition === "boolean") return String(condition);
    if ("and" in condition) return joined(condition.and, " AND ", "true");
    if ("or" in condition) return joined(condition.or, " OR ", "false");
    if ("not" in condition) return `(NOT ${this.#condition(condition.not, rows)})`;
    if ("exists" in condition) {
      const child = condition.exists;
      if (sortedRelations(child)[0] || child.having !== undefined)
        throw new TypeError("an exists cannot be ordered or filtered by a relation");
      if (child.aggregate) throw new TypeError("an exists cannot be an aggregate");
      return `EXISTS (SELECT ${this.#from(child, this.#source(child), rows)}${this.#limit(child)})`;
    }
    const [subject, test, operand] = condition;
    const other = ofCursor ? undefined : otherColumn(operand);
    const isStored = (name: unknown) => typeof name === "string" && !rows.derived.has(name);
    if (!isStored(subject) || !isStored(other ?? subject) || /like|search/.test(test)) this.#intricate++;
    if (other !== undefined) {
      const column = checkComparison(subject, test, other, (name) => rows.type(name));
      return `(${compareColumns(rows, column, test, other)})`;
    }
    if (test === "search")
      return `(${searchTest(rows, [subject].flat(), (type) => this.#resolve(type, operand), this.parameters)})`;
    const [column, ...path] = [subject].flat() as [string, ...string[]];
    const checked = ofCursor ? rows.type(column) : checkTest(subject, rows.type(column), test, operand);
    const type = test.endsWith("like") ? { ...checked, fold: rows.type(column).fold } : checked;
    const literal = this.#resolve(type, operand, test === "in" || takesElements(test));
    if (takesElements(test) && literal !== null && !Array.isArray(literal)) throw new TypeError(`${test} needs a list`);
    if (rows.type(column).elem && takesElements(test))
      return `(${this.#arrayTest(rows.column(column), type, test, literal)})`;
    if (column === subject && !takesElements(test)) return `(${this.#test(rows, column, type, test, literal)})`;
    const part = [rows.column(column), ...path.map((key) => `${this.parameters.add(key)}::text`)].join(" -> ");
    return `(${this.#partTest(`nullif(${part}, 'null')`, test, literal)})`;
  }

  #arrayTest(array: string, element: ColumnType, test: Test, literal: Json): string {
    // An integer that is too wide for the elements equals none of them, just as NULL does.
    const bound = { int2: 2 ** 15, int4: 2 ** 31 }[element.name];
    const values = [literal].flat().map((value) => (bound && (+value! >= bound || +value! < -bound) ? null : value));
    return `${array} ${test === "contains" ? "@>" : "&&"} ${this.parameters.add(arrayText(element, values))}`;
  }

  /** Tests a part of a jsonb value, which is NULL if it is missing or JSON's null. */
  #partTest(part: string, test: Test, literal: Json): string {
    const values = (test === "in" || takesElements(test) ? [literal].flat() : [literal]).map((value) => {
      if (value === null || typeof value !== "object") return value;
      const digits = longNumber(value);
      if (!digits) throw new TypeError("a JSON test needs a string, a number or a boolean");
      return { $json: digits };
    });
    const when = (kind: string, then: string) => `(CASE WHEN jsonb_typeof(${part}) = '${kind}' THEN ${then} END)`;
    const list = () => `(${this.parameters.add(arrayText({ kind: "json", name: "jsonb" }, values))}::jsonb[])`;
    if (takesElements(test))
      return when("array", `coalesce(${part} @> ${test === "contains" ? "ALL" : "ANY"}${list()}, false)`);
    if (test === "=" || test === "in") return `${part} = ANY${list()}`;
    if (test === "!=") return `${part} != ALL${list()}`;
    if (test === "is" || test === "is not")
      return `${part} IS ${test === "is" ? "NOT " : ""}DISTINCT FROM ${list()}[1]`;
    const string = when("string", `${part} #>> '{}'`);
    const text = `(${string} COLLATE "C")`;
    if (test === "like" || test === "ilike")
      return `${string} ${test} ${this.#pattern({ kind: "text", name: "text" }, literal)}`;
    if (!["<", "<=", ">", ">="].includes(test)) throw new TypeError(`there is no test called ${String(test)}`);
    if (typeof literal === "string") return `${text} ${test} ${this.parameters.add(literal)}`;
    const number = this.parameters.add(
      typeof literal === "number" ? String(literal) : (longNumber(Object(literal)) ?? null),
    );
    return `${when("number", `${part}::numeric`)} ${test} ${number}`;
  }

  #pattern(type: ColumnType, literal: Json): string {
    if (typeof literal === "string" && literal.replace(/\\./gs, "").endsWith("\\")) {
      throw new TypeError("a pattern must not end with a lone backslash");
    }
    return this.parameters.add(toText(type, literal));
  }

  #resolve(type: ColumnType, operand: Operand, list = false): Json {
    if (Array.isArray(operand)) return operand.map((element) => this.#resolve(type, element));
    const name = reference(operand, "auth");
    if (name === undefined) return operand;
    const literals = claimLiterals(type, this.#claims, name, list);
    return list ? literals : literals[0]!;
  }

  #test(rows: Source, column: string, type: ColumnType, test: Test, literal: Json): string {
    // A number too wide for its column is still larger than all that the column holds.
    const value = () => this.parameters.add(toText(type, literal)) + (type.kind === "int" ? "::int8" : "");
    // Postgres lowercases it, since the schema may be from a database that knows other capitals.
    const folded = (text: string) => (ignoresCase(type) ? `(SELECT lower(${text}::text COLLATE "default"))` : text);
    switch (test) {
      case "=":
        return rows.equals(column, value);
      case "!=":
        return `NOT ${rows.equals(column, value)}`;
      case "<":
      case "<=":
      case ">":
      case ">=":
        if (type.collated) return `${rows.column(column)} ${rows.operator(column, test)} ${value()}`;
        return `${rows.ordered(column)} ${test} ${folded(value())}`;
      case "is":
      case "is not":
        if (literal === null)
          return `${type.kind === "other" ? rows.printed(column) : rows.column(column)} ${test} NULL`;
        return `(${rows.equals(column, value)}) ${test} TRUE`;
      case "in": {
        if (literal !== null && !Array.isArray(literal)) throw new TypeError("in needs a list");
        const list = literal && arrayText(type, literal);
        return rows.equals(column, () => `ANY(${this.parameters.add(list)}${type.kind === "int" ? "::int8[]" : ""})`);
      }
      case "like":
        return `${rows.forLike(column)} like ${folded(this.#pattern(type, literal))}`;
      case "ilike": // in the column's own collation, as on nodes
        return `${rows.column(column)} ilike ${this.#pattern(type, literal)}`;
      default:
        throw new TypeError(`there is no test called ${String(test)}`);
    }
  }
}
