/**
 * Narrows a run of an ordered index to the rows that may match an `ilike`. Testing rows one by one waits for memory several
 * times for each, so the run's folded texts are kept as one string, in which a part of the pattern is looked for.
 */
import type { ColumnType } from "../query/schema.ts";
import type { Bytes } from "../replica/bytes.ts";
import { placeIn, type Run } from "../replica/ordered.ts";
import type { Row } from "../replica/table.ts";
import { likeText } from "./test.ts";

export type Sieve = (run: Run<Row>) => Iterable<Row>;

/** A run's rows, their texts as one, and where each ends. */
type Joined = readonly [rows: Row[], text: string, ends: number[]];

export function newSieve(column: number, type: ColumnType, pattern: Bytes | null): Sieve {
  const fold = (text: unknown) => likeText("ilike", type, (text ?? "") as Bytes);
  // A space may match the padding of a `bpchar`, which is not stored.
  const [part] = /[^%_\\ ]+/.exec(fold(pattern)) ?? [];
  return (run) => {
    if (!part || !run.notes) return run;
    if (!run.notes[column]) {
      const texts = Array.from(run, (row) => fold(row.cell(column)));
      let end = 0;
      run.notes[column] = [[...run], texts.join(""), texts.map((text) => (end += text.length))] satisfies Joined;
    }
    const [rows, text, ends] = run.notes[column] as Joined;
    const found: Row[] = [];
    for (let at = 0; (at = text.indexOf(part, at)) >= 0;) {
      const i = placeIn(ends, at + 1, (a, b) => a - b);
      found.push(rows[i]!);
      at = ends[i]!;
    }
    return found;
  };
}
