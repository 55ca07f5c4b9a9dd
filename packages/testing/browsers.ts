/**
 * Chromium and Firefox behind one small interface. Playwright needs its own build of Firefox, so Puppeteer drives the
 * stock one, over WebDriver BiDi.
 */
import { execFileSync } from "node:child_process";
import type { Page } from "playwright-core";
import puppeteer, { type Browser as Driven } from "puppeteer-core";
import { expect } from "vitest";
import { launchChromium, root } from "./dev.ts";

/** Something that runs an app: a browser's tab, or a process. */
export interface Tab {
  /** Starts afresh, with no warning to what was running. */
  goto(url: string): Promise<unknown>;
  evaluate<R>(run: () => R): Promise<Awaited<R>>;
  evaluate<R, A>(run: (argument: A) => R, argument: A): Promise<Awaited<R>>;
  close(): Promise<void>;
}

export interface BrowserTab extends Tab {
  exposeFunction(name: string, run: (value: never) => unknown): Promise<unknown>;
  on(event: "console", listener: (message: { type(): string; text(): string }) => void): unknown;
  on(event: "dialog", listener: (dialog: { message(): string; dismiss(): unknown }) => void): unknown;
  type(selector: string, text: string): Promise<void>;
}

/** Its tabs share their storage, and share nothing with those of another device. */
export interface Device<T extends Tab> {
  /** What its tabs have thrown, and nobody caught. */
  readonly errors: readonly unknown[];
  newTab(): Promise<T>;
  close(): Promise<void>;
}

export interface Browser<T extends Tab> {
  newDevice(): Promise<Device<T>>;
  close(): Promise<void>;
}

export async function startChromium(): Promise<Browser<Page>> {
  const browser = await launchChromium();
  return {
    async newDevice() {
      const context = await browser.newContext();
      const errors: unknown[] = [];
      context.on("weberror", (error) => errors.push(error.error()));
      return { errors, newTab: () => context.newPage(), close: () => context.close() };
    },
    close: () => browser.close(),
  };
}

export async function startFirefox(extraPrefsFirefox: Record<string, unknown> = {}): Promise<Browser<BrowserTab>> {
  const executablePath = execFileSync(`${root}scripts/program.sh`, ["firefox"], { encoding: "utf8" }).trim();
  const browser = await puppeteer.launch({ browser: "firefox", executablePath, extraPrefsFirefox, timeout: 120_000 });
  return devicesOf(browser);
}

/** Gives each device a context of its own, in a browser that Puppeteer drives. */
export function devicesOf<T extends Tab>(browser: Driven): Browser<T> {
  return {
    async newDevice() {
      const context = await browser.createBrowserContext();
      const errors: unknown[] = [];
      async function newTab() {
        const page = await context.newPage();
        page.setDefaultTimeout(120_000);
        page.on("pageerror", (error) => errors.push(error));
        return page as unknown as T;
      }
      return { errors, newTab, close: () => context.close() };
    },
    close: () => browser.close(),
  };
}

export const browsers: readonly { name: string; launch(): Promise<Browser<BrowserTab>> }[] = [
  { name: "Chromium", launch: startChromium },
  { name: "Firefox", launch: startFirefox },
];

const readTexts = (selector: string) => Array.from(document.querySelectorAll(selector), (e) => e.textContent.trim());

/** Expects the texts of the elements that match to become something. */
export const texts = (tab: Tab, selector: string) => expect.poll(() => tab.evaluate(readTexts, selector));

function clickIfThere(text: string): boolean {
  const controls = Array.from(document.querySelectorAll<HTMLElement>("button:enabled, label"));
  const control = controls.find((element) => element.textContent.trim() === text);
  control?.click();
  return control !== undefined;
}

/** Waits for the button or label with this text, and clicks it. A real mouse would miss one that moves just then. */
export const click = (tab: Tab, text: string) => expect.poll(() => tab.evaluate(clickIfThere, text)).toBe(true);
