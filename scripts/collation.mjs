// Derives the table of Levada's collation from the ICU root collation of this Node.js, and writes it for Go and for
// TypeScript. Run it from the root of the project. internal/row/collate/collate.go says what the table means.
//
// A new table changes the order of stored indexes, so it needs a new version of the protocol and of the copy's files.
import { writeFileSync } from "node:fs";

// The characters that get their exact place. Any other follows the nearest of these that has a lower code point.
const exact = new RegExp(
  "[\0-\u02af\u02bb\u02bc\u1d00-\u1d2b\u1d6b-\u1d9a\u1e00-\u1eff" + // Latin, with the phonetic letters and small capitals
    "\u0300-\u0331\u0335\u0338\u0342\u0345" + // accents
    "\u03ac-\u03ce\u0430-\u0481\u048a-\u052f" + // Greek, Cyrillic
    "\u0561-\u0587\u05b0-\u05c2\u05d0-\u05f4" + // Armenian, Hebrew
    "\u060c\u061b\u061f-\u0655\u0660-\u06d5\u06f0-\u06f9\u0780-\u07b0" + // Arabic, Thaana
    "\u0901-\u0df3\u0e01-\u0e59\u0e81-\u0ed9\u0f0b-\u0f0d\u0f40-\u0fbc" + // scripts of India and Sri Lanka, Thai, Lao, Tibetan
    "\u1000-\u104f\u10d0-\u10f0\u1200-\u135a\u1780-\u17e9" + // Myanmar, Georgian, Ethiopic, Khmer
    "\u1100-\u1112\u1161-\u1175\u11a8-\u11c2" + // Hangul
    "\u3001-\u3011\u301c\u3041-\u309a\u30fb\u30fc\u4e00-\u9fff\ufe00-\ufe0f\ufeff" + // Japanese, Chinese
    "\u2000-\u206f\u20a0-\u20c0\u20e3\u2100-\u214f\u2190-\u245f\u2500-\u2775\u2794-\u2bff\u3030\u303d" + // symbols
    "\u{1f000}-\u{1f0ff}\u{1f150}-\u{1f169}\u{1f170}-\u{1f189}\u{1f1e6}-\u{1f1ff}\u{1f300}-\u{1faff}" + // emoji
    "\u{20000}]", // only where a script starts
  "u",
);

const [base, accent, variant] = ["base", "accent", "variant"].map(
  (sensitivity) => new Intl.Collator("en", { sensitivity }).compare,
);
const byCodePoint = (a, b) => a.codePointAt(0) - b.codePointAt(0);
const characters = Array.from({ length: 0x20001 }, (_, point) => String.fromCodePoint(point)).filter(
  (c) => exact.test(c) && !/\p{Cn}/u.test(c) && c === c.toLowerCase(),
);

// "é" sorts as "e" with an accent. But "й" is a letter of its own, and so is a vowel of India or Thailand that has two parts.
function sortsAsItsParts(c) {
  const letters = [...c.normalize("NFKD")].filter((part) => base(part, "") !== 0);
  return (
    c.normalize("NFKD") !== c && base(c, letters.join("")) === 0 && (letters.length < 2 || !/[\u0900-\u0e7f]/.test(c))
  );
}

// NUL, which no text has, is a letter, so that every code point is in some run.
const spellings = new Map([["İ", "I\u0307"]]);
const [letters, accents] = [[], []];
for (const c of characters) {
  if (c === "\0") letters.push(c);
  else if (variant(c, "") === 0) spellings.set(c, "");
  else if (sortsAsItsParts(c)) continue;
  else if (base(c, "") === 0) accents.push(c);
  else letters.push(c);
}
accents.sort((a, b) => accent("a" + a, "a" + b) || byCodePoint(a, b));
letters.sort((a, b) => base(a, b) || a.localeCompare(b, "en") || byCodePoint(a, b));

// A letter that ICU takes for another, or for two, is spelled as those: "ø" as "o" with a stroke, and "ß" as "ss".
const alphabet = [..."abcdefghijklmnopqrstuvwxyz"];
const pairs = [...alphabet.flatMap((a) => alphabet.map((b) => a + b)), "եւ", "ত্"];
const alike = new Map(); // for each letter, those that differ from it in no more than accents
for (const [i, c] of letters.entries()) {
  alike.set(c, i > 0 && base(letters[i - 1], c) === 0 ? alike.get(letters[i - 1]) : []);
  alike.get(c).push(c);
}
const own = letters.filter((c) => {
  if (/\p{Unified_Ideograph}/u.test(c)) return true;
  const same = alike.get(c).sort(byCodePoint);
  const plain = pairs.find((pair) => base(pair, c) === 0) ?? same.find((other) => accent(other, same[0]) === 0);
  if (c <= "\x7f" || plain === c) {
    if (c.normalize("NFKD") !== c) spellings.set(c, c);
    return true;
  }
  const mark = accent(c, plain) === 0 ? "" : (accents.find((a) => accent(plain + a, c) === 0) ?? "\u0335");
  spellings.set(c, plain[0] + mark + plain.slice(1));
  return false;
});

// Letters whose code points are already in order form a run, and only its first is listed.
const ascending = own.toSorted(byCodePoint);
const below = new Map(ascending.map((c, i) => [c, ascending[i - 1]]));
const runs = own.filter((c, i) => below.get(c) !== own[i - 1] || i === 0);

const table = {
  runs: runs.join(""),
  accents: accents.join(""),
  spellings: [...spellings].map((s) => s.join("")).join("|"),
};
// Escapes keep editors from reordering or composing the characters.
const json = JSON.stringify(table, null, 2).replace(
  /[^\n -~\u4e00-\u9fff]/g,
  (c) => "\\u" + c.charCodeAt(0).toString(16).padStart(4, "0"),
);
writeFileSync("internal/row/collate/table.json", json + "\n");

/** The reverse of `unpack` in packages/client/src/replica/collate.ts. */
function pack(text) {
  const points = Array.from(text, (c) => c.codePointAt(0));
  const zigzag = (step) => (step < 0 ? -2 * step - 1 : 2 * step);
  const leading = (n) => (n === 0 ? "" : leading(Math.floor(n / 28)) + String.fromCharCode(99 + (n % 28)));
  return points
    .map((point, i) => Math.min(...[0, 1].map((back) => 2 * zigzag(point - (points[i - 1 - back] ?? 0)) + back)))
    .map((n) => leading(n >> 6) + String.fromCharCode(35 + (n % 64)))
    .join("");
}
const packed = JSON.stringify([table.runs, table.accents, table.spellings].map(pack), null, 2);
writeFileSync(
  "packages/client/src/replica/collation.ts",
  `// Generated by scripts/collation.mjs. Do not edit.\n// prettier-ignore\nexport const packedTable = ${packed} as const;\n`,
);
