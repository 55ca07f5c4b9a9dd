/** A node's own page, in a real browser. */
import { spawnSync } from "node:child_process";
import pg from "pg";
import { expect, onTestFinished, test } from "vitest";
import { binary, launchChromium, start, startDev } from "./dev.js";

test("the admin page follows its node, and shows what clients sent as text", async () => {
  const [dev, browser] = await Promise.all([startDev({ traffic: true }), launchChromium()]);
  onTestFinished(async () => void (await Promise.all([browser.close(), dev.stop()])));
  const { addr, pid } = dev.nodes[0]!;
  const link = /sync +(http\S+)/.exec(dev.output())![1]!;
  const { origin } = new URL(link);

  const page = await browser.newPage();
  const trouble: string[] = [];
  page.on("pageerror", (error) => trouble.push(error.message));
  page.on("console", (message) => trouble.push(message.text()));
  page.on("request", (request) => new URL(request.url()).origin === origin || trouble.push(request.url()));
  await page.goto(link);
  const shown = (selector: string) => expect.poll(() => page.locator(selector).innerText());
  await shown("#phase").toBe("serving");

  const watch = await start(binary, ["watch", "--addrs", addr, "recent", "project=2"], /rows: /);
  onTestFinished(watch.stop);
  spawnSync(binary, ["watch", "--addrs", addr, `{"from": "<b>bold</b>"}`]);
  await shown(".plot:has-text('Clients') b").toBe("1");
  await shown("#shapes").toContain("issue where project_id = ? order by updated_at desc limit 50");
  await shown("#shapes").toContain("workload_recent(project)");
  await shown("#refusals").toContain("<b>bold</b>");
  await shown(".plot:has-text('WAL') p").toMatch(/iB\s*kept/);
  await shown("#nodes").toContain(addr.split(":")[1]);
  await expect.poll(() => page.locator(".plot:has(path.line)").count()).toBe(8);
  expect(await page.locator("body").innerText()).not.toMatch(/undefined|NaN/);
  expect(trouble).toEqual([]);

  process.kill(pid, "SIGKILL");
  await shown("#phase").toBe("no answer");
});

test("the page shows the cluster's failed writes, a dead node and a silent Postgres", async () => {
  const [dev, browser] = await Promise.all([startDev({ nodes: 2 }), launchChromium()]);
  onTestFinished(async () => void (await Promise.all([browser.close(), dev.stop()])));
  const page = await browser.newPage();
  await page.goto(/sync +(http\S+)/.exec(dev.output())![1]!);
  const { addr, pid } = dev.nodes[1]!;
  const token = spawnSync(binary, ["token", "--user", "<b>7</b>"], { encoding: "utf8" }).stdout.trim();
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json", "idempotency-key": "one" };
  const body = JSON.stringify({ ops: [{ update: "project", row: { id: 1, headline: "confidential" } }] });
  await fetch(`http://${addr}/write`, { method: "POST", headers, body });
  const shown = (selector: string) => expect.poll(() => page.locator(selector).allInnerTexts());
  await shown("#failed tr:has(td)").toEqual([expect.stringMatching(/^<b>7<\/b>\s+update project\s+forbidden\s+1\s/)]);
  expect(await page.content()).not.toContain("confidential");

  process.kill(pid, "SIGKILL");
  await shown("#nodes .bad").toEqual([expect.stringContaining(addr.split(":")[1]!), "down"]);
  await shown("#phase:not(.bad)").toEqual(["serving"]);

  const db = new pg.Client(dev.upstream);
  await db.connect();
  const { rows } = await db.query("SELECT pg_read_file('postmaster.pid') AS text").finally(() => db.end());
  const postmaster = Number.parseInt(rows[0].text);
  process.kill(postmaster, "SIGSTOP");
  onTestFinished(() => void process.kill(postmaster, "SIGCONT"));
  await shown("#phase.bad").toEqual(["Postgres does not answer"]);
  process.kill(postmaster, "SIGCONT");
  await shown("#phase:not(.bad)").toEqual(["serving"]);
});
