/** Which comparisons of a type give Postgres's answer here. A node refuses the others, and so does a client. */
import type { Subject, Test } from "../ast.ts";
import type { ColumnType } from "../schema.ts";

/** Lowercases text in one of Postgres's ways. JavaScript's is the full mapping, which differs from the simple one for two letters. */
export function lowerCase(way: string | undefined, text: string): string {
  if (way?.includes(" ")) {
    const [plain, kept] = way.split(" ");
    return text.replace(new RegExp(`[^${kept}]+`, "gu"), (part) => lowerCase(plain, part));
  }
  if (way === "ascii" || way === "bytes") return text.replace(/[A-Z]+/g, (capitals) => capitals.toLowerCase());
  return way ? (way === "simple" ? text.replaceAll("İ", "i").replaceAll("Σ", "σ") : text).toLowerCase() : text;
}

/** Lowercases citext as its database does, and leaves any other text alone. */
export const foldCase = (type: ColumnType, text: string) => lowerCase(type.fold, text);

/** Throws unless a column of the type may be tested in that way, or ordered by. */
export function checkUse(column: string, type: ColumnType, use: Test | "order"): void {
  const { kind, name, collation, compares } = type;
  const comparable = kind !== "other" || compares === "order" || (compares && !/order|<|>/.test(use));
  if (kind === "json" || kind === "array" || !comparable) {
    throw new TypeError(`${column} is of type ${name}, which cannot be compared by ${use}`);
  }
  if (collation && use !== "order") {
    throw new TypeError(`${column} is compared by the collation ${collation}, whose equality Levada cannot reproduce`);
  }
  if (use.endsWith("like") && (kind !== "text" || (name === "bpchar" && !type.width))) {
    throw new TypeError(`${use} needs a text column, which ${column} is not`);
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
  if (columns.length === 0 || columns.some((column) => typeOf(column).kind !== "text")) {
    throw new TypeError(`a search needs text columns, and has [${columns}]`);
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
    throw new TypeError(`${column} cannot be joined to ${parentColumn}, which has another type`);
  }
}
