/** A query's computed columns as SQL, which docs/expressions.md gives too. None can fail on a row. */
import type { Claims, ColumnType, QueryAst, Schema } from "@levada/client";
import {
  checkComputedName,
  checkFormula,
  checkZone,
  claimLiterals,
  MAX_DIGITS,
  own,
  reference,
  textType,
  type Part,
} from "@levada/client/internal";
import { Source, type Parameters } from "./statement.ts";
import { toText } from "./values.ts";
import { zoneName } from "./zones.ts";

/** The types of a query's computed columns, by name. */
export function computedTypes(schema: Schema, { from, computed = {} }: QueryAst): Record<string, ColumnType> {
  const rows = new Source(schema, from);
  return Object.fromEntries(
    Object.entries(computed).map(([name, ast]) => [name, checkFormula(ast, (column) => rows.type(column)).type]),
  );
}

/** Gives the rows a query's computed columns. The SQL of each is written when it is first used, since no parameter may be unused. */
export function addComputed(rows: Source, query: QueryAst, claims: Claims, parameters: Parameters): void {
  const stored = (name: string) => {
    if (!Object.hasOwn(rows.table.columns, name)) throw new TypeError(`${rows.name} has no column ${name}`);
    rows.steering.add(name);
    return rows.type(name);
  };
  for (const [name, ast] of Object.entries(query.computed ?? {})) {
    checkComputedName(name, !!(own(rows.table.columns, name) ?? own(query.related, name)));
    const { root, type } = checkFormula(ast, stored);
    const claim = reference(ast.zone ?? null, "auth");
    const zone = toText(
      textType,
      claim === undefined ? (ast.zone ?? null) : claimLiterals(textType, claims, claim, false)[0]!,
    );
    if (zone !== null) checkZone(zone);
    let sql: string | undefined;
    rows.derived.set(name, {
      type,
      get sql() {
        sql ??= write(root, rows, zone, parameters);
        return type.kind === "numeric" ? `trim_scale(${sql})` : sql;
      },
    });
  }
}

const short = (number: string) => `(CASE WHEN length(${number}::text) <= ${MAX_DIGITS} THEN ${number} END)`;

function write(part: Part, rows: Source, zone: string | null, parameters: Parameters): string {
  const sql = (arg: Part) => write(arg, rows, zone, parameters);
  const number = (arg: Part) => `${sql(arg)}::numeric`;
  switch (part.op) {
    case "col":
      return part.type.kind === "numeric" ? short(rows.column(part.name)) : rows.column(part.name);
    case "constant":
      return parameters.add(toText(part.type, part.literal));
    case "coalesce":
      return `coalesce(${part.args.map(sql).join(", ")})`;
    case "round":
      return `round(${number(part.arg)}, ${part.decimals})`;
    case "/":
      return `(${number(part.args[0]!)} / nullif(${number(part.args[1]!)}, 0))`;
    case "bucket": {
      const time = sql(part.arg);
      const named = part.arg.type.name === "timestamptz" && zoneName(zone, parameters);
      if (named) rows.zones.push(named);
      const local = named ? `timezone(${named}, ${time})` : `${time}::timestamp`;
      const inRange = `${time} >= '0001-01-01 00:00Z' AND ${time} < '10000-01-01 00:00Z' OR NOT isfinite(${time})`;
      return `(CASE WHEN ${inRange} THEN date_trunc('${part.unit}', ${local})::date END)`;
    }
    case "json": {
      const json = `(${[sql(part.arg), ...part.path.map((key) => `${parameters.add(key)}::text`)].join(" -> ")})`;
      const when = (kind: string, value: string) => `(CASE WHEN jsonb_typeof(${json}) = '${kind}' THEN ${value} END)`;
      if (part.type.kind === "text") return when("string", `${json} #>> '{}'`);
      return part.type.kind === "bool"
        ? when("boolean", `${json}::boolean`)
        : when("number", short(`trim_scale(${json}::numeric)`));
    }
    default:
      return `(${part.args.map(number).join(` ${part.op} `)})`;
  }
}
