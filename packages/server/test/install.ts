import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { onTestFinished } from "vitest";

/** Gives the value of some code that lies in a package of that name. */
export function install(name: string, code: string) {
  const root = mkdtempSync(join(tmpdir(), "levada-"));
  onTestFinished(() => rmSync(root, { recursive: true }));
  mkdirSync(join(root, "node_modules", name), { recursive: true });
  writeFileSync(join(root, "node_modules", name, "index.js"), `module.exports = ${code}`);
  return createRequire(join(root, "app.js"))(name);
}
