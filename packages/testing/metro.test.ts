/** Bundles the packages with Metro, as the oldest React Native that the manual names does. That ignores `exports`. */
import { mkdir, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { installTools, root, run } from "./dev.ts";

const tools = [
  "metro@0.80.12",
  "react@18.2.0",
  "@babel/core@7",
  "@babel/runtime@7",
  "@babel/preset-env@7",
  ...["babel-preset", "metro-config", "metro-babel-transformer"].map((name) => `@react-native/${name}@0.74`),
];

// The polyfills and the modules that run first are react-native's own, which is not installed.
const build = `const { getDefaultConfig, mergeConfig } = require("@react-native/metro-config");
  const config = mergeConfig(getDefaultConfig(__dirname), {
    maxWorkers: 1, cacheStores: [], watchFolders: [__dirname], reporter: { update() {} }, resolver: { useWatchman: false },
    serializer: { getModulesRunBeforeMainModule: () => [], getPolyfills: () => [] },
  });
  require("metro").runBuild(config, { entry: "index.js", platform: "android", out: "out.js", minify: false });`;

test("React Native 0.74 bundles every entry of the client and of the hooks", { timeout: 300_000 }, async () => {
  const cwd = await mkdtemp(join(tmpdir(), "levada-metro-"));
  onTestFinished(() => rm(cwd, { recursive: true }));
  await installTools(cwd, tools);

  const entries: string[] = [];
  for (const name of ["client", "react"]) {
    const [source, installed] = [`${root}packages/${name}`, join(cwd, "node_modules/@levada", name)];
    const archive = await run("npm", ["pack", "--silent", "--ignore-scripts", "--pack-destination", cwd], {
      cwd: source,
    });
    await mkdir(installed, { recursive: true });
    await run("tar", ["-xzf", archive.trim(), "--strip-components=1", "-C", installed], { cwd });
    const { exports } = JSON.parse(await readFile(join(installed, "package.json"), "utf8"));
    entries.push(...Object.keys(exports).map((path) => `@levada/${name}${path.slice(1)}`));
  }
  const counts = entries.map((entry) => `Object.keys(require("${entry}")).length`);
  await writeFile(join(cwd, "index.js"), `console.log(JSON.stringify([${counts.join()}]));`);
  await writeFile(join(cwd, "babel.config.js"), 'module.exports = { presets: ["module:@react-native/babel-preset"] };');
  await writeFile(join(cwd, "build.js"), build);
  await run(process.execPath, ["build.js"], { cwd });

  const exported: number[] = JSON.parse(await run(process.execPath, ["out.js"], { cwd }));
  expect(entries.filter((_, i) => !exported[i])).toEqual([]);
});
