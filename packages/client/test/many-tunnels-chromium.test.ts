import { expect, onTestFinished, test } from "vitest";
import { startNginx } from "../../testing/nginx.ts";
import { shown } from "./device.ts";
import { chromium } from "./platforms.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { serveScript } from "./site.ts";

test("seven clients in one browser all load by HTTP/1.1", async () => {
  const [rig, browser, site] = await Promise.all([
    startRig({ sql: someIssues }),
    chromium.launch(),
    serveScript(new URL("tab.page.ts", import.meta.url)),
  ]);
  const [nginx, device] = await Promise.all([startNginx(rig.addresses, ""), browser.newDevice()]);
  onTestFinished(async () => void (await Promise.all([browser.close(), nginx.stop(), rig.stop(), site.close()])));
  for (let user = 1; user <= 7; user++) {
    const page = await device.newTab();
    await page.goto(site.url);
    const options = { url: [nginx.address], user, token: tokenFor(user), project: 1, fallback: true };
    await page.evaluate((options) => tab.start(options), options);
    await expect
      .poll(() => shown(page, 1), { timeout: 8000, message: "a client waited for one of the browser's connections" })
      .toMatchObject({ status: "complete" });
  }
});
