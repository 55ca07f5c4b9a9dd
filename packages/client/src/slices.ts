/** Long work, cut up so that the page can take input and draw in between. */

const SLICE_MS = 16;
/** To yield and read the clock costs about as much as the work for one row. */
const ROWS_PER_STEP = 256;

/** Calls `work` with 0, 1, 2 and so on, for as long as `more` holds. No pause comes between the two, since others may do the work meanwhile. */
export function* repeating(more: (i: number) => boolean, work: (i: number) => void): Generator<void> {
  for (let i = 0; more(i);) {
    work(i++);
    if (!(i % ROWS_PER_STEP)) yield;
  }
}

/** Runs through the steps with no pause. */
export function atOnce<T>(steps: Iterator<unknown, T>): T {
  for (;;) {
    const { done, value } = steps.next();
    if (done) return value;
  }
}

/** Runs through the steps. It has done one, or all if that is quick, by the time that it returns. */
export async function inSlices(steps: Iterator<unknown>): Promise<void> {
  const { scheduler } = globalThis as { scheduler?: { yield?(): Promise<void> } };
  for (let start = performance.now(); !steps.next().done;) {
    // A hidden page has nothing to make way for, and its timers are slow.
    if (performance.now() - start < SLICE_MS || globalThis.document?.hidden) continue;
    await (scheduler?.yield?.() ?? new Promise((resolve) => setTimeout(resolve)));
    start = performance.now();
  }
}
