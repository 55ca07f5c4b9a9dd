/** Installs this checkout in a project whose registry has no package, and notes what it is asked for. */
import { once } from "node:events";
import { appendFile, copyFile, cp, mkdir, mkdtemp, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { expect, onTestFinished, test } from "vitest";
import { binary, freePort, root, run } from "./dev.ts";

const install = `'${root}scripts/install.sh'`;

async function newProject() {
  const folder = await mkdtemp(join(tmpdir(), "levada-install-"));
  onTestFinished(() => rm(folder, { recursive: true }));
  const asked: string[] = [];
  const port = await freePort();
  const registry = createServer((request, response) => {
    asked.push(request.url!);
    response.writeHead(404).end();
  });
  await once(registry.listen(port, "127.0.0.1"), "listening");
  onTestFinished(() => void registry.close());

  const env = {
    ...Object.fromEntries(Object.entries(process.env).filter(([name]) => !/^npm_/i.test(name))),
    npm_config_registry: `http://127.0.0.1:${port}`,
    npm_config_noproxy: "127.0.0.1",
    npm_config_cache: join(folder, "cache"),
    npm_config_audit: "false",
    npm_config_update_notifier: "false",
    LEVADA_TEST_BINARY: binary,
  };
  const project = join(folder, "my app");
  await mkdir(project);
  const type = (line: string, cwd = project) => run("sh", ["-ec", line], { cwd, env });
  return { folder, project, asked, type };
}

test("one command installs every package, and npm never asks a registry for one", { timeout: 300_000 }, async () => {
  const { folder, project, asked, type } = await newProject();
  await writeFile(join(project, "package.json"), '\ufeff{\r\n  "name": "app"\r\n}\r\n');
  await type(install);
  const version = await type(`'${binary}' --version`);
  expect(await type("npx levada --version")).toBe(version);
  await type(`node --input-type=module -e 'import "@levada/client"; import "@levada/server"'`);

  // These are the commands of the manual's other pages.
  await type("npm install; npm install levada @levada/client @levada/react @levada/vue @levada/svelte @levada/solid");
  await type("npm install -D ./vendor/levada/levada-server-*.tgz; npm update");

  // A later commit has the same version.
  const later = join(folder, "later");
  await copyFile(binary, later);
  await appendFile(later, "later");
  const files = await readdir(join(project, "vendor/levada"));
  await type(`LEVADA_TEST_BINARY='${later}' ${install}`);
  expect(await readdir(join(project, "vendor/levada"))).toHaveLength(files.length);
  const isLater = `cmp '${later}' node_modules/@levada/cli-*/levada`;
  await type(isLater);
  const { dependencies, devDependencies } = JSON.parse(await readFile(join(project, "package.json"), "utf8"));
  expect(Object.keys(devDependencies)).toEqual(["@levada/server"]);
  expect(Object.keys(dependencies)).not.toContain("@levada/server");

  const clone = join(folder, "clone");
  await type("rm -r node_modules ../cache");
  await cp(project, clone, { recursive: true });
  await rm(project, { recursive: true });
  await type(`npm ci; ${isLater}; rm -r node_modules package-lock.json; npm install`, clone);
  expect(await type("npx levada --version", clone)).toBe(version);

  await expect(type("npm install another-package", clone)).rejects.toThrow("404");
  expect(new Set(asked.filter((path) => /levada|another/.test(path)))).toEqual(new Set(["/another-package"]));
});

test("outside a project, the command says what to do, and leaves nothing", async () => {
  const { project, type } = await newProject();
  await expect(type(install)).rejects.toThrow("npm init");
  expect(await readdir(project)).toEqual([]);
});

// This compiles the last commit from a clone, so only `make test-release` runs it.
test.runIf(process.env.LEVADA_RELEASE)("one command installs from a git URL", { timeout: 600_000 }, async () => {
  const { project, asked, type } = await newProject();
  await writeFile(join(project, "package.json"), "{}");
  // The build's own tools come from the usual registry.
  const env = { ...process.env, LEVADA_TEST_BINARY: "" };
  const commit = (await run("git", ["rev-parse", "HEAD"], { cwd: root })).trim();
  await run("npx", ["--yes", `git+${pathToFileURL(root).href}#${commit}`], { cwd: project, env });

  expect(await type("npm ci >&2; npx levada --help")).toContain("levada");
  await type(`node --input-type=module -e 'import "@levada/client"; import "@levada/server"'`);
  expect(asked.filter((path) => path.includes("levada"))).toEqual([]);
});
