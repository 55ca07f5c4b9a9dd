/**
 * An index that is sorted only as far as queries have read it. Its items lie in runs. The runs are in order, but the items
 * within one need not be. Reading splits the runs that it comes to, as a quicksort would, so the first rows of n cost about
 * 1.3 n comparisons once, and none after that.
 */

type Compare<T> = (a: T, b: T) => number;

/** A run is read whole if it has at most this many items, and a quarter as many as were read before it. */
const SHORT_RUN = 32;
/** A run is split by a sample of about this size. One that is no longer is sorted too. */
const SAMPLE = 256;

/** How many items of a sorted list come before the given one. */
export function placeIn<T>(sorted: readonly T[], item: T, compare: Compare<T>): number {
  let [low, high] = [0, sorted.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (compare(sorted[middle]!, item) < 0) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** Readers may keep what they have made of an index's run in `notes`, which are forgotten when the run changes. */
export type Run<T> = Iterable<T> & { notes?: unknown[] };

export interface Ordered<T> {
  /** The run to which an item is added, or from which it is deleted. */
  runOf(item: T): Set<T>;
  runs(): Iterable<Run<T>>;
}

/** No two items may compare as equal. */
export function newOrdered<T>(items: Iterable<T>, compare: Compare<T>): Ordered<T> {
  const runs: (Set<T> & Run<T>)[] = [new Set(items)];
  /** A run's items are after the bound before it, and not after its own. The last run has no bound. */
  const bounds: T[] = [];
  return {
    runOf: (item) => Object.assign(runs[placeIn(bounds, item, compare)]!, { notes: [] }),

    *runs() {
      for (let i = 0, passed = 0; i < runs.length;) {
        const run = runs[i]!;
        if (run.size > SHORT_RUN + passed / 4) {
          const step = Math.ceil(run.size / SAMPLE);
          const sample = [...run].filter((_, at) => at % step === 0).sort(compare);
          const bound = sample[sample.length >> 2]!;
          const halves = [new Set<T>(), new Set<T>()];
          for (const item of step > 1 ? run : sample) halves[+(compare(item, bound) > 0)]!.add(item);
          runs.splice(i, 1, ...halves);
          bounds.splice(i, 0, bound);
        } else if (!run.size && i < bounds.length) {
          runs.splice(i, 1);
          bounds.splice(i, 1);
        } else {
          run.notes ??= [];
          yield run;
          passed += run.size;
          i++;
        }
      }
    },
  };
}
