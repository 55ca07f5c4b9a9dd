/** Long work, cut up so that the page can take input and draw in between. */

const SLICE_MS = 16;
/** Reading the clock costs about as much as a step. */
const STEPS_PER_LOOK = 256;

/** Runs through the steps. It has done a few hundred, or all if that is quick, by the time that it returns. */
export async function inSlices(steps: Iterator<unknown>): Promise<void> {
  const { scheduler } = globalThis as { scheduler?: { yield?(): Promise<void> } };
  for (let done = 1, start = performance.now(); !steps.next().done; done++) {
    // A hidden page has nothing to make way for, and its timers are slow.
    if (done % STEPS_PER_LOOK || performance.now() - start < SLICE_MS || globalThis.document?.hidden) continue;
    await (scheduler?.yield?.() ?? new Promise((resolve) => setTimeout(resolve)));
    start = performance.now();
  }
}
