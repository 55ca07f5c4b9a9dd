// Runs a command, and all the while freezes one or another of its processes for a moment, to bring out races in tests:
//
//     node scripts/shake.mjs npm test
//
// It needs Linux. LEVADA_SHAKE says how many are frozen at once. It is passed on, for packages/testing/shake.ts.
import { spawn } from "node:child_process";
import { readFileSync, readdirSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const AT_ONCE = Number(process.env.LEVADA_SHAKE ?? 12);

function descendants(pid) {
  try {
    const lists = readdirSync(`/proc/${pid}/task`).map((id) => readFileSync(`/proc/${pid}/task/${id}/children`, "utf8"));
    const children = lists.join(" ").split(" ").filter(Boolean).map(Number);
    return children.flatMap((child) => [child, ...descendants(child)]);
  } catch {
    return []; // it has just ended
  }
}

function signal(pid, name) {
  try {
    process.kill(pid, name);
  } catch {
    // Likewise.
  }
}

const [command, ...args] = process.argv.slice(2);
const child = spawn(command, args, { stdio: "inherit", env: { ...process.env, LEVADA_SHAKE: `${AT_ONCE}` } });
let running = true;
child.on("exit", (code) => ([running, process.exitCode] = [false, code ?? 1]));
for (const name of ["SIGINT", "SIGTERM"]) process.on(name, () => child.kill(name));

const frozen = new Set();

/** Most of the processes run at any time, however few there are. */
async function shake() {
  while (running) {
    const free = descendants(child.pid).filter((pid) => !frozen.has(pid));
    const pause = sleep(Math.random() * (Math.random() < 0.1 ? 1500 : 200));
    if (free.length > 3 * frozen.size) await freeze(free[Math.floor(Math.random() * free.length)], pause);
    await pause;
  }
}

async function freeze(pid, until) {
  frozen.add(pid);
  signal(pid, "SIGSTOP");
  await until;
  signal(pid, "SIGCONT");
  frozen.delete(pid);
}

await Promise.all(Array.from({ length: AT_ONCE }, shake));
