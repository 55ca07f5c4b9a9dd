// Derives the table of Levada's collation from the ICU root collation of this Node.js, and writes it for Go and for
// TypeScript. Run it from the root of the project. internal/row/collate/collate.go says what the table means.
//
// A new table changes the order of stored indexes, so it needs a new version of the protocol and of the copy's files.
import { writeFileSync } from "node:fs";

// The characters that get their exact place. Any other follows the nearest of these that has a lower code point.
const exact = new RegExp(
  "[\0-\x7f\xa0-\u017f" + // Latin
    "\u0181-\u0192\u0197-\u0199\u019d\u01b3\u01b4\u01dd\u0253-\u025b\u0263\u0268\u0272\u0289\u028b\u0292\u02bb\u02bc" +
    "\u0300-\u0331\u0335\u0338" + // accents
    "\u03ac-\u03ce" + // Greek
    "\u0430-\u045f\u0491-\u04bb\u04d5\u04d9\u04e9" + // Cyrillic
    "\u0561-\u0587\u05b0-\u05c2\u05d0-\u05ea\u05f3\u05f4" + // Armenian, Hebrew
    "\u060c\u0621-\u063a\u0640-\u0655\u0679-\u067e\u0681\u0685\u0686\u0688\u0689\u0691\u0693\u0695\u0696\u0698" +
    "\u069a\u06a4\u06a9\u06ab\u06ad\u06af\u06b5\u06ba\u06bc\u06be\u06c1\u06c6-\u06d0\u06d2\u06d5\u0780-\u07b0" + // Arabic, Thaana
    "\u0901-\u094d\u0964\u0970\u0981-\u09ce\u0a01-\u0a4d\u0a81-\u0acd\u0b82-\u0bcd\u0c01-\u0c4d" + // scripts of India
    "\u0e01-\u0e4e\u10d0-\u10f0\u1100-\u1112\u1161-\u1175\u11a8-\u11c2" + // Thai, Georgian, Hangul
    "\u3001\u3002\u300c\u300d\u3005\u3041-\u309a\u30fb\u30fc\u4e00\ufe0f" +
    "\u2000-\u206f\u20a0-\u20c0\u20e3\u2100-\u214f\u2190-\u245f\u2500-\u2775\u2794-\u2bff\u3030\u303d" + // symbols
    "\u{1f000}-\u{1f0ff}\u{1f1e6}-\u{1f1ff}\u{1f300}-\u{1faff}" + // emoji, but for those that stand for letters
    "\u0b05\u0c85\u0e81\u1000\u1200\u1780\u{20000}]", // only where a script starts
  "u",
);

// The commonest Chinese characters, which are the first level of GB 2312 and of JIS X 0208.
const decode = (encoding, from, to) =>
  Array.from({ length: (to - from + 1) * 94 }, (_, i) =>
    new TextDecoder(encoding).decode(Uint8Array.of(from + i / 94, 0xa1 + (i % 94))),
  );
const commonHan = new Set(
  [...decode("gbk", 0xb0, 0xd7), ...decode("euc-jp", 0xb0, 0xcf)].filter((c) => /\p{sc=Han}/u.test(c)),
);

const [base, accent, variant] = ["base", "accent", "variant"].map(
  (sensitivity) => new Intl.Collator("en", { sensitivity }).compare,
);
const byCodePoint = (a, b) => a.codePointAt(0) - b.codePointAt(0);
const characters = Array.from({ length: 0x20001 }, (_, point) => String.fromCodePoint(point)).filter(
  (c) => (exact.test(c) || commonHan.has(c)) && !/\p{Cn}/u.test(c) && c === c.toLowerCase(),
);

// "é" sorts as "e" with an accent. But "й" is a letter of its own, and so is a vowel of India or Thailand that has two parts.
function sortsAsItsParts(c) {
  const letters = [...c.normalize("NFKD")].filter((part) => base(part, "") !== 0);
  return (
    c.normalize("NFKD") !== c && base(c, letters.join("")) === 0 && (letters.length < 2 || !/[\u0900-\u0e7f]/.test(c))
  );
}

// No ASCII is ignored, not even control characters, so that two ASCII texts never tie.
const spellings = new Map([["İ", "I\u0307"]]);
const [letters, accents] = [[], []];
for (const c of characters) {
  if (c <= "\x7f") letters.push(c);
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
const own = letters.filter((c) => {
  if (commonHan.has(c)) return true;
  const same = letters.filter((other) => base(other, c) === 0).sort(byCodePoint);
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
const runs = own.filter((c, i) => ascending[ascending.indexOf(c) - 1] !== own[i - 1] || i === 0);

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
