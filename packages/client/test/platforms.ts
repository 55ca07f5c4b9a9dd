/** The places where the tests of storage run. */
import { fork, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtemp } from "node:fs/promises";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { DatabaseSync } from "@photostructure/sqlite";
import { build } from "esbuild";
import type { Page } from "playwright-core";
import { startChromium, startFirefox, type Browser, type BrowserTab, type Tab } from "../../testing/browsers.ts";
import { scratchFolder } from "../../testing/examples.ts";
import { Hermes, bundleForHermes } from "../../testing/hermes.ts";

export interface Platform<T extends Tab = Tab> {
  readonly name: string;
  launch(): Promise<Browser<T>>;
  /** Firefox can only be given a quota for the whole browser, when it starts. */
  limitStorage?(tab: T, origin: string, bytes: number): Promise<unknown>;
}

export const chromium: Platform<Page> = {
  name: "Chromium",
  launch: startChromium,
  limitStorage: async (page, origin, quotaSize) =>
    (await page.context().newCDPSession(page)).send("Storage.overrideQuotaForOrigin", { origin, quotaSize }),
};

export const firefox: Platform<BrowserTab> = { name: "Firefox", launch: startFirefox };

/** A tab outside a browser. Its arguments are its file of SQLite, and perhaps the most bytes for that. */
class FileTab {
  readonly arguments: string[];
  readonly script: string;
  readonly errors: unknown[];

  constructor(script: string, file: string, errors: unknown[]) {
    this.arguments = [file];
    this.script = script;
    this.errors = errors;
  }
}

class ProcessTab extends FileTab implements Tab {
  #child: ChildProcess | undefined;
  #calls = 0;

  async goto() {
    await this.close();
    this.#child = fork(this.script, this.arguments, { serialization: "advanced", execArgv: [] });
    this.#child.on("exit", (code) => code && this.errors.push(`the process ended with status ${code}`));
  }

  evaluate<R, A>(run: (argument: A) => R, argument?: A): Promise<Awaited<R>> {
    const [child, call] = [this.#child!, ++this.#calls];
    child.send({ id: call, source: String(run), argument });
    return new Promise((resolve, reject) => {
      child.on("message", function hear({ id, value, error }: { id: number; value: Awaited<R>; error?: unknown }) {
        if (id !== call) return;
        child.off("message", hear);
        if (error) reject(error);
        else resolve(value);
      });
    });
  }

  async close() {
    if (this.#child?.kill("SIGKILL")) await once(this.#child, "exit");
    this.#child = undefined;
  }
}

class HermesTab extends FileTab implements Tab {
  #run: { hermes: Hermes; db: InstanceType<typeof DatabaseSync> } | undefined;

  async goto() {
    await this.close();
    const [file, maxBytes] = this.arguments;
    const db = new DatabaseSync(file!);
    if (maxBytes) db.exec(`PRAGMA max_page_count = ${Math.floor(Number(maxBytes) / 4096)}`);
    const sql = (text: string, params: string[]) =>
      db
        .prepare(text)
        .all(...params)
        .map((row) => ({ ...row }));
    this.#run = { hermes: new Hermes(this.script, { sql }, this.errors), db };
  }

  evaluate<R, A>(run: (argument: A) => R, argument?: A): Promise<Awaited<R>> {
    return this.#run!.hermes.evaluate(run, argument);
  }

  async close() {
    await this.#run?.hermes.kill();
    this.#run?.db.close();
    this.#run = undefined;
  }
}

/** Each device has a file of SQLite. `prepare` is given a folder, and returns the script that its tabs run. */
function withFiles<T extends FileTab & Tab>(
  name: string,
  NewTab: new (script: string, file: string, errors: unknown[]) => T,
  prepare: (folder: string) => Promise<string>,
): Platform<T> {
  return {
    name,
    async launch() {
      const { path, remove } = await scratchFolder();
      const script = await prepare(path);
      async function newDevice() {
        const file = join(await mkdtemp(`${path}/`), "levada.db");
        const errors: unknown[] = [];
        const tabs: T[] = [];
        return {
          errors,
          newTab: async () => tabs[tabs.push(new NewTab(script, file, errors)) - 1]!,
          close: async () => void (await Promise.all(tabs.map((tab) => tab.close()))),
        };
      }
      return { newDevice, close: remove };
    },
    limitStorage: async (tab, _origin, bytes) => tab.arguments.push(String(bytes)),
  };
}

export const sqlite = withFiles("SQLite", ProcessTab, async (folder) => {
  const outfile = join(folder, "tab.mjs");
  const entryPoints = [fileURLToPath(new URL("tab.process.ts", import.meta.url))];
  await build({ entryPoints, outfile, bundle: true, format: "esm", packages: "external" });
  return outfile;
});

export const hermes = withFiles("Hermes", HermesTab, () => bundleForHermes(new URL("tab.hermes.ts", import.meta.url)));
