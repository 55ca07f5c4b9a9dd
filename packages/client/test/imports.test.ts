import { readFileSync, readdirSync } from "node:fs";
import { dirname, join } from "node:path";
import { fileURLToPath } from "node:url";
import { expect, test } from "vitest";

const source = fileURLToPath(new URL("../src", import.meta.url));

function importsOf(file: string): string[] {
  const found = readFileSync(join(source, file), "utf8").matchAll(/(?:from |import[ (])"(\.[^"]*)"/g);
  return Array.from(found, ([, path]) => join(dirname(file), path!));
}

test("the client has no cycle of imports, counting those of types", () => {
  const done = new Set<string>();
  function visit(file: string, path: readonly string[]) {
    expect(path, [...path, file].join(" imports ")).not.toContain(file);
    if (done.has(file)) return;
    for (const next of importsOf(file)) visit(next, [...path, file]);
    done.add(file);
  }
  visit("index.ts", []);
  expect(done).toContain(join("storage", "driver.ts"));
  for (const file of readdirSync(source, { recursive: true, encoding: "utf8" }))
    if (file.endsWith(".ts")) visit(file, []);
});
