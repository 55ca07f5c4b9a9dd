/** One suite for every binding. The apps are the examples of each framework's page, in two browsers against a real node. */
import { once } from "node:events";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import type { Client, Query } from "@levada/client";
import { build } from "esbuild";
import { afterAll, beforeAll, describe, expect, test, type TestContext } from "vitest";
import { tokenFor, type Rig } from "../client/test/rig.ts";
import { browsers, click, texts, type Browser, type BrowserTab } from "./browsers.ts";
import { frameworks, type Framework } from "./compilers.ts";
import { checkTypes, projectOf, scratchFolder, startTodos, writeFiles } from "./examples.ts";

/** Added to the examples: the test reaches the client, and says when the app mounts or hydrates. */
declare const harness: { client: Client; todos: Query; start(): Promise<void>; element: Element };

let rig: Rig;
const launched = new Map<string, Browser<BrowserTab>>();
beforeAll(async () => {
  [rig] = await Promise.all([
    startTodos(),
    ...browsers.map(async ({ name, launch }) => launched.set(name, await launch())),
  ]);
});
afterAll(() => Promise.all([rig.stop(), ...Array.from(launched.values(), (browser) => browser.close())]));

async function buildApp(framework: Framework, folder: string) {
  const files = await projectOf("frameworks.md", framework.page);
  files["src/levada.ts"] = files["src/levada.ts"]!.replace("127.0.0.1:7700", rig.addresses[0]!)
    // The test makes the client early, and the provider then takes it.
    .replace(
      "(user: string) => createClient(",
      "(user: string) => Object(globalThis).harness ? (Object(globalThis).harness.client as never) : createClient(",
    );
  await writeFiles(folder, files);
  const common = { absWorkingDir: folder, bundle: true, conditions: ["development"], logLevel: "silent" as const };
  const script = async (entry: string, user: string) => {
    const contents = `import { createAppClient } from "./src/levada.ts";
      import { queries } from "./src/queries.ts";
      globalThis.harness = { todos: queries.todos({ done: false }), client: createAppClient(${user}), start: () => import("./src/${entry}").then(() => {}) };`;
    const stdin = { contents, resolveDir: folder };
    return (await build({ ...common, ...framework.options(false), stdin, write: false })).outputFiles[0]!.text;
  };
  const outfile = join(folder, "server.cjs");
  const [main, hydrate] = await Promise.all([
    script("main", '"1"'),
    script("hydrate", "props.user"),
    build({ ...common, ...framework.options(true), entryPoints: ["./src/server"], platform: "node", outfile }),
  ]);
  const renderPage: (headers: Headers, user: string, token: string) => Promise<string> =
    createRequire(folder)(outfile).renderPage;
  return { main, hydrate, renderPage };
}

let lastUser = 100;

/** Serves a page to a new device, and fails the test if its console has any error or warning that is not expected. */
async function visit(
  browser: string,
  { onTestFinished }: TestContext,
  html: string,
  script: string,
  token: () => Promise<string>,
) {
  const server = createServer(async ({ url }, response) => {
    if (url === "/api/token") return response.end(await token());
    if (url === "/script.js") return response.end(script);
    response.setHeader("content-type", "text/html");
    response.end(`<!doctype html><meta charset="utf-8"><body>${html}<script src="/script.js"></script>`);
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const device = await launched.get(browser)!.newDevice();
  const page = await device.newTab();
  const complaints: unknown[] = [];
  page.on("console", (message) => {
    const expected = message.text().includes("todo_title_check");
    if (["error", "warning", "warn"].includes(message.type()) && !expected) complaints.push(message.text());
  });
  onTestFinished(async () => {
    await device.close();
    server.close().closeAllConnections();
    expect([...device.errors, ...complaints]).toEqual([]);
  });
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  return page;
}

/** Returns a function that says whether the first element that now matches is still in the page. */
async function remember(page: BrowserTab, selector: string) {
  await page.evaluate((selector) => void (harness.element = document.querySelector(selector)!), selector);
  return () => page.evaluate(() => harness.element.isConnected);
}

/** A token that is not given until the test says so. */
function heldToken(user: number) {
  let give!: () => void;
  const given = new Promise<void>((resolve) => (give = resolve));
  return { give, token: () => given.then(() => tokenFor(user)) };
}

async function seed(user: number) {
  await rig.sql(`DELETE FROM todo WHERE person_id = ${user};
    INSERT INTO todo (person_id, title, done) SELECT ${user}, t, t > 'b' FROM unnest('{a,b,c,d}'::text[]) t`);
  await rig.caughtUp();
}

const pairs = frameworks.flatMap((framework) => browsers.map(({ name }) => ({ framework, browser: name })));

describe.each(pairs)("$framework.name in $browser", ({ framework, browser }) => {
  let app: Awaited<ReturnType<typeof buildApp>>, folder: string;
  beforeAll(async () => {
    const { path, remove } = await scratchFolder(framework.home);
    app = await buildApp(framework, (folder = path));
    return remove;
  });

  async function mount(context: TestContext) {
    await seed(1);
    const { give, token } = heldToken(1);
    const page = await visit(browser, context, '<div id="app"></div>', app.main, token);
    await page.evaluate(() => harness.start());
    await texts(page, "main p, footer").toEqual(["Loading", "connecting, 0 unsaved"]);
    give();
    await texts(page, "label, footer").toEqual(["a", "b", "online, 0 unsaved"]);
    return page;
  }

  test("lists follow Postgres, grow by pages, and keep the elements of rows that did not change", async (context) => {
    const page = await mount(context);
    const stillThere = await remember(page, "label");
    await texts(page, "li").toEqual(["a", "b", "c"]);
    await click(page, "More");
    await texts(page, "li, section button, ul + button").toEqual(["a", "b", "c", "d"]);
    await rig.sql("UPDATE todo SET title = 'e' WHERE person_id = 1 AND title = 'b'");
    await texts(page, "label, li").toEqual(["a", "e", "a", "c", "d", "e"]);
    expect(await stillThere()).toBe(true);
  });

  test("offline, a query follows its inputs over preloaded rows, and writes wait", async (context) => {
    const page = await mount(context);
    await page.evaluate(() => harness.client.setOffline(true));
    await click(page, "a");
    await click(page, "Show done");
    await texts(page, "label, footer").toEqual(["a", "c", "d", "offline, 1 unsaved"]);
    await page.evaluate(() => harness.client.setOffline(false));
    await texts(page, "footer").toEqual(["online, 0 unsaved"]);
    expect(await rig.saved("SELECT title FROM todo WHERE person_id = 1 AND NOT done")).toEqual(["b"]);
    // The query that the component has left closes by itself.
    const open = () => page.evaluate(() => harness.client.inspect().queries.map(({ params }) => params));
    await expect.poll(open).not.toContain('{"p0":false}');
  });

  test("a write goes from pending to saved, or to rejected and is reported once", async (context) => {
    const page = await mount(context);
    const alerts: string[] = [];
    page.on("dialog", (dialog) => (alerts.push(dialog.message()), dialog.dismiss()));
    await page.evaluate(() => harness.client.setOffline(true));
    await page.type("div > input", "x".repeat(61));
    await click(page, "Add");
    await texts(page, "label, output").toEqual(["a", "b", "x".repeat(61), "pending"]);
    await page.evaluate(() => harness.client.setOffline(false));
    await texts(page, "label, output").toEqual(["a", "b", "rejected"]);
    await page.evaluate(() => void (document.querySelector<HTMLInputElement>("div > input")!.value = ""));
    await page.type("div > input", "x");
    await click(page, "Add");
    await texts(page, "label, output").toEqual(["a", "b", "x", "saved"]);
    expect(alerts).toEqual([expect.stringContaining("todo_title_check")]);
  });

  test("a rejected write is listed, also after a reload, until it is retried or discarded", async (context) => {
    const page = await mount(context);
    page.on("dialog", (dialog) => dialog.dismiss());
    const check = (rule: string) => `ALTER TABLE todo ADD CONSTRAINT todo_title_check_too CHECK (${rule}) NOT VALID`;
    await rig.sql(check("title NOT IN ('x', 'xy')"));
    context.onTestFinished(() => rig.sql("ALTER TABLE todo DROP CONSTRAINT IF EXISTS todo_title_check_too").then());
    await page.evaluate(() => {
      for (const title of ["x", "xy"])
        harness.client.insert("todo", { id: crypto.randomUUID(), person_id: 1, title, done: false } as never);
    });
    const rejected = expect.stringContaining("todo_title_check_too");
    await texts(page, "label, q").toEqual(["a", "b", rejected, rejected]);
    await page.goto(await page.evaluate(() => location.href));
    await page.evaluate(() => harness.start());
    await texts(page, "label, q").toEqual(["a", "b", rejected, rejected]);
    await click(page, "Discard");
    await texts(page, "q").toEqual([rejected]);
    await rig.sql("ALTER TABLE todo DROP CONSTRAINT todo_title_check_too");
    await click(page, "Retry");
    await texts(page, "label, q, footer").toEqual(["a", "b", "xy", "online, 0 unsaved"]);
    expect(await rig.saved("SELECT title FROM todo WHERE person_id = 1 AND title > 'w'")).toEqual(["xy"]);
  });

  async function serverRendered(context: TestContext) {
    const user = ++lastUser;
    await seed(user);
    let html = "";
    // A page that is rendered before a slow node answers has no rows, which is allowed.
    const render = async () => (html = await app.renderPage(new Headers({ cookie: "a" }), `${user}`, tokenFor(user)));
    await expect.poll(render).toMatch(/<label.*<li/s);
    const { give, token } = heldToken(user);
    const page = await visit(browser, context, html, app.hydrate, token);
    await texts(page, "label, li, footer").toEqual(["a", "b", "a", "b", "c", "connecting, 0 unsaved"]);
    return { page, give, user };
  }

  test("the server's rows stay through hydration until the client is live, and go at a logout", async (context) => {
    const { page, give, user } = await serverRendered(context);
    await page.evaluate(() => harness.client.loaded.then(harness.start));
    await click(page, "Show done");
    await texts(page, "main p").toEqual(["Loading"]);
    await click(page, "Show open");
    await texts(page, "label, li").toEqual(["a", "b", "a", "b", "c"]);
    await rig.sql(`DELETE FROM todo WHERE person_id = ${user} AND title = 'a'`);
    give();
    await texts(page, "label, li").toEqual(["b", "b", "c", "d"]);
    await page.evaluate(() => harness.client.logout());
    await texts(page, "label, li").toEqual([]);
  });

  test("a page hydrates with no mismatch although its client already has newer rows", async (context) => {
    const { page, give, user } = await serverRendered(context);
    const stillThere = await remember(page, "main");
    await rig.sql(`DELETE FROM todo WHERE person_id = ${user} AND title = 'a'`);
    await rig.caughtUp();
    give();
    await page.evaluate(() => harness.client.fetch(harness.todos).then(harness.start));
    await texts(page, "label, li, footer").toEqual(["b", "b", "c", "d", "online, 0 unsaved"]);
    expect(await stillThere()).toBe(true);
  });

  test("a list that hydrates after its client has connected is never empty", async (context) => {
    const { page, give, user } = await serverRendered(context);
    await page.evaluate(() => {
      const check = () => document.querySelector("label") ?? console.error("the list was emptied");
      new MutationObserver(check).observe(document.body, { childList: true, subtree: true });
    });
    await rig.sql(`DELETE FROM todo WHERE person_id = ${user} AND title = 'b'`);
    await rig.caughtUp();
    give();
    await page.evaluate(() => harness.client.catchUp().then(harness.start));
    await texts(page, "label, li, footer").toEqual(["a", "a", "c", "d", "online, 0 unsaved"]);
  });

  if (framework.types && browser === "Chromium")
    test("the examples pass the compiler", () => checkTypes(folder, framework.types));
});
