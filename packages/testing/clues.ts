/** What pages and servers said, kept for the report of a test that fails. */
import { readFileSync, readdirSync } from "node:fs";
import type { Browser } from "playwright-core";

declare module "vitest" {
  interface TaskMeta {
    clues?: string[];
  }
}

const LINES_OF_EACH = 3;
const PAGE_PATIENCE_MS = 2000;

type Witness = () => string[] | Promise<string[]>;
const witnesses = new Set<Witness>();
const said: string[] = [];

const lastLines = (text: string) =>
  text
    .split("\n")
    .filter((line) => line.trim())
    .slice(-LINES_OF_EACH);

/** The function is asked only if a test fails. */
export function keepOutput(name: string, output: () => string): void {
  witnesses.add(() => lastLines(output()).map((line) => `${name}: ${line}`));
}

/** Of a cluster's folder. Warnings come first, as the report has room for few lines. */
export function keepLogs(folder: string): void {
  witnesses.add(() => {
    const files = readdirSync(folder).filter((file) => file.endsWith(".log"));
    const lines = files
      .flatMap((file) =>
        readFileSync(`${folder}/${file}`, "utf8")
          .split("\n")
          .filter(Boolean)
          .map((line) => `${line.replace(/^time=\S+T/, "")} (${file})`),
      )
      .sort();
    const warnings = lines.filter((line) => !line.includes("level=INFO"));
    return [...new Set([...warnings.slice(-LINES_OF_EACH), ...lines.slice(-LINES_OF_EACH)])];
  });
}

export function keepPages(browser: Browser): void {
  browser.on("context", (context) => {
    context.on("weberror", (error) => said.push(`page threw: ${error.error()}`));
    context.on("console", (message) => message.type() === "error" && said.push(`page said: ${message.text()}`));
  });
  witnesses.add(() =>
    Promise.all(
      browser
        .contexts()
        .flatMap((context) => context.pages())
        .map(async (page) => `page shows: ${await page.innerText("body", { timeout: PAGE_PATIENCE_MS })}`),
    ),
  );
}

export function forgetWhatPagesSaid(): void {
  said.length = 0;
}

/** Each witness's first line comes before any one's second. */
export async function gatherClues(): Promise<string[]> {
  const answers = await Promise.allSettled([...witnesses].map(async (witness) => witness()));
  const lists = [said.slice(-LINES_OF_EACH), ...answers.map((answer) => ("value" in answer ? answer.value : []))];
  return lists
    .flatMap((list) => list.map((line, rank) => ({ line, rank })))
    .sort((a, b) => a.rank - b.rank)
    .map(({ line }) => line);
}
