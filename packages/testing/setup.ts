/** Runs before each file of tests. */
import { afterEach } from "vitest";
import { forgetWhatPagesSaid, gatherClues } from "./clues.ts";

// This is before a test's own clean-up, so its pages and logs are still there.
afterEach(async ({ task }) => {
  if (task.result?.errors?.length) task.meta.clues = await gatherClues();
  forgetWhatPagesSaid();
});
