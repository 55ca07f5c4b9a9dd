/**
 * A guest in Chromium: one device with two tabs, which are reloaded, closed, crashed and frozen. Each tab has a history with its
 * own answers and outcomes, through all its lives, and with the frames and the writes of both.
 */
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import type { BrowserContext, Page } from "playwright-core";
import type { QueryAst } from "../../src/query/ast.ts";
import type { Op } from "../../src/write/op.ts";
import type {} from "./guest.page.ts";
import { until, type Draw, type Guest } from "./guest.ts";
import { History } from "./history.ts";
import type { Line, RecordedOptions } from "./recorded.ts";

const OF_THE_GROUP = ["dialed", "sent", "received", "wrote", "elected", "deposed"];
const NUMBERS_OF_A_LIFE = 100_000;
const UPSET_ONE_IN = 12;
const UPSETS = ["reloaded", "reloaded", "closed", "crashed", "frozen"] as const;
/** The other tab takes the lead after about 8 s. */
const FROZEN_MS = [2000, 14_000];

interface Tab {
  readonly history: History;
  readonly panes: Map<string, readonly QueryAst[]>;
  page: Page;
  /** Lines that come from an earlier one are late, and what they announced never happened. */
  life: number;
}

export class TabsGuest implements Guest {
  readonly histories = [new History({ shared: true }), new History({ shared: true })] as const;
  readonly #device: BrowserContext;
  readonly #site: string;
  readonly #options: RecordedOptions;
  readonly #draw: Draw;
  readonly #tabs: Tab[] = [];
  #lives = 0;
  #frozen: Tab | undefined;
  readonly #recorder = createServer((request, response) => {
    const take = (line: string) => this.#record(Number(request.url!.slice(1)), JSON.parse(line));
    void text(request)
      .then(take, () => {})
      .then(() => response.writeHead(204, { "access-control-allow-origin": "*" }).end());
  });

  constructor(device: BrowserContext, site: string, options: RecordedOptions, draw: Draw) {
    [this.#device, this.#site, this.#options, this.#draw] = [device, site, options, draw];
    device.on("weberror", (error) => this.histories[0].add({ kind: "problem", text: error.error().stack }));
    device.on("requestfailed", (request) => {
      if (request.method() === "POST") console.error("a tab could not record a line:", request.failure()?.errorText);
    });
  }

  async start(): Promise<this> {
    this.#recorder.keepAliveTimeout = 0; // a line that meets a closing connection would fail the run
    await once(this.#recorder.listen(0, "127.0.0.1"), "listening");
    for (const history of this.histories) {
      this.#tabs.push({ history, panes: new Map(), page: await this.#device.newPage(), life: 0 });
      await this.#load(this.#tabs.at(-1)!);
    }
    return this;
  }

  #record(life: number, line: Line) {
    const from = this.#tabs.find((tab) => tab.life === life);
    if (!from) return;
    if (!OF_THE_GROUP.includes(line.kind)) return from.history.add(line);
    for (const { add } of this.histories) add({ ...line, tab: life });
  }

  async #load(tab: Tab) {
    await tab.page.goto(this.#site);
    tab.life = ++this.#lives;
    const recorder = `http://127.0.0.1:${(this.#recorder.address() as AddressInfo).port}/${tab.life}`;
    const start = { options: this.#options, recorder, first: tab.life * NUMBERS_OF_A_LIFE };
    await tab.page.evaluate((json) => guest.start(JSON.parse(json)), JSON.stringify(start));
    for (const [pane, queries] of tab.panes) await this.#open(tab, pane, queries);
  }

  #open(tab: Tab, pane: string, queries: readonly QueryAst[]) {
    tab.panes.set(pane, queries);
    return tab.page.evaluate(([pane, json]) => guest.app.open(pane, JSON.parse(json)), [
      pane,
      JSON.stringify(queries),
    ] as const);
  }

  #anyTab(): Tab {
    const awake = this.#tabs.filter((tab) => tab !== this.#frozen);
    return awake[this.#draw(awake.length)]!;
  }

  /** Both tabs get a pane's first queries. Then they go their own ways. */
  async open(pane: string, queries: readonly QueryAst[]) {
    if (this.#tabs[0]!.panes.has(pane)) return this.#open(this.#anyTab(), pane, queries);
    await until(() => !this.#frozen); // a frozen tab would run the order, and fail to record it
    for (const tab of this.#tabs) await this.#open(tab, pane, queries);
  }

  /** A history has no words for a tab that knows a write but not the one before, so the tab first catches up. */
  async write(ops: readonly Op[], expectRejected: boolean) {
    const { page, history } = this.#anyTab();
    const knowsAll = async () => history.knownAt(await page.evaluate(() => guest.app.place())) === history.writes;
    if (!(await until(knowsAll))) {
      const state = await page.evaluate(() => {
        const { client, place } = guest.app;
        return { ...place(), ...client.status.current, leader: client.inspect().leader };
      });
      const told = `it knows of ${history.knownAt(state)}, by ${JSON.stringify(state)}`;
      throw new Error(`a tab never learned of write ${history.writes}: ${told}`);
    }
    const write = JSON.stringify([history.writes + 1, ops, expectRejected]);
    const queued = await page.evaluate((json) => guest.app.write(...(JSON.parse(json) as [1, [], true])).queued, write);
    if (queued) return;
    const status = await page.evaluate(() => JSON.stringify(guest.app.client.status.current));
    throw new Error(`write ${history.writes} was not stored, with ${this.#frozen ? "a" : "no"} tab frozen: ${status}`);
  }

  setOffline(offline: boolean) {
    return this.#anyTab().page.evaluate((offline) => guest.app.client.setOffline(offline), offline);
  }

  async upset() {
    if (this.#draw(UPSET_ONE_IN) > 0) return;
    const tab = this.#anyTab();
    const how = UPSETS[this.#draw(UPSETS.length)];
    if (how === "frozen" && this.#frozen) return;
    const leads = await tab.page.evaluate(() => guest.app.client.inspect().leader);
    tab.history.add({ kind: "event", text: `had its ${leads ? "leading" : "other"} tab ${how}` });
    if (how === "frozen") return this.#freeze(tab);
    if (how === "crashed") {
      const crashed = tab.page.waitForEvent("crash");
      (await this.#device.newCDPSession(tab.page)).send("Page.crash").catch(() => {});
      await crashed;
    }
    if (how !== "reloaded") [, tab.page] = [await tab.page.close(), await this.#device.newPage()];
    await this.#load(tab);
  }

  /** The other tab goes on meanwhile. */
  async #freeze(tab: Tab) {
    const cdp = await this.#device.newCDPSession(tab.page);
    await cdp.send("Debugger.enable");
    const paused = new Promise((resolve) => cdp.once("Debugger.paused", resolve));
    const stood = cdp.send("Runtime.evaluate", { expression: "{ const at = Date.now(); debugger; Date.now() - at }" });
    await paused;
    this.#frozen = tab;
    const meant = FROZEN_MS[this.#draw(FROZEN_MS.length)];
    void sleep(meant).then(async () => {
      await cdp.send("Debugger.resume");
      console.error(`a freeze of ${meant} ms took ${(await stood).result.value} ms by the tab's clock`);
      await cdp.detach();
      this.#frozen = undefined;
    });
  }

  async isQuiet() {
    if (this.#frozen) return false;
    for (const { page, history } of this.#tabs) {
      const [quiet, place] = await page.evaluate(() => [guest.app.isQuiet(), guest.app.place()] as const);
      if (!quiet || history.knownAt(place) < history.writes) return false;
    }
    return true;
  }

  /** Only the tab that made a write is promised its outcome, and that may have died. */
  async conclude() {
    const outcomes = await this.#tabs[0]!.page.evaluate(() => guest.storedOutcomes());
    for (const history of this.histories) outcomes.forEach(history.add);
  }
}
