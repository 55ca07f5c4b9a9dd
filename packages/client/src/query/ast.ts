/** The query language as JSON, and its form on the wire. */
import { fromArray } from "../replica/bytes.ts";
import { Param, valueOrReference } from "./param.ts";
import type { Json } from "./schema.ts";

export type Test =
  "=" | "!=" | "<" | "<=" | ">" | ">=" | "in" | "like" | "ilike" | "is" | "is not" | "contains" | "overlaps" | "search";

/** What a test is about: a column, a jsonb column and the keys that lead to a part of it, or the columns of a search. */
export type Subject = string | readonly [column: string, ...keys: string[]];

/** A literal, a list of them for `in`, `{auth: CLAIM}`, in a test `{expr: ["col", COLUMN]}`, or on the wire `{param: NAME}`. */
export type Operand = Json;

export type ConditionAst =
  | boolean
  | readonly [subject: Subject, test: Test, value: Operand]
  | { readonly and: readonly ConditionAst[] }
  | { readonly or: readonly ConditionAst[] }
  | { readonly not: ConditionAst }
  | { readonly exists: QueryAst };

export type Direction = "asc" | "desc";
export type Nulls = "nulls first" | "nulls last";
export type Sort<Column = string> = readonly [column: Column, direction: Direction, nulls?: Nulls];
export type Order = readonly Sort[];

/** By default NULL is the largest value, as in Postgres. */
export const nullsFirst = ([, direction, nulls]: Sort) => (nulls ? nulls === "nulls first" : direction === "desc");

export type AggregateName = "count" | "sum" | "avg" | "min" | "max";

/** A computed column: an expression such as `["*", ["col", "price"], 2]`, and the time zone of its days. */
export interface ComputedAst {
  readonly expr: Json;
  readonly zone?: Operand;
}

export interface QueryAst {
  readonly from: string;
  /** The junction of a many-to-many relation. Its own `on` joins it to the parent, and the query's joins to it. */
  readonly via?: { readonly from: string; readonly on?: Readonly<Record<string, string>> };
  readonly on?: Readonly<Record<string, string>>;
  /** Further columns, which the rest of this query can name and which its rows show. */
  readonly computed?: Readonly<Record<string, ComputedAst>>;
  readonly where?: ConditionAst;
  /** Tests of the aggregates of its relations. Here and in the order, each has a name such as `billed.sum`. */
  readonly having?: ConditionAst;
  readonly order?: Order;
  readonly after?: Readonly<Record<string, Operand>>;
  /** In the place of `after`: a cursor that keeps the rows that tie with it. */
  readonly start?: Readonly<Record<string, Operand>>;
  /** The ends of the list. Each keeps just the rows that the same cursor in `after` would leave out. */
  readonly through?: readonly Readonly<Record<string, Operand>>[];
  readonly limit?: number;
  readonly related?: Readonly<Record<string, QueryAst>>;
  /** The rows have only these columns, the key and the columns of the order. */
  readonly select?: readonly string[];
  /** The answer is this value in the place of the rows. Only a count has no column, and a limit caps it. */
  readonly aggregate?: readonly [name: AggregateName, column?: string];
  /** The answer has the aggregate for each group of rows that are equal in these columns. */
  readonly group?: readonly string[];
  /** The answer has only these of the groups. */
  readonly top?: TopAst;
  /** Whether the node is asked to assert the list. The client decides that itself, so leave it out. */
  readonly assert?: boolean;
  /** The app wants the first row or `undefined`, instead of a list. Nodes are not told. */
  readonly one?: boolean;
  /** It is answered from the replica alone, and never sent to a node. */
  readonly local?: boolean;
  /** See `withPriority`. It is no part of what the query means. */
  readonly priority?: number;
}

/** A query of an aggregate's groups. They have the grouping columns, and one that is named after the function. */
export type TopAst = Pick<QueryAst, "having" | "order" | "after" | "start" | "through" | "limit">;

/** A query with what only a declaration may have. Its conditions may also be `{optional: CONDITION}`. */
export interface DeclarationAst extends QueryAst {
  /** In the place of `order`: those among which a client may choose. */
  readonly orders?: readonly Order[];
  readonly paged?: boolean;
}

/** A query as a node gets it. The text holds no values, so that all users share the node's parse of it. */
export interface WireQuery {
  readonly text: string;
  readonly params: string;
}

export function mapValues<A, B>(
  object: Readonly<Record<string, A>>,
  f: (value: A, name: string) => B,
): Record<string, B> {
  return Object.fromEntries(Object.entries(object).map(([name, value]) => [name, f(value, name)]));
}

/** Is `{ ...object, ...Object.fromEntries(fields) }`, which React Native compiles so that it loses a field called `__proto__`. */
export function withFields<V>(object: object | undefined, fields: (readonly [string, V])[]): Record<string, V> {
  const parts = [object ?? {}, Object.fromEntries(fields)];
  const shadow = parts.some((part) => Object.hasOwn(part, "__proto__")) ? Object.fromEntries([["__proto__", 0]]) : {};
  return Object.assign(shadow, ...parts);
}

/** Reads a field that the object has itself: a column may be called `constructor`. */
export function own<V>(object: Readonly<Record<string, V>> | undefined, name: string): V | undefined {
  return object && Object.hasOwn(object, name) ? object[name] : undefined;
}

/**
 * Reads a field of an app's object, which may be a getter of its class, as Svelte makes of `$state`. It reads even a missing one:
 * Vue's `reactive({})` tracks a read but not `Object.hasOwn`, and a query must follow a filter that is set for the first time.
 */
export function fieldOf(object: object | undefined, name: string): unknown {
  const value = (object as Record<string, unknown> | undefined)?.[name];
  return value === undefined || Object.hasOwn(object!, name) || !(name in {} || typeof value === "function")
    ? value
    : undefined;
}

/** For a query that the device cannot evaluate. The app hears the reason from the node, or from its backend. */
export const malformed = () => new TypeError("the query is not valid");

const containsItself = "a value that contains itself is not JSON";
/** So often may one node of a tree occur in a value. */
const MOST_CUTS = 100;

/**
 * An object as a plain one, if its class has fields that are a getter and a setter, which JSON would lose. Any other value as it is.
 * Such a field is left out if it leads back to an object `around` this one, or to one that has this one in a plain list, as a
 * tree's `parent` does. `cuts` counts that, since writing out every path through a graph might never end.
 */
export function withClassFields(value: unknown, around: Set<unknown>, cuts: Map<unknown, number>): unknown {
  const fields: [string, unknown][] = [];
  for (let from = Object(value); (from = Object.getPrototypeOf(from)) && Object.getPrototypeOf(from);) {
    if (from === Array.prototype || typeof value !== "object") break;
    for (const [name, { get, set }] of Object.entries(Object.getOwnPropertyDescriptors(from)))
      if (get && set) fields.push([name, fieldOf(value!, name)]);
  }
  if (fields.length === 0) return value;
  const lists = (part: unknown) => Array.isArray(part) && part.includes(value);
  const isParent = (field: unknown) =>
    around.has(field) || (typeof field === "object" && !Array.isArray(field) && Object.values(field ?? {}).some(lists));
  const kept = fields.filter(([, field]) => !isParent(field));
  if (kept.length < fields.length) cuts.set(value, (cuts.get(value) ?? 0) + 1);
  if (cuts.get(value)! > MOST_CUTS) throw new TypeError(containsItself);
  return withFields(value as object, kept);
}

/** Adds an object to a set, to which only a cycle could bring it twice. */
export function enter(objects: Set<unknown>, object: unknown): void {
  if (objects.has(object)) throw new TypeError(containsItself);
  objects.add(object);
}

/** The name in `{auth: NAME}` or `{param: NAME}`, if the operand is that, and not some other object with such a field. */
export function reference(operand: Operand, source: "auth" | "param"): string | undefined {
  const name = (operand as Record<string, Json> | null)?.[source];
  return typeof name === "string" && Object.keys(operand!).length === 1 ? name : undefined;
}

/** The column in `{expr: ["col", COLUMN]}`, if a test's operand is an expression. No table has the column of a malformed one. */
export function otherColumn(operand: Operand): string | undefined {
  const words = own(Object(operand), "expr");
  if (words === undefined) return undefined;
  return Array.isArray(words) && words.length === 2 && words[0] === "col" ? String(words[1]) : "\0";
}

/** Adds the key to an order, as the tie-breaker, and drops repeated columns. */
export function totalOrder(order: Order | undefined, key: readonly string[]): Order {
  const all = [...(order ?? []), ...key.map((column) => [column, "asc"] as const)];
  return all.filter(([column], i) => all.findIndex(([other]) => other === column) === i);
}

/** Splits a name in a query's order, if that is `relation.column`. */
export function relatedSort(
  query: QueryAst,
  name: string,
): [field: string, relation: QueryAst, column: string] | undefined {
  const field = name.slice(0, Math.max(name.indexOf("."), 0));
  const relation = field ? own(query.related, field) : undefined;
  return relation && [field, relation, name.slice(field.length + 1)];
}

/** The fields of the relations that a query is ordered by. */
export const sortedRelations = (query: QueryAst): string[] => [
  ...new Set(query.order?.flatMap(([name]) => relatedSort(query, name)?.[0] ?? [])),
];

export function conjuncts(condition: ConditionAst): ConditionAst[] {
  return typeof condition === "object" && "and" in condition ? condition.and.flatMap(conjuncts) : [condition];
}

export function hasExists(condition: ConditionAst): boolean {
  if (typeof condition === "boolean") return false;
  if ("not" in condition) return hasExists(condition.not);
  if ("and" in condition) return condition.and.some(hasExists);
  return "or" in condition ? condition.or.some(hasExists) : "exists" in condition;
}

function hasNegatedExists(condition: ConditionAst = true, negated = false): boolean {
  if (typeof condition === "boolean") return false;
  if ("not" in condition) return hasNegatedExists(condition.not, !negated);
  if ("exists" in condition) return negated || hasNegatedExists(condition.exists.where);
  const parts = "and" in condition ? condition.and : "or" in condition ? condition.or : [];
  return parts.some((part) => hasNegatedExists(part, negated));
}

/** Whether the node is to say which rows a list has. The proof that it has no others could cost far more than the list. */
export function isAsserted(query: QueryAst): boolean {
  const { assert, limit, after, start, through, aggregate, via, where, having } = query;
  const ends = (limit ?? through?.[0]) !== undefined;
  const isRanked = having !== undefined || ((ends || !!(after ?? start)) && sortedRelations(query).length > 0);
  return assert ?? (!aggregate && (isRanked || (ends && (!!via || hasNegatedExists(where)))));
}

/** Whether the query or any of its relations `isAsserted`. */
export const hasAssertion = (query: QueryAst): boolean =>
  isAsserted(query) || Object.values(query.related ?? {}).some(hasAssertion);

/** Equal for two queries that were built in the same way, also in different processes. */
export const queryKey = (query: QueryAst): string => JSON.stringify({ ...query, priority: undefined });

function hexOf(bytes: Uint8Array): string {
  const digits = new Uint8Array(2 * bytes.length);
  for (let i = 0; i < digits.length; i++) {
    const digit = (bytes[i >> 1]! >> (i & 1 ? 0 : 4)) & 15;
    digits[i] = digit + (digit < 10 ? 48 : 87);
  }
  return fromArray(digits);
}

/** Spells a value as the protocol's JSON does, losing no digit. */
export function toLiteral(value: unknown): Json {
  if (value instanceof Param) return toLiteral(valueOrReference(value));
  if (value === undefined) throw new TypeError("undefined is not a value; SQL's NULL is null");
  if (typeof value === "bigint" || (typeof value === "number" && !Number.isFinite(value))) return String(value);
  if (value instanceof Date) return value.toISOString();
  if (value instanceof Uint8Array) return "\\x" + hexOf(value);
  return Array.isArray(value) ? value.map(toLiteral) : (value as Json);
}

/**
 * The claim of that name, or null. A dot leads into an object, as in `app_metadata.org`. The names of claims can have
 * dots of their own, so at each level the longest name that the object has is taken.
 */
export function findClaim(claims: Json, name: string): Json {
  if (typeof claims !== "object" || claims === null || Array.isArray(claims)) return null;
  for (let end = name.length; end > 0; end = name.lastIndexOf(".", end - 1)) {
    const value = own(claims as Record<string, Json>, name.slice(0, end));
    if (value !== undefined) return end === name.length ? value : findClaim(value, name.slice(end + 1));
  }
  return null;
}
