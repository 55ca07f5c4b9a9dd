import { expect, test } from "vitest";
import { drained, outcomes, setUpDevice } from "./device.ts";
import { chromium } from "./platforms.ts";

const { load, applied, withQueuedWrites } = setUpDevice(chromium);

test("a page that has neither IndexedDB nor the note does not write ahead of the queue", async () => {
  const page = await withQueuedWrites();
  await page.evaluate(async () => {
    await tab.client.close();
    localStorage.clear();
  });
  await load(page, { without: "indexedDB" });
  await page.evaluate(() => tab.comment(3, 100, "ahead"));
  await expect.poll(() => outcomes(page)).toHaveLength(1);
  await drained(await load(page));
  expect((await applied()).slice(0, 2), "the queue was overtaken").toEqual(["1", "2"]);
});
