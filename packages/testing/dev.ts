/** Real servers and a real browser, for the tests of every package. `make test` builds the binary first. */
import { execFile, execFileSync, spawn, type SpawnOptions } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import pg from "pg";
import { chromium } from "playwright-core";
import { keepLogs, keepOutput, keepPages } from "./clues.ts";
import { shakePages } from "./shake.ts";

export const root = fileURLToPath(new URL("../..", import.meta.url));
export const binary = process.env.LEVADA_TEST_BINARY ?? `${root}bin/levada`;
export const secret = "levada-dev-secret-for-loopback-only";

/** Postgres streams a commit a moment before its queries see it. This waits that out, for each write that is settled. */
export const untilWritesAreVisible = "DO 'BEGIN LOCK levada.ledger IN SHARE MODE; END'";

/** Ports that the kernel does not give out by itself. */
function portSpan(): [from: number, to: number] {
  const file = "/proc/sys/net/ipv4/ip_local_port_range";
  const [first = 32_000, last = 0] = existsSync(file) ? readFileSync(file, "utf8").split(/\s+/).map(Number) : [];
  if (first >= 13_000) return [11_000, Math.min(first, 32_000)];
  return last < 63_536 ? [Math.max(last + 1, 11_000), 65_536] : [11_000, 32_000];
}

/** Reserves a port for as long as this process lives, by the same rule as internal/dev/ports, which gives the reasons. */
export async function freePort(): Promise<number> {
  for (let tries = 0; tries < 1000; tries++) {
    const port = randomInt(...portSpan());
    const hold = createSocket("udp4").unref();
    try {
      await once(hold.bind(port, "127.0.0.1"), "listening");
      const probe = createServer().listen(port, "127.0.0.1");
      await once(probe, "listening");
      await once(probe.close(), "close");
      return port;
    } catch {
      hold.close();
    }
  }
  throw new Error("found no free port on 127.0.0.1");
}

/** Runs a command to its end, and returns its output. If it fails, the error has all that it printed. */
export async function run(command: string, args: string[], options: { cwd: string; env?: NodeJS.ProcessEnv }) {
  try {
    return (await promisify(execFile)(command, args, options)).stdout;
  } catch (error) {
    throw new Error(`${(error as Error).message}\n${(error as { stdout: string }).stdout}`);
  }
}

/** Installs npm packages in an empty folder. The date fixes their versions, and those of their dependencies. */
export async function installTools(cwd: string, packages: string[]): Promise<void> {
  writeFileSync(`${cwd}/package.json`, "{}");
  const flags = ["--before", "2027-01-01", "--no-audit", "--no-fund", "--ignore-scripts", "--prefer-offline"];
  await run("npm", ["install", ...flags, ...packages], { cwd });
}

/** Runs its arguments, and presses Ctrl-C for them when its input ends, as it does even if this process is killed. */
const leash = `exec 3<&0; (read -r _ <&3; kill -INT 0) >/dev/null 2>&1 & exec "$@" </dev/null 3<&-`;

/** Starts a command in a process group of its own, and waits until it has printed something. */
export async function start(command: string, args: string[], ready: RegExp, options: SpawnOptions = {}) {
  const child = spawn("sh", ["-c", leash, "sh", command, ...args], { ...options, detached: true, stdio: "pipe" });
  const ended = once(child, "close");
  let output = "";
  keepOutput(args.at(-1)!.trim().slice(0, 30), () => output);
  await new Promise<void>((resolve, reject) => {
    const hear = (chunk: Buffer) => ready.test((output += chunk.toString())) && resolve();
    child.stdout.on("data", hear);
    child.stderr.on("data", hear);
    ended.then(() => reject(new Error(`${command} ${args.join(" ")} ended:\n${output}`)), reject);
  });
  return {
    output: () => output,
    async stop() {
      child.stdin.destroy();
      await ended;
    },
  };
}

export interface DevOptions {
  readonly nodes?: number;
  readonly scale?: number;
  readonly traffic?: boolean;
  readonly declaredOnly?: boolean;
  /** The URL of a backend. */
  readonly mutators?: string;
}

export type Dev = Awaited<ReturnType<typeof startDev>>;

/** Runs `levada demo`: a private Postgres with Tallyboard's data, and nodes. */
export async function startDev(options: DevOptions = {}) {
  const { nodes = 0, scale = 0.0005, traffic = false, mutators = "", declaredOnly = false } = options;
  const flags = [`--nodes=${nodes}`, `--scale=${scale}`, `--no-traffic=${!traffic}`, `--mutators=${mutators}`];
  const dev = await start(binary, ["demo", "--port=0", `--declared-only=${declaredOnly}`, ...flags], /Ctrl-C/);
  const greeting = dev.output();
  const files = /files +(\S+)/.exec(greeting)![1]!;
  keepLogs(files);
  const upstream = /postgres +(\S+)/.exec(greeting)![1]!;
  const db = new pg.Client(upstream);
  await db.connect();
  // As in the Go tests, nothing may pass only because the server is in UTC.
  await db.query("ALTER ROLE ALL SET timezone = 'Pacific/Marquesas'");
  await db.end();
  return {
    ...dev,
    upstream,
    files,
    nodes: [...greeting.matchAll(/ws:\/\/(\S+)\/sync .* pid (\d+)/g)].map(([, addr, pid]) => ({
      addr: addr!,
      pid: Number(pid),
    })),
  };
}

export const chromiumPath = () => execFileSync(`${root}scripts/program.sh`, ["chromium"], { encoding: "utf8" }).trim();

export async function launchChromium() {
  const browser = await chromium.launch({ executablePath: chromiumPath() });
  keepPages(browser);
  shakePages(browser);
  return browser;
}
