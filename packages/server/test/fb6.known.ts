import { expect, test } from "vitest";
import { addBesideStranger } from "./stranger.ts";

test("mutators that lock different rows do not fail each other", async () => {
  expect((await addBesideStranger()).runs, "ran again for a stranger's rows").toBeLessThan(2);
});
