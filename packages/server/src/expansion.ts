/**
 * Bounds what Postgres will add to the values of one write, before it is given them: it prints the number 1e131071 as 131,072
 * digits, and pads each element of an array of `char(n)`. internal/write/sqlgen/size.go has the same bounds for row writes.
 */
import type { ColumnType } from "@levada/client";
import { BadValue } from "./failure.ts";

/** Numbers that are written out in full may add this much, and the size that the values had. */
const spareGrowth = 4 << 10;

/** Those that a double can hold are any program's floats. They may add as much as a message could have carried. */
const doublesGrowth = 2 << 20;
const doubleExponent = 324;

const mostPadding = 16 << 20;

/** The exponents in JSON are bounded as it is spelled. */
const holdsNumerics = ({ kind, name }: ColumnType) =>
  kind === "numeric" || (kind === "other" && /^(num(multi)?range|jsonpath)$/.test(name));

/** The schema does not say what a composite value or a range of the app's has in it, so a text like 12e4567 may be a number. */
const mayHoldNumerics = ({ kind, name, namespace, compares }: ColumnType) =>
  kind === "other" && !namespace && !compares && name !== "xml" && name !== "tsvector";

const uuid = /\b[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}\b/gi;

/** Takes each word whole, so that no place in it is tried twice. Postgres 15 allows white space before an exponent. */
const word = /[\w.]+(?:(?<=e)\s*[+-]?\d+)?/gi;

/** Postgres takes quotes and backslashes out of an element, and allows underscores in a number. */
function* exponentsIn(text: string): Iterable<number> {
  for (const [found] of text
    .replace(/["\\_]/g, "")
    .replace(uuid, " ")
    .matchAll(word)) {
    const exponent = /^[\d.]+e\s*[+-]?(\d+)$/i.exec(found)?.[1];
    if (exponent) yield Math.min(Number(exponent), 1 << 20);
  }
}

export class Expansion {
  #sent = 0;
  #grown = 0;
  #ofDoubles = 0;
  #padded = 0;

  /** Counts the values of one row, as Postgres is given them. Trusted work has the benefit of a doubt. */
  add(values: Iterable<readonly [ColumnType, string | null]>, asUser = true): void {
    for (const [type, text] of values) {
      this.#sent += text?.length ?? 0;
      const element = type.elem ?? type;
      if (text === null || !(holdsNumerics(element) || (asUser && mayHoldNumerics(element)))) continue;
      for (const exponent of exponentsIn(text)) {
        this.#grown += exponent;
        if (exponent <= doubleExponent) this.#ofDoubles += exponent;
      }
    }
    if (this.#grown - Math.min(this.#ofDoubles, doublesGrowth) > this.#sent + spareGrowth)
      throw new BadValue("its numbers are too long once their exponents are written out");
  }

  /** Counts an array of `char(n)`. */
  pad(width: number, list: unknown): void {
    this.#padded += width * [list].flat(Infinity as 6).filter((element) => element !== null).length;
    if (this.#padded > mostPadding)
      throw new BadValue(`the rows of one write may take ${mostPadding >> 20} MiB together`);
  }
}
