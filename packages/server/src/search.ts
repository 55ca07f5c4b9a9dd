/** A query's search as SQL. */
import type { ColumnType, Json } from "@levada/client";
import { checkSearch, words } from "@levada/client/internal";
import type { Parameters, Source } from "./statement.ts";
import { arrayText, toText } from "./values.ts";

/** The SQL of docs/search.md, but lowercasing only the letters of the search, so that it needs no collation. */
export function searchTest(
  rows: Source,
  columns: string[],
  literalOf: (type: ColumnType) => Json,
  parameters: Parameters,
): string {
  const type = checkSearch(columns, (column) => rows.type(column));
  const search = toText(type, literalOf(type));
  if (search === null) return "NULL::bool";
  const needles = words.needles(search);
  const text = (value: string) => `${parameters.add(value)}::text`;
  // Postgres spells some escapes in another way.
  const pattern = ({ source }: RegExp) =>
    text(source.replace(/\\u\{(\w+)\}|\\x(\w\w)/g, (_, a, b) => "\\U" + (a ?? b).padStart(8, "0")));
  const replace = (given: string, found: RegExp, by: string) =>
    `regexp_replace(${given}, ${pattern(found)}, ${text(by)}, 'g')`;
  const [capitals, smalls] = fold(needles.join("") + Object.keys(words.respelled).join(""));

  let has = `concat(' ', concat_ws(' ', ${columns.map((column) => rows.column(column)).join(", ")}), ' ') COLLATE "C"`;
  const runs = pattern(new RegExp(`([^${words.rare.source.slice(1)}*)(${words.rare.source}*)`, "u"));
  const plain = `translate(normalize(${replace("run[1]", /[^ -~]/, "\\&\u034f")}, NFKD), ${text(capitals)}, ${text(smalls)})`;
  const rare = `translate(run[2], ${foldRare(needles.join("")).map(text).join(", ")})`;
  has = replace(has, words.signs, " \\& ");
  has = `regexp_matches(${replace(has, words.separators, " ")}, ${runs}, 'g') WITH ORDINALITY runs(run, place)`;
  has = replace(
    `(SELECT string_agg(${plain} || ${rare}, '' ORDER BY place) FROM ${has}) COLLATE "C"`,
    words.accents,
    "",
  );
  for (const [letter, plain] of Object.entries(words.respelled)) has = `replace(${has}, '${letter}', '${plain}')`;
  has = replace(replace(has, words.ideographs, " \\& "), words.separators, " ");
  return `${has} LIKE ALL (${parameters.add(
    arrayText(
      type,
      needles.map((needle) => `%${needle}%`),
    ),
  )}::text[])`;
}

/** Unicode's simple mapping: only the full one gives a second character. */
const lower = (character: string) => String.fromCodePoint(character.toLowerCase().codePointAt(0)!);

const lastCased = 0x1ffff;

/** Makes a function that lists the capitals of a text's letters, because Postgres's `lower` depends on the locale. */
function folding(lower: (character: string) => string): (text: string) => [from: string, to: string] {
  let capitals: [capital: string, small: string][] | undefined;
  return (text) => {
    capitals ??= Array.from({ length: lastCased }, (_, point) => String.fromCodePoint(point))
      .filter((character) => lower(character) !== character)
      .map((capital) => [capital, lower(capital)]);
    const pattern = Array.from(text, lower).join("");
    const pairs = capitals.filter(([, small]) => pattern.includes(small));
    return [pairs.map((pair) => pair[0]).join(""), pairs.map((pair) => pair[1]).join("")];
  };
}

const fold = folding(lower);
const foldRare = folding(words.lowerRare);
