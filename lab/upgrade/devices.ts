// Starts the app on a user's storage: a SQLite file, the IndexedDB of a tab in Chromium, or the Go client's file.
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { EventEmitter, once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { createInterface } from "node:readline";
import { DatabaseSync } from "@photostructure/sqlite";
import { SignJWT } from "jose";
import { chromium, type BrowserContext } from "playwright-core";
import { WebSocket } from "ws";
import { start, type App, type Options } from "./app.ts";
import { NODES, secret, type Build } from "./build.ts";
import { PATIENCE_MS, at, dir, ports } from "./processes.ts";

export type Kind = keyof typeof starters;

/** An App whose methods run elsewhere. */
function remote(call: (method: keyof App, argument?: unknown) => Promise<any>, end: () => unknown): App {
  return {
    loaded: () => call("loaded"),
    offline: (offline) => call("offline", offline),
    batch: (doomed) => call("batch", doomed),
    attach: () => call("attach"),
    behind: (tick) => call("behind", tick),
    look: () => call("look"),
    retryHeld: () => call("retryHeld"),
    close: () => call("close").finally(end),
  };
}

async function onSqlite(build: Build, options: Options): Promise<App> {
  const db = new DatabaseSync(`${dir}/device${options.user}.db`);
  db.exec("pragma synchronous = off"); // all devices share one thread
  const { sqliteStorage }: typeof import("@levada/client/sqlite") = await import(build.clientFile("sqlite.js"));
  const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  const attaching = build.attaches ? await import(build.clientFile("attachments.js")) : undefined;
  const app = start(await build.library(), options, { storage, WebSocket, connectOnServer: true }, attaching);
  return { ...app, close: () => app.close().finally(() => db.close()) };
}

const served = new Map<string | undefined, Build>();
let browser: Promise<BrowserContext> | undefined;

/** Both builds' pages have one origin, and so one IndexedDB. */
function startBrowser(): Promise<BrowserContext> {
  createServer((request, response) => {
    const [, first, ...rest] = request.url!.split("/");
    const file = first === "app.js" ? "bin/upgrade/app.js" : served.get(first)?.clientFile(rest.join("/"));
    response.setHeader("content-type", file ? "text/javascript" : "text/html");
    response.end(file ? readFileSync(file) : "<!doctype html>");
  }).listen(ports.page, "127.0.0.1");
  return chromium.launchPersistentContext(`${dir}/profile`, { executablePath: process.env.CHROMIUM });
}

export const closeBrowser = async () => (await browser)?.close();

async function inTab(build: Build, options: Options): Promise<App> {
  served.set(build.name, build);
  const page = await (await (browser ??= startBrowser())).newPage();
  page.on("pageerror", (error) => {
    throw error;
  });
  await page.goto(`http://${at("page")}/`);
  const attaching = build.attaches ? `import("/${build.name}/attachments.js")` : "";
  await page.evaluate(`Promise.all([import("/app.js"), import("/${build.name}/index.js"), ${attaching}])
    .then(([{ start }, levada, more]) => { globalThis.app = start(levada, ${JSON.stringify(options)}, {}, more) })`);
  // Chromium holds the promise of an evaluation only weakly, and may collect it. So the page calls back instead.
  const answers = new EventEmitter();
  await page.exposeFunction("answer", (id: string, value: unknown) => answers.emit(id, value));
  async function call(method: string, argument: unknown) {
    const id = randomUUID();
    const answered = once(answers, id, { signal: AbortSignal.timeout(PATIENCE_MS) });
    await page.evaluate(`void app.${method}(${JSON.stringify(argument)}).then((value) => answer("${id}", value))`);
    return (await answered)[0];
  }
  return remote(call, () => page.close());
}

async function inGo(build: Build, options: Options): Promise<App> {
  const args = [JSON.stringify(options), `${dir}/device${options.user}.state`];
  const child = spawn(`${build.root}/bin/upgrade/goapp`, args, { stdio: ["pipe", "pipe", "inherit"] });
  const exited = once(child, "exit");
  const answers = createInterface(child.stdout)[Symbol.asyncIterator]();
  async function call(method: string, argument: unknown) {
    child.stdin.write(`${JSON.stringify({ method, [method]: argument })}\n`);
    return JSON.parse((await answers.next()).value);
  }
  return remote(call, () => exited);
}

const starters = { sqlite: onSqlite, indexeddb: inTab, go: inGo };
let runs = 0;

export async function startApp(build: Build, kind: Kind, user: number, offline: boolean): Promise<App> {
  const token = await new SignJWT({ sub: `${user}` })
    .setProtectedHeader({ alg: "HS256" })
    .setExpirationTime("2h")
    .sign(Buffer.from(secret));
  const url = NODES.map((i) => (kind === "go" ? at("node", i) : `http://${at("node", i)}`));
  const app = await starters[kind](build, { url, token, schema: build.schema, user, run: runs++, offline });
  await app.loaded();
  return app;
}
