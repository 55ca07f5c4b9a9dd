import { expect, onTestFinished, test, vi } from "vitest";
import { Run } from "../src/write/run.ts";
import { firstState } from "../src/storage/storage.ts";

const [heard, hour] = [1_800_000_000_000, 3_600_000];

/** The name of a run at the device's time `now`, if that was `then` at the last welcome. */
function nameAt(now: number, then?: number): string {
  const clock = vi.spyOn(Date, "now").mockReturnValue(now);
  onTestFinished(() => clock.mockRestore());
  const run = new Run();
  const body = { name: run.name() };
  const state = then === undefined ? firstState : { ...firstState, clock: [heard, heard - then] as const };
  run.date({ body, json: JSON.stringify(body), seenAt: new Date() }, state);
  return body.name;
}

test.for([1970, 1980, 2000, 2040])(
  "a run has the nodes' time if a clock that showed %i goes on, or is put right",
  (year) => {
    const then = Date.UTC(year, 0, 1);
    for (const now of [then + hour, heard + hour])
      expect(nameAt(now, then).slice(0, 8)).toBe((heard + hour).toString(36));
  },
);

test.for([1960, 1970, 2084])("a run's name has 16 letters and digits in %i", (year) => {
  expect(nameAt(Date.UTC(year, 0, 1, 0, 1, 1))).toMatch(/^[0-9a-z]{16}\.1$/);
});
