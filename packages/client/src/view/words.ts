/** A search by words, exactly as nodes have it. internal/row/words/words.go explains the classes of characters. */
import { lowerCase } from "../replica/equality.ts";

export const separators =
  // oxlint-disable-next-line no-misleading-character-class -- it is matched against single characters
  /[\0-/:-@[-`{-\xa9\xab\xac\xae-\xb4\xb6-\xb9\xbb-\xbf\xd7\xf7\u0589\u05be\u060c\u061b\u061f\u06d4\u0964\u0965\u1361-\u1368\u2000-\u2070\u2072-\u207e\u2080-\u208f\u209d-\u2101\u2116-\u2118\u211e-\u2123\u2139-\u213b\u214a-\u214d\u214f-\u215f\u2189-\u2bff\u2e00-\u2e7f\u2fe0-\u3004\u3008-\u3020\u302a-\u3030\u303d-\u303f\u30fb\ua700-\ua716\ua720\ua721\ufe00-\ufe6f\u{1cc00}-\u{1d3ff}\u{1d800}-\u{1deff}\u{1e95e}-\u{1edff}\u{1eebc}-\u{1ffff}]+/gu;
export const rare =
  /[\u1c80-\u1c8f\ua7cb-\ua7ff\u{10000}-\u{1cbff}\u{1df00}-\u{1e8ff}\u{1ee00}-\u{1eebb}\u{2f800}-\u{2ffff}]/u;
export const signs =
  /[\xaa\xb5\xba\u2071\u207f\u2090-\u209c\u2102-\u2115\u2119-\u211d\u2124-\u2138\u213c-\u2149\u214e\u2160-\u2188\u2e80-\u2fdf\u3005-\u3007\u3021-\u3029\u3031-\u303c\ua717-\ua71f]/;
export const accents = /[\u0300-\u036f\u0591-\u05c7\u064b-\u065f\u0670\u0640\xad\ufeff]/gu;
export const ideographs = /[\u3400-\u9fff\u{20000}-\u{3ffff}]/gu;
export const respelled: Readonly<Record<string, string>> = {
  ß: "ss",
  æ: "ae",
  œ: "oe",
  ð: "d",
  đ: "d",
  ħ: "h",
  ı: "i",
  ł: "l",
  ø: "o",
  ς: "σ",
};

const rareCapitals = [
  [0x1c89, 0x1c89, 1, 1],
  [0xa7cb, 0xa7cb, 1, -42343],
  [0xa7cc, 0xa7da, 2, 1],
  [0xa7dc, 0xa7dc, 1, -42561],
  [0xa7f5, 0xa7f5, 1, 1],
  [0x10400, 0x10427, 1, 40],
  [0x104b0, 0x104d3, 1, 40],
  [0x10570, 0x10595, 1, 39],
  [0x10c80, 0x10cb2, 1, 64],
  [0x10d50, 0x10d65, 1, 32],
  [0x118a0, 0x118bf, 1, 32],
  [0x16e40, 0x16e5f, 1, 32],
  [0x16ea0, 0x16eb8, 1, 27],
] as const;

/** Lowercases a letter of a rare script, and leaves any other character as it is. */
export function lowerRare(c: string): string {
  const point = c.codePointAt(0)!;
  const run = rareCapitals.find(
    ([first, last, step]) => first <= point && point <= last && (point - first) % step === 0,
  );
  return run ? String.fromCodePoint(point + run[3]) : c;
}

const beyondAscii = /[^\0-\x7f]/gu;

function fold(c: string): string {
  if (rare.test(c)) return lowerRare(c).replace(ideographs, " $& ");
  return c
    .replace(separators, " ")
    .replace(signs, " $& ")
    .normalize("NFKD")
    .toLowerCase()
    .replace(accents, "")
    .replace(beyondAscii, (letter) => respelled[letter] ?? letter)
    .replace(ideographs, " $& ");
}

const folded = new Map<string, string>();

function foldAll(text: string): string {
  const plain = text.replace(beyondAscii, (c) => folded.get(c) ?? folded.set(c, fold(c)).get(c)!);
  return rare.test(plain) ? lowerCase("ascii", plain) : plain.toLowerCase();
}

/** Gives the words with one space before, between and after them: `" l ete "` for `"L'Été"`. */
export const words = (text: string): string => ` ${foldAll(text)} `.replace(separators, " ");

/** What the words of a row must contain to match a search: `" quick "` and `" bro"` for `"Quick bro"`. */
export function needles(search: string): string[] {
  const wanted = words(search).split(" ").slice(1, -1);
  return wanted.map((word, i) => (i < wanted.length - 1 ? ` ${word} ` : ` ${word}`));
}

/** Compiles a search. Splitting a text takes most of the time, so one that lacks a word's letters is not split. */
export function hasWords(search: string): (text: string) => boolean {
  const wanted = needles(search);
  return (text) => {
    const plain = foldAll(text);
    return (
      wanted.every((needle) => plain.includes(needle.trim())) && wanted.every((needle) => words(text).includes(needle))
    );
  };
}
