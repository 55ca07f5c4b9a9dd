// Derives the table of Levada's collation from the ICU root collation of this Node.js, and writes it for Go and for
// TypeScript. Run it from the root of the project. internal/row/collate/collate.go says what the table means.
//
// The table is frozen, and this script records how it was made. A new table would change the order of stored indexes
// and of released clients, so it needs a new version of the protocol and of the copy's files.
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
    "\u3001-\u3011\u301c\u3041-\u309e\u30a0\u30fb-\u30fe\u4e00-\u9fff\ufe00-\ufe0f\ufeff" + // Japanese, Chinese
    "\u2000-\u206f\u20a0-\u20c0\u20e3\u2100-\u214f\u2190-\u245f\u2500-\u2775\u2794-\u2bff\u3030\u303d" + // symbols
    "\u{1f000}-\u{1f0ff}\u{1f150}-\u{1f169}\u{1f170}-\u{1f189}\u{1f1e6}-\u{1f1ff}\u{1f300}-\u{1faff}" + // emoji
    "\u{20000}]", // only where a script starts
  "u",
);

// As in collate.go.
const isStable =
  /[\0-\u1c7f\u1c90-\u2bff\u3000-\u32fe\uac00-\ud7a3\uf900-\uffef\u{1d400}-\u{1d7ff}\u{1f110}-\u{1f14f}]/u;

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
    c.normalize("NFKD") !== c &&
    !/[ſŀ]/.test(c) && // which have an accent that their parts lack
    base(c, letters.join("")) === 0 &&
    (letters.length < 2 || !/[\u0900-\u0e7f]/.test(c))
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
// ICU gives some letters, such as "ð", an accent that no character has. Noncharacters stand for those, by the accent that
// follows them and by how many such letters of the same kind have come before.
const [realAccents, madeUp, seen] = [[...accents], new Map(), new Map()];
function markOf(c, plain) {
  const next = realAccents.find((a) => accent(plain[0] + a + plain.slice(1), c) >= 0);
  if (next && accent(plain[0] + next + plain.slice(1), c) === 0) return next;
  const alike = seen.set(plain + next, seen.get(plain + next) ?? []).get(plain + next);
  if (!alike.some((other) => accent(other, c) === 0)) alike.push(c);
  const place = `${next} ${alike.findIndex((other) => accent(other, c) === 0)}`;
  if (!madeUp.has(place)) {
    madeUp.set(place, String.fromCharCode(0xfdd0 + madeUp.size));
    accents.splice(next ? accents.indexOf(next) : accents.length, 0, madeUp.get(place));
  }
  return madeUp.get(place);
}
const own = letters.filter((c) => {
  if (/\p{Unified_Ideograph}/u.test(c)) return true;
  const same = alike.get(c).toSorted(byCodePoint);
  const plain = pairs.find((pair) => base(pair, c) === 0) ?? same.find((other) => accent(other, same[0]) === 0);
  if (c <= "\x7f" || plain === c) {
    if (c.normalize("NFKD") !== c) spellings.set(c, c);
    return true;
  }
  const mark = accent(c, plain) === 0 ? "" : markOf(c, plain);
  spellings.set(c, plain[0] + mark + plain.slice(1));
  return false;
});

// Letters whose code points are already in order form a run, and only its first is listed.
const ascending = own.toSorted(byCodePoint);
const below = new Map(ascending.map((c, i) => [c, ascending[i - 1]]));
const runs = own.filter((c, i) => below.get(c) !== own[i - 1] || i === 0);

// Texts with the same letters and accents go by the forms of their letters, in this order. The first five have capitals,
// which come after all five. Kana use those places too, with katakana as the capitals: small, small and narrow, large, narrow.
const forms = [
  "",
  "\u3000\uff01-\uff60\uffe0-\uffe6ぁぃぅぇぉっゃゅょゎゕゖ", // wide
  "ßæœſ\uff67-\uff6f", // and any other that stands for letters which are not merely its parts, such as "ﬁ"
  "\u2102\u210a-\u2113\u2115\u2119-\u211d\u2124\u2128\u212c-\u2134\u2139\u213c-\u2149\ufb20-\ufb29\u{1d400}-\u{1d7ff}\u3042-\u3094", // of a font
  "\u2460-\u2473\u24b6-\u24ea\u3244-\u32bf\u{1f12b}-\u{1f12e}\u{1f150}-\u{1f169}\uff66-\uff9d", // circled
  ...Array(5).fill(""),
  "\ufe50-\ufe6b\u32d0-\u32fe", // small
  "\uff61-\uff65\uff70\uff9e-\uffee", // narrow
  "\xaa\xb2\xb3\xb9\xba\u02b0-\u02e4\u1d43-\u1d61\u1d78\u1d9b-\u1dbf\u2070-\u207f\u2120\u2122\u3192-\u319f", // raised
  "\u1d62-\u1d6a\u2080-\u209c", // lowered
  "\u309f\u30ff\ufe10-\ufe48", // vertical
  "ς", // final
  "\xa0\u0f0c\u2007\u2011\u202f", // unbreakable
  "\u1d2c-\u1d42\u3250\u32cc-\u32cf\u{1f130}-\u{1f14f}\u{1f170}-\u{1f189}", // squared, or a raised capital
  "\xbc-\xbe\u2150-\u215f\u2189", // a fraction
].map((characters) => new RegExp(`[${characters}]`, "u"));

// Only the characters that stand for others, or that others stand for, need their form. It lasts until the next is listed.
const formed = new Map(Array.from({ length: 128 }, (_, point) => [String.fromCharCode(point), 0]));
for (let point = 128; point < 0x1f200; point++) {
  const c = String.fromCodePoint(point);
  const parts = spellings.get(c) ?? (isStable.test(c) ? c.normalize("NFKD") : c);
  const listed = forms.findIndex((form) => form.test(c));
  if (c !== c.toLowerCase() && !spellings.has(c)) continue; // a capital has the form of its small letter
  const composed = parts !== c && parts === c.normalize("NFD");
  const differs = spellings.has(c) ? variant(c, parts) !== 0 && accent(c, parts) === 0 : parts !== c;
  if (parts !== c || listed >= 0) formed.set(c, composed ? 0 : listed >= 0 ? listed : differs ? 2 : 0);
  for (const part of parts === c ? "" : parts) if (!formed.has(part)) formed.set(part, 0);
}
const formRuns = [...formed.set("\u{1f200}", 0)]
  .sort(([a], [b]) => byCodePoint(a, b))
  .filter(([, form], i, all) => form !== all[i - 1]?.[1]);

const table = {
  runs: runs.join(""),
  accents: accents.join(""),
  spellings: [...spellings].map((s) => s.join("")).join("|"),
  forms: formRuns.map(([c, form]) => c + String.fromCharCode(65 + form)).join(""),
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
  const leading = (n) => (n === 0 ? [] : [...leading(Math.floor(n / 28)), 64 + (n % 28)]);
  return points
    .map((point, i) => Math.min(...[0, 1, 2, 3].map((back) => 4 * zigzag(point - (points[i - 1 - back] ?? 0)) + back)))
    .flatMap((n) => [...leading(n >> 6), n % 64]);
}
// The order of the spellings means nothing, and this one has the shortest steps.
const sortedSpellings = table.spellings.split("|").sort(byCodePoint).join("|");
const parts = [table.runs, table.accents, sortedSpellings, table.forms].map(pack);
// The table shares gzip's codes with the script around it, so its commonest digits get a script's commonest characters.
const byFrequency = "etr,ns=o().iald>cup{}h:mfg[]; ?v&ywb0!|$1x-k`#_S2j+ET/OMRAIC<PNLDB3F4q6*5WzU8VJH7G9KYQXZ%^~'@";
const uses = (digit) => parts.flat().filter((other) => other === digit).length;
const commonest = Array.from({ length: 92 }, (_, digit) => digit).sort((a, b) => uses(b) - uses(a));
const digits = commonest.map((_, digit) => byFrequency[commonest.indexOf(digit)]).join("");
const packed = JSON.stringify([digits, ...parts.map((part) => part.map((d) => digits[d]).join(""))], null, 2);
writeFileSync(
  "packages/client/src/replica/collation.ts",
  `// Generated by scripts/collation.mjs. Do not edit.\n// prettier-ignore\nexport const packedTable = ${packed} as const;\n`,
);
