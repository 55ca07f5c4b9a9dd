/** What Postgres stores of a value that has more decimals than its column, or more blanks. internal/row/fitted.go is the same. */
import type { ColumnType, Json } from "../query/schema.ts";
import { cell, fromText, toText, type Bytes } from "../replica/bytes.ts";
import { readInt, splitArray } from "../replica/decode.ts";
import type { ColumnLayout } from "../replica/layout.ts";
import { intBytes, parseLiteral } from "../replica/literal.ts";
import { multiply, round } from "../view/decimal.ts";

function fit(type: ColumnType, column: ColumnLayout, bytes: Bytes | null): Bytes | null {
  const { scale, length } = column;
  if (bytes === null || (scale ?? length) === undefined) return bytes;
  if (type.elem) {
    const elements = splitArray(bytes)[2];
    const dimensions = bytes.slice(0, bytes.length - elements.map(cell).join("").length);
    return dimensions + elements.map((element) => cell(fit(type.elem!, column, element))).join("");
  }
  if (scale === undefined) {
    const letters = [...toText(bytes)];
    return letters.slice(length).every((letter) => letter === " ")
      ? fromText(letters.slice(0, length).join(""))
      : bytes;
  }
  if (type.kind === "numeric") {
    if (scale >= 0) return round(bytes, scale);
    const zeros = "0".repeat(~scale);
    return multiply(round(multiply(bytes, `0.${zeros}1`), 0), `10${zeros}`);
  }
  const [micros, step] = [BigInt(readInt(bytes)), 10n ** BigInt(6 - scale)];
  const rounded = ((micros + (micros < 0n ? -step : step) / 2n) / step) * step;
  return micros === 2n ** 63n - 1n || micros === -(2n ** 63n) ? bytes : intBytes(rounded)!;
}

/** The cell that a column has once a literal is written to it. */
export const fitted = (column: ColumnLayout, literal: Json) =>
  fit(column.type, column, parseLiteral(column.type, literal));
