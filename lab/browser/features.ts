/**
 * Large replicas, streamed text, ended sessions, presence and `doctor`, each from Chromium against three equal nodes, of
 * which one is killed. It asserts outcomes and bytes, and prints times.
 */
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync } from "node:fs";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { createMutatorHandler, toNodeHandler } from "@levada/server";
import pg from "pg";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { allColumns, secret, tokenFor } from "../../packages/client/test/rig.ts";
import { serveScript } from "../../packages/client/test/site.ts";
import { startWorld } from "../../packages/client/test/world.ts";
import { startChromium } from "../../packages/testing/browsers.ts";
import { binary, freePort } from "../../packages/testing/dev.ts";
import { mutators } from "./features.page.ts";

const MARKS = 100_000;
const long = { timeout: 600_000 };
const tables = `
  CREATE TABLE account (id int PRIMARY KEY, banned bool NOT NULL DEFAULT false);
  CREATE TABLE ban (id int PRIMARY KEY);
  CREATE TABLE doc (id int PRIMARY KEY, body text NOT NULL, status int NOT NULL);
  CREATE TABLE mark (id int PRIMARY KEY, total int NOT NULL, text text NOT NULL);
  CREATE TABLE said (id uuid PRIMARY KEY, text text NOT NULL, begun timestamptz NOT NULL DEFAULT now());
  CREATE TABLE card (id int PRIMARY KEY, place text COLLATE "en-US-x-icu" NOT NULL);
  INSERT INTO account SELECT generate_series(1, 100);
  INSERT INTO doc VALUES (1, '', 0);
  INSERT INTO mark SELECT g, 0, repeat(md5(g::text), 3) FROM generate_series(1, ${MARKS}) g;
  INSERT INTO card VALUES (1, 'Zz'), (2, 'a0'), (3, 'a0V');
  CREATE ROLE backend LOGIN;
  GRANT ALL ON said TO backend`;
const grants = `GRANT USAGE ON SCHEMA levada TO backend;
  GRANT EXECUTE ON FUNCTION levada.claim(text), levada.report(text, text) TO backend`;
const unbanned = [["banned", "=", false], { not: { exists: { from: "ban", on: { id: "id" } } } }];
const rules = {
  account: { session: { while: { and: [["id", "=", { auth: "sub" }], ...unbanned] } } },
  ban: {},
  doc: { read: true, room: true },
  mark: { read: true },
  said: { read: true, write: true, ...allColumns },
  card: { read: true },
};

const report = (line: object) => process.stdout.write(`${JSON.stringify(line)}\n`);
const seen = (tab: Page) => tab.evaluate(() => featured.seen());
const shows = <T>(tab: Page, read: () => T) => expect.poll(() => tab.evaluate(read));
const inAll = <T>(tabs: Page[], run: () => T) => Promise.all(tabs.map((tab) => tab.evaluate(run)));

/** The backend holds a mutator that says "slow" from `entered` until `release`. */
async function start() {
  const port = await freePort();
  const config = { rules, mutators: { url: `http://127.0.0.1:${port}/`, secret } };
  const { rig, schema } = await startWorld(tables, Object.keys(rules), config, { nodes: 3, equal: true });
  const pool = new pg.Pool({ connectionString: rig.upstream.replace("//postgres@", "//backend@") });
  const slow = { entered: false, release() {} };
  async function say(...[tx, row]: Parameters<typeof mutators.say>) {
    await mutators.say(tx, row);
    if ("text" in row && row.text === "slow")
      await new Promise((release) => Object.assign(slow, { entered: true, release }));
  }
  const handler = createMutatorHandler({
    schema,
    mutators: { say },
    pool,
    secret,
    isolation: "read committed",
    onError() {},
  });
  const backend = createServer(toNodeHandler(handler));
  await once(backend.listen(port, "127.0.0.1"), "listening");
  const [site, browser] = await Promise.all([
    serveScript(new URL("features.page.ts", import.meta.url)),
    startChromium(),
  ]);
  onTestFinished(async () => void (await Promise.all([browser.close(), site.close(), backend.close(), pool.end()])));

  const as = (user: number, url = rig.addresses) => ({ url, user, token: tokenFor(user), schema });
  async function blank() {
    const tab = await (await browser.newDevice()).newTab();
    await tab.goto(site.url);
    return tab;
  }
  async function open(url?: string[]) {
    const tab = await blank();
    await tab.evaluate((start) => featured.start(start), as(1, url));
    return tab;
  }
  async function killNodeOf(tab: Page) {
    const node = rig.addresses.indexOf((await seen(tab)).node);
    await rig.ask({ do: "kill", node });
    return node;
  }
  return { rig, slow, as, blank, open, killNodeOf };
}

test("a large replica is kept through the deaths of nodes, and a reload shows its list first", long, async () => {
  const { rig, as, blank, killNodeOf } = await start();
  const tab = await blank();
  for (const [round, visit] of ["cold", "warm", "warm"].entries()) {
    await tab.reload();
    const heldAtFirst = await tab.evaluate(([start, marks]) => featured.start(start, marks), [as(1), MARKS] as const);
    expect(heldAtFirst).toBeLessThanOrEqual(1 + 100 * round); // the last visit may have shown the marked rows too
    await sleep(round * 5000); // so that a node may or may not have stored its record of the device
    const { longestTask: longestAtStart } = await seen(tab);
    await tab.evaluate(() => featured.reset());
    const node = await killNodeOf(tab);
    await rig.sql(`UPDATE mark SET total = 1 WHERE id % 1000 = ${round}; UPDATE doc SET status = ${round + 1}`);
    await shows(tab, () => featured.doc()?.status).toBe(round + 1);
    await sleep(3000); // for the observer of tasks, and for the preview to be stored anew
    const { rows, bytes, longestTask } = await seen(tab);
    report({ visit, longestAtStart, longestInFailover: longestTask, bytes });
    expect([rows, await tab.evaluate(() => featured.marked())]).toEqual([MARKS + 1, 100 * (round + 1)]);
    expect(bytes).toBeLessThan(100_000);
    await rig.ask({ do: "restart", node });
  }
});

test("a text that grows through a node's death costs little, as does a narrow column", long, async () => {
  const { rig, open, killNodeOf } = await start();
  const [tab, db] = [await open(), new pg.Client(rig.upstream)];
  await db.connect();
  onTestFinished(() => db.end());
  let text = "";
  for (let i = 0; i < 900; i++, await sleep(33)) {
    if (i === 450) await killNodeOf(tab);
    text += `${randomBytes(2).toString("hex")} `;
    await db.query("UPDATE doc SET body = body || $1", [text.slice(-5)]);
  }
  await shows(tab, () => featured.doc()?.body).toBe(text);
  const { bytes } = await seen(tab);
  await db.query("UPDATE doc SET status = 1");
  await shows(tab, () => featured.doc()).toMatchObject({ body: text, status: 1 });
  const narrowBytes = (await seen(tab)).bytes - bytes;
  report({ streamedBytes: bytes, narrowBytes });
  expect(bytes).toBeLessThan(60_000);
  expect(narrowBytes).toBeLessThan(500);
});

test.for([
  ["UPDATE account SET banned = true WHERE id = 1", "UPDATE account SET banned = false"],
  ["INSERT INTO ban VALUES (1)", "DELETE FROM ban"],
] as const)("a ban just after each node's death lets no later write begin: %s", long, async ([ban, pardon]) => {
  const { rig, slow, open } = await start();
  await rig.sql(grants);
  const tabs = await Promise.all(rig.addresses.map((address) => open([address])));
  const allSaved = async () => {
    await rig.sql(pardon);
    for (const tab of tabs)
      await expect.poll(() => seen(tab)).toMatchObject({ connection: "online", pendingWrites: 0, failed: 0 });
    const made = (await Promise.all(tabs.map(seen))).reduce((sum, { made }) => sum + made, 0);
    expect(await rig.saved("SELECT count(*) FROM said")).toEqual([String(made)]);
  };
  for (const node of tabs.keys()) {
    await inAll(tabs, () => (featured.reset(), featured.keepWriting()));
    await sleep(3000);
    await rig.ask({ do: "kill", node });
    const [at] = await rig.sql(`BEGIN; ${ban}; COMMIT; SELECT extract(epoch FROM clock_timestamp())`);
    const closedMs = [];
    for (const tab of tabs.toSpliced(node, 1)) {
      await shows(tab, () => featured.seen().closedAt).toBeGreaterThan(0);
      closedMs.push(Math.round((await seen(tab)).closedAt - 1000 * Number(at)));
    }
    await rig.ask({ do: "restart", node });
    for (const tab of tabs) await expect.poll(() => seen(tab)).toMatchObject({ error: { code: "unauthorized" } });
    await inAll(tabs, () => featured.stop());
    expect(await rig.saved(`SELECT text FROM said WHERE begun > to_timestamp(${at})`)).toEqual([]);
    expect(await inAll(tabs.toSpliced(node, 1), () => featured.doc())).toEqual([undefined, undefined]);
    report({ ban, killed: node, closedMs });
    await allSaved();
  }

  await tabs[0]!.evaluate(() => featured.say("slow"));
  await expect.poll(() => slow.entered).toBe(true);
  await tabs[0]!.evaluate(() => featured.say("behind"));
  const banned = rig.sql(ban);
  const banWaits = await Promise.race([banned.then(() => false), sleep(3000, true)]);
  slow.release();
  await banned;
  await expect.poll(() => seen(tabs[0]!)).toMatchObject({ error: { code: "unauthorized" } });
  await expect.poll(() => rig.saved("SELECT text FROM said WHERE text = 'slow'")).toEqual(["slow"]);
  await sleep(1000);
  expect([banWaits, await rig.saved("SELECT text FROM said WHERE text = 'behind'")]).toEqual([/^UPDATE/.test(ban), []]);
  await allSaved();
});

test("a room of 50 outlives a node and a tab, and refuses what is too large", long, async () => {
  const { rig, as, blank } = await start();
  const tabs = await Promise.all(Array.from({ length: 8 }, blank));
  const [pinned, closing, ...others] = tabs as [Page, Page, ...Page[]];
  const enter = (tab: Page, start: ReturnType<typeof as>, state = {}) =>
    tab.evaluate(([start, state]) => featured.enter(start, state), [start, state] as const);
  await enter(pinned, as(49, rig.addresses.slice(0, 1)));
  await enter(closing, as(50));
  for (let user = 1; user <= 48; user++) await enter(others[user % others.length]!, as(user));
  /** Gives the time until each of the 48 sees so many others. */
  async function untilAllSee(members: number) {
    const start = Date.now();
    await expect
      .poll(async () => (await inAll(others, () => featured.rooms())).flat())
      .toEqual(Array(48).fill(members));
    return Date.now() - start;
  }
  async function moves() {
    await inAll(others, () => featured.reset());
    await sleep(5000);
    const delays = (await inAll(others, () => featured.seen().delays.join())).join().split(",").map(Number);
    return { samples: delays.length, p99Ms: delays.sort((a, b) => a - b)[Math.floor(delays.length * 0.99)] };
  }
  await untilAllSee(49);
  await inAll(tabs, () => featured.keepMoving());
  const before = await moves();
  await rig.ask({ do: "kill", node: 0 });
  const deadNodeMs = await untilAllSee(48);
  const after = await moves();
  await closing.close();
  report({ before, deadNodeMs, after, closedTabMs: await untilAllSee(47) });
  await inAll(others, () => featured.stop());

  const late = await blank();
  await enter(late, as(51), { text: "x".repeat(1024) });
  for (let i = 0; i < 153; i++) await enter(late, as(52 + (i % 40), rig.addresses.slice(1, 2)));
  await shows(late, () => featured.rooms().filter((room) => room !== 199)).toEqual(["too_large", "room_full"]);
});

test("with a node dead, doctor finds the missing grants and the wrong order, and init the order", long, async () => {
  const { rig, open, killNodeOf } = await start();
  const levada = (command: string, ...flags: string[]) =>
    new Promise<string>((resolve) => {
      const [all, cwd] = [[command, "--upstream", rig.upstream, ...flags], mkdtempSync(`${rig.files}/project-`)];
      execFile(binary, all, { cwd }, (_, out, errors) => resolve(out + errors));
    });
  const doctor = () => levada("doctor", "--config", `${rig.files}/levada.json`, "--any-query");
  const tab = await open();
  await tab.evaluate(() => featured.say("first"));
  await killNodeOf(tab);
  const found = await doctor();
  for (const text of [found, await levada("init")]) expect(text).toMatch(/place.* fractional keys/);
  expect(await seen(tab)).toMatchObject({ pendingWrites: 1 });
  await rig.sql(found.match(/GRANT .* TO "?backend"?/g)!.join(";"));
  await expect.poll(() => seen(tab)).toMatchObject({ pendingWrites: 0, failed: 0 });
  expect(await doctor()).not.toMatch(/GRANT/);
});
