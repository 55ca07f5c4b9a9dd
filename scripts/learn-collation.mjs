// A prototype that learns ICU's root order from a Postgres, by comparisons alone, and measures what it has learnt.
// journal/bugs/Q20-rare-characters-have-other-places-than-in-icu.md has the results. Nothing in Levada uses it.
//
//   node scripts/learn-collation.mjs POSTGRES_URL [FILE for the sorted texts]
import { writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";
import pg from "pg";

const db = new pg.Client(process.argv[2]);
await db.connect();
const rows = async (text, ...values) => (await db.query({ text, values, rowMode: "array" })).rows;
const started = Date.now();
await db.query("BEGIN; SET work_mem = '1GB'"); // never committed
for (const [i, strength] of ["primary", "secondary", "tertiary"].entries())
  await rows(`CREATE COLLATION l${i + 1} (provider = icu, locale = '@colStrength=${strength}', deterministic = false)`);

const compare = async (level, pairs) =>
  (
    await rows(
      `SELECT sign(bttextcmp(a COLLATE l${level}, b))::int FROM unnest($1::text[], $2::text[]) p (a, b)`,
      pairs.map((p) => p[0]),
      pairs.map((p) => p[1]),
    )
  ).flat();
const ranks = async (level, texts) =>
  new Map(
    await rows(`SELECT x, dense_rank() OVER (ORDER BY x COLLATE l${level})::int FROM unnest($1::text[]) x`, texts),
  );

// Many searches wait for a comparison at once, and one statement answers them all.
let waiting = [];
const ask = (a, b) => new Promise((resolve) => waiting.push([a, b, resolve]));
async function together(level, items, search) {
  const all = Promise.all(items.map(search));
  for (await new Promise(setImmediate); waiting.length > 0; await new Promise(setImmediate)) {
    const asked = waiting.splice(0);
    (await compare(level, asked)).forEach((order, i) => asked[i][2](order));
  }
  await all;
}
/** The last index whose text is not after the unit, or -1. */
async function floor(length, text, unit) {
  let [low, high] = [-1, length - 1];
  while (low < high) {
    const middle = (low + high + 1) >> 1;
    if ((await ask(text(middle), unit)) <= 0) low = middle;
    else high = middle - 1;
  }
  return low;
}
function groupBy(list, by) {
  const groups = new Map();
  for (const item of list) (groups.get(by(item)) ?? groups.set(by(item), []).get(by(item))).push(item);
  return groups;
}
const join = (...parts) => parts.flat().join("\u034f"); // which is ignored, and prevents a contraction

// A unit is a character, or a contraction: characters that sort otherwise together than apart.
const characters = Array.from({ length: 0x110000 }, (_, c) => c)
  .filter((c) => c > 0 && (c < 0xd800 || c > 0xdfff))
  .map((c) => String.fromCodePoint(c));
const assigned = characters.filter((c) => !/\p{Cn}|\p{Co}/u.test(c));
const alphabetic = assigned.filter((c) => !/\p{Unified_Ideograph}|[가-힣]|\p{Script=Tangut}/u.test(c));
const blocks = [...groupBy(alphabetic, (c) => c.codePointAt(0) >> 7).values()];
const marks = assigned.filter((c) => /\p{M}/u.test(c));
const contracted = async (firsts, seconds) =>
  (
    await rows(
      `SELECT a || b FROM unnest($1::text[]) a, unnest($2::text[]) b WHERE a || b <> a || chr(847) || b COLLATE l3`,
      firsts,
      seconds,
    )
  ).flat();
const found = new Set();
for (const block of blocks) {
  const seconds = [...block, ...marks.slice(0, 112), "·", "\u0387"];
  const pairs = await contracted(block, seconds);
  for (const unit of [...pairs, ...(await contracted(pairs, seconds))]) found.add(unit);
}
const units = [...characters, ...found];
const [rank1, rank2, rank3] = [
  await ranks(1, ["", ...units]),
  await ranks(2, ["", ...units]),
  await ranks(3, ["", ...units]),
];
units.sort((a, b) => rank3.get(a) - rank3.get(b));
const weights = new Map(units.map((unit) => [unit, [[], [], []]]));
const isIgnored = (rank, unit) => rank.get(unit) === rank.get("");
const firstOfEach = (rank, list) => list.filter((unit, i) => i === 0 || rank.get(unit) !== rank.get(list[i - 1]));
/** A weight that no character has alone lies after `low`. Among such weights, only their units' ranks are known. */
const hidden = (low, rank, unit) => low + rank.get(unit) / 2 ** 21;

/** Keeps those of some sorted units that have one weight. Any other lies between an earlier one and that with `last` added. */
async function single(level, sorted, last) {
  const rank = await ranks(
    level,
    sorted.flatMap((unit) => [unit, join(unit, last, last)]),
  );
  let end = -1;
  return sorted.filter((unit) => rank.get(unit) > end && (end = rank.get(join(unit, last, last))));
}

// The first level: letters.
const visible = units.filter((unit) => !isIgnored(rank1, unit));
const letters = await single(1, firstOfEach(rank1, visible), "\uffff");
const letterOf = new Map(letters.map((unit, i) => [rank1.get(unit), i]));
const spelling = new Map(units.map((unit) => [unit, []])); // units of one weight each, which together equal the unit
await together(1, visible, async (unit) => {
  const [parts, [first]] = [spelling.get(unit), weights.get(unit)];
  if (letterOf.has(rank1.get(unit))) return (first.push(letterOf.get(rank1.get(unit))), parts.push(letters[first[0]]));
  do {
    const i = await floor(letters.length, (i) => join(parts, letters[i]), unit);
    if (i < 0 || (await ask(join(parts, letters[i], "\uffff"), unit)) < 0) return first.push(hidden(i, rank1, unit));
    first.push(i);
    parts.push(letters[i]);
  } while ((await ask(join(parts), unit)) !== 0);
});

// The second level: accents.
const unseen = firstOfEach(
  rank2,
  units.filter((unit) => isIgnored(rank1, unit) && !isIgnored(rank2, unit)),
);
const accents = await single(2, unseen, unseen.at(-1));
await together(
  2,
  units.filter((unit) => !isIgnored(rank2, unit)),
  async (unit) => {
    const [rest, parts, [first, second]] = [spelling.get(unit), [], weights.get(unit)];
    if (rest.length < first.length) return second.push(hidden(0, rank2, unit));
    if (rest.length === 1 && rank2.get(rest[0]) === rank2.get(unit)) return second.push(0);
    while ((await ask(join(parts, rest), unit)) !== 0 && parts.length < 40) {
      const i = await floor(accents.length, (i) => join(parts, accents[i], rest), unit);
      const next = i < 0 ? rest.shift() : accents[i];
      if (next === undefined || (await ask(join(parts, next, Array(9).fill(accents.at(-1)), rest), unit)) < 0) {
        spelling.set(unit, []);
        return second.push(hidden(i + 1, rank2, unit), ...rest.map(() => 0));
      }
      second.push(i + 1);
      parts.push(next);
    }
    second.push(...rest.map(() => 0));
    spelling.set(unit, [...parts, ...rest]);
  },
);

// The third level: case and form. Texts that get this far have equal letters and accents, so ranks among those will do.
const forms = groupBy(firstOfEach(rank3, units), (unit) => rank2.get(unit));
await together(
  3,
  units.filter((unit) => !isIgnored(rank3, unit)),
  async (unit) => {
    const [rest, parts, [, second, third]] = [[...spelling.get(unit)], [], weights.get(unit)];
    const formsOf = (part) => forms.get(rank2.get(part));
    if (rest.length < 2) {
      const place = formsOf(unit).findIndex((form) => rank3.get(form) === rank3.get(unit));
      return third.push(place, ...second.slice(1).map(() => 0));
    }
    while (rest.length > 0) {
      const own = formsOf(rest.shift());
      const i = await floor(own.length, (i) => join(parts, own[i], rest), unit);
      if (
        i < 0 ||
        (await ask(
          join(
            parts,
            own[i],
            rest.map((part) => formsOf(part).at(-1)),
          ),
          unit,
        )) < 0
      )
        return third.push(hidden(i, rank3, unit), ...rest.map(() => 0));
      third.push(i);
      parts.push(own[i]);
    }
  },
);

const isReordered = (a, b) => (a + b).normalize("NFD") !== a.normalize("NFD") + b.normalize("NFD");
const combines = (c) => isReordered("\u0345", c) || isReordered(c, "\u0334");

function key(text) {
  const [levels, left] = [[[], [], []], [...text]];
  while (left.length > 0) {
    const length = [3, 2, 1].find((n) => weights.has(left.slice(0, n).join("")));
    let unit = left.splice(0, length).join("");
    // A contraction passes over marks of a lower combining class.
    for (let i = 1; i < left.length && combines(left[i - 1]); i++)
      if (isReordered(left[i], left[i - 1]) && found.has(unit + left[i])) unit += left.splice(i--, 1);
    weights.get(unit).forEach((level, i) => levels[i].push(...level));
  }
  return [...levels.flatMap((level) => [...level, -2]), ...Buffer.from(text)];
}
function isAfter(a, b) {
  const i = a.findIndex((weight, i) => weight !== b[i]);
  return i >= 0 && !(a[i] < b[i]);
}

// The table's size: runs of plain letters by their differences, and the weights of all else. Hangul syllables need none.
let previous = 0;
const table = [...characters, ...found]
  .filter((unit) => !/^[가-힣]$/.test(unit))
  .map((unit) => {
    const [[letter = previous, ...more], ...others] = weights.get(unit);
    const step = letter - previous;
    previous = letter;
    return [found.has(unit) ? unit : "", step, more, ...others].join(" ");
  })
  .join("\n");
const guessed = [...weights.values()].filter((levels) => !levels.flat().every(Number.isInteger)).length;
console.log(
  `learnt in ${(Date.now() - started) / 1000} s: ${letters.length} letters, ${accents.length} accents, ` +
    `${found.size} contractions, ${guessed} units with a hidden weight, ${gzipSync(table).length} bytes gzipped`,
);

let seed = 1;
const below = (n) => (seed = (seed * 48271) % 2147483647) % n;
const pick = (list) => list[below(list.length)];
const text = (draw) => Array.from({ length: 1 + below(4) }, draw).join("");
const byLetter = groupBy([...alphabetic, ...found], (unit) => weights.get(unit)[0][0]);
const kin = [...byLetter.values()].filter((list) => list.length > 2);
const withParts = (list) => [...list, ...list.flatMap((unit) => [...unit.normalize("NFKD")])];
const from = (list, extra) => Array.from({ length: 200 }, () => text(() => pick(below(5) ? list : extra)));
const batches = {
  "any code points": () => from(characters, characters),
  "any assigned characters": () => from(assigned, assigned),
  "one block": () => ((block) => from(block, block))(pick(blocks)),
  "forms of one letter, and marks": () => from(withParts(pick(kin)), marks),
  "contractions, and marks": () => from([...pick([...found])], marks),
};
const sorted = {};
for (const [name, draw] of Object.entries(batches)) {
  const texts = [...new Set(Array.from({ length: 1000 }, draw).flat())];
  sorted[name] = (await rows(`SELECT x FROM unnest($1::text[]) x ORDER BY x COLLATE "und-x-icu"`, texts)).flat();
  const keys = sorted[name].map(key);
  const wrong = sorted[name].flatMap((text, i) =>
    i > 0 && isAfter(keys[i - 1], keys[i]) ? [[sorted[name][i - 1], text]] : [],
  );
  const hex = (text) => [...text].map((c) => c.codePointAt(0).toString(16)).join(" ");
  const some = Array.from({ length: Math.min(wrong.length, 5) }, (_, i) =>
    wrong[Math.floor((i * wrong.length) / Math.min(wrong.length, 5))].map(hex).join(" < "),
  );
  console.log(`${name}: ${wrong.length} of ${texts.length} neighbours are the other way round`, some);
}
if (process.argv[3]) writeFileSync(process.argv[3], JSON.stringify(sorted));
await db.end();
