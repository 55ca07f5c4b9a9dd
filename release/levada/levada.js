#!/usr/bin/env node
// Runs the binary that npm installed for this machine, as if it had been started directly.
import { spawn } from "node:child_process";
import { createRequire } from "node:module";
import { constants } from "node:os";

const require = createRequire(import.meta.url);
const name = `@levada/cli-${process.platform}-${process.arch}`;

function fail(message) {
  console.error(`levada: ${message}`);
  process.exit(1);
}

function findBinary() {
  if (!(name in require("./package.json").optionalDependencies)) {
    const advice = process.platform === "win32" ? "run it under WSL" : "build it from its source, with Go";
    fail(`there is no binary for ${process.platform} on ${process.arch}: ${advice}`);
  }
  try {
    return require.resolve(`${name}/levada`);
  } catch {
    fail(`${name} is missing: install again on this machine, without --omit=optional`);
  }
}

const child = spawn(findBinary(), process.argv.slice(2), { stdio: "inherit" });
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => child.kill(signal));
child.on("error", (error) => fail(error.message));
child.on("exit", (code, signal) => process.exit(code ?? 128 + constants.signals[signal]));
