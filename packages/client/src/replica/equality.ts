/** Which comparisons of a type give Postgres's answer here. A node refuses the others, and so does a client. */
import type { QueryAst, Subject, Test } from "../query/ast.ts";
import type { ColumnType } from "../query/schema.ts";

/** The places of capitals from after Unicode 15, which one browser knows and another does not. */
const laterCapitals = "\u1c89-\u1c8f\ua7cb-\ua7cf\ua7d2\ua7d4\ua7da-\ua7f1\u{10d50}-\u{10d65}\u{16ea0}-\u{16eb8}";

const lowerCases = new Map<string, (text: string) => string>();

/** Unicode 15's `Letters`, which internal/row/sigma.go explains. They never change, and come with a node's schema. */
let usual: string | undefined;
export const learnLetters = (letters?: string) => (usual ??= letters);

/** Matches each Σ that ends a word, for a database whose letters differ so from the usual ones. */
function finalSigma(difference: string): RegExp {
  const casedFrom = 0x110000;
  const edges = [usual!, difference].flatMap((letters) => {
    let edge = 0;
    return letters.match(/\w+/g)?.map((distance) => (edge += parseInt(distance, 36))) ?? [];
  });
  const sets = ["", ""];
  const point = (n: number) => `\\u{${(n % casedFrom).toString(16)}}`;
  for (edges.sort((a, b) => a - b); edges.length;) {
    const [from, to] = edges.splice(0, 2) as [number, number];
    if (from < to) sets[+(from >= casedFrom)] += `${point(from)}-${point(to - 1)}`;
  }
  const [passed, cased] = sets;
  const start = cased!.startsWith(point(0)) ? `|^[${passed}]` : "";
  return new RegExp(`Σ(?<=([${cased}]${start})[${passed}]*Σ)(?![${passed}]*[${cased}])`, "gu");
}

/**
 * Lowercases text in one of Postgres's ways, which internal/row/fold.go explains. JavaScript's is the full mapping, which
 * differs from the simple one for two letters.
 */
export function lowerCase(way: string | undefined, text: string): string {
  if (way === "ascii" || way === "bytes") return text.replace(/[A-Z]+/g, (capitals) => capitals.toLowerCase());
  if (way && !lowerCases.has(way)) {
    const [plain, kept = "", pairs = "", difference = ""] = way.split(" ");
    const small = new Map(pairs.match(/../gu)?.map((pair) => [...pair] as [string, string]));
    const parts = new RegExp(`([^${kept}${laterCapitals}]+)|.`, "gu");
    let final: RegExp | undefined;
    const unusual = new RegExp(`[\\x80-\\u{10ffff}${kept}]`, "u");
    lowerCases.set(way, (text) => {
      if (!unusual.test(text)) return text.toLowerCase();
      if (plain === "simple") text = text.replaceAll("İ", "i");
      else if (usual && text.includes("Σ")) text = text.replace((final ??= finalSigma(difference)), "ς");
      // Until a node has spoken, JavaScript's own letters decide.
      if (plain === "simple" || usual) text = text.replaceAll("Σ", "σ");
      return text.replace(parts, (c, part) => part?.toLowerCase() ?? small.get(c) ?? c);
    });
  }
  return way ? lowerCases.get(way)!(text) : text;
}

export const withoutPadding = (text: string) => text.replace(/(?<! ) +$/, "");

/** A text as it is compared: citext in lower case, and a `bpchar` without its trailing spaces. */
export const foldText = ({ fold }: ColumnType, text: string) =>
  fold === "spaces" ? withoutPadding(text) : lowerCase(fold, text);

/** Throws unless a column of the type may be tested in that way, or ordered by. */
export function checkUse(column: string, type: ColumnType, use: Test | "order"): void {
  const { kind, name, collation, compares } = type;
  const comparable = kind !== "other" || compares === "order" || (compares && !/order|<|>/.test(use));
  const noText = use.endsWith("like") && (kind !== "text" || (name === "bpchar" && !type.width));
  if (kind === "json" || kind === "array" || !comparable || noText) {
    throw new TypeError(`${column} is of type ${name}, which cannot be compared by ${use}`);
  }
  if (collation && use !== "order") {
    throw new TypeError(`${column} is compared by the collation ${collation}, whose equality Levada cannot reproduce`);
  }
}

export const takesElements = (test: Test) => test === "contains" || test === "overlaps";

/** Throws unless a test suits its subject, whose column has that type. Returns the type of the test's operands. */
export function checkTest(subject: Subject, type: ColumnType, test: Test, operand: unknown): ColumnType {
  const isPath = typeof subject !== "string";
  if (takesElements(test) && !isPath && type.elem) return checkTest(subject, type.elem, "=", 0);
  if (isPath || takesElements(test)) {
    if (type.name !== "jsonb") throw new TypeError(`${subject} is of type ${type.name}, which has no such parts`);
  } else if (!test.startsWith("is") || operand !== null) checkUse(subject, type, test);
  // A pattern keeps its trailing spaces, whatever the column does.
  return test.endsWith("like") ? { kind: "text", name: "text" } : type;
}

/** Throws unless the columns can be searched by words. Returns the type of the search's text. */
export function checkSearch(columns: readonly string[], typeOf: (column: string) => ColumnType): ColumnType {
  if (columns.length === 0 || columns.some((column) => typeOf(column).kind !== "text" || typeOf(column).computed)) {
    throw new TypeError(`a search needs stored text columns, and has [${columns}]`);
  }
  return { kind: "text", name: "text" };
}

/** Throws unless the two columns have one meaning of equality. */
export function checkJoin(column: string, type: ColumnType, parentColumn: string, parent: ColumnType): void {
  checkUse(column, type, "=");
  checkUse(parentColumn, parent, "=");
  const names = [type.name, parent.name].sort().join();
  const otherType = type.kind === "other" && type.name !== parent.name;
  if (type.kind !== parent.kind || type.fold !== parent.fold || otherType || names === "bpchar,varchar") {
    throw new TypeError(`${column} cannot be compared with ${parentColumn}, which has another type`);
  }
}

/** Throws unless a test may compare its subject with another column of the same row. Returns the subject's name. */
export function checkComparison(
  subject: Subject,
  test: Test,
  other: string,
  typeOf: (column: string) => ColumnType,
): string {
  if (typeof subject !== "string" || !/^(!?=|[<>]=?|is|is not)$/.test(test))
    throw new TypeError(`${subject} cannot be compared with the column ${other} by ${test}`);
  const [left, right] = [typeOf(subject), typeOf(other)];
  checkUse(subject, left, test);
  if ([left, right].every(({ kind }) => kind === "int" || kind === "numeric")) return subject;
  checkJoin(subject, left, other, right);
  const byName = left.kind === "timestamp" || left.kind === "enum";
  if ((byName && left.name !== right.name) || (/<|>/.test(test) && !left.collated !== !right.collated))
    throw new TypeError(`${subject} cannot be compared with ${other}, which has another type`);
  return subject;
}

/** Throws unless a query may be ordered by the columns of a relation, whose table has that key. */
export function checkSortedRelation(field: string, relation: QueryAst, key: readonly string[]): void {
  const { via, on = {}, where, after, start, through, limit, aggregate, having } = relation;
  if (
    (via ?? where ?? after ?? start ?? through ?? limit ?? aggregate ?? having) !== undefined ||
    !key.every((name) => Object.hasOwn(on, name))
  )
    throw new TypeError(`an order can use ${field} only if that is a to-one relation with no filter, cursor or limit`);
}
