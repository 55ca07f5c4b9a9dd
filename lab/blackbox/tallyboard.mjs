// The Tallyboard workload as a scene needs it: its files, and each of its queries as SQL under its read rules.
import { readFileSync } from "node:fs";

const SETTINGS = { scale: 0.0005, seed: 1, part: 0, parts: 1 };

/** One of its files, with the values put in. The bank has a `member` of its own. */
export const source = (file, values) => readFileSync(`examples/tallyboard/workload/${file}`, "utf8")
  .replace(/(?<![:'])\bmember\b/g, "project_member").replace(/^(\\set|VACUUM).*/gm, "")
  .replace(/(?<!:):([a-z]+)\b/g, (all, name) => ({ ...SETTINGS, ...values })[name] ?? all);
export const workload = JSON.parse(source("workload.json"));

/** Puts values in the place of parameters and claims. */
export const bind = (ast, params) => JSON.parse(JSON.stringify(ast), (_, value) => params[value?.param ?? value?.auth] ?? value);

const isTime = (column) => column.endsWith("_at");
const micros = (time) => `${Date.parse(time.replace(/\.\d+/, "")) / 1000}${(/\.(\d+)/.exec(time)?.[1] ?? "").padEnd(6, "0")}`;

/** A row of an answer with all its columns and related rows, as one text. */
export const textOf = (schema, { from, related = {} }) => (row) => [
  ...Object.keys(schema[from].columns).map((column) => (isTime(column) && row[column] ? micros(row[column]) : `${row[column]}`)),
  ...Object.entries(related).map(([name, child]) => `[${row[name].map(textOf(schema, child)).join("|")}]`),
].join(",");

/** The SQL that gives those texts to a user. A rule's own subqueries see all rows. */
export function sqlOf(schema, ast, sub) {
  let aliases = 0;
  const test = (where, t, ruled) => {
    if (typeof where === "boolean") return `${where}`;
    if (Array.isArray(where)) return `${t}.${where[0]} ${where[1]} (${where[2]})`;
    if (where.exists) return `exists (select ${rowsOf(where.exists, `t${aliases++}`, t, ruled)})`;
    return `(${(where.and ?? where.or).map((part) => test(part, t, ruled)).join(where.and ? " and " : " or ")})`;
  };
  const rowsOf = ({ from, on = {}, where = true }, t, parent, ruled) => `from ${from} ${t} where ${[
    ...Object.entries(on).map(([own, its]) => `${t}.${own} = ${parent}.${its}`),
    test(where, t, ruled), test(ruled ? bind(workload.rules[from].read, { sub }) : true, t, false),
  ].join(" and ")}`;
  const select = (query, parent) => {
    const { from, related = {}, order = [], limit = "all" } = query, t = `t${aliases++}`;
    const cells = Object.keys(schema[from].columns).map((column) => `coalesce(${isTime(column) ? `(extract(epoch from ${t}.${column}) * 1e6)::bigint` : `${t}.${column}`}::text, 'null')`);
    const lists = Object.values(related).map((child) => `'[' || array_to_string(array(${select(child, t)}), '|') || ']'`);
    const terms = [...order, ...schema[from].key.map((column) => [column, "asc"])].map(([column, way]) => `${t}.${column} ${way}`);
    return `select concat_ws(',', ${[...cells, ...lists]}) from (select * ${rowsOf(query, t, parent, true)} order by ${terms} limit ${limit}) ${t} order by ${terms}`;
  };
  return select(ast);
}
