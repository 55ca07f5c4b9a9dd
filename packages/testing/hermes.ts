/**
 * Runs scripts in Hermes, the engine of React Native, after that platform's own Babel preset. Hermes alone has no clock,
 * network or disk, so this process lends it those, through the lines of its interactive prompt. hermes.guest.ts is the other end.
 */
import { spawn, type ChildProcessWithoutNullStreams } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdir, mkdtemp, rename, rm } from "node:fs/promises";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { parse, stringify } from "devalue";
import { build } from "esbuild";
import { WebSocket } from "ws";
import { installTools, root } from "./dev.ts";

// npm has no later Hermes that runs scripts on a desktop.
const PACKAGES = [
  "hermes-engine-cli@0.12.0",
  "@react-native/babel-preset@0.74",
  "@babel/core@7",
  "@babel/preset-env@7",
];
const tools = `${root}.tools/hermes-0.12`;

async function install(): Promise<void> {
  if (existsSync(tools)) return;
  await mkdir(`${root}.tools`, { recursive: true });
  const cwd = await mkdtemp(`${root}.tools/staging.`);
  await installTools(cwd, PACKAGES);
  await rename(cwd, tools).catch(() => rm(cwd, { recursive: true })); // another test has been quicker
}

function compile(source: string): string {
  const require = createRequire(`${tools}/`);
  const preset = [
    require("@react-native/babel-preset"),
    { enableBabelRuntime: false, disableImportExportTransform: true },
  ];
  const options = { presets: [preset], filename: "script.js", babelrc: false, configFile: false, sourceType: "script" };
  return require("@babel/core").transformSync(source, options).code;
}

/** Returns a module, with all that it imports, as a script for `Hermes`. */
export async function bundleForHermes(entry: URL): Promise<string> {
  const [entryPoints, inject] = [[fileURLToPath(entry)], [fileURLToPath(new URL("hermes.guest.ts", import.meta.url))]];
  const [{ outputFiles }] = await Promise.all([
    build({ entryPoints, inject, bundle: true, write: false, target: "es2021" }),
    install(),
  ]);
  return compile(outputFiles[0]!.text);
}

const ascii = (text: string) =>
  JSON.stringify(text).replace(/[\x7f-\uffff]/g, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`);

/** One run of a script. That can call each of `services` as `host(name, ...args)`. */
export class Hermes {
  readonly #child: ChildProcessWithoutNullStreams;
  readonly #sockets = new Map<number, WebSocket>();
  readonly #calls = new Map<number, (value: unknown, error: string | undefined) => void>();
  readonly #errors: unknown[];
  #lastCall = 0;

  constructor(script: string, services: Record<string, (...args: never[]) => unknown>, errors: unknown[]) {
    const system = process.platform === "darwin" ? "osx" : "linux64";
    const child = spawn(`${tools}/node_modules/hermes-engine-cli/${system}-bin/hermes`, [
      "-w",
      "-prompt=",
      "-prompt2=",
    ]);
    this.#child = child;
    this.#errors = errors;
    child.stdin.on("error", () => {}); // it has been killed
    const all: Record<string, (...args: never[]) => unknown> = {
      ...services,
      sleep: (ms: number) => new Promise((resolve) => setTimeout(resolve, ms).unref()),
      dial: (id: number, url: string, protocols?: string[]) => this.#dial(id, url, protocols),
      send: (id: number, frame: string | number[]) =>
        this.#sockets.get(id)!.send(typeof frame === "string" ? frame : Buffer.from(frame)),
      hangUp: (id: number) => this.#sockets.get(id)!.terminate(),
      returned: (id: number, value: unknown, error?: string) => this.#calls.get(id)!(value, error),
      failed: (error: string) => void errors.push(error),
    };
    createInterface(child.stderr).on("line", (line) => errors.push(line));
    createInterface(child.stdout).on("line", async (line) => {
      if (!/^(@|undefined$|$)/.test(line)) errors.push(line); // the prompt prints each line's value or exception
      if (!line.startsWith("@") || child.killed) return;
      const [id, name, args] = parse(decodeURIComponent(line.slice(1)));
      try {
        this.#tell("answered", id, await all[name]!(...(args as never[])));
      } catch (error) {
        this.#tell("answered", id, undefined, (error as Error).message);
      }
    });
    child.stdin.write(`void (0, eval)(${ascii(script)})\n`);
  }

  #tell(...news: unknown[]): void {
    this.#child.stdin.write(`void hear(${ascii(stringify(news))})\n`);
  }

  #dial(id: number, url: string, protocols?: string[]): void {
    const socket = new WebSocket(url, protocols).on("error", () => {});
    this.#sockets.set(id, socket);
    socket.on("open", () => this.#tell("socket", id, "open", socket.protocol));
    socket.on("close", () => this.#tell("socket", id, "close"));
    socket.on("message", (data: Buffer, binary) =>
      this.#tell("socket", id, binary ? "binary" : "text", data.toString(binary ? "latin1" : "utf8")),
    );
  }

  evaluate<R, A>(action: (argument: A) => R, argument?: A): Promise<Awaited<R>> {
    const id = ++this.#lastCall;
    this.#tell("evaluate", id, compile(`globalThis.action = ${action}`), argument);
    return new Promise((resolve, reject) =>
      this.#calls.set(id, (value, error) =>
        error ? reject(new Error([...this.#errors, error].join("\n"))) : resolve(value as Awaited<R>),
      ),
    );
  }

  async kill(): Promise<void> {
    for (const socket of this.#sockets.values()) socket.terminate();
    if (this.#child.kill("SIGKILL")) await once(this.#child, "exit");
  }
}
