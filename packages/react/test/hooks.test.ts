/** The hooks in two real browsers, against a real node. */
import { beforeAll, beforeEach, describe, expect, test } from "vitest";
import { someIssues, startRig, tokenFor, type Rig } from "../../client/test/rig.ts";
import { serveScript } from "../../client/test/site.ts";
import { browsers, click, texts, type Browser, type BrowserTab } from "../../testing/browsers.ts";
import type {} from "./hooks.page.tsx";

let rig: Rig, browser: Browser<BrowserTab>, site: Awaited<ReturnType<typeof serveScript>>, page: BrowserTab;

async function load() {
  await page.goto(site.url);
  await page.evaluate((url) => hooks.start(url), rig.addresses);
}

const connect = () => page.evaluate((token) => hooks.giveToken(token), tokenFor(1));
const text = (id: string) =>
  expect.poll(() => page.evaluate((id) => document.getElementById(id)?.textContent ?? "", id));

describe.each(browsers)("in $name", ({ launch }) => {
  beforeAll(async () => {
    const script = new URL("hooks.page.tsx", import.meta.url);
    [rig, browser, site] = await Promise.all([startRig({ sql: someIssues }), launch(), serveScript(script)]);
    return () => Promise.all([browser.close(), rig.stop(), site.close()]);
  });
  beforeEach(async () => {
    const device = await browser.newDevice();
    page = await device.newTab();
    await load();
    return async () => {
      await device.close();
      expect(device.errors).toEqual([]);
    };
  });

  test("Suspense waits for rows, throws a refusal, and after a reload needs no network", async () => {
    await text("list").toBe("loading");
    await connect();
    await text("list").toContain("issue 4");
    await text("refused").toBe("bad_query");
    await load();
    await text("list").toContain("issue 4");
  });

  test("Suspense does not wait for a network that is not there", async () => {
    await text("list").toBe("loading");
    await page.evaluate(() => hooks.client.setOffline(true));
    await text("list").toBe("");
  });

  test("Suspense until complete gives no partial answer when a snapshot meets a pending write", async () => {
    await connect();
    await page.evaluate(() => hooks.writeAndNavigate());
    await text("complete").toBe("complete");
    expect(await page.evaluate(() => hooks.notes.statuses)).not.toContain("partial");
  });

  test("a change renders only the row that changed", async () => {
    await connect();
    await text("list").toContain("issue 4");
    // StrictMode repeats the effects of a mount in a later task, but before it renders any change.
    await rig.sql("UPDATE issue SET title = 'mounted' WHERE id = 101");
    await text("list").toContain("mounted");
    await page.evaluate(() => (hooks.notes.rendered = []));
    await rig.sql("UPDATE issue SET title = 'renamed' WHERE id = 102");
    await text("list").toContain("renamed");
    expect(await page.evaluate(() => hooks.notes.rendered)).toEqual(["renamed"]);
  });

  test("a transition does not tear when the replica changes during it", async () => {
    await connect();
    await text("list").toContain("issue 4");
    await page.evaluate(async () => {
      await hooks.client.fetch({ ast: { from: "issue", where: ["id", "=", 200] } });
      hooks.client.setOffline(true);
      document.querySelector("button")!.click();
      for (let status = 1; status <= 6; status++) {
        await new Promise((resolve) => setTimeout(resolve));
        hooks.client.update("issue", { id: 200, status });
      }
    });
    await texts(page, ".status").toEqual(Array(8).fill("6"));
    expect(await page.evaluate(() => hooks.notes.torn)).toBe(0);
  });

  test("a write goes from pending to rejected, and is reported once", async () => {
    await text("write").toBe("connecting idle 0 skipped");
    await click(page, "forge");
    await text("write").toBe("connecting pending 1 1");
    await connect();
    await text("write").toBe("online rejected 0 0 forbidden");
  });

  test("pages grow, and start anew for another query, whose old ones close", async () => {
    await connect();
    await text("pages").toBe("complete 300 20 true");
    await click(page, "more");
    await text("pages").toBe("complete 300 30 false");
    await click(page, "switch");
    await text("pages").toBe("complete 400 20 true");
    const open = () =>
      page.evaluate(() =>
        hooks.client
          .inspect()
          .queries.map(({ params }) => params)
          .sort(),
      );
    await expect.poll(open).toEqual(['{"p0":1}', '{"p0":2}', '{"p0":4}']);
  });
});
