// Runs a command, and all the while freezes one or another of its processes for a moment, to bring out races in tests:
//
//     node scripts/shake.mjs npm test
//
// It needs Linux. It also sets LEVADA_SHAKE, for packages/testing/shake.ts.
import { spawn } from "node:child_process";
import { readFileSync, readdirSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const AT_ONCE = 4;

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
const child = spawn(command, args, { stdio: "inherit", env: { ...process.env, LEVADA_SHAKE: "1" } });
let running = true;
child.on("exit", (code) => ([running, process.exitCode] = [false, code ?? 1]));
for (const name of ["SIGINT", "SIGTERM"]) process.on(name, () => child.kill(name));

async function shake() {
  while (running) {
    const all = descendants(child.pid);
    const pid = all[Math.floor(Math.random() * all.length)];
    if (pid) signal(pid, "SIGSTOP");
    await sleep(Math.random() < 0.1 ? Math.random() * 1500 : Math.random() * 200);
    if (pid) signal(pid, "SIGCONT");
  }
}
await Promise.all(Array.from({ length: AT_ONCE }, shake));
