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
  try {
    return require.resolve(`${name}/levada`);
  } catch {
    const platform = `${process.platform} on ${process.arch}`;
    // A package that was installed from a checkout names no binaries, since the project does.
    const published = require("./package.json").optionalDependencies;
    if (process.platform === "win32") fail(`there is no binary for ${platform}: run it under WSL`);
    if (!published) fail(`the binary for ${platform} is not installed: run scripts/install.sh of Levada's checkout here`);
    if (name in published) fail(`${name} is missing: install again on this machine, without --omit=optional`);
    fail(`there is no binary for ${platform}: build it from its source, with Go`);
  }
}

const child = spawn(findBinary(), process.argv.slice(2), { stdio: "inherit" });
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => child.kill(signal));
child.on("error", (error) => fail(error.message));
child.on("exit", (code, signal) => process.exit(code ?? 128 + constants.signals[signal]));
