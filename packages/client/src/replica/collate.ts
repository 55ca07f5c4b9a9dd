/** Text in Levada's order, exactly as nodes have it. internal/row/collate/collate.go explains the algorithm. */
import { byteAt, toText, type Bytes } from "./bytes.ts";
import { packedTable } from "./collation.ts";

const [alphabet, ...packedParts] = packedTable;

/**
 * The table is packed, which halves its size after gzip. Each character is a number, whose last digit is one of the first
 * 64 of the alphabet, and whose other digits are of the next 28. Its lowest two bits say which of the last four
 * characters it is near, and the rest is the distance from there, in zigzag.
 */
function unpack(packed: string): string {
  const points = [0, 0, 0, 0];
  let leading = 0;
  for (const c of packed) {
    const digit = alphabet.indexOf(c);
    if (digit >= 64) leading = leading * 28 + digit - 64;
    else {
      const n = leading * 64 + digit;
      points.push(points.at(-1 - (n & 3))! + (n & 4 ? ~(n >> 3) : n >> 3));
      leading = 0;
    }
  }
  return String.fromCodePoint(...points.slice(4));
}

const [runs, accents, spelled, formed] = packedParts.map(unpack) as [string, string, string, string];
const forms = formed.match(/../gsu)!;
const starts = Array.from(runs, (c) => c.codePointAt(0)!);
const spellings = new Map(spelled.split("|").map(([c, ...parts]) => [c, parts.join("")]));

/** The characters that have the same case and decomposition in all recent versions of Unicode. */
const isStable = (c: string) =>
  /[\0-\u1c7f\u1c90-\u2bff\u3000-\u32fe\uac00-\ud7a3\uf900-\uffef\u{1d400}-\u{1d7ff}\u{1f110}-\u{1f14f}]/u.test(c);

/** What a character adds to each level of a key. */
type Weights = readonly [letters: string, accents: string, cases: string];

function spell(c: string, upper: boolean, form = 0): Weights[] {
  const point = c.codePointAt(0)!;
  const lower = point > 0x30a0 && point < 0x30f7 ? String.fromCharCode(point - 0x60) : c.toLowerCase();
  if (lower !== c && isStable(c) && !spellings.has(c)) return spell(lower, true, form);
  form ||=
    forms
      .filter((run) => run.codePointAt(0)! <= point)
      .pop()!
      .slice(-1)
      .charCodeAt(0) - 65;
  const parts = spellings.get(c) ?? (isStable(c) ? c.normalize("NFKD") : c);
  if (parts !== c) return [...parts].flatMap((part) => spell(part, upper, form));
  const accent = accents.indexOf(c);
  if (accent >= 0) return [["", String.fromCharCode(accent + 2), ""]];
  const start = Math.max(...starts.filter((first) => first <= point));
  const letter = String.fromCharCode(starts.indexOf(start) + 1, (point - start) >> 16, point - start);
  return [[letter, "\x01", String.fromCharCode(form + (upper && form < 5 ? 6 : 1))]];
}

const weights = new Map<string, Weights[]>();

// A sort needs each key many times. The cache starts afresh when it has had this many bytes of text.
const MOST_CACHED = 1 << 21;
const keys = new Map<Bytes, string>();
let cached = 0;

/** A string that `<` puts in the human order of the text. Only identical texts have equal keys. */
export function collationKey(text: Bytes): string {
  let key = keys.get(text);
  if (key !== undefined) return key;
  const levels: string[][] = [[], [], []];
  const dotted = toText(text).replaceAll("l·", "ŀ").replaceAll("L·", "Ŀ");
  // Thai and Lao write some vowels before the consonant that they are sorted after.
  for (const c of dotted.replace(/([\u0e40-\u0e44\u0ec0-\u0ec4])([\u0e01-\u0e2e\u0e81-\u0eae])/g, "$2$1")) {
    if (!weights.has(c)) weights.set(c, spell(c, false));
    for (const element of weights.get(c)!) element.forEach((weight, level) => levels[level]!.push(weight));
  }
  if ((cached += text.length + 16) > MOST_CACHED) {
    keys.clear();
    cached = 0;
  }
  const tie = /[^\t-\r -~]/.test(text) ? text : ""; // plain ASCII comes before any other text that it ties with
  keys.set(text, (key = [...levels.map((level) => level.join("")), tie].join("\0")));
  return key;
}

/** By a character's bytes: the first letter of its key, unless it has none or its neighbors can change that. */
const firstLetters = new Map<Bytes, string>();

function letterAt(text: Bytes, at: number): string {
  const c = text.slice(at, at + (Math.clz32(~byteAt(text, at) << 24) || 1));
  let letter = firstLetters.get(c);
  if (letter === undefined) {
    letter = collationKey(c).slice(0, 3);
    if (letter[0] === "\0" || /[·\u0e01-\u0ec4]/.test(toText(c))) letter = "";
    firstLetters.set(c, letter);
  }
  return letter;
}

/** Compares two different texts as their keys do. The first characters that differ mostly decide, and then no key is made. */
export function collatesBefore(a: Bytes, b: Bytes): boolean {
  let at = 0;
  while (byteAt(a, at) === byteAt(b, at)) at++;
  while (byteAt(a, at) >> 6 === 2) at--;
  const left = letterAt(a, at);
  const right = letterAt(b, at);
  return left && right && left !== right ? left < right : collationKey(a) < collationKey(b);
}
