/** A browser shows a page nothing of a message until all of it has come. */
import { expect, test } from "vitest";
import { setUpDevice, shown, status } from "./device.ts";
import { chromium } from "./platforms.ts";
import { tokenFor } from "./rig.ts";
import { noise, startSlowLink } from "./slow-link.ts";

const { blank, origin, rig } = setUpDevice(chromium);
const ROWS = 6000;

async function loadThrough(link: { address: string }, user: number) {
  const page = await blank();
  await page.goto(origin());
  const options = { url: [link.address], user, token: tokenFor(user), project: 1 };
  await page.evaluate((options) => tab.start(options), options);
  return page;
}

async function expectAllRows(page: Awaited<ReturnType<typeof blank>>) {
  await page.evaluate(() => tab.client.fetch(tab.view(1)).then(() => {}));
  expect((await shown(page)).texts).toHaveLength(30 + ROWS);
}

test("a slow load takes one socket, and one that is cut again and again takes few more bytes", async () => {
  await rig().sql(`INSERT INTO comment SELECT n, 100, 1, ${noise("n")} FROM generate_series(1, ${ROWS}) n`);
  await rig().caughtUp();
  const slow = await startSlowLink(rig().addresses, { bytesPerSecond: 80_000 });
  await expectAllRows(await loadThrough(slow, 1));
  expect(slow.sockets).toBe(1);

  const cut = await startSlowLink(rig().addresses, { bytesPerSecond: 500_000, life: slow.bytes / 4 });
  await expectAllRows(await loadThrough(cut, 2));
  expect(cut.sockets).toBeGreaterThan(3);
  expect(cut.bytes).toBeLessThan(1.2 * slow.bytes);
});

test("a write passes a load, whose progress every tab shows", async () => {
  await rig().sql(`INSERT INTO comment SELECT n, 100, 1, ${noise("n")} FROM generate_series(1, ${ROWS}) n`);
  await rig().caughtUp();
  const link = await startSlowLink(rig().addresses, { bytesPerSecond: 10_000 });
  const [leader, other] = [await loadThrough(link, 1), await loadThrough(link, 1)];
  const outcome = await other.evaluate(() => tab.client.update("issue", { id: 200, title: "passed" }).outcome);
  expect([outcome.status, await shown(other)]).toEqual(["saved", { status: "partial", issues: 0, texts: [] }]);
  for (const page of [leader, other])
    await expect.poll(async () => (await status(page)).progress?.total).toBeGreaterThan(ROWS * 190);
  link.bytesPerSecond = Infinity;
  await expectAllRows(other);
  await expect.poll(async () => (await status(other)).progress).toBeUndefined();
});
