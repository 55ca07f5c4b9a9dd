// The run's folder, ports and processes. No process outlives this one.
import { spawn, type ChildProcess, type SpawnOptions } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, openSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

export const dir = mkdtempSync(`${tmpdir()}/levada-upgrade-`);

const first = Number(process.env.UPGRADE_PORT ?? 4700);
/** The first port of each kind. */
export const ports = {
  postgres: first,
  backend: first + 1,
  page: first + 2,
  log: first + 10,
  route: first + 13,
  logAdmin: first + 16,
  node: first + 20,
  admin: first + 23,
  peer: first + 26,
};
export const at = (kind: keyof typeof ports, i = 0) => `127.0.0.1:${ports[kind] + i}`;

export function say(text: string): void {
  console.log(`${(performance.now() / 1000).toFixed(1).padStart(6)} ${text}`);
}

export const PATIENCE_MS = 90_000;

/** Calls `attempt` until it does not throw. */
export async function until(what: string, attempt: () => Promise<unknown>): Promise<void> {
  for (const end = Date.now() + PATIENCE_MS; ; await sleep(100)) {
    try {
      return void (await attempt());
    } catch (cause) {
      if (Date.now() > end) throw new Error(`gave up waiting for ${what}`, { cause });
    }
  }
}

const running = new Map<string, ChildProcess>();

/** Starts a process, whose ending by itself fails the run. */
export function launch(name: string, file: string, args: string[], options: SpawnOptions = {}): void {
  const log = openSync(`${dir}/${name}.log`, "a");
  const child = spawn(file, args, { stdio: ["ignore", log, log], cwd: dir, ...options });
  running.set(name, child);
  child.on("exit", (code) => {
    if (running.get(name) === child) throw new Error(`${name} ended by itself, with ${code}: see ${dir}/${name}.log`);
  });
}

export async function stop(name: string, signal: NodeJS.Signals = "SIGTERM"): Promise<void> {
  const child = running.get(name);
  running.delete(name);
  if (child?.kill(signal)) await once(child, "exit");
}

// Postgres must get to end its own processes.
const lastSignal = (name: string) => (name === "postgres" ? "SIGQUIT" : "SIGKILL");
export const stopAll = () => Promise.all([...running.keys()].map((name) => stop(name, lastSignal(name))));

process.on("exit", () => running.forEach((child, name) => child.kill(lastSignal(name))));
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
