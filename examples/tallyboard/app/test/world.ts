/** Tallyboard as `make dev` runs it, and the things that a person does with it. */
import { fileURLToPath } from "node:url";
import pg from "pg";
import type { BrowserContext, Locator, Page } from "playwright-core";
import { expect } from "vitest";
import {
  freePort,
  launchChromium,
  secret,
  start,
  startDev,
  type DevOptions,
} from "../../../../packages/testing/dev.ts";

export const ada = 1;
export const ben = 2;

export type World = Awaited<ReturnType<typeof startWorld>>;

export async function startWorld(options: DevOptions) {
  const port = await freePort();
  const address = `http://127.0.0.1:${port}`;
  const dev = await startDev({ mutators: `${address}/api/mutate`, ...options });
  // Vite would otherwise refuse to start while make dev is running.
  const vite = await start("npm", ["run", "dev", "--", "--port", String(port), "--bypass-lock"], /Tallyboard is at/, {
    cwd: fileURLToPath(new URL("..", import.meta.url)),
    env: {
      ...process.env,
      NODE_ENV: "development",
      VITE_CACHE_DIR: `${dev.files}/node_modules/.vite`,
      LEVADA_ADDRS: dev.nodes.map(({ addr }) => addr).join(),
      LEVADA_UPSTREAM: dev.upstream,
      LEVADA_SECRET: secret,
    },
  });
  const db = new pg.Client(dev.upstream);
  const [browser] = await Promise.all([launchChromium(), db.connect()]);
  return {
    dev,
    address,
    browser,
    sql: async (text: string, ...values: unknown[]) => (await db.query(text, values)).rows,
    async stop() {
      await Promise.all([browser.close(), vite.stop(), db.end()]);
      await dev.stop();
    },
  };
}

/** A client that gets no socket tries plain requests, so those go unanswered. */
export async function cutWhile(device: BrowserContext, isCut: () => boolean) {
  await device.routeWebSocket(/\/sync/, (socket) => (isCut() ? socket.close() : void socket.connectToServer()));
  await device.route(
    (url) => url.pathname === "/sync",
    (route) => isCut() || route.continue(),
  );
}

/** A toast goes away after a few seconds, so each is noted when it comes. */
function noteToasts() {
  const toasts = new Set<Element>();
  Object.assign(globalThis, { toasts });
  const note = () => document.querySelectorAll("[data-sonner-toast]").forEach((toast) => toasts.add(toast));
  new MutationObserver(note).observe(document, { subtree: true, childList: true });
}

export class Tab {
  readonly page: Page;
  /** The nodes to which this tab has a socket. */
  readonly sockets = new Set<URL>();

  constructor(page: Page, expectedErrors = /^WebSocket connection to/) {
    this.page = page;
    page.setDefaultTimeout(60_000);
    page.on("pageerror", (error) => expect.soft(error).toBeUndefined());
    page.on("console", (message) => {
      if (message.type() === "error") expect.soft(message.text()).toMatch(expectedErrors);
    });
    page.on("websocket", (socket) => {
      const url = new URL(socket.url());
      if (url.pathname === "/sync") this.sockets.add(url);
      socket.on("close", () => this.sockets.delete(url));
    });
  }

  /** Without the one that it dialled as a spare. */
  get ownSockets() {
    return [...this.sockets].filter(({ searchParams }) => !searchParams.has("watch"));
  }

  static async open(device: BrowserContext, user: number, path: string) {
    const tab = new Tab(await device.newPage());
    await tab.page.addInitScript(noteToasts);
    await tab.page.goto(`${path}?user=${user}`);
    await tab.settled();
    return tab;
  }

  button(name: string | RegExp, within: Page | Locator = this.page) {
    return within.getByRole("button", { name, exact: true });
  }

  async pick(button: string | RegExp, option: string) {
    await this.button(button).click();
    await this.page.getByRole("combobox").fill(option);
    await this.page.getByRole("option", { name: option }).click();
  }

  async comment(body: string) {
    await this.page.getByPlaceholder("Leave a comment").fill(body);
    await this.button("Comment").click();
  }

  readonly comments = () => this.page.locator(".comment p").allTextContents();
  readonly panel = () => this.page.getByRole("region", { name: "Sync" }).innerText();
  readonly kept = () =>
    this.page
      .locator(".kept > div")
      .evaluateAll((all) => all.map((one) => one.children[0]!.textContent + one.children[1]!.textContent));
  /** All since the page was loaded, in no order. */
  readonly toasts = () => this.page.evaluate<string[]>("[...toasts].map((toast) => toast.textContent)");
  readonly headline = () => this.page.locator(".company p").textContent();

  /** The ids of the issues that are listed, in order. */
  issues(within: Page | Locator = this.page) {
    return within.locator("a.cover").evaluateAll((links) => links.map((a) => a.getAttribute("href")!.split(/[/?]/)[2]));
  }

  /** The panel counts a write as pending from when it is made, which is a moment before it would survive a reload. */
  readonly storedWrites = () =>
    this.page.evaluate(async () => {
      const result = <T>(request: IDBRequest<T>) =>
        new Promise<T>((done) => (request.onsuccess = () => done(request.result)));
      const store = (await indexedDB.databases()).find(({ name }) => name!.endsWith('"tallyboard"]'));
      const db = await result(indexedDB.open(store!.name!));
      return result(db.transaction("writes").objectStore("writes").count()).finally(() => db.close());
    });

  async settled() {
    await expect.poll(this.panel).toMatch(/^Live.*Pending\s+0\s/s);
  }
}
