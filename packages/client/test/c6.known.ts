/** A user who signs out and in again, without a reload, gets a client that works. */
import { afterAll, beforeAll, expect, test } from "vitest";
import { startChromium } from "../../testing/browsers.ts";
import type {} from "./signin.page.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { serveScript } from "./site.ts";

let rig: Rig, browser: Awaited<ReturnType<typeof startChromium>>, site: Awaited<ReturnType<typeof serveScript>>;
beforeAll(async () => {
  const script = new URL("signin.page.ts", import.meta.url);
  [rig, browser, site] = await Promise.all([startRig({ sql: someIssues }), startChromium(), serveScript(script)]);
});
afterAll(() => Promise.all([browser.close(), rig.stop(), site.close()]));

test.each([2, 1])("after user 1 has signed out, user %i signs in", async (next) => {
  const page = await (await browser.newDevice()).newTab();
  await page.goto(site.url);
  const seen = await page.evaluate(
    async ({ url, first, next, token }) => {
      const before = c6.clientFor("1", url, first);
      await before.fetch(c6.q.person.limit(1));
      await before.logout(); // as docs/sign-in.md says
      const client = c6.clientFor(next, url, token);
      const write = await client.update("issue", { id: 100, title: "back again" }).outcome;
      const read = await client.fetch(c6.q.person.limit(3)).then((rows) => rows.length, String);
      return { write, read };
    },
    { url: rig.addresses, first: tokenFor(1), next: String(next), token: tokenFor(next) },
  );
  expect(seen).toEqual({ write: { status: "saved" }, read: 3 });
});
