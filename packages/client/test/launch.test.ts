import { expect, onTestFinished, test, vi } from "vitest";
import { newLaunch } from "../src/write/launch.ts";

function nameAt(now: number): string {
  const clock = vi.spyOn(Date, "now").mockReturnValue(now);
  onTestFinished(() => clock.mockRestore());
  return newLaunch().name();
}

test.for([1960, 1970, 2027, 2084])("a run's name does not look old in %i", (year) => {
  expect(nameAt(Date.UTC(year, 0, 1, 0, 1, 1))).toMatch(/^zz_[0-9a-z]{13}\.1$/);
});

test("runs have different names if either the time or the random numbers differ", () => {
  expect(nameAt(1000)).not.toBe(nameAt(1000));
  const random = vi.spyOn(Math, "random").mockReturnValue(0.5);
  onTestFinished(() => random.mockRestore());
  expect(nameAt(1000)).not.toBe(nameAt(1001));
});
